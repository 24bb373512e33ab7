package org.driftpost.cli.operator;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.driftpost.cli.node.Converters;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.operator.directory.Courier;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.NetworkUpdate;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.Provisioner;
import org.driftpost.operator.directory.RelayEntry;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "enroll",
    description = "Write the enrollment code of a village, a courier or a hub.")
final class NetworkEnrollCommand extends OperatorSupport implements Callable<Integer> {
  @Mixin private DirectoryOptions options;

  @Parameters(
      arity = "0..1",
      paramLabel = "ZONE_OR_RELAY",
      description = "A village by its relay's name, or a zone ID for its largest village.")
  private @Nullable String villageName;

  @Option(names = "--all", description = "Write every village's code.")
  private boolean all;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "The code's file. With --all a directory, by default codes in the network's.")
  private @Nullable Path output;

  @Option(
      names = "--for-relay",
      description =
          "Write the code of the installed relay itself, which holds only the network file.")
  private boolean forRelay;

  @Option(
      names = "--courier",
      paramLabel = "NAME",
      description = "Add a courier or change its route. Relays can follow a courier.")
  private @Nullable String courierName;

  @Option(
      names = "--route",
      arity = "1..*",
      paramLabel = "ZONE_OR_RELAY",
      description = "The courier's home, then every village or zone that it passes.")
  private final List<String> route = new ArrayList<>();

  @Option(
      names = "--gateway",
      negatable = true,
      description =
          "The courier is its home's gateway, with a link to the hubs. Default: as it was, or no.")
  private @Nullable Boolean gateway;

  @Option(
      names = "--hub",
      paramLabel = "NAME",
      description = "Add a hub for the gateways, or change its address.")
  private @Nullable String hubName;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      converter = Converters.RemoteAddress.class,
      description = "Where gateways reach the hub.")
  private @Nullable InetSocketAddress hubAddress;

  @Override
  public Integer call() throws IOException {
    long givenCount = Stream.of(villageName, courierName, hubName).filter(Objects::nonNull).count();
    checkUsage(
        givenCount == (all ? 0 : 1), "give one of ZONE_OR_RELAY, --all, --courier and --hub");
    checkUsage((hubName == null) == (hubAddress == null), "--hub and --address need each other");
    checkUsage(
        courierName == null ? route.isEmpty() && gateway == null : !route.isEmpty(),
        "--courier needs --route, and --route and --gateway need --courier");
    checkUsage(!forRelay || villageName != null, "--for-relay needs the relay's name");
    checkUsage(output != null || all, "--out FILE is required");
    try (NetworkDirectory directory = options.openDirectory(false, this::printDiagnostic)) {
      upgradeNetwork(directory);
      writeCodes(directory);
    }
    return ExitCode.OK;
  }

  private void writeCodes(NetworkDirectory directory) throws IOException {
    Path file = output == null ? directory.getPath().resolve("codes") : output;
    if (courierName != null) {
      writeCourierCode(directory, courierName, file);
    } else if (hubName != null && hubAddress != null) {
      writeHubCode(directory, hubName, hubAddress, file);
    } else if (villageName != null) {
      writeVillageCode(directory, directory.getCurrentState().getVillage(villageName), file);
    } else {
      new Provisioner(directory)
          .writeAllCodes(file)
          .forEach((name, path) -> printLine(name + ": " + path));
    }
    printLine("A code is secret: take it to one device, and then delete every copy.");
  }

  private void writeVillageCode(NetworkDirectory directory, RelayEntry village, Path file)
      throws IOException {
    if (forRelay) {
      new Provisioner(directory).writeRelayCode(village, file);
    } else {
      Provisioner.writeCode(file, directory.getState().issueVillageCode(village));
    }
    printLine(village.name() + " (zone " + directory.getState().findZone(village) + "): " + file);
  }

  private void writeCourierCode(NetworkDirectory directory, String name, Path file)
      throws IOException {
    boolean wasGateway =
        directory.getState().findCourier(name).filter(Courier::gateway).isPresent();
    boolean isGateway = gateway == null ? wasGateway : gateway;
    writeNewCode(
        directory,
        name,
        file,
        update -> update.putCourier(name, route, isGateway),
        state -> state.issueCourierCode(state.findCourier(name).orElseThrow()));
    if (wasGateway) {
      printLine(
          isGateway
              ? "It stays a gateway, in the first village of its route; --no-gateway ends that."
              : "It is no longer a gateway.");
    } else if (isGateway) {
      printLine(
          "A gateway must start unattended: use 'init --enrollment' with --no-encrypt or --key-file.");
    }
  }

  private void writeHubCode(
      NetworkDirectory directory, String name, InetSocketAddress address, Path file)
      throws IOException {
    writeNewCode(
        directory,
        name,
        file,
        update -> update.putHub(name, address.getHostString(), address.getPort()),
        state -> state.issueHubCode(state.findHub(name).orElseThrow()));
    printLine("Start it with 'driftpost hub FILE'.");
  }

  /** Publishes the update that {@code change} makes, and writes the code of its holder. */
  private void writeNewCode(
      NetworkDirectory directory,
      String name,
      Path file,
      Consumer<NetworkUpdate> change,
      Function<OperatorState, EnrollmentCode> issuer)
      throws IOException {
    Provisioner.checkCodeFile(file);
    NetworkUpdate update = directory.startUpdate(false);
    change.accept(update);
    directory.publishChange(update.buildChange());
    OperatorState state = directory.getState();
    try {
      Provisioner.writeCode(file, issuer.apply(state));
    } catch (IOException e) {
      printWarning(name + " is enrolled, but its code was not written; repeat the command");
      throw e;
    }
    printLine(name + " (network file " + state.network().getSerialNumber() + "): " + file);
  }
}
