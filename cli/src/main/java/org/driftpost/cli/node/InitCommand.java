package org.driftpost.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.driftpost.cli.CommandSupport;
import org.driftpost.cli.node.EncryptionOptions.Default;
import org.driftpost.cli.operator.DirectoryOptions;
import org.driftpost.cli.operator.JoinFiles;
import org.driftpost.core.Node;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.api.StatedPosition;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.OperatorState;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Create a node with a new identity in a data directory.")
public final class InitCommand extends CommandSupport implements Callable<Integer> {
  /** A courier's or gateway's default capacity, and what another phone carries of its default. */
  public static final long CARRIED_BYTES = 32_000_000;

  public static final long RELAY_STORAGE_BYTES = 8_000_000;

  /** An office that leaves 42,000 reports a day unread for the retention fills 0.4 GB of it. */
  private static final long MAX_PHONE_STORAGE_BYTES = 1_000_000_000;

  /** A store that the shortest messages fill takes about two of these; the rest is for listings. */
  private static final int HEAP_BYTES_PER_STORAGE_BYTE = 3;

  private static final String CARRY_EXPLANATION =
      "Messages reach other villages only because phones like this one carry them there.\n"
          + "But someone who is enrolled in two villages can use a carried message to learn that"
          + " you went from one to the other.\n";

  @Mixin private final NodeOptions options = new NodeOptions();

  @Option(names = "--enrollment", paramLabel = "FILE", description = JoinFiles.CODE_DESCRIPTION)
  private @Nullable String codeSource;

  @Option(
      names = "--network",
      paramLabel = "FILE",
      description =
          "The network.dpn in the operator's directory, from which the nearest village's code is"
              + " taken. Without this and --enrollment the node joins the ad hoc network, which"
              + " encrypts messages but does not hide who writes to whom.")
  private @Nullable Path networkFile;

  @Option(
      names = "--role",
      paramLabel = "phone|relay",
      description = "The kind of device. Default: phone.")
  private Role role = Role.PHONE;

  @Option(
      names = "--storage-bytes",
      paramLabel = "N",
      description =
          "The store's hard cap. Default: 8000000 for a relay, 32000000 for a courier or gateway,"
              + " and for another phone a third of the Java heap, from 32000000 to 1000000000, of"
              + " which others' messages take at most 32000000.")
  private @Nullable Long storageBytes;

  @Option(
      names = "--position",
      paramLabel = "LAT,LON",
      description = "Where the device is, and stays until a later position.")
  private Converters.@Nullable Coordinates position;

  @Mixin private final EncryptionOptions encryption = new EncryptionOptions();

  private @Nullable String village;

  @Override
  public Integer call() throws IOException {
    checkUsage(
        codeSource == null || networkFile == null, "give --enrollment or --network, not both");
    if (codeSource != null) {
      EnrollmentCode code = JoinFiles.readCode(codeSource);
      checkUsage(
          !code.isOneTime() || position == null,
          "with a one-time code, use 'position set' once enrolled");
      if (code.isForHub()) {
        role = Role.RELAY;
      } else if (role == Role.RELAY || code.getRole() == Role.RELAY) {
        throw new RefusedException("a relay is created by 'relay install', from its bundle");
      }
      createNode(code.getNetwork(), code, code.isForHub() ? Default.NEVER : Default.ALWAYS);
    } else if (networkFile != null) {
      NetworkFile network = JoinFiles.readNetwork(networkFile);
      boolean needsCode = role == Role.PHONE && !network.areKeysDerived();
      EnrollmentCode code = needsCode ? takeCode(networkFile, network) : null;
      createNode(network, code, role == Role.PHONE ? Default.AT_TERMINAL : Default.NEVER);
    } else {
      createNode(NetworkFile.getAdHoc(), null, Default.NEVER);
    }
    return ExitCode.OK;
  }

  /** Returns the code of the village nearest to the position, or of the office without one. */
  private EnrollmentCode takeCode(Path file, NetworkFile network) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling(".").normalize();
    OperatorState state =
        OperatorState.existsIn(directory) ? readOperatorState(directory, network) : null;
    if (state == null || !Arrays.equals(state.network().getSignerKey(), network.getSignerKey())) {
      throw new RefusedException(
          "a phone of this network needs an enrollment code: get one from the operator or from an"
              + " enrolled phone, and give it with --enrollment");
    }
    return state.issueVillageCode(
        position == null
            ? state.getRelay(state.office())
            : state.findNearestRelay(
                network.getProjection().toPosition(position.latitude(), position.longitude())));
  }

  private OperatorState readOperatorState(Path directory, NetworkFile network) throws IOException {
    SecretSource secrets = options.isSecretGiven() ? options : new PromptedSecret(directory);
    return DirectoryOptions.readCurrentState(directory, network, secrets, this::printDiagnostic);
  }

  private void createNode(NetworkFile network, @Nullable EnrollmentCode code, Default fallback)
      throws IOException {
    long phoneBytes =
        code != null && (code.isForCourier() || code.isForHub())
            ? CARRIED_BYTES
            : computePhoneStorageBytes(Runtime.getRuntime().maxMemory());
    long defaultBytes = role == Role.RELAY && code == null ? RELAY_STORAGE_BYTES : phoneBytes;
    long capacityBytes = storageBytes == null ? defaultBytes : storageBytes;
    boolean limitsCarrying = storageBytes == null && capacityBytes > CARRIED_BYTES;
    Path path = options.getPath();
    byte[] secret = encryption.chooseSecret(options, fallback);
    HostedNode.create(
        path, secret, role, capacityBytes, network, node -> setUpNode(node, code, limitsCarrying));
    String kind = (secret == null ? "a " : "an encrypted ") + role.name().toLowerCase(Locale.ROOT);
    printFormatted(
        "Created %s in %s%s.", kind, path, network.isAdHoc() ? ", on the ad hoc network" : "");
    if (code != null) {
      printLine(JoinFiles.describeEnrollment(code, Objects.requireNonNullElse(village, "")));
    }
  }

  /** The launchers give {@code init} and {@code run} the same heap. */
  static long computePhoneStorageBytes(long heapBytes) {
    return Math.max(
        CARRIED_BYTES, Math.min(MAX_PHONE_STORAGE_BYTES, heapBytes / HEAP_BYTES_PER_STORAGE_BYTE));
  }

  private void setUpNode(Node node, @Nullable EnrollmentCode code, boolean limitsCarrying) {
    if (limitsCarrying) {
      node.limitCarriedBytes(CARRIED_BYTES);
    }
    // Only a node without a home checks that the position is near a relay.
    if (position != null) {
      StatedPosition.setPosition(node, position.latitude(), position.longitude());
    }
    if (code != null) {
      node.enroll(code);
      village = node.getStatus().enrollment().village();
    }
    if (isInteractive() && node.getStatus().carryChoiceNeeded()) {
      askWhetherToCarry(CommandSupport::readAnswer)
          .ifPresent(carries -> node.setPrivateTravel(!carries));
    }
  }

  /** {@code reader} returns null at the end of the input, which leaves the question open. */
  static Optional<Boolean> askWhetherToCarry(Function<String, @Nullable String> reader) {
    String question = "Carry messages between villages? Type yes or no: ";
    for (String answer = reader.apply(CARRY_EXPLANATION + question);
        answer != null;
        answer = reader.apply(question)) {
      String word = answer.strip().toLowerCase(Locale.ROOT);
      if (word.matches("y|yes|n|no")) {
        return Optional.of(word.startsWith("y"));
      }
    }
    return Optional.empty();
  }
}
