package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** Clock faults that users of other mesh messengers reported, on whole nodes. */
class ClockFaultTest {
  private static final long DAY_MILLIS = 24 * 3_600_000L;

  private final TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
  private final SettableClock clock = network.clock;
  private final TestDevice alice = network.addPhone(0);
  private final TestDevice bob = network.addPhone(0);
  private final TestDevice relay = network.addRelay(0);

  ClockFaultTest() {
    network.connect(alice, "alice", bob, "bob");
  }

  @Test
  void correctionOfAClockThatWasAYearAheadResumesServiceWithNothingDeleted() {
    alice.send("bob", "kept");
    network.meet(alice, relay);
    stepWallClock(365 * DAY_MILLIS);
    network.meet(alice, relay);
    network.meet(bob, relay);
    relay.restartAfterPowerLoss();
    assertThat(bob.receiveTexts()).isEmpty();

    stepWallClock(-365 * DAY_MILLIS);
    network.meet(bob, relay);
    assertThat(bob.receiveTexts()).containsExactly("kept");
  }

  @Test
  void bootAtTheEpochWithAFullStoreIsUntrustedAndNoPeerSetsTheClock() {
    TestDevice carol = network.addDevice(Role.PHONE, 0, 64_000, NodeListener.NONE);
    network.connect(alice, "alice", carol, "carol");
    for (int visit = 0; visit < 10; visit++) {
      new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
          .offer(network.createEnvelopes(24, 14, 0), 1)
          .visit(carol);
    }
    assertThat(carol.node.getCounters().get(Counter.ENVELOPES_DECLINED)).isPositive();
    int envelopeCount = carol.node.getStatus().envelopeCount();
    carol.node.close();
    alice.send("carol", "waits for a trusted clock");

    SettableClock resetClock = new SettableClock(0);
    Node rebooted =
        Node.open(new Platform(carol.storage, resetClock, network.random, NodeListener.NONE));
    assertThat(rebooted.getStatus().envelopeCount()).isEqualTo(envelopeCount);
    new TestLink(
            clock,
            TestLink.WIFI,
            alice.node.startEncounter(TestLink.WIFI),
            rebooted.startEncounter(TestLink.WIFI))
        .runAndClose(1000);
    assertThat(rebooted.getCounters().get(Counter.ENCOUNTERS)).isEqualTo(1);
    assertThat(rebooted.getStatus().clockTrusted()).isFalse();
    assertThat(rebooted.getMessenger().listInbox(null, 10)).isEmpty();
    assertThatThrownBy(() -> rebooted.getMessenger().send("alice", new byte[1], 60, null))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("clock");
  }

  @Test
  void timeoutsFollowTheMonotonicClockThroughDriftAndBackwardSteps() {
    alice.send("bob", "through a lossy link");
    TestLink link = new TestLink(alice, bob, TestLink.RADIO).withLoss(0.3, network.random);
    for (int second = 1; second <= 60; second++) {
      link.runFor(1, false);
      stepWallClock(second % 10 == 0 ? -60_000 : -100);
    }
    assertThat(bob.receiveTexts()).containsExactly("through a lossy link");

    Encounter unanswered = relay.node.startEncounter(TestLink.WIFI);
    stepWallClock(-DAY_MILLIS);
    clock.advanceSeconds(60);
    unanswered.handleTimeout();
    assertThat(unanswered.isClosed()).isTrue();
  }

  @Test
  void restoreAndRekeyUnderClocksThatAreAYearAheadDoNotBlockLaterMessages() {
    stepWallClock(365 * DAY_MILLIS);
    bob.node.handleRestore();
    clock.advanceSeconds(10);
    network.meet(alice, bob);
    stepWallClock(-365 * DAY_MILLIS);
    bob.node.handleRestore();

    clock.advanceSeconds(10);
    alice.send("bob", "to the restored node");
    bob.send("alice", "from the restored node");
    for (int encounterIndex = 0; encounterIndex < 3; encounterIndex++) {
      network.meet(alice, bob);
      clock.advanceSeconds(3600);
    }
    assertThat(bob.receiveTexts()).containsExactly("to the restored node");
    assertThat(alice.receiveTexts()).containsExactly("from the restored node");
  }

  @Test
  void closingAnEncounterAfterAPauseDeliversNothingThatExpiredDuringIt() {
    for (int frameCount = 0; frameCount < 40; frameCount++) {
      TestNetwork fresh = new TestNetwork(NetworkFile.getAdHoc(), 1);
      TestDevice sender = fresh.addPhone(0);
      TestDevice recipient = fresh.addPhone(0);
      TestDevice carrier = fresh.addPhone(0);
      String invitation = recipient.node.getMessenger().createInvitation("sender");
      sender.node.getMessenger().acceptInvitation("recipient", invitation);
      sender.node.getMessenger().send("recipient", new byte[1], 600, null);
      fresh.meet(sender, carrier);
      TestLink link = new TestLink(carrier, recipient, TestLink.WIFI);
      for (int i = 0; i < frameCount; i++) {
        link.step();
      }
      int deliveredCount = recipient.node.getMessenger().listInbox(null, 10).size();
      fresh.clock.advanceSeconds(700);
      link.close();
      assertThat(recipient.node.getMessenger().listInbox(null, 10)).hasSize(deliveredCount);
    }
  }

  @Test
  void receiptThatWasSealedUnderALateDateIsReplaced() {
    alice.send("bob", "text");
    network.meet(alice, relay);
    network.meet(bob, relay);
    stepWallClock(365 * DAY_MILLIS);
    bob.node.runDueTasks();
    stepWallClock(-365 * DAY_MILLIS);
    bob.restartAfterPowerLoss();
    bob.node.runDueTasks();
    clock.advanceMillis(DAY_MILLIS / 2);

    List<byte[]> offered =
        new ScriptedPeer(network, Role.PHONE, TestLink.WIFI).visit(bob).offeredEnvelopes;

    assertThat(offered)
        .isNotEmpty()
        .allMatch(
            each ->
                Envelope.getExpirySeconds(each, 0) * 1000 < clock.getWallMillis() + 4 * DAY_MILLIS);
  }

  @Test
  void dateThatIsTooLateDuringAVisitDoesNotMoveTheHome() {
    TestNetwork zoned = new TestNetwork(TestNetwork.createBuilder(3).build(), 1);
    TestDevice visitor = zoned.addPhone(0);
    visitor.moveTo(1);
    for (int dayCount : new int[] {5, 0, -5}) {
      zoned.clock.setWallMillis(zoned.clock.getWallMillis() + dayCount * DAY_MILLIS);
      zoned.clock.advanceSeconds(60);
      visitor.moveTo(1);
    }
    assertThat(visitor.node.getStatus().homeZone()).isEqualTo(zoned.getZone(0));
  }

  @Test
  void confirmedDateHidesOldMessagesAtOnceAndAfterAPowerLoss() {
    alice.send("bob", "old");
    network.meet(alice, bob);
    stepWallClock(40 * DAY_MILLIS);
    bob.restartAfterPowerLoss();

    bob.node.confirmWallClock();
    bob.restartAfterPowerLoss();

    assertThat(bob.node.getMessenger().listInbox(null, 10)).isEmpty();
  }

  private void stepWallClock(long millis) {
    clock.setWallMillis(clock.getWallMillis() + millis);
  }
}
