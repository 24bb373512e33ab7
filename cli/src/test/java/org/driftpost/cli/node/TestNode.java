package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.driftpost.cli.Main;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.daemon.Daemon;
import org.driftpost.daemon.DaemonSettings;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.Json;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;

/** A data directory, on which a test runs commands in its own process. */
public record TestNode(Path directory) {
  private static final long TIMEOUT_MILLIS = 120_000;

  public record Result(int exitStatus, String out, String err) {}

  public static TestNode create(Path parent, String name, String... initOptions) {
    TestNode node = new TestNode(parent.resolve(name));
    List<String> arguments = new ArrayList<>(List.of("init"));
    arguments.addAll(List.of(initOptions));
    node.run(arguments.toArray(String[]::new));
    return node;
  }

  /** Runs a command with exactly these arguments. */
  public static Result execute(String... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitStatus = Main.execute(new PrintWriter(out), new PrintWriter(err), arguments);
    return new Result(exitStatus, out.toString(), err.toString());
  }

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    RetryTimer timer = new RetryTimer(TIMEOUT_MILLIS);
    while (!condition.call()) {
      assertThat(timer.awaitRetry()).as(description).isTrue();
    }
  }

  public String getName() {
    return String.valueOf(directory.getFileName());
  }

  public Path getLogFile() {
    return directory.resolveSibling(getName() + ".log");
  }

  public Result tryRun(String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--data-dir=" + directory);
    return execute(all.toArray(String[]::new));
  }

  /** Runs a command that must succeed, and returns its output. */
  public String run(String... arguments) {
    Result result = tryRun(arguments);
    assertThat(result.exitStatus()).as(result.err()).isZero();
    return result.out().strip();
  }

  /** Runs a command that must fail with {@code expectedError} and no stack trace. */
  public void checkFailure(int exitStatus, String expectedError, String... arguments) {
    Result result = tryRun(arguments);
    assertThat(result.err()).contains(expectedError).doesNotContain("Exception");
    assertThat(result.exitStatus()).as(result.err()).isEqualTo(exitStatus);
  }

  public List<JsonNode> runJson(String... arguments) throws IOException {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--json");
    List<JsonNode> records = new ArrayList<>();
    for (String line : run(all.toArray(String[]::new)).lines().toList()) {
      records.add(Json.getMapper().readTree(line));
    }
    return records;
  }

  /** Returns one field of each record that a command prints. */
  public List<String> listField(String field, String... arguments) throws IOException {
    return runJson(arguments).stream().map(record -> record.path(field).asText()).toList();
  }

  /** Accepts an invitation of {@code inviter}. Each knows the other by its directory's name. */
  public void connectTo(TestNode inviter) {
    run("invite", "accept", inviter.getName(), inviter.run("invite", "create", getName()));
  }

  /** Gives the node the clock of a host that booted at the epoch. No daemon may be running. */
  public void resetClockToEpoch() throws IOException {
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    Files.writeString(directory.resolve("clock-override"), "1 " + bootId + " 0");
  }

  /** Runs both nodes' daemons, in range of each other, until {@code condition} holds. */
  public void meetUntil(TestNode peer, Callable<Boolean> condition) throws Exception {
    try (Daemon daemon = startDaemon();
        Daemon unused = peer.startDaemon(daemon)) {
      RetryTimer timer = new RetryTimer(TIMEOUT_MILLIS);
      while (!condition.call()) {
        assertThat(timer.awaitRetry()).as(() -> describeState() + peer.describeState()).isTrue();
      }
    }
  }

  private String describeState() {
    return String.join("\n", getName(), run("contact", "list"), run("inbox"), run("outbox"), "");
  }

  /** Connects to {@code inviter}, and meets it until both have the channel established. */
  public void establishWith(TestNode inviter) throws Exception {
    connectTo(inviter);
    meetUntil(
        inviter,
        () ->
            getContactField(inviter.getName(), "state").equals("established")
                && inviter.getContactField(getName(), "state").equals("established"));
  }

  /** Returns a field of the contact {@code name}, or "" if there is no such contact. */
  public String getContactField(String name, String field) throws IOException {
    return runJson("contact", "list").stream()
        .filter(contact -> contact.path("name").asText().equals(name))
        .map(contact -> contact.path(field).asText())
        .findFirst()
        .orElse("");
  }

  /** Returns whether any file of the store holds the ASCII {@code text}. */
  public boolean hasTextOnDisk(String text) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve("store"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
          return true;
        }
      }
    }
    return false;
  }

  public void waitForOutbox(String... states) throws Exception {
    waitUntil(
        "outbox " + List.of(states), () -> listField("state", "outbox").equals(List.of(states)));
  }

  /** Creates a network of two zones, at 0 N 0 E and 0 N 1 E, and returns its file. */
  public static String writeNetwork(Path parent, String... createOptions) throws IOException {
    String rows = "name,latitude,longitude,workers,adjoining\nwest,0,0,200,east (5)\neast,0,1,200";
    Path spreadsheet = Files.writeString(parent.resolve("relays.csv"), rows);
    List<String> arguments = new ArrayList<>(List.of("network", "create", spreadsheet.toString()));
    arguments.add("--out=" + parent.resolve("net"));
    arguments.addAll(List.of(createOptions));
    assertThat(execute(arguments.toArray(String[]::new)).exitStatus()).isZero();
    return parent.resolve("net/network.dpn").toString();
  }

  public DaemonProcess startProcess(String... runOptions) throws IOException {
    return new DaemonProcess(directory, getLogFile(), runOptions);
  }

  /** Starts a daemon in this process, which repeats encounters with {@code peers}. */
  public Daemon startDaemon(Daemon... peers) throws IOException {
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    List<InetSocketAddress> addresses =
        List.of(peers).stream().map(Daemon::getListenAddress).toList();
    return new Daemon(
        DataDirectory.find(directory),
        SecretSource.NONE,
        new DaemonSettings(loopback, addresses, 0, null, null),
        List.of(),
        new DaemonLog(new PrintWriter(Writer.nullWriter())));
  }
}
