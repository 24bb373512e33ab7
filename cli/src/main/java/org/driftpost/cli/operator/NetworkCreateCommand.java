package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.driftpost.cli.node.EncryptionOptions;
import org.driftpost.cli.node.SecretOptions;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.storage.DirectoryLock;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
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
    checkNotFinished();
    List<RelayRow> rows = RelaySpreadsheet.readRows(spreadsheet);
    OperatorState state =
        NetworkDirectory.planNetwork(
            rows, officeName == null ? rows.get(0).name() : officeName, settings::applyTo);
    byte[] secret = encryption.chooseSecret(secrets, EncryptionOptions.Default.AT_TERMINAL);
    PrivateFiles.createDirectory(outputDirectory);
    try (DirectoryLock unused = NetworkDirectory.acquireLock(outputDirectory)) {
      state = commitState(state, secret);
    }
    DirectoryOptions.openDirectory(outputDirectory, secrets, false, notice -> {}).close();
    if (secret == null) {
      printWarning(
          "the signing key in %s is not encrypted, and whoever reads it controls the network;"
                  .formatted(outputDirectory)
              + " to encrypt it, create the network with --passphrase-file");
    }
    printSummary(state);
    printFiles(outputDirectory);
    printLine(
        "Your node:       "
            + NodeConnection.getNodePath(outputDirectory)
            + " (enrolled in "
            + state.office()
            + ")");
    return ExitCode.OK;
  }

  private void checkNotFinished() {
    if (OperatorState.existsIn(outputDirectory)
        && Files.exists(outputDirectory.resolve(NetworkDirectory.NETWORK_FILE_NAME))) {
      throw createExistenceError();
    }
  }

  /** Returns {@code planned}, or the state of an interrupted run with the same plan. */
  private OperatorState commitState(OperatorState planned, byte @Nullable [] secret)
      throws IOException {
    checkNotFinished();
    if (OperatorState.existsIn(outputDirectory)) {
      return readUnfinishedState(planned, secret != null);
    }
    if (NodeConnection.existsIn(outputDirectory)) {
      throw new RefusedException(
          outputDirectory
              + " holds a node but no operator.json; restore that file, or use another --out");
    }
    NetworkDirectory.writeState(outputDirectory, planned, secret);
    return planned;
  }

  private OperatorState readUnfinishedState(OperatorState planned, boolean isEncrypted)
      throws IOException {
    if (OperatorState.isEncryptedIn(outputDirectory) != isEncrypted) {
      throw new RefusedException(
          "%s holds an unfinished network whose signing key is %s; repeat that command, or use another --out"
              .formatted(outputDirectory, isEncrypted ? "not encrypted" : "encrypted"));
    }
    OperatorState saved = OperatorState.read(outputDirectory, secrets);
    if (!saved.hasSamePlan(planned)) {
      throw createExistenceError();
    }
    return saved;
  }

  private RefusedException createExistenceError() {
    return new RefusedException(
        outputDirectory
            + " already holds a network; change it with 'network update', or use another --out");
  }
}
