package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a peer without the zone key can learn from the times of a phone's rounds and fsyncs. */
class TimingLeakTest {
  private static final int FAR_SITE = 5;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createUnbundledBuilder(6).build(), 1);
  private final TestDevice phone = network.addPhone(0);
  private final TestDevice bystander = network.addPhone(0);

  @Test
  void answerToAHandshakeStartsNoEarlyRoundOnAWorkerLink() {
    List<byte[]> handshakes = sealHandshakes();
    TestLink link = createIdleWorkerLink();
    createObserver().sendCopies(handshakes, 1).visit(phone);
    createObserver().visit(phone);

    assertThat(startsEarlyRound(link)).isFalse();
    assertThat(phone.getCounts()).hasSizeGreaterThan(handshakes.size());
  }

  @Test
  void ownersMessageStartsNoEarlyRoundWithAStranger() {
    network.connect(phone, "phone", bystander, "contact");
    TestLink link = createIdleWorkerLink();
    phone.send("contact", "hello");

    assertThat(startsEarlyRound(link)).isFalse();
  }

  /** Neither phone has had anything pending, so neither has offered a chain. */
  @ParameterizedTest
  @ValueSource(ints = {22_000, 250_000, 2_700})
  void firstMessageReachesAContactOnAnIdleWorkerLinkWithinSeconds(int bytesPerSecond) {
    TestDevice contact = addVisitor();
    network.connect(phone, "phone", contact, "contact");
    LinkProperties properties = new LinkProperties(LinkKind.WIFI, 670, bytesPerSecond);
    TestLink link = new TestLink(phone, contact, properties).runFor(130, false);

    phone.send("contact", "hello");
    link.runFor(3, false);

    assertThat(contact.receiveTexts()).containsExactly("hello");
  }

  @Test
  void acceptedInvitationCompletesOnAnIdleWorkerLinkWithinSeconds() {
    TestDevice inviter = addVisitor();
    TestLink link = new TestLink(phone, inviter, TestLink.WIFI).runFor(130, false);

    String uri = inviter.node.getMessenger().createInvitation("invitee");
    phone.node.getMessenger().acceptInvitation("inviter", uri);
    phone.send("inviter", "hello");
    link.runFor(3, false);

    assertThat(inviter.receiveTexts()).containsExactly("hello");
  }

  @Test
  void isolatedAuthorGivesANewEnvelopeToAWorkerWithinSeconds() {
    network.connect(phone, "phone", bystander, "contact");
    network.clock.advanceSeconds(2 * 86_400);
    TestDevice carrier = addVisitor();
    TestLink link = new TestLink(phone, carrier, TestLink.WIFI).runFor(130, false);

    phone.send("contact", "hello");
    link.runFor(3, false);

    assertThat(carrier.getCounts()).containsKeys(phone.getCounts().keySet().toArray(Long[]::new));
  }

  @ParameterizedTest
  @ValueSource(bytes = {RecordKind.COPIES, RecordKind.BATCH, RecordKind.REPLY})
  void recipientSyncsAtTheSameFramesOfAWorkerLinkAsABystander(byte kind) {
    List<byte[]> envelopes = network.sealMessages(phone, 1, 1);
    network.sealMessages(bystander, 1, 1);

    assertThat(listSecondVisitSyncSteps(phone, createSender(kind, envelopes)))
        .isEqualTo(listSecondVisitSyncSteps(bystander, createSender(kind, envelopes)));
    assertThat(phone.receiveTexts()).hasSize(1);
  }

  @Test
  void authorSyncsAtTheSameFramesAsABystanderAfterItsVaccine() {
    TestDevice recipient = network.addPhone(0);
    network.connect(phone, "phone", recipient, "recipient");
    phone.send("recipient", "hello");
    List<byte[]> envelopes = network.createPeer(0, 0).visit(phone).offeredEnvelopes;
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(recipient);
    network.clock.advanceSeconds(2 * 3600);
    byte[] vaccine = network.createPeer(0, 0).probe(envelopes).visit(recipient).vaccines.get(0);
    byte[] record = RecordKind.createRecord(RecordKind.VACCINES, vaccine);

    assertThat(listSecondVisitSyncSteps(phone, createObserver().addRecord(record)))
        .isEqualTo(listSecondVisitSyncSteps(bystander, createObserver().addRecord(record)));
    assertThat(phone.getCounts()).isEmpty();
  }

  @Test
  void answerToAHandshakeFromARelayNeedsNoSyncInTheNextRound() {
    TestDevice relay = network.addRelay(0);
    List<byte[]> handshakes = sealHandshakes();
    ScriptedUploader.upload(network, 0, relay, handshakes);
    network.meet(phone, relay);
    long syncCount = phone.storage.getSyncCount();

    createObserver().removeKeys().visit(phone);

    assertThat(phone.storage.getSyncCount()).isEqualTo(syncCount);
    assertThat(phone.getCounts()).hasSizeGreaterThan(handshakes.size());
  }

  /** A count marker is sealed when a peer can take it, and is durable before it leaves. */
  @Test
  void authorOfABurstNeedsNoSyncBeforeItsHello() {
    sendBurst();
    long syncCount = phone.storage.getSyncCount();

    createObserver().removeKeys().visit(phone);

    assertThat(phone.storage.getSyncCount()).isEqualTo(syncCount);
  }

  @Test
  void authorOfABurstSyncsAtTheSameFramesOfAWorkerLinkAsABystander() {
    // Neither phone is isolated, so neither gives its envelopes to a worker.
    network.meet(phone, bystander);
    sendBurst();
    int envelopeCount = phone.getCounts().size();

    assertThat(listSyncSteps(phone, createObserver()))
        .isEqualTo(listSyncSteps(bystander, createObserver()));
    assertThat(phone.getCounts()).as("with the count marker").hasSizeGreaterThan(envelopeCount);
  }

  @Test
  void authorOfABurstSyncsAtTheSameFramesOfARelayLinkAsABystander() {
    sendBurst();
    int envelopeCount = phone.getCounts().size();

    assertThat(listSyncSteps(phone, network.addRelay(0).node.startEncounter(TestLink.WIFI)))
        .isEqualTo(
            listSyncSteps(bystander, network.addRelay(0).node.startEncounter(TestLink.WIFI)));
    assertThat(phone.getCounts()).as("with the count marker").hasSizeGreaterThan(envelopeCount);
  }

  /** Makes a count marker due at {@link #phone}. */
  private void sendBurst() {
    network.connect(phone, "phone", bystander, "contact");
    for (int i = 0; i < 60; i++) {
      phone.send("contact", "hello");
    }
  }

  /** Returns the envelopes of a device that has accepted an invitation of {@link #phone}. */
  private List<byte[]> sealHandshakes() {
    TestDevice invitee = network.addPhone(0);
    String uri = phone.node.getMessenger().createInvitation("invitee");
    invitee.node.getMessenger().acceptInvitation("inviter", uri);
    return network.createPeer(0, 0).visit(invitee).offeredEnvelopes;
  }

  private ScriptedPeer createObserver() {
    return network.createPeer(FAR_SITE, 0);
  }

  private ScriptedPeer createSender(byte kind, List<byte[]> envelopes) {
    return switch (kind) {
      case RecordKind.COPIES -> createObserver().sendCopies(envelopes, 1);
      case RecordKind.BATCH -> createObserver().offer(envelopes, 1);
      default -> createObserver().addRecord(RecordKind.createRecord(kind, envelopes.get(0)));
    };
  }

  private TestDevice addVisitor() {
    TestDevice visitor = network.addPhone(FAR_SITE);
    visitor.moveTo(0);
    return visitor;
  }

  private TestLink createIdleWorkerLink() {
    return new TestLink(phone, addVisitor(), TestLink.WIFI).runFor(130, false);
  }

  private boolean startsEarlyRound(TestLink link) {
    long controlBytes = phone.node.getCounters().get(Counter.CONTROL_BYTES);
    link.runFor(10, false);
    return phone.node.getCounters().get(Counter.CONTROL_BYTES) > controlBytes;
  }

  /** As {@link #listSyncSteps}, after a visit that commits what time has made due. */
  private List<Integer> listSecondVisitSyncSteps(TestDevice device, ScriptedPeer peer) {
    createObserver().visit(device);
    return listSyncSteps(device, peer);
  }

  /** Returns the steps of one visit in which {@code device} syncs its disk. */
  private List<Integer> listSyncSteps(TestDevice device, Encounter peer) {
    TestLink link =
        new TestLink(network.clock, TestLink.WIFI, peer, device.node.startEncounter(TestLink.WIFI));
    List<Integer> steps = new ArrayList<>();
    boolean running = true;
    for (int step = 0; running; step++) {
      long syncCount = device.storage.getSyncCount();
      running = link.step();
      if (!running) {
        link.close();
      }
      if (device.storage.getSyncCount() > syncCount) {
        steps.add(step);
      }
    }
    return steps;
  }
}
