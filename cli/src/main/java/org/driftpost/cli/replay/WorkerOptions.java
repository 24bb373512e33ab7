package org.driftpost.cli.replay;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.replay.distributed.Coordinator;
import org.driftpost.replay.distributed.LocalWorkers;
import org.driftpost.replay.distributed.WorkerAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code driftpost replay} that spread it over several processes. */
final class WorkerOptions {
  private static final String MAIN_CLASS = "org.driftpost.cli.Main";
  private static final long MIN_WORKER_HEAP_BYTES = 256L << 20;

  @Mixin private TokenOption token;

  @Option(
      names = "--workers",
      paramLabel = "FILE",
      description = "Run on the workers in FILE, one HOST:PORT a line.")
  @Nullable Path workersFile;

  @Option(
      names = "--local-workers",
      paramLabel = "N",
      converter = ResourceOptions.CountConverter.class,
      description =
          "Run on N worker processes on this machine, which share --threads and --memory.")
  int localWorkerCount;

  @Option(
      names = "--worker-timeout",
      paramLabel = "SECONDS",
      converter = ResourceOptions.CountConverter.class,
      description = "Silence after which a worker counts as failed (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 30;

  @Option(
      names = "--no-checkpoints",
      description = "Save the workers' disk space and time; a failure then restarts the run.")
  private boolean noCheckpoints;

  boolean isDistributed() {
    return workersFile != null || localWorkerCount > 0;
  }

  /** Reads the list of workers, or starts them in {@code localWorkers} under {@code directory}. */
  Coordinator prepareWorkers(LocalWorkers localWorkers, ResourceOptions resources, Path directory)
      throws IOException {
    int timeoutMillis = timeoutSeconds * 1000;
    if (workersFile != null) {
      return new Coordinator(
          WorkerAddress.readFile(workersFile), token.readToken(), timeoutMillis, !noCheckpoints);
    }
    List<List<String>> commands =
        IntStream.range(0, localWorkerCount)
            .mapToObj(index -> createCommand(resources, directory.resolve("worker-" + index)))
            .toList();
    return new Coordinator(
        localWorkers.start(commands), localWorkers.getToken(), timeoutMillis, !noCheckpoints);
  }

  private List<String> createCommand(ResourceOptions resources, Path workDirectory) {
    // A survivor takes over the nodes of failed workers, so it may need more than its share.
    long heapBytes =
        Math.max(
            MIN_WORKER_HEAP_BYTES, Runtime.getRuntime().maxMemory() / localWorkerCount * 3 / 2);
    int threadCount = Math.max(1, resources.threadCount / localWorkerCount);
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-XX:+UseParallelGC",
        "-XX:ParallelGCThreads=" + threadCount,
        "-XX:+ExitOnOutOfMemoryError",
        "-Xmx" + heapBytes,
        "-cp",
        System.getProperty("java.class.path"),
        MAIN_CLASS,
        "worker",
        "--listen=127.0.0.1:0",
        "--exit-at-end-of-input",
        "--threads=" + threadCount,
        "--memory=" + resources.memoryBytes / localWorkerCount,
        "--work-dir=" + workDirectory);
  }
}
