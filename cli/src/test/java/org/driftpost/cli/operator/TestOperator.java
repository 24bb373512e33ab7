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

/** Runs the operator's commands on a network in {@code root}/net. */
record TestOperator(Path root) {
  static final String ROWS = "Market,-3.37,36.68,260\nFord,-3.33,36.74,140\n";

  /** Creates a network of {@code rows}, without privacy delays. */
  Result createNetwork(String rows) throws IOException {
    return TestNode.execute(
        "network",
        "create",
        writeSpreadsheet(rows),
        "--out=" + getDirectory(),
        "--set=privacy_delay_seconds=0");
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

  /** Provisions and installs the box whose lower-case name is {@code name}. */
  TestNode installBox(String name) {
    run("relay", "provision", name);
    TestNode box = new TestNode(root.resolve(name));
    box.run("relay", "install", getDirectory().resolve("bundles/" + name + ".bundle").toString());
    return box;
  }

  /** Returns each box's health state, by name. */
  Map<String, String> readHealth() throws IOException {
    Map<String, String> states = new HashMap<>();
    for (String line : run("network", "health", "--json").lines().toList()) {
      JsonNode box = Json.getMapper().readTree(line);
      states.put(box.path("name").asText(), box.path("state").asText());
    }
    return states;
  }
}
