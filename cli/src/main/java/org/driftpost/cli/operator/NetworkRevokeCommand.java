package org.driftpost.cli.operator;

import java.io.IOException;
import java.util.List;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.NetworkUpdate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code driftpost network revoke}. */
@Command(
    name = "revoke",
    description = "Revoke a village's or a courier's enrollment code, and replace the keys.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class NetworkRevokeCommand extends OperatorCommand {
  @Parameters(arity = "1..*", paramLabel = "NAME", description = "Villages or couriers.")
  private List<String> names;

  @Mixin private final DirectoryOptions directoryOptions = new DirectoryOptions();

  @Mixin private final PublishOptions publishOptions = new PublishOptions();

  @Override
  void execute() throws IOException {
    directoryOptions.runLocked(this::revokeCodes);
  }

  private void revokeCodes(NetworkDirectory directory) throws IOException {
    NetworkUpdate update = directory.startUpdate();
    names.forEach(update::revokeCode);
    if (publishOptions.publishUpdate(this, directory, update, true)) {
      printLine(
          "Revoked "
              + String.join("; ", names)
              + ". Phones enrolled there need a new code from 'network enroll' before the switch.");
    }
  }
}
