package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.cli.CommandSupport;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.plan.LayoutChecker;
import org.driftpost.operator.plan.RelayLayout;

/** The output that the operator's commands share. */
abstract class OperatorSupport extends CommandSupport {
  final void printWarning(String message) {
    printDiagnostic("warning: " + message);
  }

  /** Prints what a new file holds, and what in it looks wrong. */
  final void printSummary(OperatorState state) {
    NetworkFile network = state.network();
    RelayLayout layout = state.createLayout();
    int workerCount = layout.countWorkers();
    printFormatted(
        "Network file %s: %s relays, %s zones, %s workers, %s bytes.",
        network.getSerialNumber(),
        layout.getRows().size(),
        network.getZoneMap().getActiveZoneCount(),
        workerCount,
        network.getEncodedLength());
    int listedCount = layout.getListedRoutes().size();
    long closedCount = layout.listShownRoutes().stream().filter(layout::isClosed).count();
    printFormatted(
        "Routes:          %s listed, %s added from positions%s",
        listedCount,
        layout.listShownRoutes().size() - listedCount - closedCount,
        closedCount > 0 ? ", " + closedCount + " closed" : "");
    int minimum = network.getInt(Setting.MIN_ZONE_POPULATION);
    if (workerCount < minimum) {
      printWarning(
          "a recipient hides among only %s workers, below min_zone_population (%s)"
              .formatted(workerCount, minimum));
    }
    new LayoutChecker(layout).listWarnings().forEach(this::printWarning);
  }

  final void printFiles(Path directory) {
    printLine("Network file:    " + directory.resolve(NetworkDirectory.NETWORK_FILE_NAME));
    printLine("Map to check:    " + directory.resolve(NetworkDirectory.MAP_NAME));
  }

  final void upgradeNetwork(NetworkDirectory directory) throws IOException {
    if (directory.upgradeIfNeeded()) {
      int serialNumber = directory.getState().network().getSerialNumber();
      printLine("Signed network file " + serialNumber + ", which adds the zones' keys.");
    }
  }
}
