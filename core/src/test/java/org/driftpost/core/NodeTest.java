package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class NodeTest {
  private final TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
  private final TestDevice alice = network.addPhone(0);
  private final TestDevice bob = network.addPhone(0);
  private final TestDevice relay = network.addRelay(0);

  @Test
  void firstMessageAndItsReceiptCrossARelayThatLosesPower() {
    alice
        .node
        .getMessenger()
        .acceptInvitation("bob", bob.node.getMessenger().createInvitation("alice"));
    String text = IncompressibleText.createString(Messenger.MAX_MESSAGE_BYTES);
    alice.send("bob", text);
    assertThat(getOutboxState()).isEqualTo(SentMessage.State.QUEUED);

    new TestLink(alice, relay, TestLink.RADIO).runFor(30, false).close();
    assertThat(getOutboxState()).isEqualTo(SentMessage.State.SENT);
    relay.restartAfterPowerLoss();
    new TestLink(bob, relay, TestLink.RADIO)
        .withLoss(0.1, network.random)
        .runFor(30, false)
        .close();
    assertThat(bob.receiveTexts()).containsExactly(text);

    network.meet(bob, relay);
    new TestLink(alice, relay, TestLink.RADIO).runFor(30, false).close();
    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getOutboxState()).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void nodeKeepsNoReferenceToAClosedEncounter() {
    WeakReference<Encounter> closed = startAndCloseEncounter();
    System.gc();
    assertThat(closed.get()).isNull();
  }

  private WeakReference<Encounter> startAndCloseEncounter() {
    Encounter encounter = Objects.requireNonNull(alice.node.startEncounter(TestLink.WIFI));
    encounter.close();
    return new WeakReference<>(encounter);
  }

  @Test
  void nodesThatStayInRangeExchangeNewMessagesWithinSeconds() {
    network.connect(alice, "alice", bob, "bob");
    TestLink link = new TestLink(alice, bob, TestLink.WIFI).runFor(300, false);
    alice.send("bob", "late");
    link.runFor(2, false);
    assertThat(bob.receiveTexts()).containsExactly("late");
    assertThat(alice.node.getCounters().get(Counter.PROTOCOL_ERRORS)).isZero();
  }

  @Test
  void carriedEnvelopesAreRemovedAfterExpiry() {
    new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
        .offer(network.createEnvelopes(10, 0, 0), 4)
        .visit(bob);
    network.clock.advanceSeconds(Envelope.MAX_TTL_SECONDS + 2 * 3600);
    network.meet(bob, relay);
    assertThat(bob.getCounts()).isEmpty();
    assertThat(relay.getCounts()).isEmpty();
    assertThat(bob.node.getCounters().get(Counter.ENVELOPES_EXPIRED)).isEqualTo(10);
  }

  @Test
  void nodeReloadsItselfAfterAFailedWrite() {
    network.connect(alice, "alice", bob, "bob");
    alice.storage.failAfter(0);
    assertThatThrownBy(() -> alice.send("bob", "lost")).isInstanceOf(StorageException.class);
    alice.storage.losePower();
    alice.send("bob", "kept");
    network.meet(alice, bob);
    assertThat(bob.receiveTexts()).containsExactly("kept");
  }

  @Test
  void beaconStartsAnEncounterOnlyInItsOwnNetwork() {
    byte[] beacon = alice.node.createBeacon();
    TestDevice outsider = new TestNetwork(TestNetwork.createBuilder(1).build(), 2).addPhone(0);
    assertThat(bob.node.acceptEncounter(TestLink.WIFI, beacon, beacon.length)).isNotNull();
    assertThat(outsider.node.acceptEncounter(TestLink.WIFI, beacon, beacon.length)).isNull();
  }

  @Test
  void encountersAboveTheLimitAreRefusedUntilOneCloses() {
    List<Encounter> encounters = new ArrayList<>();
    for (int i = 0; i < Node.MAX_ENCOUNTER_COUNT; i++) {
      encounters.add(relay.node.startEncounter(TestLink.WIFI));
    }
    assertThat(relay.node.startEncounter(TestLink.WIFI)).isNull();
    encounters.get(0).close();
    assertThat(relay.node.startEncounter(TestLink.WIFI)).isNotNull();
  }

  @Test
  void malformedRecordEndsTheEncounter() {
    new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
        .addRecord(new byte[] {RecordKind.BATCH, 1, 0x10, 0})
        .visit(bob);
    assertThat(bob.node.getCounters().get(Counter.PROTOCOL_ERRORS)).isEqualTo(1);
    assertThat(bob.getCounts()).isEmpty();
  }

  private SentMessage.State getOutboxState() {
    return alice.node.getMessenger().listOutbox(null, 1).get(0).state();
  }
}
