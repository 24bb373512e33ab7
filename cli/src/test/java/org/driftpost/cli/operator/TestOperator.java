package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.cli.node.TestNode;
import org.driftpost.cli.node.TestNode.Result;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.api.Json;
import org.driftpost.operator.directory.NetworkDirectory;

/** Runs the operator's commands on a network in {@code root}/net. */
record TestOperator(Path root) {
  static final String ROWS = "Market,-3.37,36.68,260\nFord,-3.33,36.74,140\n";

  static void assertRefused(Result result, String expectedCause) {
    assertThat(result.err()).contains(expectedCause);
    assertThat(result.exitStatus()).isEqualTo(1);
  }

  /** Returns the node's enrollment state and village. */
  static String readEnrollment(TestNode node) throws IOException {
    JsonNode enrollment = node.runJson("status").get(0).path("enrollment");
    return enrollment.path("state").asText() + " " + enrollment.path("village").asText();
  }

  Result createNetwork(String rows, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("network", "create", writeSpreadsheet(rows)));
    arguments.add("--out=" + getDirectory());
    arguments.addAll(List.of(options));
    return TestNode.execute(arguments.toArray(String[]::new));
  }

  /** Returns the file of the village's enrollment code. */
  String writeCode(String village) {
    String file = root.resolve(village + ".code").toString();
    run("network", "enroll", village, "--out", file);
    return file;
  }

  TestNode createPhone(String name, String village) {
    return TestNode.create(root, name, "--enrollment", writeCode(village), "--no-encrypt");
  }

  /** Returns the file of the new courier's enrollment code. */
  String enrollCourier(String name, String stop, String... options) {
    String file = root.resolve(name + ".code").toString();
    List<String> arguments = new ArrayList<>(List.of("network", "enroll", "--courier", name));
    arguments.addAll(List.of(options));
    arguments.addAll(List.of("--out", file, "--route", stop));
    run(arguments.toArray(String[]::new));
    return file;
  }

  /** Installs the current network file on {@code node}, and returns its enrollment. */
  String installUpdate(TestNode node) throws IOException {
    node.run("network", "install", getNetworkPath().toString());
    return readEnrollment(node);
  }

  String writeSpreadsheet(String rows) throws IOException {
    return Files.writeString(root.resolve("relays.csv"), "name,latitude,longitude,workers\n" + rows)
        .toString();
  }

  Path getDirectory() {
    return root.resolve("net");
  }

  Path getNetworkPath() {
    return getDirectory().resolve(NetworkDirectory.NETWORK_FILE_NAME);
  }

  NetworkFile readNetwork() throws IOException {
    return NetworkFile.decode(Files.readAllBytes(getNetworkPath()));
  }

  TestNode getNode() {
    return new TestNode(getDirectory().resolve(NetworkDirectory.NODE_NAME));
  }

  Result tryRun(String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--network-dir=" + getDirectory());
    return TestNode.execute(all.toArray(String[]::new));
  }

  String run(String... arguments) {
    Result result = tryRun(arguments);
    assertThat(result.exitStatus()).as(result.err()).isZero();
    return result.out();
  }

  /** Provisions and installs the relay whose lower-case name is {@code name}. */
  TestNode installRelay(String name) {
    run("relay", "provision", name);
    TestNode relay = new TestNode(root.resolve(name));
    relay.run("relay", "install", getDirectory().resolve("bundles/" + name + ".bundle").toString());
    return relay;
  }

  /** Returns each relay's health state, by name. */
  Map<String, String> readHealth() throws IOException {
    Map<String, String> states = new HashMap<>();
    for (String line : tryRun("network", "health", "--json").out().lines().toList()) {
      JsonNode relay = Json.getMapper().readTree(line);
      states.put(relay.path("name").asText(), relay.path("state").asText());
    }
    return states;
  }
}
