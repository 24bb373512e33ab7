package org.driftpost.core.encounter;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;

/** Measures the CPU time of an encounter between two phones with equal stores, by store size. */
public final class RepeatedEncounterBenchmark {
  private static final int ZONE_COUNT = 6;
  private static final int BATCH_COUNT = 1000;
  private static final int ENCOUNTER_COUNT = 1000;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createBuilder(ZONE_COUNT).build(), 1);
  private final List<TestDevice> phones =
      Stream.generate(() -> network.addDevice(Role.PHONE, 0, 128_000_000, NodeListener.NONE))
          .limit(2)
          .toList();

  private RepeatedEncounterBenchmark(int copyCount) {
    phones.forEach(
        phone -> phone.node.setUsageLimits(new UsageLimits(1_000_000, 1_000_000, Long.MAX_VALUE)));
    for (int count = 0; count < copyCount; count += BATCH_COUNT) {
      List<byte[]> envelopes =
          Stream.generate(
                  () ->
                      network.createEnvelope(
                          2, network.getZone(network.random.nextInt(ZONE_COUNT))))
              .limit(BATCH_COUNT)
              .toList();
      for (TestDevice phone : phones) {
        network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, 0.1f).visit(phone);
      }
    }
  }

  public static void main(String[] arguments) {
    RepeatedEncounterBenchmark small = new RepeatedEncounterBenchmark(6000);
    RepeatedEncounterBenchmark large = new RepeatedEncounterBenchmark(600_000);
    LinkProperties ble = new LinkProperties(LinkKind.BLE, 1000, 22_000);
    // Run 0 warms up the compiler.
    for (int run = 0; run < 4; run++) {
      for (LinkProperties link : List.of(TestLink.RADIO, ble, TestLink.WIFI)) {
        double smallMillis = small.measureMillis(link);
        double largeMillis = large.measureMillis(link);
        System.out.printf(
            "run %d, %s: %.2f ms, %.2f ms, ratio %.2f%n",
            run, link.kind(), smallMillis, largeMillis, largeMillis / smallMillis);
      }
    }
    System.out.printf(
        "copies: %d, %d%n",
        small.phones.get(0).getCounts().size(), large.phones.get(0).getCounts().size());
  }

  private double measureMillis(LinkProperties link) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int i = 0; i < ENCOUNTER_COUNT; i++) {
      new TestLink(phones.get(0), phones.get(1), link).runFor(30, true).close();
    }
    long elapsedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    return elapsedNanos / 1e6 / ENCOUNTER_COUNT;
  }
}
