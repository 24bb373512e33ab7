package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.driftpost.cli.TerminalText;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.plan.LayoutChecker;
import org.driftpost.operator.plan.RelayLayout;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The output that the operator's commands share. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class OperatorCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  private int exitStatus = ExitCode.OK;

  abstract void execute() throws IOException;

  @Override
  public final Integer call() throws IOException {
    execute();
    return exitStatus;
  }

  final void printLine(String line) {
    spec.commandLine().getOut().println(TerminalText.escape(line));
  }

  final void printWarning(String message) {
    spec.commandLine().getErr().println("driftpost: warning: " + TerminalText.escape(message));
  }

  final ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  /** Makes the command exit with 1 after it has printed its result. */
  final void markFailed() {
    exitStatus = ExitCode.SOFTWARE;
  }

  /** Prints what a new file holds, and what in it looks wrong. */
  final void printSummary(OperatorState state) {
    NetworkFile network = state.network();
    RelayLayout layout = state.createLayout();
    int workerCount = layout.countWorkers();
    printLine(
        String.format(
            "Network file %s: %s relays, %s zones, %s workers, %s bytes.",
            network.getSerialNumber(),
            layout.getRows().size(),
            network.getZoneMap().getActiveZoneCount(),
            workerCount,
            network.getEncodedLength()));
    int listedCount = layout.getListedRoutes().size();
    printLine(
        String.format(
            "Routes:          %s listed, %s added from positions",
            listedCount, layout.connectSites().size() - listedCount));
    int minimum = network.getInt(Setting.MIN_ZONE_POPULATION);
    if (workerCount < minimum) {
      printWarning(
          String.format(
              "a recipient hides among only %s workers, below min_zone_population (%s)",
              workerCount, minimum));
    }
    new LayoutChecker(layout).listWarnings().forEach(this::printWarning);
  }

  final void printFiles(Path directory) {
    printLine("Network file:    " + directory.resolve(NetworkDirectory.NETWORK_FILE_NAME));
    printLine("Map to check:    " + directory.resolve(NetworkDirectory.MAP_NAME));
  }
}
