package org.driftpost.cli.operator;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.cli.node.InitCommand;
import org.driftpost.cli.node.NodeOptions;
import org.driftpost.core.Node;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.daemon.health.HealthReporter;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.Provisioner;
import org.driftpost.operator.directory.RelayBundle;
import org.driftpost.operator.directory.RelayEntry;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "relay", description = "Provision, install and revoke relays.")
public final class RelayCommand extends OperatorSupport {
  @Command(
      name = "provision",
      description = "Write the secret bundle that a relay is installed from.")
  void provisionRelays(
      @Mixin DirectoryOptions options,
      @Parameters(paramLabel = "RELAY", description = "The relays' names, as in the spreadsheet.")
          @Nullable List<String> names,
      @Option(names = "--all", description = "Provision every relay that is not yet provisioned.")
          boolean all,
      @Option(
              names = "--out",
              paramLabel = "DIR",
              description =
                  "The directory for the bundles. Default: bundles in the network directory.")
          @Nullable Path output)
      throws IOException {
    checkUsage(all == (names == null), "give either the names of relays or --all");
    try (NetworkDirectory directory = options.openDirectory(false, this::printDiagnostic)) {
      upgradeNetwork(directory);
      OperatorState state = directory.getCurrentState();
      List<RelayEntry> relays =
          names == null
              ? state.relays().stream().filter(relay -> !relay.provision().finished()).toList()
              : names.stream().map(state::getRelay).distinct().toList();
      new Provisioner(directory)
          .writeBundles(relays, output == null ? directory.getPath().resolve("bundles") : output)
          .forEach((name, file) -> printLine(name + ": " + file));
      if (relays.isEmpty()) {
        printLine("Every relay is already provisioned.");
      }
    }
  }

  @Command(
      name = "install",
      description = "On a relay: create its node from the operator's bundle.")
  void installRelay(
      @Mixin NodeOptions options,
      @Parameters(
              paramLabel = "BUNDLE",
              description = "The relay's bundle, or - for standard input.")
          Path file,
      @Option(
              names = "--storage-bytes",
              paramLabel = "N",
              description =
                  "The store's hard cap. Default: "
                      + InitCommand.RELAY_STORAGE_BYTES
                      + ", or four times the network file if that is more.")
          @Nullable Long storageBytes)
      throws IOException {
    checkNotDirectory(file);
    boolean fromStandardInput = file.toString().equals("-");
    String source = fromStandardInput ? "the bundle on standard input" : file.toString();
    RelayBundle bundle;
    try (InputStream input = fromStandardInput ? System.in : Files.newInputStream(file)) {
      bundle = RelayBundle.read(input, source);
    }
    NetworkFile network = bundle.network();
    Path path = options.getPath();
    byte[] secret = options.isSecretGiven() ? options.loadSecret(true) : null;
    // The store holds the file twice, and during an update also its successor.
    long defaultBytes = Math.max(InitCommand.RELAY_STORAGE_BYTES, 4L * network.getEncodedLength());
    long capacityBytes = storageBytes == null ? defaultBytes : storageBytes;
    HostedNode.create(
        path, secret, Role.RELAY, capacityBytes, network, node -> setUpNode(node, bundle));
    printFormatted(
        "Installed the relay %s, in zone %s, in %s. Delete the bundle: it holds the relay's key.",
        bundle.name(), network.getZoneMap().findZone(bundle.credential().position()), path);
  }

  private static void setUpNode(Node node, RelayBundle bundle) {
    if (!node.getStatus().clockTrusted()) {
      throw new RefusedException("the system clock is implausible; set it, then try again");
    }
    if (bundle.code() != null) {
      node.enroll(bundle.code());
    }
    node.setRelayCredential(bundle.credential());
    node.getMessenger().acceptInvitation(HealthReporter.OPERATOR_CONTACT, bundle.invitation());
  }

  @Command(
      name = "revoke",
      description = "Revoke a lost or replaced relay's certificate, and refuse its reports.")
  void revokeRelays(
      @Mixin UpdateSigner signer,
      @Parameters(arity = "1..*", paramLabel = "RELAY", description = "The relays' names.")
          List<String> names,
      @Option(
              names = "--rotate-key",
              description = "Also replace the worker and zone keys, which no relay holds.")
          boolean rotateKeys)
      throws IOException {
    if (signer.signUpdate(rotateKeys, update -> names.forEach(update::revokeRelay))) {
      printLine(
          "Revoked "
              + String.join("; ", names)
              + ". That ends the relay; its village keeps its code.");
    }
  }
}
