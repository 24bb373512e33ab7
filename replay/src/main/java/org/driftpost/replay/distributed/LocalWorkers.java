package org.driftpost.replay.distributed;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Worker processes on this machine, on loopback, with a random token. */
public final class LocalWorkers implements AutoCloseable {
  /** The environment variable from which a worker and a coordinator take the token. */
  public static final String TOKEN_VARIABLE = "DRIFTPOST_REPLAY_TOKEN";

  /** A worker's first line of output is this prefix and its address. */
  public static final String READY_PREFIX = "listening on ";

  private final String token = UUID.randomUUID().toString();
  private final List<Process> processes = new ArrayList<>();

  public String getToken() {
    return token;
  }

  /** Runs each of {@code commands} as a worker, and returns the addresses once all listen. */
  public List<WorkerAddress> start(List<List<String>> commands) throws IOException {
    for (List<String> command : commands) {
      ProcessBuilder builder = new ProcessBuilder(command);
      builder.environment().put(TOKEN_VARIABLE, token);
      processes.add(builder.redirectError(ProcessBuilder.Redirect.INHERIT).start());
    }
    List<WorkerAddress> addresses = new ArrayList<>();
    for (Process process : processes) {
      BufferedReader output = process.inputReader(StandardCharsets.UTF_8);
      String line = output.readLine();
      if (line == null || !line.startsWith(READY_PREFIX)) {
        throw new IOException("worker process " + process.pid() + " did not start: " + line);
      }
      addresses.add(WorkerAddress.parse(line.substring(READY_PREFIX.length())));
    }
    return addresses;
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
    // For a worker that ended earlier, onExit would wait for any process that reuses its ID.
    processes.stream().filter(Process::isAlive).forEach(process -> process.onExit().join());
  }
}
