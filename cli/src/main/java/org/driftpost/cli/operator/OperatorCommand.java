package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.driftpost.cli.TerminalText;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.ZoneMap;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The output and the options that the operator's commands share. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class OperatorCommand implements Callable<Integer> {
  /** Locates the operator's directory. */
  static final class DirectoryOption {
    @Option(
        names = "--network-dir",
        paramLabel = "DIR",
        required = true,
        description = "The directory that 'network create' wrote.")
    private Path path;

    NetworkDirectory openDirectory() throws IOException {
      return NetworkDirectory.open(path);
    }
  }

  @Spec private CommandSpec spec;

  abstract void execute() throws IOException;

  @Override
  public final Integer call() throws IOException {
    execute();
    return ExitCode.OK;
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

  /** Prints what a new file holds, and what in it looks wrong. */
  final void printSummary(Path directory, NetworkFile network, List<RelayRow> boxes) {
    ZoneMap map = network.getZoneMap();
    long zoneCount = IntStream.range(0, map.getZoneCount()).filter(z -> !map.isRetired(z)).count();
    int workerCount = boxes.stream().mapToInt(RelayRow::workers).sum();
    printLine(
        String.format(
            "Network file %s: %s boxes, %s zones, %s workers, %s bytes.",
            network.getSerialNumber(),
            boxes.size(),
            zoneCount,
            workerCount,
            network.getEncodedLength()));
    boolean hasRoutes = boxes.stream().anyMatch(box -> !box.adjoining().isEmpty());
    printLine("Adjacency from:  " + (hasRoutes ? "the adjoining column" : "positions"));
    printLine("File for phones: " + directory.resolve(NetworkDirectory.NETWORK_FILE_NAME));
    printLine("Map to check:    " + directory.resolve(NetworkDirectory.MAP_NAME));
    int minimum = network.getInt(Setting.MIN_ZONE_POPULATION);
    if (workerCount < minimum) {
      printWarning(
          String.format(
              "a recipient hides among only %s workers, below min_zone_population (%s)",
              workerCount, minimum));
    }
    RelayLayout.findIsolatedBoxes(boxes, network.getProjection()).forEach(this::printWarning);
  }
}
