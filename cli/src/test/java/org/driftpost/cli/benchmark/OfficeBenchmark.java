package org.driftpost.cli.benchmark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Messenger;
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
import org.driftpost.host.storage.SecureRandomSource;
import org.driftpost.host.storage.StoredNode;
import org.driftpost.replay.engine.NativeCrypto;

/**
 * Measures an office with many contacts and one list, in real files. Arguments: {@code
 * create|measure DIRECTORY [CONTACT_COUNT]}. The two steps run in separate JVMs.
 */
public final class OfficeBenchmark {
  private static final int MAX_LIST_MEMBERS = 4000;
  private static final int VISITOR_COUNT = 100;
  private static final int TTL_SECONDS = 72 * 3600;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final SettableClock clock = network.clock;
  private final CallMeter meter = new CallMeter();
  private final Path path;

  private OfficeBenchmark(Path root) {
    path = root.resolve("office");
  }

  public static void main(String[] arguments) throws IOException {
    NativeCrypto.install();
    OfficeBenchmark benchmark = new OfficeBenchmark(Files.createDirectories(Path.of(arguments[1])));
    if (arguments[0].equals("create")) {
      benchmark.createOffice(arguments.length > 2 ? Integer.parseInt(arguments[2]) : 40_000);
    } else {
      benchmark.measureOffice();
    }
  }

  private static byte[] createSecret(int contact) {
    return Pack.longToBigEndian(new long[] {1, contact});
  }

  private void createOffice(int contactCount) throws IOException {
    List<String> names = IntStream.range(0, contactCount).mapToObj(index -> "c" + index).toList();
    StoredNode.create(
        path,
        PhoneBenchmark.PLAIN_KEYS,
        clock,
        Role.PHONE,
        256_000_000,
        network.file,
        node -> {
          node.enroll(network.issueVillageCode(0));
          node.setPosition(TestNetwork.getPosition(0));
          node.setStationary(true);
          node.setUsageLimits(new UsageLimits(1_000_000, 1_000_000, Long.MAX_VALUE));
          Messenger messenger = node.getMessenger();
          messenger.runBatch(
              () -> {
                for (int index = 0; index < contactCount; index++) {
                  int zone = network.getZone(index < VISITOR_COUNT ? 0 : index % 6);
                  messenger.importChannel(names.get(index), createSecret(index), true, zone);
                }
              });
          messenger.importOwnedList(
              "list",
              createSecret(-1),
              names.subList(Math.max(VISITOR_COUNT, contactCount - MAX_LIST_MEMBERS), contactCount),
              clock.getWallMillis() / 1000);
        });
  }

  private void measureOffice() throws IOException {
    // Every channel then has all its live epochs.
    clock.advanceSeconds(5 * 24 * 3600);
    Node office = meter.measure(this::openOffice);
    meter.printRow("open", 1);
    meter.run(office::runDueTasks);
    meter.printRow("first maintenance", 1);
    runVisits("encounter 1", office, 0, 1);
    runVisits("encounters 2-40", office, 1, 40);
    runVisits("encounters 41-100", office, 40, VISITOR_COUNT);
    System.out.printf("%d reports received%n", office.getMessenger().receive(1000).size());
    for (int count : new int[] {10, 20}) {
      for (int index = 0; index < count; index++) {
        meter.run(() -> office.getMessenger().send("list", new byte[100], TTL_SECONDS, null));
      }
      meter.printRow("send to the list", count);
    }
    for (int step = 0; step < 12 * 12; step++) {
      clock.advanceSeconds(300);
      meter.run(office::runDueTasks);
    }
    meter.printRow("idle hour", 12);
    Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmHWM") || line.startsWith("VmRSS"))
        .forEach(System.out::println);
    System.out.printf(
        "heap %.1f MB with %d copies%n",
        PhoneBenchmark.measureHeapBytes() / 1e6, office.getStatus().envelopeCount());
  }

  /** Each visitor is a contact with one report. */
  private void runVisits(String label, Node office, int first, int end) {
    for (int index = first; index < end; index++) {
      Node visitor = network.addPhone(0).node;
      visitor
          .getMessenger()
          .importChannel(
              "office",
              createSecret(index),
              false,
              network.getZone(0),
              SettableClock.START_MILLIS / 1000);
      visitor.getMessenger().send("office", new byte[100], TTL_SECONDS, null);
      Encounter own = meter.wrap(meter.measure(() -> office.startEncounter(BleProfile.LINK)));
      new TestLink(clock, BleProfile.LINK, own, visitor.startEncounter(BleProfile.LINK))
          .runFor(30, true)
          .close();
      meter.run(office::runDueTasks);
    }
    meter.printRow(label, end - first);
  }

  private Node openOffice() {
    try {
      Storage storage = DataDirectory.find(path).openStore(PhoneBenchmark.PLAIN_KEYS).getStorage();
      return Node.open(
          new Platform(meter.wrap(storage), clock, new SecureRandomSource(), NodeListener.NONE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
