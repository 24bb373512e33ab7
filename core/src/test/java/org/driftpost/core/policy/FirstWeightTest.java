package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** The weight with which an envelope starts in a zone. A share is rounded by up to a third. */
class FirstWeightTest {
  private static final int FAR_SITE = 5;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);

  @Test
  void messageForTheAuthorsZoneStartsLighterThanOneForAnotherZone() {
    assertThat(readFirstShare(0)).isBetween(1f, 1.5f);
    assertThat(readFirstShare(1)).isBetween(6f, 8f);
  }

  @Test
  void overdueMessageForTheAuthorsZoneGetsTheFullWeight() {
    assertThat(readShareAfter(0, 10)).isLessThan(4f);
    assertThat(readShareAfter(0, 20)).isBetween(6f, 8f);
  }

  @Test
  void visitorWithoutTheZoneKeyGivesItsWholeWeightAndKeepsMostOfIt() {
    TestDevice visitor = network.addPhone(FAR_SITE);
    byte[] envelope = network.createEnvelope(6, network.getZone(0));
    network.createPeer(FAR_SITE, FAR_SITE).sendCopies(List.of(envelope), 8).visit(visitor);
    visitor.moveTo(0);
    TestDevice resident = network.addPhone(0);

    network.meet(visitor, resident);
    // A restart ends the quarantine.
    resident.restart();

    assertThat(readShare(resident, envelope)).isEqualTo(4);
    assertThat(readShare(visitor, envelope)).isBetween(2f, 3f);
  }

  private float readFirstShare(int recipientSite) {
    return readShareAfter(recipientSite, 0);
  }

  private float readShareAfter(int recipientSite, int delayHours) {
    TestDevice author = network.addPhone(0);
    network.connect(author, "author", network.addPhone(recipientSite), "recipient");
    author.send("recipient", "hello");
    network.clock.advanceSeconds(delayHours * 3600L);
    author.setFix(0);
    author.node.runDueTasks();
    ScriptedPeer peer = network.createPeer(0, 0).visit(author);
    return peer.getOfferedShare(Envelope.getAddress(peer.offeredEnvelopes.get(0), 0)).weight();
  }

  /** Returns the share that {@code holder} offers a resident: half of its weight. */
  private float readShare(TestDevice holder, byte[] envelope) {
    ScriptedPeer peer = network.createPeer(0, 0).ignoreOffers().visit(holder);
    return peer.getOfferedShare(Envelope.getAddress(envelope, 0)).weight();
  }
}
