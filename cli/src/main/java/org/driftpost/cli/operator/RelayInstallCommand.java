package org.driftpost.cli.operator;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.cli.node.InitCommand;
import org.driftpost.cli.node.NodeOptions;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.daemon.health.HealthReporter;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.operator.directory.RelayBundle;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost relay install}. */
@Command(name = "install", description = "On a relay: create its node from the operator's bundle.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RelayInstallCommand extends OperatorCommand {
  @Parameters(paramLabel = "BUNDLE", description = "The relay's bundle, or - for standard input.")
  private Path file;

  @Mixin private final NodeOptions options = new NodeOptions();

  @Option(
      names = "--storage-bytes",
      paramLabel = "N",
      defaultValue = "" + InitCommand.RELAY_STORAGE_BYTES,
      description = "The store's hard cap. Default: ${DEFAULT-VALUE}.")
  private long storageBytes;

  @Override
  void execute() throws IOException {
    boolean fromStandardInput = file.toString().equals("-");
    String source = fromStandardInput ? "the bundle on standard input" : file.toString();
    RelayBundle bundle;
    try (InputStream input = fromStandardInput ? System.in : Files.newInputStream(file)) {
      bundle = RelayBundle.read(input, source);
    }
    NetworkFile network = bundle.network();
    RelayCredential credential = bundle.credential();
    EnrollmentCode code = bundle.code();
    HostedNode.create(
        options.getPath(),
        options.getSecrets().isSecretGiven() ? options.loadSecret(true) : null,
        Role.RELAY,
        storageBytes,
        network,
        node -> {
          if (!node.getStatus().clockTrusted()) {
            throw new RefusedException("the system clock is implausible; set it, then try again");
          }
          if (code != null) {
            node.enroll(code);
          }
          node.setRelayCredential(credential);
          node.getMessenger()
              .acceptInvitation(HealthReporter.OPERATOR_CONTACT, bundle.invitation());
        });
    printLine(
        String.format(
            "Installed the relay %s, in zone %s, in %s. Delete the bundle: it holds the relay's key.",
            bundle.name(),
            network.getZoneMap().findZone(credential.getPosition()),
            options.getPath()));
  }
}
