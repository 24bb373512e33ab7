package org.driftpost.cli.operator;

import java.nio.file.Path;
import java.util.List;
import org.driftpost.core.model.RefusedException;
import org.driftpost.operator.directory.NetworkUpdate;
import org.driftpost.operator.plan.NameList;
import org.driftpost.operator.plan.RelaySpreadsheet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost network update}. */
@Command(
    name = "update",
    description = "Sign the next network file. It spreads from your node through encounters.")
final class NetworkUpdateCommand extends SigningCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "RELAYS.csv",
      description =
          "The whole spreadsheet, with its changes. Default: the relays stay as they are.")
  private @Nullable Path spreadsheet;

  @Mixin private final SettingOptions settings = new SettingOptions();

  @Option(
      names = "--remove-missing",
      description = "Remove and revoke the relays that the spreadsheet no longer lists.")
  private boolean removeMissing;

  @Option(
      names = "--rotate-key",
      description =
          "Replace the worker and zone keys after an overlap. Revoked phones do not get the new ones.")
  private boolean rotateKeys;

  @Override
  void checkUsage() {
    super.checkUsage();
    if (spreadsheet == null && settings.isEmpty() && !rotateKeys) {
      throw createUsageError("nothing to change: give RELAYS.csv, --set, --design or --rotate-key");
    }
  }

  @Override
  boolean rotatesKeys() {
    return rotateKeys;
  }

  @Override
  void applyChanges(NetworkUpdate update) {
    settings.applyTo(update.getBuilder());
    if (spreadsheet != null) {
      checkMissingRelays(update.replaceRows(RelaySpreadsheet.readRows(spreadsheet)));
    }
  }

  /** A spreadsheet with only the new rows is a likely mistake, and would revoke every relay. */
  private void checkMissingRelays(List<String> missingNames) {
    if (!missingNames.isEmpty() && !removeMissing) {
      throw new RefusedException(
          String.format(
              "%s lacks %s of the network's relays (%s); list them all, or give --remove-missing",
              spreadsheet, missingNames.size(), NameList.formatNames(missingNames)));
    }
  }
}
