package org.driftpost.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.cli.Main;
import org.driftpost.cli.node.InvitationSession;
import org.driftpost.cli.node.NewSecretOptions;
import org.driftpost.cli.node.NodeSession;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.AppRelease;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.NetworkUpdate;
import org.driftpost.operator.health.HealthTable;
import org.driftpost.operator.health.RelayHealth;
import org.driftpost.operator.plan.NameList;
import org.driftpost.operator.plan.RelaySpreadsheet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "network",
    description = "Create, join, update and watch a network.",
    modelTransformer = NetworkCommand.ForecastLoader.class,
    subcommands = {
      NetworkCreateCommand.class,
      NetworkEnrollCommand.class,
      NetworkGrantCommand.class,
      NetworkPlanCommand.class
    })
public final class NetworkCommand extends OperatorSupport {
  /** Adds {@code forecast} by class name, since the relay's package lacks the replay. */
  static final class ForecastLoader implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec spec) {
      Main.findClass("org.driftpost.cli.replay.NetworkForecastCommand")
          .ifPresent(forecast -> spec.addSubcommand("forecast", new CommandLine(forecast)));
      return spec;
    }
  }

  @Command(
      name = "invite",
      description =
          "On an enrolled phone: print a one-time code that enrolls one other phone in this village."
              + " The two need an encounter within an hour.")
  void invitePhone(@Mixin InvitationSession node) {
    node.printUri(Route.CREATE_ENROLLMENT_CODE, createObject());
  }

  @Command(
      name = "join",
      description = "Enroll an existing node. It keeps its contacts and messages.")
  void joinNetwork(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "FILE", description = JoinFiles.CODE_DESCRIPTION) String source)
      throws IOException {
    EnrollmentCode code = JoinFiles.readCode(source);
    JsonNode result = node.execute(Route.ENROLL_NODE, createObject().put("code", code.toText()));
    node.printRecord(result, JoinFiles.describeEnrollment(code, result.path("village").asText("")));
  }

  @Command(name = "install", description = "Install a newer network file on a node by hand.")
  void installNetwork(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "FILE", description = "The operator's network.dpn.") Path file)
      throws IOException {
    byte[] bytes = JoinFiles.readNetwork(file).encode();
    JsonNode result = node.execute(Route.UPDATE_NETWORK, createObject().put("file", bytes));
    node.printFields(result, "Installed network file %s.", "network_serial_number");
  }

  @Command(
      name = "update",
      description = "Sign the next network file. It spreads from your node through encounters.")
  void updateNetwork(
      @Mixin UpdateSigner signer,
      @Mixin SettingOptions settings,
      @Parameters(
              arity = "0..1",
              paramLabel = "RELAYS.csv",
              description =
                  "The whole spreadsheet, with its changes. Default: the relays stay as they are.")
          @Nullable Path spreadsheet,
      @Option(
              names = "--remove-missing",
              description = "Remove and revoke the relays that the spreadsheet no longer lists.")
          boolean removeMissing,
      @Option(
              names = "--office",
              paramLabel = "RELAY",
              description = "Move your node to this relay, the nearest to you.")
          @Nullable String officeName,
      @Option(
              names = "--rotate-key",
              description =
                  "Replace the worker and zone keys after an overlap. Revoked phones do not get the new ones.")
          boolean rotateKeys)
      throws IOException {
    checkUsage(
        spreadsheet != null
            || !settings.isEmpty()
            || rotateKeys
            || officeName != null
            || signer.needsUpdate(),
        "nothing to change: give RELAYS.csv, --set, --design, --text-sample, --office or --rotate-key");
    signer.signUpdate(
        rotateKeys,
        /* mayMerge= */ true,
        update -> {
          settings.applyTo(update.getBuilder());
          if (spreadsheet != null) {
            replaceRows(update, spreadsheet, removeMissing);
          }
          if (officeName != null) {
            update.setOffice(officeName);
          }
        });
  }

  @Command(
      name = "release",
      description =
          "Sign the app's next version into the network file. Both spread from your node, and phones offer to install it.")
  void releaseApp(
      @Mixin UpdateSigner signer,
      @Parameters(paramLabel = "APK", description = "Signed with the installed app's key.")
          Path path)
      throws IOException {
    ApkFile apk = ApkFile.read(path);
    AppRelease release = apk.describeRelease();
    if (signer.signUpdate(false, update -> update.getBuilder().setAppRelease(release))) {
      try (NetworkDirectory directory = signer.openDirectory()) {
        apk.importInto(directory.getNode()::execute);
      }
      printLine("Your node has the APK. Give it to other offices with 'network seed'.");
    }
  }

  @Command(
      name = "seed",
      description = "Give a node the released APK by hand, so that it passes it to phones nearby.")
  void seedApp(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "APK", description = "The file that the operator has released.")
          Path path)
      throws IOException {
    JsonNode release = ApkFile.read(path).importInto(node::execute);
    node.printFields(release, "The node has the app %s.", "version");
  }

  private static void replaceRows(NetworkUpdate update, Path spreadsheet, boolean removeMissing) {
    List<String> missingNames = update.replaceRows(RelaySpreadsheet.readRows(spreadsheet));
    // A spreadsheet with only the new rows is a likely mistake, and would revoke every relay.
    if (!missingNames.isEmpty() && !removeMissing) {
      throw new RefusedException(
          "%s lacks %s of the network's relays (%s); list them all, or give --remove-missing"
              .formatted(spreadsheet, missingNames.size(), NameList.formatNames(missingNames)));
    }
  }

  @Command(
      name = "revoke",
      description =
          "Revoke an office, or the code of a village, a courier or a hub, and replace the keys that it had.")
  void revokeCodes(
      @Mixin UpdateSigner signer,
      @Option(
              names = "--stolen",
              paramLabel = "TIME",
              description =
                  "The earliest time at which a thief can have had the office. Phones keep the colleagues and teams that they had by then. Default: 14 days ago.")
          @Nullable Instant theftTime,
      @Parameters(
              arity = "1..*",
              paramLabel = "NAME",
              description = "Villages, couriers, hubs or offices.")
          List<String> names)
      throws IOException {
    Set<String> revokedNames = new LinkedHashSet<>();
    List<String> advice = new ArrayList<>();
    if (signer.signUpdate(
        true,
        update -> {
          update.setTheftTime(theftTime);
          names.forEach(name -> revokedNames.add(update.revokeCode(name)));
          if (update.revokesOffice()) {
            advice.add(
                "Each phone with the update keeps the colleagues and teams that it had before "
                    + update.getTheftTime().truncatedTo(ChronoUnit.SECONDS)
                    + "; if the theft may be earlier, repeat this with --stolen. The office's lists end, and another office takes over by new cards. If its device was stolen, revoke its village too.");
          }
          if (!update.revokesNoCode()) {
            advice.add(
                "Phones enrolled there need the new code before the switch: from their office, after 'network grant', or in person, from 'network enroll'.");
          } else if (!update.revokesOffice()) {
            advice.add("Each gateway refuses it once it has the update.");
          }
        })) {
      printFormatted("Revoked %s. %s", String.join("; ", revokedNames), String.join(" ", advice));
    }
  }

  @Command(
      name = "add-office",
      description = "Name a node as an office, so that phones follow its cards.")
  void addOffice(
      @Mixin UpdateSigner signer,
      @Parameters(paramLabel = "NAME", description = "What its workers see.") String name,
      @Parameters(paramLabel = "KEY", description = "What 'staff key' prints on that node.")
          String key)
      throws IOException {
    checkUsage(
        key.matches("\\p{XDigit}{64}"),
        "KEY must be the 64 hexadecimal digits that 'staff key' prints");
    signer.signUpdate(false, update -> update.putOffice(name, HexFormat.of().parseHex(key)));
  }

  @Command(
      name = "confirm",
      description =
          "After a restore: state that the directory has the latest network file, so that it signs again.")
  void confirmRestore(@Mixin DirectoryOptions options) throws IOException {
    try (NetworkDirectory directory = options.openDirectory(false, this::printDiagnostic)) {
      printFormatted(
          directory.confirmRestore()
              ? "Confirmed network file %s as the latest. Stop using every other copy."
              : "The directory is at network file %s, and needs no confirmation.",
          directory.getState().network().getSerialNumber());
      directory.listProblems().forEach(this::printWarning);
    }
  }

  @Command(
      name = "passphrase",
      description = "Change or set the passphrase of the operator's directory, and of its node.")
  void changePassphrase(@Mixin DirectoryOptions options, @Mixin NewSecretOptions newSecret)
      throws IOException {
    // Both prompts precede the lock, and a wrong passphrase is refused before the second.
    options.readState();
    byte[] secret = newSecret.loadSecret();
    try (NetworkDirectory directory = options.openDirectory(false, this::printDiagnostic)) {
      printLine(
          directory.changeSecret(secret)
              ? "Changed the passphrase. Copies keep the old one, and have the same signing key: destroy them, and copy the directory again."
              : "Encrypted operator.json; the node stays unencrypted. Earlier copies have the same signing key: destroy them, and copy the directory again.");
    }
  }

  @Command(
      name = "health",
      description =
          "Print each relay's latest report and write a map. Exit with 1 if a relay or a missed file needs attention.")
  int printHealth(
      @Mixin DirectoryOptions options,
      @Option(
              names = "--silent-after",
              paramLabel = "DURATION",
              defaultValue = "4d",
              description =
                  "The age of a relay's last report at which it counts as silent. Default: 4d.")
          Duration silenceThreshold,
      @Option(names = "--json", description = "Print one JSON object per relay.") boolean json)
      throws IOException {
    try (NetworkDirectory directory = options.openDirectory(false, this::printDiagnostic)) {
      List<RelayHealth> relays = RelayHealth.assessRelays(directory, silenceThreshold);
      HealthTable table =
          new HealthTable(relays, directory.getState().network(), directory.getNode().readTime());
      Path mapFile = directory.getPath().resolve("health.html");
      if (json) {
        relays.forEach(relay -> printLine(relay.toJson().toString()));
      } else {
        table.formatLines().forEach(this::printLine);
        printLine(table.formatTotals());
        printLine("Map: " + mapFile);
      }
      String html = table.renderHtml(directory.getState().createLayout());
      PrivateFiles.replaceFile(mapFile, html.getBytes(UTF_8));
      directory.listProblems().forEach(this::printWarning);
      return directory.hasUnmergedFile() || relays.stream().anyMatch(RelayHealth::needsAttention)
          ? ExitCode.SOFTWARE
          : ExitCode.OK;
    }
  }
}
