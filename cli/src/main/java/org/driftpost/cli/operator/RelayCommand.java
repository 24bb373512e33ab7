package org.driftpost.cli.operator;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.cli.node.InitCommand;
import org.driftpost.cli.node.NodeOptions;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.daemon.health.HealthReporter;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.NetworkUpdate;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.Provisioner;
import org.driftpost.operator.directory.RelayBundle;
import org.driftpost.operator.directory.RelayEntry;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost relay}. */
@Command(
    name = "relay",
    description = "Provision, install and revoke relays.",
    subcommands = {
      RelayCommand.Provision.class,
      RelayCommand.Install.class,
      RelayCommand.Revoke.class,
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RelayCommand {
  private RelayCommand() {}

  @Command(
      name = "provision",
      description = "Write the secret bundle that a relay is installed from.")
  static final class Provision extends DirectoryCommand {
    @Parameters(paramLabel = "RELAY", description = "The relays' names, as in the spreadsheet.")
    private final List<String> names = new ArrayList<>();

    @Option(names = "--all", description = "Provision every relay that is not yet provisioned.")
    private boolean all;

    @Option(
        names = "--out",
        paramLabel = "DIR",
        description = "The directory for the bundles. Default: bundles in the network directory.")
    private @Nullable Path outputDirectory;

    @Override
    void checkUsage() {
      if (all == !names.isEmpty()) {
        throw createUsageError("give either the names of relays or --all");
      }
    }

    @Override
    void execute(NetworkDirectory directory) throws IOException {
      upgradeNetwork(directory);
      OperatorState state = directory.getState();
      List<RelayEntry> relays =
          all
              ? state.relays().stream().filter(relay -> !relay.hasProvision()).toList()
              : names.stream().map(state::getRelay).distinct().toList();
      Path bundleDirectory =
          outputDirectory == null ? directory.getPath().resolve("bundles") : outputDirectory;
      new Provisioner(directory)
          .writeBundles(relays, bundleDirectory)
          .forEach((name, file) -> printLine(name + ": " + file));
      if (relays.isEmpty()) {
        printLine("Every relay is already provisioned.");
      }
    }
  }

  @Command(
      name = "install",
      description = "On a relay: create its node from the operator's bundle.")
  static final class Install extends OperatorCommand {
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
              network.getZoneMap().findZone(credential.position()),
              options.getPath()));
    }
  }

  @Command(
      name = "revoke",
      description = "Revoke a lost or replaced relay's certificate, and refuse its reports.")
  static final class Revoke extends SigningCommand {
    @Parameters(arity = "1..*", paramLabel = "RELAY", description = "The relays' names.")
    private List<String> names;

    @Option(
        names = "--rotate-key",
        description = "Also replace the worker and zone keys, which no relay holds.")
    private boolean rotateKeys;

    @Override
    boolean rotatesKeys() {
      return rotateKeys;
    }

    @Override
    void applyChanges(NetworkUpdate update) {
      names.forEach(update::revokeRelay);
    }

    @Override
    void printOutcome() {
      printLine("Revoked " + String.join("; ", names) + ".");
    }
  }
}
