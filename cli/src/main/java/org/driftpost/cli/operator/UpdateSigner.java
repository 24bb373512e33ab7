package org.driftpost.cli.operator;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.driftpost.core.model.RefusedException;
import org.driftpost.operator.directory.NetworkChange;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.NetworkUpdate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of a command that signs an update: a preview, a confirmation and a key overlap. */
final class UpdateSigner extends OperatorSupport {

  @Mixin private DirectoryOptions directoryOptions;

  @Option(names = "--dry-run", description = "Show the change, and write nothing.")
  private boolean dryRun;

  @Option(names = "--yes", description = "Confirm a change that can lose messages or devices.")
  private boolean confirmed;

  @Option(
      names = "--overlap",
      paramLabel = "DURATION",
      description = "The longest time until nodes switch to the new keys. Default: 14d.")
  private @Nullable Duration overlap;

  /** Returns whether an update without changes has a purpose. It changes no file. */
  boolean needsUpdate() throws IOException {
    try (NetworkDirectory directory = directoryOptions.openDirectory(true, notice -> {})) {
      return directory.needsUpdate();
    }
  }

  NetworkDirectory openDirectory() throws IOException {
    return directoryOptions.openDirectory(false, this::printDiagnostic);
  }

  /** Publishes an update with {@code changes}. Returns false after a dry run. */
  boolean signUpdate(boolean rotateKeys, Consumer<NetworkUpdate> changes) throws IOException {
    return signUpdate(rotateKeys, false, changes);
  }

  /** With {@code mayMerge}, the update also merges a file of another copy of the directory. */
  boolean signUpdate(boolean rotateKeys, boolean mayMerge, Consumer<NetworkUpdate> changes)
      throws IOException {
    checkUsage(overlap == null || rotateKeys, "--overlap needs --rotate-key");
    try (NetworkDirectory directory =
        directoryOptions.openDirectory(dryRun, this::printDiagnostic)) {
      NetworkUpdate update = directory.startUpdate(mayMerge);
      changes.accept(update);
      if (rotateKeys && !update.revokesNoCode()) {
        update.rotateKeys(overlap == null ? NetworkUpdate.DEFAULT_OVERLAP : overlap);
      }
      NetworkChange change = update.buildChange();
      change.listChanges().forEach(this::printLine);
      printSummary(change.next());
      if (change.next().readEditionNeededSeconds().isEmpty()) {
        printWarning(
            "this file is too large to hold a copy of your records, so no older backup can catch"
                + " up from it; back up the directory now");
      }
      if (change.rotatesKeys()) {
        printLine("Nodes switch keys at " + change.getKeySwitchTime());
        if (change.next().network().areKeysDerived()) {
          printWarning(
              "this network derives its keys from the network file, so a rotation excludes no device");
        }
      }
      List<String> risks = change.listRisks();
      risks.forEach(this::printWarning);
      if (dryRun) {
        printLine("This was a dry run: nothing was written.");
        return false;
      }
      if (!risks.isEmpty() && !confirmed) {
        directory.getNode().releaseNode();
        if (!askForConfirmation("Sign this update?")) {
          throw new RefusedException("nothing was changed; to confirm this update, give --yes");
        }
      }
      directory.publishChange(change);
      printFiles(directory.getPath());
      return true;
    }
  }
}
