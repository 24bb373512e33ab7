package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.Provisioner;
import org.driftpost.operator.directory.RelayEntry;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost relay provision}. */
@Command(
    name = "provision",
    description = "Write the secret bundle that a relay is installed from.")
final class RelayProvisionCommand extends OperatorCommand {
  @Parameters(paramLabel = "RELAY", description = "The relays' names, as in the spreadsheet.")
  private final List<String> names = new ArrayList<>();

  @Option(names = "--all", description = "Provision every relay that is not yet provisioned.")
  private boolean all;

  @Mixin private final DirectoryOptions directoryOptions = new DirectoryOptions();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "The directory for the bundles. Default: bundles in the network directory.")
  private @Nullable Path outputDirectory;

  @Override
  void execute() throws IOException {
    if (all == !names.isEmpty()) {
      throw createUsageError("give either the names of relays or --all");
    }
    directoryOptions.runLocked(this::provisionRelays);
  }

  private void provisionRelays(NetworkDirectory directory) throws IOException {
    upgradeNetwork(directory);
    OperatorState state = directory.getState();
    List<RelayEntry> relays =
        all
            ? state.relays().stream().filter(relay -> !relay.hasProvision()).toList()
            : names.stream().map(state::getRelay).distinct().toList();
    Path bundleDirectory =
        outputDirectory == null ? directory.getPath().resolve("bundles") : outputDirectory;
    new Provisioner(directory)
        .writeBundles(relays, bundleDirectory)
        .forEach((name, file) -> printLine(name + ": " + file));
    if (relays.isEmpty()) {
      printLine("Every relay is already provisioned.");
    }
  }
}
