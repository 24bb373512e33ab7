package org.driftpost.cli.operator;

import java.io.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.driftpost.cli.node.Converters;
import org.driftpost.core.model.RefusedException;
import org.driftpost.operator.directory.NetworkChange;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.NetworkUpdate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that sign an update: preview, confirmation and key overlap. */
final class PublishOptions {
  private static final Duration DEFAULT_OVERLAP = Duration.ofDays(14);

  @Option(names = "--dry-run", description = "Show the change, and write nothing.")
  private boolean dryRun;

  @Option(names = "--yes", description = "Confirm a change that can lose messages or devices.")
  private boolean confirmed;

  @Option(
      names = "--overlap",
      paramLabel = "DURATION",
      converter = Converters.DurationConverter.class,
      description = "The longest time until nodes switch to the new keys. Default: 14d.")
  private @Nullable Duration overlap;

  void checkUsage(OperatorCommand command, boolean rotateKeys) {
    if (overlap != null && !rotateKeys) {
      throw command.createUsageError("--overlap needs --rotate-key");
    }
  }

  /** Shows the change, and publishes it once it is confirmed. Returns false for a dry run. */
  boolean publishUpdate(
      OperatorCommand command, NetworkDirectory directory, NetworkUpdate update, boolean rotateKeys)
      throws IOException {
    if (rotateKeys) {
      update.rotateKeys(overlap == null ? DEFAULT_OVERLAP : overlap);
    }
    NetworkChange change = update.buildChange();
    change.listChanges().forEach(command::printLine);
    command.printSummary(change.next());
    if (rotateKeys) {
      command.printLine("Nodes switch keys at " + change.getKeySwitchTime());
      if (change.next().network().areKeysDerived()) {
        command.printWarning(
            "this network derives its keys from the network file, so a rotation excludes no device");
      }
    }
    List<String> risks = change.listRisks();
    risks.forEach(command::printWarning);
    if (dryRun) {
      command.printLine("This was a dry run: nothing was written.");
      return false;
    }
    if (!risks.isEmpty() && !confirmed && !askForConfirmation()) {
      throw new RefusedException("nothing was changed; to confirm this update, give --yes");
    }
    directory.publishChange(change);
    command.printFiles(directory.getPath());
    return true;
  }

  @SuppressWarnings("SystemConsoleNull") // Java 17 has no Console.isTerminal.
  private static boolean askForConfirmation() {
    Console console = System.console();
    String answer = console == null ? null : console.readLine("Sign this update? [y/N] ");
    return answer != null && answer.strip().toLowerCase(Locale.ROOT).matches("y|yes");
  }
}
