package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OfficeKeys.OfficeEntry;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.operator.directory.NetworkChange;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.NetworkUpdate;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.Provisioner;
import org.driftpost.operator.plan.RelayRow;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A directory and its restored backup each sign random updates, rotations and revocations, which
 * reach the devices in any order. The operator merges only what phones return. No revoked device
 * may regain anything, and all other phones and relays must exchange messages in the end.
 */
class RevocationConvergenceTest {
  private static final int DAY_SECONDS = 86_400;
  private static final int[] OVERLAP_DAYS = {0, 2, 14};

  /** The operator is in the middle one, which adjoins both others. */
  private static final List<String> VILLAGES = List.of("Market", "Ford", "Mill");

  private enum Kind {
    VILLAGE,
    COURIER,
    RELAY,
    HUB,
    OFFICE
  }

  /** What the operator has authorized under a name. */
  private static final class Holder {
    Kind kind;
    String name;
    Predicate<NetworkFile> isAuthorizedIn;

    /** Whether a file revokes this hub or office, and does not merely omit it. */
    Predicate<NetworkFile> isBarredIn = file -> false;

    /** Null unless it is a village's or a courier's. */
    TestDevice phone;

    boolean isRevoked;
    long switchSeconds = Long.MAX_VALUE;
  }

  @TempDir Path root;

  private final TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
  private final List<String> history = new ArrayList<>();
  private final List<Holder> holders = new ArrayList<>();
  private final List<TestDevice> phones = new ArrayList<>();
  private final Map<String, TestDevice> relays = new HashMap<>();
  private final Map<TestDevice, Set<Holder>> revocationsByPhone = new HashMap<>();

  /** The holders that the directory in use knows to be valid. */
  private List<Holder> validHolders = new ArrayList<>();

  /** The holders that only the lost directory has issued, until the merge. */
  private final List<Holder> lostHolders = new ArrayList<>();

  private Random random;
  private NetworkDirectory directory;
  private TestDevice operatorDevice;
  private int messageCount;

