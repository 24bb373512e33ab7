package org.driftpost.cli.benchmark;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.gateway.Gateway;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.host.ble.BleProfile;
import org.driftpost.replay.engine.NativeCrypto;

/**
 * Measures both sides of the visits of residents to a gateway, over BLE and with disks in memory.
 * Argument: {@code [COPY_COUNT]}, that of the gateway. Each resident starts with half of those
 * copies, and brings new ones to each visit.
 */
public final class GatewayVisitBenchmark {
  private static final int ZONE_COUNT = 12;
  private static final int RESIDENT_COUNT = 10;
  private static final int NEW_COPIES_PER_VISIT = 150;
  private static final int VISIT_SECONDS = 15;

  private final TestNetwork network = new TestNetwork(createBuilder().build(), 1);
  private final SettableClock clock = network.clock;
  private final SplittableRandom random = new SplittableRandom(1);
  private final CallMeter gatewayMeter = new CallMeter();
  private final CallMeter visitorMeter = new CallMeter();
  private final List<Node> residents = new ArrayList<>();
  private final Node gatewayNode;
  private final Gateway gateway;

  private GatewayVisitBenchmark(int copyCount) {
    TestDevice device = network.addDevice(Role.PHONE, 0, 128_000_000, NodeListener.NONE);
    gatewayNode = device.node;
    gatewayNode.enroll(TestEnrollment.createAuthority(network.file).issueCode(createHolder(0)));
    device.moveTo(0);
    gatewayNode.setStationary(true);
    gateway = gatewayNode.openGateway(Gateway.Settings.DEFAULT);
    List<CopyInjector> injectors = new ArrayList<>();
    while (residents.size() < RESIDENT_COUNT) {
      Node resident = network.addDevice(Role.PHONE, 0, 32_000_000, NodeListener.NONE).node;
      resident.setStationary(true);
      resident.setUsageLimits(new UsageLimits(1_000_000, 1_000_000, Long.MAX_VALUE));
      residents.add(resident);
      injectors.add(new CopyInjector(resident));
    }
    CopyInjector gatewayInjector = new CopyInjector(gatewayNode);
    for (int index = 0; index < copyCount; index++) {
      byte[] envelope = createEnvelope();
      gatewayInjector.storeCopy(envelope, drawOldWeight());
      gatewayInjector.acknowledgeCopy(envelope, network.getZone(ZONE_COUNT - 1));
      for (CopyInjector injector : injectors) {
        if (random.nextBoolean()) {
          injector.storeCopy(envelope, drawOldWeight());
        }
      }
    }
  }

  public static void main(String[] arguments) {
    NativeCrypto.install();
    GatewayVisitBenchmark benchmark =
        new GatewayVisitBenchmark(arguments.length > 0 ? Integer.parseInt(arguments[0]) : 60_000);
    benchmark.runVisits("1-60", 60);
    benchmark.runVisits("61-160", 100);
    System.out.printf(
        "the gateway has %d copies%n", benchmark.gatewayNode.getStatus().envelopeCount());
  }

  /** The first and the last zone have a gateway. */
  private static NetworkBuilder createBuilder() {
    NetworkBuilder builder = TestNetwork.createBuilder(ZONE_COUNT);
    for (int site : new int[] {0, ZONE_COUNT - 1}) {
      builder.addGateway(site).addGatewayKey(createHolder(site));
    }
    return builder.putHub("hub", "hub.invalid", 1, ZONE_COUNT);
  }

  private static KeyHolder createHolder(int site) {
    return new KeyHolder(site, KeyHolder.Kind.COURIER, List.of(TestNetwork.getPosition(site)));
  }

  /** A third is for the gateway's zone. */
  private byte[] createEnvelope() {
    int site = random.nextInt(3) == 0 ? 0 : random.nextInt(1, ZONE_COUNT);
    return CopyInjector.createEnvelope(random, clock.getWallMillis() / 1000, network.getZone(site));
  }

  /** Returns a log-uniform weight from 0.001 to 0.25. */
  private float drawOldWeight() {
    return (float) Math.pow(2, -2 - 8 * random.nextDouble());
  }

  private void runVisits(String label, int count) {
    for (int index = 0; index < count; index++) {
      Node visitor = residents.get(index % RESIDENT_COUNT);
      CopyInjector injector = new CopyInjector(visitor);
      for (int copy = 0; copy < NEW_COPIES_PER_VISIT; copy++) {
        injector.storeCopy(createEnvelope(), 1);
      }
      gateway.poll();
      new TestLink(
              clock,
              BleProfile.LINK,
              startEncounter(visitor, visitorMeter),
              startEncounter(gatewayNode, gatewayMeter))
          .runFor(VISIT_SECONDS, true)
          .close();
    }
    gatewayMeter.printRow("gateway, visits " + label, count);
    visitorMeter.printRow("visitor, visits " + label, count);
  }

  private static Encounter startEncounter(Node node, CallMeter meter) {
    return meter.wrap(meter.measure(() -> node.startEncounter(BleProfile.LINK)));
  }
}
