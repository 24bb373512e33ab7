package org.driftpost.cli.node;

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
import java.util.UUID;
import java.util.concurrent.Callable;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.core.Node;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.daemon.api.Json;
import org.driftpost.daemon.api.Route;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.daemon.storage.Backup;
import org.driftpost.daemon.storage.DataDirectory;
import org.driftpost.daemon.storage.PrivateFiles;
import org.driftpost.daemon.storage.SecretSource;
import org.openqa.selenium.chrome.ChromeDriver;

/**
 * Times each feature through each interface, on a usual and on a large phone. It runs in the root
 * of the checkout; docs/performance.md has the command.
 */
public final class FeatureBenchmark {
  private static final List<String> INTERFACES =
      List.of("Library", "HTTP", "Command, daemon", "Command alone", "Chat page");
  private static final int RUN_COUNT = 5;

  /** The median milliseconds by feature and interface, one value for each phone. */
  private final Map<String, Map<String, List<String>>> results = new LinkedHashMap<>();

  private FeatureBenchmark() {}

  public static void main(String[] args) throws Exception {
    FeatureBenchmark benchmark = new FeatureBenchmark();
    for (BenchmarkPhone size :
        List.of(new BenchmarkPhone(40, 2000, 300), new BenchmarkPhone(4000, 100_000, 3000))) {
      Path root = Files.createTempDirectory("driftpost-benchmark-");
      try {
        size.createNodes(root.resolve("phone"), root.resolve("peer"));
        benchmark.measureInterfaces(root.resolve("phone"));
      } finally {
        PrivateFiles.deleteTree(root);
      }
    }
    benchmark.printTable();
  }

  private void measureInterfaces(Path path) throws Exception {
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
      measureLibrary(host);
    }
    measureEncounter(path);
    measureCommands("Command alone", path);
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
      measureHttp(daemon);
      measureCommands("Command, daemon", path);
      measureChatPage(new TestNode(path).run("chat"));
    }
  }

  private void measureLibrary(HostedNode host) {
    String column = "Library";
    Node node = host.getNode();
    measure("Status", column, node::getStatus);
    measure("List contacts", column, () -> node.getMessenger().listContacts());
    measure("Invite", column, () -> node.getMessenger().createInvitation(createName()));
    measure("Send", column, () -> BenchmarkPhone.sendText(node.getMessenger(), "c0"));
    measure("One conversation", column, () -> node.getMessenger().listInbox("c0", 100));
    measure("Whole inbox", column, () -> node.getMessenger().listInbox(null, Integer.MAX_VALUE));
    measure("Whole outbox", column, () -> node.getMessenger().listOutbox(null, Integer.MAX_VALUE));
    measure("Receive 100", column, () -> node.getMessenger().receive(100));
    measure("Backup", column, () -> Backup.createArchive(host.getStore()));
  }

  /** The first encounter after a start ranks the addresses of all contacts. */
  private void measureEncounter(Path path) throws IOException {
    Path boxPath = path.resolveSibling("box");
    try (HostedNode host = openNode(path)) {
      HostedNode.create(
          boxPath,
          null,
          Role.RELAY,
          8_000_000,
          host.getNode().getNetwork(),
          box -> box.setPosition(BenchmarkPhone.POSITION));
    }
    measure(
        "Open and meet a box",
        "Library",
        () -> {
          try (HostedNode host = openNode(path);
              HostedNode box = openNode(boxPath)) {
            InProcessLink.runEncounter(host.getNode(), box.getNode());
            return box;
          }
        });
  }

  private void measureHttp(DaemonProcess daemon) {
    measureRequest("Status", daemon, Route.GET_STATUS, Map::of);
    measureRequest("List contacts", daemon, Route.LIST_CONTACTS, Map::of);
    measureRequest("Invite", daemon, Route.CREATE_INVITATION, () -> Map.of("name", createName()));
    measureRequest("Send", daemon, Route.SEND_MESSAGE, () -> Map.of("to", "c0", "text", "hello"));
    measureRequest(
        "One conversation", daemon, Route.LIST_INBOX, () -> Map.of("contact", "c0", "limit", 100));
    measureRequest("Whole inbox", daemon, Route.LIST_INBOX, Map::of);
    measureRequest("Whole outbox", daemon, Route.LIST_OUTBOX, Map::of);
    measureRequest("Receive 100", daemon, Route.RECEIVE_MESSAGES, () -> Map.of("limit", 100));
    measureRequest("Backup", daemon, Route.EXPORT_BACKUP, Map::of);
  }

  private void measureRequest(
      String feature, DaemonProcess daemon, Route route, Callable<Map<String, ?>> parameters) {
    measure(
        feature,
        "HTTP",
        () -> daemon.execute(route, Json.getMapper().valueToTree(parameters.call())));
  }

  private void measureCommands(String column, Path path) {
    measure("Status", column, () -> runCommand(path, "status"));
    measure("List contacts", column, () -> runCommand(path, "contact", "list"));
    measure("Invite", column, () -> runCommand(path, "invite", "create", createName()));
    measure("Send", column, () -> runCommand(path, "send", "c0", "hello"));
    measure(
        "One conversation", column, () -> runCommand(path, "inbox", "--contact=c0", "--limit=100"));
    measure("Whole inbox", column, () -> runCommand(path, "inbox"));
    measure("Whole outbox", column, () -> runCommand(path, "outbox"));
    measure(
        "Backup",
        column,
        () -> runCommand(path, "backup", "export", path.resolveSibling(createName()).toString()));
  }

  private void measureChatPage(String url) {
    String column = "Chat page";
    ChromeDriver browser = TestBrowser.tryStart();
    if (browser == null) {
      return;
    }
    try {
      measure(
          "List contacts",
          column,
          () -> {
            browser.get("about:blank");
            browser.get(url);
            return waitForText(browser, "contacts", "c0");
          });
      measure(
          "One conversation",
          column,
          () -> {
            browser.executeScript("document.querySelector('#contacts button').click()");
            return waitForText(browser, "messages", "truck");
          });
      measure(
          "Send",
          column,
          () -> {
            String text = createName();
            browser.executeScript(
                "const box = document.getElementById('text'); box.value = arguments[0];"
                    + " box.dispatchEvent(new Event('input')); document.getElementById('send').click()",
                text);
            return waitForText(browser, "messages", text);
          });
    } finally {
      browser.quit();
    }
  }

  private static Object waitForText(ChromeDriver browser, String elementId, String text) {
    return browser.executeAsyncScript(
        "const [id, text, done] = arguments; const check = () =>"
            + " document.getElementById(id).textContent.includes(text) ? done(true) : setTimeout(check, 2); check()",
        elementId,
        text);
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
    double[] millis = new double[RUN_COUNT];
    String result;
    try {
      for (int run = 0; run < RUN_COUNT; run++) {
        long startNanos = System.nanoTime();
        operation.call();
        millis[run] = (System.nanoTime() - startNanos) / 1e6;
      }
      Arrays.sort(millis);
      double median = millis[RUN_COUNT / 2];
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

  private static String createName() {
    return UUID.randomUUID().toString();
  }
}
