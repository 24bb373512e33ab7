package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.encounter.relay.BlockFormat;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer without the zone's key learns nothing from the time of a phone's next round. */
class RoundTimingTest {
  private static final byte UNKNOWN_KIND = 60;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayedBlockDoesNotIdentifyItsUploader(boolean leavesZone) {
    assertThat(startsEarlyRound(true, leavesZone)).isEqualTo(startsEarlyRound(false, leavesZone));
  }

  @ParameterizedTest
  @EnumSource(
      value = Role.class,
      names = {"RELAY", "PHONE"})
  void extendedRecordsDoNotShowTheRelease(Role peerRole) {
    long expectedMillis = measureSecondHelloMillis(peerRole, UNKNOWN_KIND);

    assertThat(measureSecondHelloMillis(peerRole, RecordKind.COMPACT_OFFER))
        .isEqualTo(expectedMillis);
    assertThat(measureSecondHelloMillis(peerRole, RecordKind.EXTENDED_QUERY))
        .isEqualTo(expectedMillis);
  }

  /** Returns whether an uploaded block that a relay replays starts a round on an idle link. */
  private static boolean startsEarlyRound(boolean isUploader, boolean leavesZone) {
    TestNetwork network = createNetwork();
    TestDevice uploader = network.addPhone(0);
    TestDevice other = network.addPhone(0);
    for (TestDevice device : List.of(uploader, other)) {
      network
          .createPeer(0, 0)
          .sendCopies(network.createEnvelopes(200, 6, network.getZone(0)), 4)
          .visit(device);
    }
    RecordLog log = new RecordLog();
    new TestLink(uploader, network.addDevice(Role.RELAY, 0, 1_000_000, log), TestLink.WIFI)
        .runAndClose(10_000);
    ByteBuffer upload = log.listBodies(RecordKind.UPLOAD).get(0);
    byte[] record = new byte[2 + BlockFormat.BLOCK_BYTES];
    record[0] = RecordKind.BLOCK;
    upload.get(upload.limit() - BlockFormat.BLOCK_BYTES, record, 2, BlockFormat.BLOCK_BYTES);
    TestDevice phone = isUploader ? uploader : other;
    if (leavesZone) {
      phone.moveTo(1);
      network.clock.advanceSeconds(3600);
      phone.moveTo(0);
    }
    TestLink link = new TestLink(phone, network.addPhone(0), TestLink.WIFI).runFor(130, false);

    new ScriptedPeer(network, Role.RELAY, TestLink.WIFI)
        .setSites(0, 0)
        .addRecord(record)
        .visit(phone);
    long controlBytes = phone.node.getCounters().get(Counter.CONTROL_BYTES);
    link.runFor(10, false);
    return phone.node.getCounters().get(Counter.CONTROL_BYTES) > controlBytes;
  }

  private static long measureSecondHelloMillis(Role peerRole, byte kind) {
    TestNetwork network = createNetwork();
    List<Long> helloMillis = new ArrayList<>();
    NodeListener listener =
        new NodeListener() {
          @Override
          public void onRecord(byte[] hash, boolean sent, byte[] buffer, int offset, int length) {
            if (sent && buffer[offset] == RecordKind.HELLO) {
              helloMillis.add(network.clock.getMonotonicMillis());
            }
          }
        };
    TestDevice phone = network.addDevice(Role.PHONE, 0, 8_000_000, listener);
    phone.moveTo(0);
    ScriptedPeer peer =
        new ScriptedPeer(network, peerRole, TestLink.RADIO)
            .setSites(peerRole == Role.RELAY ? 0 : 5, 0);
    for (int i = 0; i < 5; i++) {
      peer.addRecord(RecordKind.createRecord(kind, new byte[1000]));
    }
    peer.addRecord(new byte[] {RecordKind.END});

    new TestLink(network.clock, TestLink.RADIO, peer, phone.node.startEncounter(TestLink.RADIO))
        .runFor(60, false);
    return helloMillis.get(1) - helloMillis.get(0);
  }

  private static TestNetwork createNetwork() {
    return new TestNetwork(TestNetwork.createUnbundledBuilder(6).build(), 1);
  }
}
