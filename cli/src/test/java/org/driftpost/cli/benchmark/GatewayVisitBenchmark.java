package org.driftpost.cli.benchmark;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.gateway.Gateway;
import org.driftpost.core.gateway.GatewayConnection;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.host.ble.BleProfile;
import org.driftpost.replay.engine.NativeCrypto;

/**
 * Measures both sides of the visits of residents to a gateway, and its uplink meanwhile, over BLE
 * and with disks in memory. Argument: {@code [COPY_COUNT]}, that of the gateway. Each resident
 * starts with half of those copies, and brings new ones to each visit.
 */
public final class GatewayVisitBenchmark {
  private static final int ZONE_COUNT = 12;
  private static final int RESIDENT_COUNT = 10;
  private static final int NEW_COPIES_PER_VISIT = 150;
  private static final int VISIT_SECONDS = 15;
  private static final long STORAGE_BYTES = 128_000_000;

  private final TestNetwork network = new TestNetwork(createBuilder().build(), 1);
  private final SettableClock clock = network.clock;
  private final KeyAuthority authority = TestEnrollment.createAuthority(network.file);
  private final SplittableRandom random = new SplittableRandom(1);
  private final CallMeter gatewayMeter = new CallMeter();
  private final CallMeter visitorMeter = new CallMeter();
  private final CallMeter uplinkMeter = new CallMeter();
  private final List<Node> residents = new ArrayList<>();
  private final Node gatewayNode;

  /** The measured gateway, the exit and the hub. */
  private final List<Gateway> gateways = new ArrayList<>();

  /** Each of the two gateways' connections, followed by the hub's end of it. */
  private final List<GatewayConnection> connections = new ArrayList<>();

  private GatewayVisitBenchmark(int copyCount) throws IOException {
    gatewayNode = addGateway(0);
    addGateway(ZONE_COUNT - 1);
    Node hubNode = network.addRelay(0).node;
    hubNode.enroll(authority.issueCode(KeyHolder.createForHub(ZONE_COUNT)));
    Gateway hub = hubNode.openGateway(Gateway.Settings.DEFAULT);
    hub.startHub(new MemoryStorage(), STORAGE_BYTES);
    gateways.forEach(
        gateway -> connections.addAll(List.of(gateway.dialHub(), hub.acceptConnection())));
    gateways.add(hub);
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
      for (CopyInjector injector : injectors) {
        if (random.nextBoolean()) {
          injector.storeCopy(envelope, drawOldWeight());
        }
      }
    }
  }

  public static void main(String[] arguments) throws IOException {
    NativeCrypto.install();
    GatewayVisitBenchmark benchmark =
        new GatewayVisitBenchmark(arguments.length > 0 ? Integer.parseInt(arguments[0]) : 60_000);
    benchmark.runVisits("1-60", 60);
    benchmark.runVisits("61-160", 100);
    System.out.printf(
        "the gateway has %d copies, %d of them in custody%n",
        benchmark.gatewayNode.getStatus().envelopeCount(),
        benchmark.gateways.get(0).getGauges().get("gateway_pending_copies"));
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

  private Node addGateway(int site) {
    TestDevice device = network.addDevice(Role.PHONE, site, STORAGE_BYTES, NodeListener.NONE);
    device.node.enroll(authority.issueCode(createHolder(site)));
    device.moveTo(site);
    device.node.setStationary(true);
    gateways.add(device.node.openGateway(Gateway.Settings.DEFAULT));
    return device.node;
  }

  /** Moves what the connections have, as an event loop does between two frames. */
  private void runUplinks() {
    uplinkMeter.run(gateways.get(0)::poll);
    gateways.subList(1, gateways.size()).forEach(Gateway::poll);
    for (int index = 0; index < connections.size(); index++) {
      GatewayConnection sender = connections.get(index);
      GatewayConnection receiver = connections.get(index ^ 1);
      CallMeter senderMeter = index == 0 ? uplinkMeter : new CallMeter();
      CallMeter receiverMeter = index == 1 ? uplinkMeter : new CallMeter();
      for (byte[] next; (next = senderMeter.measure(sender::pollTransmit)) != null; ) {
        byte[] bytes = next;
        receiverMeter.run(() -> receiver.handleBytes(bytes, 0, bytes.length));
      }
    }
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
      runUplinks();
      new TestLink(
              clock,
              BleProfile.LINK,
              startEncounter(visitor, visitorMeter),
              startEncounter(gatewayNode, gatewayMeter))
          .observeSecondSide(frame -> runUplinks())
          .runFor(VISIT_SECONDS, true)
          .close();
    }
    gatewayMeter.printRow("gateway, visits " + label, count);
    uplinkMeter.printRow("uplink, visits " + label, count);
    visitorMeter.printRow("visitor, visits " + label, count);
  }

  private static Encounter startEncounter(Node node, CallMeter meter) {
    return meter.wrap(meter.measure(() -> node.startEncounter(BleProfile.LINK)));
  }
}
