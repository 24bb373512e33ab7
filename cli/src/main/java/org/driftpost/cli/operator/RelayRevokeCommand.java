package org.driftpost.cli.operator;

import java.io.IOException;
import java.util.List;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.NetworkUpdate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost relay revoke}. */
@Command(
    name = "revoke",
    description = "Revoke a lost or replaced relay's certificate, and refuse its reports.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RelayRevokeCommand extends OperatorCommand {
  @Parameters(arity = "1..*", paramLabel = "RELAY", description = "The relays' names.")
  private List<String> names;

  @Option(
      names = "--rotate-key",
      description = "Also replace the worker and zone keys, which no relay holds.")
  private boolean rotateKeys;

  @Mixin private final DirectoryOptions directoryOptions = new DirectoryOptions();

  @Mixin private final PublishOptions publishOptions = new PublishOptions();

  @Override
  void execute() throws IOException {
    publishOptions.checkUsage(this, rotateKeys);
    directoryOptions.runLocked(this::revokeRelays);
  }

  private void revokeRelays(NetworkDirectory directory) throws IOException {
    NetworkUpdate update = directory.startUpdate();
    names.forEach(update::revokeRelay);
    if (publishOptions.publishUpdate(this, directory, update, rotateKeys)) {
      printLine("Revoked " + String.join("; ", names) + ".");
    }
  }
}
