package org.driftpost.cli.benchmark;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.cli.Main;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.host.storage.PrivateFiles;

/** One {@code driftpost hub} on loopback, with the launcher's JVM options. */
final class HubProcess implements Closeable {
  final int port;
  private final TestNode node;
  private final Path codeFile;
  private Process process;

  HubProcess(Path directory, int port, EnrollmentCode code) throws Exception {
    this.port = port;
    node = new TestNode(directory);
    codeFile = Files.writeString(Path.of(directory + ".code"), code.toText());
    start();
  }

  void start() throws Exception {
    ProcessBuilder builder = new ProcessBuilder("java", "-XX:+UseSerialGC", "-Xms16m", "-Xmx96m");
    builder.command().add("-XX:CICompilerCount=2");
    builder.environment().put("MALLOC_ARENA_MAX", "1");
    builder.command().addAll(List.of("-cp", System.getProperty("java.class.path")));
    builder.command().addAll(List.of(Main.class.getName(), "hub", codeFile.toString()));
    builder.command().addAll(List.of("--exit-with-stdin", "--data-dir=" + node.directory()));
    builder.command().addAll(List.of("--api=127.0.0.1:0", "--gateway-listen=127.0.0.1:" + port));
    Files.deleteIfExists(node.getLogFile());
    process = builder.redirectError(node.getLogFile().toFile()).start();
    TestNode.waitUntil(
        "the hub's start", () -> Files.readString(node.getLogFile()).contains("http://"));
  }

  void sendSignal(String name) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
  }

  void deleteDisk() throws IOException {
    PrivateFiles.deleteTree(node.directory());
  }

  long getGauge(String name) throws IOException {
    return node.runJson("status").get(0).path("links").path(name).asLong();
  }

  double getCpuSeconds() {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  long getPeakResidentMegabytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024 / 1_000_000)
        .sum();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
