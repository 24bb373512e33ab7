package org.driftpost.host.ble;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.driftpost.core.Node;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.host.storage.FileStorage;

/**
 * Real nodes on simulated radios. A device is polled only when it is woken or its deadline is due.
 */
final class BleTestBed implements AutoCloseable {
  private static final int STORAGE_BYTES = 8_000_000;
  private static final int TTL_SECONDS = 3 * 3600;
  private static final int MAX_POLLS_PER_STEP = 20;

  private static final Position HOME = new Position(0, 0);
  private static final byte[] KEY = new byte[32];
  private static final NetworkFile NETWORK =
      new NetworkBuilder(KEY, KEY).addRelay(new RelaySite("Ford", HOME, 200)).build();

  /** A phone that has sent this much has uploaded a block. */
  private static final int MIN_UPLOAD_BYTES = 3000;

  final SimulatedAir air;
  final List<Device> devices = new ArrayList<>();
  private final Path directory;
  private final Random seeds;

  final class Device {
    final SimulatedRadio radio;
    final BleTransport transport;
    final Node node;
    final Random transportRandom = new Random(seeds.nextLong());
    boolean asleep;
    long busyMillis;
    int deliveredCount;
    private final FileStorage storage;
    private long deadlineMillis;

    private Device(Role role, int site, NetworkFile network) throws IOException {
      RandomSource random = new Random(seeds.nextLong())::nextLong;
      NodeListener listener =
          new NodeListener() {
            @Override
            public void onMessageDelivered(long messageId) {
              deliveredCount++;
            }
          };
      storage = new FileStorage(Files.createTempDirectory(directory, "node"));
      Platform platform = new Platform(storage, air, random, listener);
      node = Node.create(platform, role, STORAGE_BYTES, network);
      Runnable wakeUp = () -> deadlineMillis = 0;
      radio =
          role == Role.RELAY ? air.addRelayRadio(site, wakeUp) : air.addPhoneRadio(site, wakeUp);
      transport = new BleTransport(radio, transportRandom::nextLong);
      setActive(role != Role.RELAY);
    }

    /** A phone starts active. */
    void setActive(boolean active) {
      transport.setActive(active);
      deadlineMillis = 0;
    }

    long getEncounterCount() {
      return transport.getGauges().get("ble_encounters");
    }

    /** Makes {@code recipient} a contact, and queues {@code messageCount} messages for it. */
    void sendTo(Device recipient, int messageCount) {
      String name = "device" + devices.indexOf(recipient);
      String ownName = "device" + devices.indexOf(this);
      node.getMessenger()
          .acceptInvitation(name, recipient.node.getMessenger().createInvitation(ownName));
      for (int i = 0; i < messageCount; i++) {
        node.getMessenger().send(name, ("message " + i).getBytes(UTF_8), TTL_SECONDS, null);
      }
      deadlineMillis = 0;
    }

    private void pollIfDue() {
      long nowMillis = air.getMonotonicMillis();
      for (int pollCount = 0; !asleep && deadlineMillis <= nowMillis; pollCount++) {
        if (pollCount == MAX_POLLS_PER_STEP) {
          throw new AssertionError("the transport's deadline does not advance at " + nowMillis);
        }
        deadlineMillis = Long.MAX_VALUE;
        long nextMillis = transport.poll(node, nowMillis);
        deadlineMillis = Math.min(deadlineMillis, nextMillis);
      }
      busyMillis += transport.isBusy() ? SimulatedAir.STEP_MILLIS : 0;
    }
  }

  BleTestBed(Path directory, long seed) {
    this.directory = directory;
    seeds = new Random(seed);
    air = new SimulatedAir(seeds.nextLong());
  }

  Device addDevice(Role role, int site) throws IOException {
    Device device = new Device(role, site, NetworkFile.getAdHoc());
    devices.add(device);
    return device;
  }

  /** Adds a phone at site 0. */
  Device addDevice(EnrollmentCode code) throws IOException {
    Device device = new Device(Role.PHONE, 0, code.getNetwork());
    device.node.enroll(code);
    devices.add(device);
    return device;
  }

  Device addEnrolledPhone(int site) throws IOException {
    Device phone = addDevice(new KeyAuthority(KEY, NETWORK).issueVillageCode(HOME));
    phone.node.setPosition(HOME);
    phone.node.setMoving(false);
    phone.radio.moveTo(site);
    return phone;
  }

  /** Adds a relay of the enrolled phones' network, which has more blocks than one visit streams. */
  Device addFilledRelay(int site) throws IOException {
    Device relay = new Device(Role.RELAY, -1, NETWORK);
    relay.node.setPosition(HOME);
    devices.add(relay);
    for (int visit = 0; visit < 15; visit++) {
      Device visitor = addEnrolledPhone(-1);
      runFor(60_000);
      visitor.radio.close();
      visitor.storage.close();
      devices.remove(visitor);
    }
    relay.radio.moveTo(site);
    return relay;
  }

  /** Adds phones at site 0, and returns the share of two hours for which each is awake. */
  double measureAwakeShare(int phoneCount, boolean active) throws IOException {
    List<Device> phones = new ArrayList<>();
    while (phones.size() < phoneCount) {
      phones.add(addEnrolledPhone(0));
    }
    phones.forEach(phone -> phone.setActive(active));
    long durationMillis = 2 * 3_600_000;
    runFor(durationMillis);
    return phones.stream().mapToDouble(phone -> phone.busyMillis).sum()
        / phoneCount
        / durationMillis;
  }

  /** Returns the share of a team that uploads to a relay in each of several passes. */
  double measureReachedShare(int phoneCount, int passCount, long passMillis) throws IOException {
    Device relay = addFilledRelay(1);
    List<Device> team = new ArrayList<>();
    while (team.size() < phoneCount) {
      team.add(addEnrolledPhone(2));
    }
    int reachedCount = 0;
    for (int pass = 0; pass < passCount; pass++) {
      runFor(120_000 + seeds.nextInt(120_000));
      team.forEach(phone -> phone.radio.moveTo(1));
      Set<Device> reached = new HashSet<>();
      runUntil(
          () -> {
            for (SimulatedConnection connection : relay.radio.listConnections()) {
              team.stream()
                  .filter(phone -> connection.hasSentBytes(phone.radio, MIN_UPLOAD_BYTES))
                  .forEach(reached::add);
            }
            return false;
          },
          passMillis);
      reachedCount += reached.size();
      team.forEach(phone -> phone.radio.moveTo(2));
    }
    return (double) reachedCount / phoneCount / passCount;
  }

  void runFor(long millis) {
    runUntil(() -> false, millis);
  }

  /** Returns whether {@code condition} came true within {@code timeoutMillis}. */
  boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long endMillis = air.getMonotonicMillis() + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (air.getMonotonicMillis() >= endMillis) {
        return false;
      }
      air.advanceStep();
      devices.forEach(Device::pollIfDue);
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    for (Device device : devices) {
      device.storage.close();
    }
  }
}
