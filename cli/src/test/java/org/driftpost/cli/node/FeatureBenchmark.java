package org.driftpost.cli.node;

import static org.driftpost.cli.node.BenchmarkFeature.createName;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.core.Node;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.api.NodeApi;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.host.storage.SecretSource;

/**
 * Times each feature through each interface, on phones of several sizes. It runs in the root of the
 * checkout; journal/feature-speed.md has the command.
 */
public final class FeatureBenchmark {
  private static final List<String> INTERFACES =
      List.of("Library", "HTTP", "Command, daemon", "Command alone");
  private static final int RUN_COUNT = 3;

  /** The median milliseconds by feature and interface, one value for each phone. */
  private final Map<String, Map<String, List<String>>> results = new LinkedHashMap<>();

  private interface Executor {
    JsonNode execute(Route route, ObjectNode parameters) throws IOException;
  }

  private FeatureBenchmark() {}

  /** Each three arguments are one phone's contacts, received messages and relays. */
  public static void main(String[] args) throws Exception {
    FeatureBenchmark benchmark = new FeatureBenchmark();
    for (int index = 0; index + 2 < args.length; index += 3) {
      int[] counts = Arrays.stream(args, index, index + 3).mapToInt(Integer::parseInt).toArray();
      BenchmarkPhone size = new BenchmarkPhone(counts[0], counts[1], counts[2]);
      Path root = Files.createTempDirectory("driftpost-benchmark-");
      try {
        size.createNodes(root.resolve("phone"), root.resolve("peer"));
        try (HostedNode peer = openNode(root.resolve("peer"))) {
          benchmark.measureInterfaces(root.resolve("phone"), peer.getNode());
        }
      } finally {
        PrivateFiles.deleteTree(root);
      }
    }
    benchmark.printTable();
  }

  private void measureInterfaces(Path path, Node peer) throws Exception {
    List<BenchmarkFeature> features;
    measure(
        "Open",
        "Library",
        () -> {
          try (HostedNode host = openNode(path)) {
            return host.getNode().getStatus();
          }
        });
    try (HostedNode host = openNode(path)) {
      System.err.println(host.getNode().getStatus());
      features = BenchmarkFeature.listFeatures(host.getNode(), peer);
      measureOperations("Library", features, new NodeApi(host)::execute);
    }
    measureEncounter(path);
    measureCommands("Command alone", features, path);
    measureRestore(path);
    Path logFile = path.resolveSibling("daemon.log");
    measure(
        "Open",
        "HTTP",
        () -> {
          try (DaemonProcess daemon = new DaemonProcess(path, logFile)) {
            return daemon.getStatus();
          }
        });
    try (DaemonProcess daemon = new DaemonProcess(path, logFile)) {
      daemon.getStatus();
      measureOperations("HTTP", features, daemon::execute);
      measureCommands("Command, daemon", features, path);
      measureCalls("Receive all", "Command, daemon", 1, () -> () -> runCommand(path, "receive"));
    }
  }

  private void measureOperations(
      String column, List<BenchmarkFeature> features, Executor executor) {
    for (BenchmarkFeature feature : features) {
      measureCalls(
          feature.name(),
          column,
          RUN_COUNT,
          () -> {
            ObjectNode parameters = feature.createParameters();
            return () -> executor.execute(feature.route(), parameters);
          });
    }
  }

  /** The first encounter after a start ranks the addresses of all contacts. */
  private void measureEncounter(Path path) throws IOException {
    Path relayPath = path.resolveSibling("relay");
    try (HostedNode host = openNode(path)) {
      HostedNode.create(
          relayPath,
          null,
          Role.RELAY,
          8_000_000,
          host.getNode().getNetwork(),
          relay -> relay.setPosition(BenchmarkPhone.POSITION));
    }
    measure(
        "Open and meet a relay",
        "Library",
        () -> {
          try (HostedNode host = openNode(path);
              HostedNode relay = openNode(relayPath)) {
            InProcessLink.runEncounter(host.getNode(), relay.getNode());
            return relay;
          }
        });
  }

  private void measureCommands(String column, List<BenchmarkFeature> features, Path path) {
    for (BenchmarkFeature feature : features) {
      if (!feature.command().isEmpty()) {
        measureCalls(
            feature.name(),
            column,
            RUN_COUNT,
            () -> {
              String[] arguments = feature.createArguments(path.getParent());
              return () -> runCommand(path, arguments);
            });
      }
    }
  }

  private void measureRestore(Path path) throws Exception {
    String backup = path.resolveSibling(createName()).toString();
    runCommand(path, "backup", "export", backup);
    measure(
        "Restore",
        "Command alone",
        () -> runCommand(path.resolveSibling(createName()), "backup", "restore", backup));
    Path encrypted = path.resolveSibling("encrypted");
    runCommand(encrypted, "backup", "restore", backup, "--encrypt");
    measure("Status, encrypted store", "Command alone", () -> runCommand(encrypted, "status"));
  }

  private static int runCommand(Path path, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("./driftpost"));
    command.addAll(List.of(arguments));
    command.add("--data-dir=" + path);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("DRIFTPOST_PASSPHRASE", "benchmark passphrase");
    int exitStatus = builder.start().waitFor();
    if (exitStatus != 0) {
      throw new RefusedException("exit status " + exitStatus);
    }
    return exitStatus;
  }

  private void measure(String feature, String column, Callable<?> operation) {
    measureCalls(feature, column, RUN_COUNT, () -> operation);
  }

  /** Times each operation that {@code setUp} returns, but not {@code setUp} itself. */
  private void measureCalls(
      String feature, String column, int runCount, Callable<Callable<?>> setUp) {
    double[] millis = new double[runCount];
    String result;
    try {
      for (int run = 0; run < runCount; run++) {
        Callable<?> operation = setUp.call();
        long startNanos = System.nanoTime();
        operation.call();
        millis[run] = (System.nanoTime() - startNanos) / 1e6;
      }
      Arrays.sort(millis);
      double median = millis[runCount / 2];
      result = String.format(Locale.ROOT, median < 10 ? "%.1f" : "%,.0f", median);
    } catch (RefusedException e) {
      System.err.println(e);
      result = "refused";
    } catch (Exception e) {
      throw new IllegalStateException(feature + " failed through " + column, e);
    }
    System.err.println(feature + ", " + column + ": " + result);
    results
        .computeIfAbsent(feature, key -> new LinkedHashMap<>())
        .computeIfAbsent(column, key -> new ArrayList<>())
        .add(result);
  }

  private void printTable() {
    System.out.println("| Feature | " + String.join(" | ", INTERFACES) + " |");
    System.out.println("|---".repeat(1 + INTERFACES.size()) + "|");
    results.forEach(
        (feature, cells) -> {
          List<String> row =
              INTERFACES.stream()
                  .map(column -> String.join(" / ", cells.getOrDefault(column, List.of())))
                  .toList();
          System.out.println("| " + feature + " | " + String.join(" | ", row) + " |");
        });
  }

  private static HostedNode openNode(Path path) throws IOException {
    return Objects.requireNonNull(
        HostedNode.tryOpen(DataDirectory.find(path), SecretSource.NONE, NodeListener.NONE));
  }
}
