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

/** A command that signs an update, with a preview, a confirmation and a key overlap. */
abstract class SigningCommand extends DirectoryCommand {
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

  abstract boolean rotatesKeys();

  abstract void applyChanges(NetworkUpdate update);

  /** Runs once the update is published. */
  void printOutcome() {}

  @Override
  void checkUsage() {
    if (overlap != null && !rotatesKeys()) {
      throw createUsageError("--overlap needs --rotate-key");
    }
  }

  @Override
  final void execute(NetworkDirectory directory) throws IOException {
    NetworkUpdate update = directory.startUpdate();
    applyChanges(update);
    if (rotatesKeys()) {
      update.rotateKeys(overlap == null ? DEFAULT_OVERLAP : overlap);
    }
    NetworkChange change = update.buildChange();
    change.listChanges().forEach(this::printLine);
    printSummary(change.next());
    if (rotatesKeys()) {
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
      return;
    }
    if (!risks.isEmpty() && !confirmed && !askForConfirmation()) {
      throw new RefusedException("nothing was changed; to confirm this update, give --yes");
    }
    directory.publishChange(change);
    printFiles(directory.getPath());
    printOutcome();
  }

  @SuppressWarnings("SystemConsoleNull") // Java 17 has no Console.isTerminal.
  private static boolean askForConfirmation() {
    Console console = System.console();
    String answer = console == null ? null : console.readLine("Sign this update? [y/N] ");
    return answer != null && answer.strip().toLowerCase(Locale.ROOT).matches("y|yes");
  }
}
