package org.driftpost.cli.demo;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.driftpost.cli.Main;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;

/** A daemon in a child process on loopback, which ends with this process even after SIGKILL. */
public final class DaemonProcess implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 120_000;
  private static final long STOP_TIMEOUT_SECONDS = 10;

  private final DataDirectory directory;
  private final Path logFile;
  private final Process process;

  /** After the exit, {@link Process#onExit} would wait for any process that reuses the ID. */
  private final CompletableFuture<Process> exit;

  /** Starts {@code driftpost run}, without waiting for it. Its output goes to {@code logFile}. */
  public DaemonProcess(Path dataDirectory, Path logFile, String... runOptions) throws IOException {
    directory = DataDirectory.find(dataDirectory);
    this.logFile = logFile;
    // A killed predecessor's address must not pass for this daemon's.
    directory.writeApiAddress("");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("-Xmx64m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of("run", "--exit-with-stdin", "--data-dir=" + dataDirectory));
    command.addAll(List.of(runOptions));
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    exit = process.onExit();
  }

  public DataDirectory getDirectory() {
    return directory;
  }

  public long getProcessId() {
    return process.pid();
  }

  /** Waits until the daemon serves its API, and executes an operation there. */
  public JsonNode execute(Route route, ObjectNode parameters) throws IOException {
    RetryTimer timer = new RetryTimer(TIMEOUT_MILLIS);
    while (!process.isAlive() || directory.readApiAddress() == null) {
      if (!process.isAlive() || !timer.awaitRetry()) {
        String log = Files.readString(logFile);
        throw new IOException("the daemon of " + directory.getPath() + " is not running: " + log);
      }
    }
    try (NodeClient client = new NodeClient(directory, SecretSource.NONE)) {
      return client.execute(route, parameters);
    }
  }

  public JsonNode getStatus() throws IOException {
    return execute(Route.GET_STATUS, createObject());
  }

  public String getListenAddress() throws IOException {
    return getStatus().path("listen_address").asText();
  }

  /** Holds an encounter with the node at {@code address} until it is idle, then cuts the link. */
  public void meetPeer(String address) throws IOException {
    setPeers(address);
    RetryTimer timer = new RetryTimer(TIMEOUT_MILLIS);
    long previousBytes = -1;
    while (timer.awaitRetry()) {
      JsonNode status = getStatus();

      long receivedBytes = status.path("counters").path("frame_bytes_received").asLong();
      if (status.path("links").path("udp_idle_dialed_encounters").asInt() > 0
          && receivedBytes == previousBytes) {
        setPeers();
        return;
      }
      previousBytes = receivedBytes;
    }
    throw new IOException("an encounter did not finish within " + TIMEOUT_MILLIS + " ms");
  }

  /** Sends SIGKILL, and waits for the process to end. */
  public void kill() {
    process.destroyForcibly();
    exit.join();
  }

  /** Sends SIGTERM, without waiting. */
  public void requestStop() {
    process.destroy();
  }

  @Override
  public void close() {
    requestStop();
    exit.copy().completeOnTimeout(process, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    kill();
  }

  /** Replaces the addresses with which the daemon holds encounters. */
  public void setPeers(String... addresses) throws IOException {
    ObjectNode parameters = createObject();
    List.of(addresses).forEach(parameters.putArray("peers")::add);
    execute(Route.SET_PEERS, parameters);
  }
}
