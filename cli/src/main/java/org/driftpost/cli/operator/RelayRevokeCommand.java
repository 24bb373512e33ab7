package org.driftpost.cli.operator;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.cli.operator.OperatorState.Provision;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkBuilder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code driftpost relay revoke}. */
@Command(
    name = "revoke",
    description = "Sign an update that invalidates a lost or replaced box's certificate.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RelayRevokeCommand extends OperatorCommand {
  @Parameters(arity = "1..*", paramLabel = "BOX", description = "The boxes' names.")
  private List<String> names;

  @Mixin private final DirectoryOption directoryOption = new DirectoryOption();

  @Override
  void execute() throws IOException {
    try (NetworkDirectory directory = directoryOption.openDirectory()) {
      Map<String, Provision> revoked = new LinkedHashMap<>();
      for (String name : names) {
        String boxName = OperatorState.findBox(directory.getBoxes(), name).name();
        Provision provision = directory.getProvisions().get(boxName);
        if (provision == null) {
          throw new RefusedException(boxName + " is not provisioned");
        }
        revoked.put(boxName, provision);
      }
      NetworkBuilder builder = directory.startUpdate();
      revoked.values().forEach(p -> builder.revokeCertificate(p.certificateNumber()));
      directory.getProvisions().keySet().removeAll(revoked.keySet());
      directory.publishUpdate(builder.build(), directory.getBoxes());
      for (Provision provision : revoked.values()) {
        directory.removeChannel(provision);
      }
      printLine(
          String.format(
              "Network file %s revokes %s.",
              directory.getNetwork().getSerialNumber(), String.join("; ", revoked.keySet())));
    }
  }
}
