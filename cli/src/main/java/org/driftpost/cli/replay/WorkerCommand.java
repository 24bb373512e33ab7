package org.driftpost.cli.replay;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.driftpost.replay.distributed.LocalWorkers;
import org.driftpost.replay.distributed.Worker;
import org.driftpost.replay.distributed.WorkerAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code driftpost worker}. */
@Command(
    name = "worker",
    description = "Host a share of the nodes for 'driftpost replay --workers', until stopped.")
public final class WorkerCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ResourceOptions resources;
  @Mixin private TokenOption token;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Address for the coordinator and other workers (default: ${DEFAULT-VALUE}).")
  private String listenAddress = "127.0.0.1:7460";

  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description = "Directory for checkpoints and spilled disks (default: ${DEFAULT-VALUE}).")
  private Path workDirectory = Path.of("driftpost-worker");

  /** Set by --local-workers, so that a worker ends with a coordinator that is killed. */
  @Option(names = "--exit-at-end-of-input", hidden = true)
  private boolean exitAtEndOfInput;

  @Override
  public Integer call() throws IOException, InterruptedException {
    WorkerAddress address = WorkerAddress.parse(listenAddress);
    try (Worker worker =
        new Worker(
            token.readToken(), workDirectory, resources.memoryBytes, resources.threadCount)) {
      spec.commandLine().getOut().println(LocalWorkers.READY_PREFIX + worker.listen(address));
      if (exitAtEndOfInput) {
        System.in.transferTo(OutputStream.nullOutputStream());
      } else {
        Thread.currentThread().join();
      }
    }
    return ExitCode.OK;
  }
}
