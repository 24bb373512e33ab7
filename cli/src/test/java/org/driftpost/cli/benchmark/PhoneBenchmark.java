package org.driftpost.cli.benchmark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.host.ble.BleProfile;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.KeyWrapper;
import org.driftpost.host.storage.SecureRandomSource;
import org.driftpost.host.storage.StoredNode;
import org.driftpost.replay.engine.NativeCrypto;

/**
 * Measures one phone with a full, encrypted store in real files, on BouncyCastle and over BLE.
 * Arguments: {@code create|measure DIRECTORY [CONTACT_COUNT]}. The two steps run in separate JVMs,
 * so that the phone opens in a cold one.
 */
public final class PhoneBenchmark {
  private static final int ZONE_COUNT = 6;

  /** More than fit the budget of a phone of 128 MB. */
  private static final int COPY_COUNT = 600_000;

  static final KeyWrapper PLAIN_KEYS =
      new KeyWrapper() {
        @Override
        public byte[] wrap(byte[] keys) {
          return keys.clone();
        }

        @Override
        public byte[] unwrap(byte[] wrapped) {
          return wrapped.clone();
        }
      };

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createBuilder(ZONE_COUNT).build(), 1);
  private final SettableClock clock = network.clock;
  private final CallMeter meter = new CallMeter();
  private final Path root;

  private PhoneBenchmark(Path root) {
    this.root = root;
  }

  public static void main(String[] arguments) throws IOException {
    PhoneBenchmark benchmark = new PhoneBenchmark(Path.of(arguments[1]));
    if (arguments[0].equals("create")) {
      NativeCrypto.install();
      Files.createDirectories(benchmark.root);
      benchmark.createPhone(
          "phone", arguments.length > 2 ? Integer.parseInt(arguments[2]) : 400, 0);
      benchmark.createPhone("twin", 0, 0);
      benchmark.createPhone("partial", 0, 30);
    } else {
      benchmark.measurePhone();
    }
  }

  /** The phones share their copies, but for {@code uniquePercent} of them. */
  private void createPhone(String name, int contactCount, int uniquePercent) throws IOException {
    StoredNode.create(
        root.resolve(name),
        PLAIN_KEYS,
        clock,
        Role.PHONE,
        128_000_000,
        network.file,
        node -> {
          node.enroll(network.issueVillageCode(0));
          node.setPosition(TestNetwork.getPosition(0));
          node.setStationary(true);
          node.setUsageLimits(new UsageLimits(1_000_000, 1_000_000, Long.MAX_VALUE));
          for (int contact = 0; contact < contactCount; contact++) {
            byte[] secret = new SecureRandomSource().nextBytes(32);
            node.getMessenger().importChannel("c" + contact, secret, true, network.getZone(0));
          }
          CopyInjector injector = new CopyInjector(node);
          for (int copy = 0; copy < COPY_COUNT; copy++) {
            SplittableRandom random =
                new SplittableRandom(copy % 100 < uniquePercent ? -1L - copy : copy);
            int zone = network.getZone(random.nextInt(ZONE_COUNT));
            byte[] envelope =
                CopyInjector.createEnvelope(random, SettableClock.START_MILLIS / 1000, zone);
            // Log-uniform weights from 0.004 to 1.
            injector.storeCopy(envelope, (float) Math.pow(2, -8 * random.nextDouble()));
          }
        });
  }

  private void measurePhone() {
    clock.advanceSeconds(60);
    long emptyHeapBytes = measureHeapBytes();
    Node phone = meter.measure(() -> openNode("phone", true));
    meter.printRow("open", 1);
    System.out.printf(
        "heap %.1f MB with %d copies%n",
        (measureHeapBytes() - emptyHeapBytes) / 1e6, phone.getStatus().envelopeCount());
    meter.run(phone::runDueTasks);
    meter.printRow("first maintenance", 1);
    measureEncounters(phone);
    System.out.printf("heap %.1f MB%n", (measureHeapBytes() - emptyHeapBytes) / 1e6);
    for (int index = 0; index < 200; index++) {
      String name = "c" + index % 40;
      meter.run(() -> phone.getMessenger().send(name, new byte[100], 72 * 3600, null));
    }
    meter.printRow("send", 200);
    for (int step = 0; step < 12 * 12; step++) {
      clock.advanceSeconds(300);
      meter.run(phone::runDueTasks);
      meter.run(phone::handleIdle);
    }
    meter.printRow("idle hour", 12);
    meter.run(() -> phone.setPosition(TestNetwork.getPosition(1)));
    meter.printRow("zone change", 1);
  }

  private void measureEncounters(Node phone) {
    Node peer = openNode("partial", false);
    runEncounters("encounter 1, 30% new", phone, peer, 1);
    runEncounters("encounters 2-4", phone, peer, 3);
    runEncounters("encounters 5-24", phone, peer, 20);
    peer = openNode("twin", false);
    runEncounters("repeated, equal stores", phone, peer, 30);
  }

  private void runEncounters(String label, Node phone, Node peer, int count) {
    for (int index = 0; index < count; index++) {
      Encounter own = meter.wrap(meter.measure(() -> phone.startEncounter(BleProfile.LINK)));
      new TestLink(clock, BleProfile.LINK, own, peer.startEncounter(BleProfile.LINK))
          .runFor(30, true)
          .close();
    }
    meter.printRow(label, count);
  }

  private Node openNode(String name, boolean measured) {
    try {
      Storage storage = DataDirectory.find(root.resolve(name)).openStore(PLAIN_KEYS).getStorage();
      return Node.open(
          new Platform(
              measured ? meter.wrap(storage) : storage,
              clock,
              new SecureRandomSource(),
              NodeListener.NONE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
