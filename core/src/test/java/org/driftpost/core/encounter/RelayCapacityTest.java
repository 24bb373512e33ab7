package org.driftpost.core.encounter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.conscrypt.Conscrypt;
import org.driftpost.core.Node;
import org.driftpost.core.crypto.Backend;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A blind relay that is full, flooded or busy. */
class RelayCapacityTest {
  private static final int CAPACITY_BYTES = 8_000_000;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createUnbundledBuilder(2).build(), 1);
  private final TestDevice phone = network.addPhone(0);

  /** Indexes take 4 bytes an envelope, so the encounter reaches back about 6 hours of arrivals. */
  @Test
  void relayWith60000EnvelopesServesA30SecondRadioEncounter() {
    TestDevice relay = network.addDevice(Role.RELAY, 0, 20_000_000, NodeListener.NONE);
    for (int day = 0; day < 3; day++) {
      List<byte[]> envelopes = network.createEnvelopes(20_000, 4, network.getZone(0));
      if (day == 2) {
        envelopes.addAll(15_000, network.sealMessages(phone, 5, 2));
      }
      ScriptedUploader.upload(network, 0, relay, envelopes);
      network.clock.advanceSeconds(day == 2 ? 0 : 24 * 3600);
    }
    assertThat(relay.node.getStatus().envelopeCount()).isGreaterThan(60_000);

    new TestLink(phone, relay, TestLink.RADIO).withLoss(0.05, network.random).runFor(30, false);

    assertThat(phone.receiveTexts()).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void peerThatReconnectsEveryHalfSecondCannotPushOutEarlierMessages(boolean withZoneKey) {
    TestDevice relay = network.addDevice(Role.RELAY, 0, 1_000_000, NodeListener.NONE);
    ScriptedUploader.upload(network, 0, relay, network.sealMessages(phone, 10, 5));
    network.clock.advanceSeconds(6 * 3600);

    for (int visit = 0; visit < 60; visit++) {
      ScriptedUploader flooder =
          new ScriptedUploader(
              network, 0, network.createEnvelopes(300, 15, network.getZone(0)).iterator());
      (withZoneKey ? flooder : flooder.removeSignature()).uploadAndClose(relay);
      network.clock.advanceMillis(500 - network.clock.getMonotonicMillis() % 500);
    }
    network.meet(phone, relay);

    assertThat(phone.receiveTexts()).hasSize(50);
  }

  @Test
  void relayWith32BusyLinksStaysWithinItsCapAndA64MegabyteHeap()
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-ea",
                "-cp",
                System.getProperty("java.class.path"),
                BusyRelay.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** The heap also holds the peers and the relay's disk. The smallest envelopes cost the most. */
  static final class BusyRelay {
    private static final int UPLOAD_COUNT = 4000;

    private BusyRelay() {}

    public static void main(String[] arguments) {
      Backend.useProvider(Conscrypt.isAvailable() ? Conscrypt.newProvider() : null);
      TestNetwork network = new TestNetwork(TestNetwork.createUnbundledBuilder(2).build(), 1);
      TestDevice relay = network.addDevice(Role.RELAY, 0, CAPACITY_BYTES, NodeListener.NONE);
      for (int i = 0; i < 40; i++) {
        new ScriptedUploader(network, 0, generateEnvelopes(network, UPLOAD_COUNT))
            .uploadAndClose(relay);
      }
      network.clock.advanceSeconds(3600);
      List<ScriptedUploader> peers = new ArrayList<>();
      List<TestLink> links = new ArrayList<>();
      for (int i = 0; i < Node.MAX_ENCOUNTER_COUNT; i++) {
        peers.add(new ScriptedUploader(network, 0, generateEnvelopes(network, UPLOAD_COUNT)));
        links.add(peers.get(i).connect(relay));
      }
      for (int frame = 0; frame < 1000; frame++) {
        links.forEach(TestLink::step);
      }
      assertThat(relay.node.getStatus().encounterCount()).isEqualTo(Node.MAX_ENCOUNTER_COUNT);
      assertThat(peers).allMatch(peer -> peer.getStreamedBlockCount() > 50);
      links.forEach(TestLink::close);
      assertThat(relay.node.getCounters().get(Counter.ENVELOPES_EVICTED)).isPositive();
      assertThat(relay.storage.getPeakBytes())
          .isBetween(CAPACITY_BYTES * 8L / 10, (long) CAPACITY_BYTES);
    }

    private static Iterator<byte[]> generateEnvelopes(TestNetwork network, int count) {
      return IntStream.range(0, count)
          .mapToObj(i -> network.createEnvelope(0, network.getZone(i % 2)))
          .iterator();
    }
  }
}