  static LongStream listSeeds() {
    // The listed histories have equal serial numbers, keys or revoked numbers in both copies.
    return LongStream.concat(
            LongStream.range(0, Long.getLong("seedCount", 20)),
            LongStream.of(40, 43, 106, 108, 122, 182, 220, 321, 324, 386, 504))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void revokedDevicesRegainNothingAndAllOthersExchangeMessages(long seed) throws IOException {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    history.add("seed " + seed);
    openCopy("lost", NetworkDirectory.planNetwork(createRows(45), "Ford", builder -> {}));
    try {
      for (String village : VILLAGES) {
        issueHolder(Kind.VILLAGE, village);
        relays.put(village, createDevice(Role.RELAY, village));
      }
      issueHolder(Kind.COURIER, "bus");
      issueHolder(Kind.HUB, "hub");
      issueHolder(Kind.OFFICE, "office");
      issueHolder(Kind.RELAY, "Mill");
      runSteps(random.nextInt(4));
      OperatorState backup = directory.getState();
      List<Holder> backupHolders = new ArrayList<>(validHolders);
      history.add("BACKUP");
      runSteps(1 + random.nextInt(4));
      history.add("RESTORE");
      validHolders.stream().filter(each -> !backupHolders.contains(each)).forEach(lostHolders::add);
      validHolders = backupHolders;
      directory.close();
      openCopy("restored", backup);
      runSteps(1 + random.nextInt(5));

      mergeReturnedFiles();
      long mergeSeconds = getNowSeconds();
      network.clock.advanceSeconds(DAY_SECONDS + 3600);
      checkHolders(holder -> holder.switchSeconds <= mergeSeconds);
      network.clock.advanceSeconds(15 * DAY_SECONDS);
      checkHolders(holder -> true);
    } finally {
      directory.close();
    }
  }

  /** With 45 workers Mill shares Ford's zone. */
  private static List<RelayRow> createRows(int millWorkerCount) {
    return List.of(
        new RelayRow("Market", 0, 0, 200, Map.of("Ford", 5)),
        new RelayRow("Ford", 0, 0.1, 200, Map.of("Mill", 5)),
        new RelayRow("Mill", 0, 0.2, millWorkerCount, Map.of()));
  }

  private void openCopy(String name, OperatorState state) throws IOException {
    Path path = Files.createDirectory(root.resolve(name));
    NetworkDirectory.writeState(path, state, null);
    operatorDevice = createDevice(state, Role.PHONE, "Ford");
    directory =
        new NetworkDirectory(path, () -> null, new MemoryOperatorNode(operatorDevice), line -> {});
    directory.synchronize(false);
  }

  private void runSteps(int count) throws IOException {
    for (int step = 0; step < count; step++) {
      network.clock.advanceSeconds((long) random.nextInt(3) * random.nextInt(2 * DAY_SECONDS));
      int choice = random.nextInt(8);
      if (choice == 0) {
        publish(
            "setting", update -> update.getBuilder().set(Setting.MAX_RESENDS, random.nextInt(5)));
      } else if (choice == 1) {
        int workerCount = 155 - directory.getState().getRelay("Mill").row().workers();
        publish("Mill has " + workerCount, update -> update.replaceRows(createRows(workerCount)));
      } else if (choice == 2) {
        publish("rotation", this::rotateKeys);
      } else {
        revokeHolder(pick(validHolders));
      }
      spreadRandomly();
    }
  }

  private void rotateKeys(NetworkUpdate update) {
    int days = OVERLAP_DAYS[random.nextInt(OVERLAP_DAYS.length)];
    history.add("overlap " + days);
    update.rotateKeys(Duration.ofDays(days));
  }

  private NetworkChange publish(String description, Consumer<NetworkUpdate> changes)
      throws IOException {
    history.add(description);
    NetworkUpdate update = directory.startUpdate(true);
    changes.accept(update);
    NetworkChange change = update.buildChange();
    directory.publishChange(change);
    return change;
  }

  private void revokeHolder(Holder holder) throws IOException {
    NetworkChange change =
        publish(
            "revoke " + holder.kind + " " + holder.name,
            update -> {
              if (holder.kind == Kind.RELAY) {
                update.revokeRelay(holder.name);
              } else {
                update.revokeCode(holder.name);
              }
              if (holder.phone != null) {
                rotateKeys(update);
              }
            });
    validHolders.remove(holder);
    holder.isRevoked = true;
    long seconds = holder.phone == null ? 0 : change.getKeySwitchTime().getEpochSecond();
    holder.switchSeconds = Math.min(holder.switchSeconds, seconds);
    // The operator means the device that now has this name.
    lostHolders.stream()
        .filter(other -> other.kind == holder.kind && other.name.equals(holder.name))
        .forEach(other -> other.isRevoked = true);
    if (holder.kind == Kind.VILLAGE || random.nextInt(3) > 0) {
      issueHolder(holder.kind, holder.name);
    }
  }

  private void issueHolder(Kind kind, String name) throws IOException {
    Holder holder = new Holder();
    holder.kind = kind;
    holder.name = name;
    switch (kind) {
      case VILLAGE -> holder.phone = createPhone(name);
      case COURIER -> {
        publish("add " + name, update -> update.putCourier(name, VILLAGES, false));
        OperatorState state = directory.getState();
        holder.phone = createPhone("Ford", state.issueCourierCode(state.findCourier(name).get()));
      }
      case RELAY -> {
        history.add("provision " + name);
        new Provisioner(directory).writeBundles(List.of(directory.getState().getRelay(name)), root);
        int number = directory.getState().getRelay(name).provision().certificateNumber();
        holder.isAuthorizedIn = file -> !file.isRevoked(number);
      }
      case HUB -> {
        publish("add " + name, update -> update.putHub(name, "hub.example", 1));
        int number = directory.getState().findHub(name).get().holderNumber();
        holder.isBarredIn = file -> file.isRevoked(number);
        holder.isAuthorizedIn =
            file ->
                file.getGatewayKeys().hubs().stream().anyMatch(hub -> hub.holderNumber() == number);
      }
      case OFFICE -> {
        byte[] key = network.random.nextBytes(32);
        publish("add " + name, update -> update.putOffice(name, key));
        holder.isBarredIn =
            file -> file.getOfficeKeys().find(key) != null && !holder.isAuthorizedIn.test(file);
        holder.isAuthorizedIn =
            file -> {
              OfficeEntry office = file.getOfficeKeys().find(key);
              return office != null && !office.isRevoked();
            };
      }
    }
    holders.add(holder);
    validHolders.add(holder);
    if (holder.phone != null) {
      phones.add(holder.phone);
    }
  }

  /** The latest file reaches one phone, and random encounters follow. */
  private void spreadRandomly() {
    NetworkFile file = directory.getState().network();
    TestDevice witness = createPhone("Ford");
    phones.add(witness);
    for (TestDevice device : List.of(pick(phones), relays.get(pick(VILLAGES)))) {
      if (random.nextBoolean() && device.node.getNetwork().isSupersededBy(file)) {
        device.node.updateNetwork(file);
      }
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      String village = pick(VILLAGES);
      meetAt(village, pick(phones), random.nextBoolean() ? pick(phones) : relays.get(village));
    }
  }

  private void mergeReturnedFiles() throws IOException {
    for (int round = 0; round < 3; round++) {
      List<TestDevice> visitors = new ArrayList<>(phones);
      Collections.shuffle(visitors, random);
      // An installation ends an encounter, and a missed file needs the next.
      for (TestDevice phone : visitors) {
        meetAt("Ford", phone, operatorDevice);
        meetAt("Ford", phone, operatorDevice);
        if (round < 2 && random.nextInt(4) == 0) {
          mergeIfNeeded();
        }
      }
      if (round < 2) {
        mergeIfNeeded();
      }
    }
  }

  private void mergeIfNeeded() throws IOException {
    List<RelayRow> rows = directory.getState().listRows();
    directory.synchronize(false);
    if (directory.hasUnmergedFile()) {
      publish("MERGE", update -> update.replaceRows(rows));
    }
  }

  /** Checks each valid holder, and the revoked ones that {@code mustBeExcluded}. */
  private void checkHolders(Predicate<Holder> mustBeExcluded) {
    for (Holder holder : holders) {
      String description =
          "%s %s, no. %d, after %s"
              .formatted(holder.kind, holder.name, holders.indexOf(holder), history);
      if (holder.phone == null) {
        assertThat(
                phones.stream()
                    .map(phone -> holder.isAuthorizedIn.test(phone.node.getNetwork()))
                    .distinct())
            .as(description)
            .containsExactly(!holder.isRevoked);
        continue;
      }
      assertThat(holder.phone.node.getStatus().enrollment().state())
          .as(description)
          .isEqualTo(holder.isRevoked ? State.REVOKED : State.ENROLLED);
      if (!holder.isRevoked || mustBeExcluded.test(holder)) {
        String village = holder.kind == Kind.VILLAGE ? holder.name : "Mill";
        assertThat(receivesThroughRelay(holder.phone, village))
            .as(description)
            .isEqualTo(!holder.isRevoked);
      }
    }
  }

  /** An author keeps a message from the relays of its destination, so another phone uploads it. */
  private boolean receivesThroughRelay(TestDevice recipient, String village) {
    TestDevice author = createPhone(village);
    TestDevice carrier = createPhone(village);
    TestDevice relay = relays.get(village);
    String text = "message" + messageCount++;
    network.connect(author, text, recipient, text);
    author.send(text, text);
    network.meet(author, carrier);
    // The first visit may end with an installation.
    network.meet(createPhone(village), relay);
    network.meet(carrier, relay);
    meetAt(village, recipient, relay);
    return recipient.receiveTexts().contains(text);
  }

  private void meetAt(String village, TestDevice phone, TestDevice other) {
    if (phone != other) {
      List.of(phone, other).forEach(device -> moveTo(directory.getState(), device, village));
      List.of(phone, other).forEach(this::checkNothingRegained);
      network.meet(phone, other);
      List.of(phone, other).forEach(this::checkNothingRegained);
    }
  }

  /** A phone that has had the revocation of an office or a hub never authorizes it again. */
  private void checkNothingRegained(TestDevice device) {
    NetworkFile file = device.node.getNetwork();
    Set<Holder> revoked = revocationsByPhone.computeIfAbsent(device, key -> new HashSet<>());
    if (phones.contains(device)) {
      assertThat(revoked).as("%s", history).noneMatch(holder -> holder.isAuthorizedIn.test(file));
      holders.stream().filter(holder -> holder.isBarredIn.test(file)).forEach(revoked::add);
    }
  }

  private TestDevice createPhone(String village) {
    OperatorState state = directory.getState();
    return createPhone(village, state.issueVillageCode(state.getRelay(village)));
  }

  private TestDevice createPhone(String village, EnrollmentCode code) {
    TestDevice phone = createDevice(Role.PHONE, village);
    phone.node.enroll(code);
    return phone;
  }

  private TestDevice createDevice(Role role, String village) {
    return createDevice(directory.getState(), role, village);
  }

  private TestDevice createDevice(OperatorState state, Role role, String village) {
    TestDevice device =
        new TestDevice(
            state.network(),
            role,
            8_000_000,
            network.clock,
            network.random.nextLong(),
            NodeListener.NONE);
    moveTo(state, device, village);
    return device;
  }

  private static void moveTo(OperatorState state, TestDevice device, String village) {
    device.node.setPosition(state.getPosition(state.getRelay(village)));
    device.node.setStationary(true);
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private long getNowSeconds() {
    return network.clock.getWallMillis() / 1000;
  }
}
