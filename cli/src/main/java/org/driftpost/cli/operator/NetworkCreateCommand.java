package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.driftpost.cli.node.EncryptionOptions;
import org.driftpost.cli.node.SecretOptions;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.api.StatedPosition;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.RelayEntry;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.operator.plan.RelaySpreadsheet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "create", description = "Create a network from a spreadsheet of relays.")
final class NetworkCreateCommand extends OperatorSupport implements Callable<Integer> {
  /** Half of it, the inbox's share, holds 30 days of reports from 10,000 relays. */
  private static final long NODE_STORAGE_BYTES = 256_000_000;

  @Parameters(
      paramLabel = "RELAYS.csv",
      description = "Columns: name, latitude, longitude, workers, and optionally adjoining.")
  private Path spreadsheet;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for the signing key, the network file and the map.")
  private Path outputDirectory;

  @Option(
      names = "--office",
      paramLabel = "RELAY",
      description = "The relay nearest to you, where health reports go. Default: the first row.")
  private @Nullable String officeName;

  @Mixin private final SettingOptions settings = new SettingOptions();

  @Mixin private final SecretOptions secrets = new SecretOptions();

  @Mixin private final EncryptionOptions encryption = new EncryptionOptions();

  @Override
  public Integer call() throws IOException {
    if (OperatorState.existsIn(outputDirectory)) {
      throw new RefusedException(
          outputDirectory
              + " already holds a network; change it with 'network update', or use another --out");
    }
    List<RelayRow> rows = RelaySpreadsheet.readRows(spreadsheet);
    OperatorState state =
        NetworkDirectory.planNetwork(
            rows, officeName == null ? rows.get(0).name() : officeName, settings::applyTo);
    byte[] secret = encryption.chooseSecret(secrets, EncryptionOptions.Default.AT_TERMINAL);
    RelayEntry office = state.getRelay(state.office());
    Path nodePath = outputDirectory.resolve(NetworkDirectory.NODE_NAME);
    PrivateFiles.createDirectory(outputDirectory);
    HostedNode.create(
        nodePath,
        secret,
        Role.PHONE,
        NODE_STORAGE_BYTES,
        state.network(),
        node -> {
          node.enroll(state.issueVillageCode(office));
          StatedPosition.setPosition(node, office.row().latitude(), office.row().longitude());
        });
    NetworkDirectory.writeFiles(outputDirectory, state, secret);
    if (secret == null) {
      printWarning(
          "the signing key in %s is not encrypted, and whoever reads it controls the network;"
                  .formatted(outputDirectory)
              + " to encrypt it, create the network with --passphrase-file");
    }
    printSummary(state);
    printFiles(outputDirectory);
    printLine("Your node:       " + nodePath + " (enrolled in " + office.name() + ")");
    return ExitCode.OK;
  }
}
