package org.driftpost.cli.operator;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.cli.node.InitCommand;
import org.driftpost.cli.node.NodeOptions;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.daemon.health.HealthReporter;
import org.driftpost.daemon.host.HostedNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost relay install}. */
@Command(name = "install", description = "On a box: create its node from the operator's bundle.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RelayInstallCommand extends OperatorCommand {
  @Parameters(paramLabel = "BUNDLE", description = "The box's bundle, or - for standard input.")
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
      bundle = JsonFiles.readRecord(input, RelayBundle.class, RelayBundle.VERSION, source);
    }
    NetworkFile network = NetworkFile.decode(JsonFiles.decodeBase64(bundle.networkFile(), source));
    byte[] credentialBytes = JsonFiles.decodeBase64(bundle.credential(), source);
    RelayCredential credential = RelayCredential.decode(credentialBytes, 0, credentialBytes.length);
    HostedNode.create(
        options.getPath(),
        options.isSecretGiven() ? options.loadSecret(true) : null,
        Role.RELAY,
        storageBytes,
        network,
        node -> {
          if (!node.getStatus().clockTrusted()) {
            throw new RefusedException("the system clock is implausible; set it, then try again");
          }
          node.setRelayCredential(credential);
          node.getMessenger()
              .acceptInvitation(HealthReporter.OPERATOR_CONTACT, bundle.invitation());
        });
    printLine(
        String.format(
            "Installed the box %s, in zone %s, in %s. Delete the bundle: it holds the box's key.",
            bundle.name(),
            network.getZoneMap().findZone(credential.getPosition()),
            options.getPath()));
  }
}
