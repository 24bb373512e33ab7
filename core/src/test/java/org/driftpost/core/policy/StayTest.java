package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.Set;
import org.assertj.core.util.introspection.PropertyOrFieldSupport;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.node.LoadedNode;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What starts and ends a stay, links between zones, and private travel. */
class StayTest {
  private static final int FAR_SITE = 5;
  private static final int SMALL_STORE_BYTES = 300_000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final TestDevice phone = network.addPhone(0);
  private final List<byte[]> envelopes = network.createEnvelopes(10, 6, network.getZone(0));

  @BeforeEach
  void giveLocalCopies() {
    network.createPeer(0, 0).sendCopies(envelopes, 4).visit(phone);
  }

  @Test
  void stayOutlastsFixesInItsZoneARestartAndAnotherZonesRelay() {
    phone.node.setPosition(new Position(1000, 1000));
    phone.node.setStationary(true);
    network.meet(phone, network.addRelay(3));
    network.clock.advanceSeconds(5 * 3600);
    phone.restart();

    assertThat(countLocalCopies()).isEqualTo(10);
  }

  @Test
  void stayEndsAfter30MinutesWithoutAFixAndThePhoneStillCarries() {
    phone.setFix(0);
    network.clock.advanceSeconds(29 * 60);
    assertThat(countLocalCopies()).isEqualTo(10);
    network.clock.advanceSeconds(60);

    assertThat(phone.node.getStatus().positionNeeded()).isTrue();
    assertThat(
            network
                .createPeer(0, 0)
                .sendCopies(network.createEnvelopes(1, 6, 0), 1)
                .visit(phone)
                .offeredEnvelopes)
        .isEmpty();
    assertThat(phone.getCounts()).hasSize(11);
    phone.setFix(0);
    assertThat(countLocalCopies()).isZero();
  }

  @Test
  void powerLossDoesNotUndoTheStartOfAStay() {
    phone.setFix(0);
    network.clock.advanceSeconds(3600);
    phone.restartAfterProcessKill();
    phone.setFix(0);
    network.createPeer(0, 0).offer(envelopes.subList(0, 1), 4).visit(phone);
    assertThat(countLocalCopies()).isOne();

    phone.restartAfterPowerLoss();
    phone.setFix(0);

    assertThat(countLocalCopies()).isOne();
  }

  @Test
  void nightIndoorsWithShortWalksAndAKillEndsNothing() {
    phone.setFix(0);
    for (int step = 0; step < 13 * 12; step++) {
      if (step == 100) {
        phone.restartAfterProcessKill();
      }
      phone.node.setMoving(step % 3 == 0);
      network.clock.advanceSeconds(60);
      phone.node.setMoving(false);
      network.clock.advanceSeconds(4 * 60);
      phone.node.runDueTasks();
    }

    assertThat(phone.node.getStatus().positionNeeded()).isFalse();
    assertThat(countLocalCopies()).isEqualTo(10);
  }

  @Test
  void walksWithoutAFixAddUpAcrossRestsAndKills() {
    phone.setFix(0);
    for (int walk = 0; walk < 3; walk++) {
      assertThat(phone.node.getStatus().positionNeeded()).isFalse();
      phone.node.setMoving(true);
      network.clock.advanceSeconds(10 * 60);
      phone.node.setMoving(false);
      network.clock.advanceSeconds(3600);
      phone.node.runDueTasks();
      phone.restartAfterProcessKill();
    }

    assertThat(phone.node.getStatus().positionNeeded()).isTrue();
  }

  @Test
  void phoneThatWasSwitchedOffForAnHourCouldHaveMoved() {
    phone.setFix(0);
    phone.node.setMoving(false);
    phone.node.close();
    network.clock.advanceSeconds(3600);

    phone.restartAfterProcessKill();
    phone.node.setMoving(false);

    assertThat(phone.node.getStatus().positionNeeded()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lapsedStayEndsWhetherOrNotAPeerComes(boolean withPeer) {
    phone.setFix(0);
    network.clock.advanceSeconds(3600);
    if (withPeer) {
      network.createPeer(0, 0).visit(phone);
    }

    phone.setFix(0);

    assertThat(countLocalCopies()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "0, 30"})
  void noiseAtABorderEndsNoStay(int stepMetres, int errorMetres) {
    phone.node.setPrivateTravel(true);
    Random noise = new Random(1);
    for (int i = 0; i < 1000; i++) {
      int offsetMetres =
          (i % 2 == 0 ? stepMetres : -stepMetres) + (int) (errorMetres * noise.nextGaussian());
      phone.node.setPosition(new Position(5000 + offsetMetres, 3000));
    }
    assertThat(countLocalCopies()).isEqualTo(10);

    phone.node.setPosition(new Position(5200, 3000));
    phone.node.setPosition(new Position(4900, 3000));
    assertThat(phone.node.getStatus().currentZone()).isEqualTo(network.getZone(1));
  }

  @Test
  void messageOfAPhoneThatNeverHadAFixLeavesAfter12DaytimeHours() {
    TestDevice newPhone = network.addPhoneWithoutFix(0);
    TestDevice recipient = network.addPhone(0);
    network.connect(newPhone, "sender", recipient, "recipient");
    long id = newPhone.send("recipient", "hello");
    network.clock.advanceSeconds(17 * 3600);
    network.meet(newPhone, phone);
    assertThat(newPhone.node.getMessenger().findSentMessage(id).queuedReason())
        .isEqualTo(SentMessage.QueuedReason.NO_POSITION);

    network.clock.advanceSeconds(3600);
    newPhone.restartAfterProcessKill();
    network.meet(newPhone, phone);
    network.meet(phone, recipient);

    assertThat(recipient.receiveTexts()).containsExactly("hello");
  }

  @Test
  void tripThatEndsBeforeTheDepartureKeepsTheHome() {
    phone.node.setTrip(network.getZone(1), network.clock.getWallMillis() / 1000 + 60 * 3600);
    for (int hour = 0; hour < 63; hour++) {
      phone.moveTo(1);
      network.clock.advanceSeconds(3600);
    }

    assertThat(phone.node.getStatus().homeZone()).isEqualTo(network.getZone(0));
  }

  @Test
  void enrollingInANewVillageMovesTheHome() {
    phone.node.enroll(network.issueVillageCode(FAR_SITE));
    phone.restartAfterProcessKill();

    NodeStatus status = phone.node.getStatus();

    assertThat(status.homeZone()).isEqualTo(network.getZone(FAR_SITE));
    assertThat(status.enrollment().zone()).isEqualTo(status.homeZone());
    assertThat(status.currentZone()).isEqualTo(network.getZone(0));
  }

  @Test
  void linkThatStaysOpenEndsWithTheStay() {
    TestDevice neighbor = network.addPhone(0);
    phone.setFix(0);
    Encounter encounter = phone.node.startEncounter(TestLink.WIFI);
    TestLink link =
        new TestLink(
            network.clock, TestLink.WIFI, encounter, neighbor.node.startEncounter(TestLink.WIFI));

    link.runFor(25 * 60, false);
    assertThat(encounter.isClosed()).isFalse();
    link.runFor(10 * 60, false);
    assertThat(encounter.isClosed()).isTrue();
  }

  @Test
  void fixInAnotherZoneEndsTheOpenLinks() {
    new TestLink(phone, network.addPhone(0), TestLink.WIFI).runFor(1, true);

    phone.moveTo(1);

    assertThat(phone.node.getStatus().encounterCount()).isZero();
  }

  @Test
  void phoneWithoutAFixDeliversDirectly() {
    TestDevice contact = network.addPhone(0);
    network.connect(phone, "phone", contact, "contact");
    phone.setFix(0);
    network.clock.advanceSeconds(3600);
    phone.send("contact", "hello");

    network.meet(phone, contact);

    assertThat(contact.receiveTexts()).containsExactly("hello");
  }

  @Test
  void networkWithOneZoneNeedsNoFix() {
    TestNetwork oneZone = new TestNetwork(TestNetwork.createBuilder(1).build(), 1);
    TestDevice carrier = oneZone.addPhone(0);
    carrier.setFix(0);
    carrier.restart();
    oneZone.createPeer(0, 0).sendCopies(oneZone.createEnvelopes(3, 6, 0), 4).visit(carrier);
    TestDevice relay = oneZone.addRelay(0);

    TestDevice neighbor = oneZone.addPhone(0);

    oneZone.meet(carrier, relay);
    oneZone.meet(neighbor, relay);

    assertThat(carrier.node.getStatus().positionNeeded()).isFalse();
    assertThat(neighbor.getCounts()).hasSize(3);
  }

  @Test
  void tunnelBetweenZonesCarriesNothingEvenForContactsWithBothKeys() {
    RecordLog log = new RecordLog();
    TestDevice contact = network.addDevice(Role.PHONE, 1, 1_000_000, log);
    network.connect(phone, "phone", contact, "contact");
    phone.send("contact", "hello");

    network.meet(phone, contact);

    assertThat(log.listKinds())
        .filteredOn(kind -> kind < RecordKind.FIRST_EXTENSION)
        .containsOnly(RecordKind.HELLO, RecordKind.END);
    assertThat(contact.receiveTexts()).isEmpty();
  }

  @Test
  void moveThatAFailedCommitLosesLeavesThePhoneWithoutAFix() {
    phone.setFix(0);
    network.clock.advanceSeconds(60);
    phone.storage.failNextSync();
    assertThatThrownBy(() -> phone.setFix(1)).isInstanceOf(StorageException.class);

    NodeStatus status = phone.node.getStatus();

    assertThat(status.positionNeeded() || status.currentZone() == network.getZone(1)).isTrue();
  }

  @Test
  void privateTravelErasesWhatThePhoneCarriesAndResealsItsOwn() {
    TestDevice contact = network.addPhone(1);
    network.connect(phone, "phone", contact, "contact");
    phone.send("contact", "hello");
    network
        .createPeer(0, 0)
        .offer(network.createEnvelopes(5, 6, 0), 4)
        .sendVaccines(envelopes.subList(0, 2))
        .visit(phone);
    Set<Long> carried = phone.getCounts().keySet();
    phone.node.setPrivateTravel(true);
    phone.restart();

    phone.moveTo(1);
    phone.restartAfterPowerLoss();

    assertThat(phone.getCounts().keySet()).isNotEmpty().doesNotContainAnyElementsOf(carried);
    ScriptedPeer resident = network.createPeer(1, 1).probe(envelopes).visit(phone);
    assertThat(resident.answers).containsOnly(Offer.WANTED);
    network.createPeer(1, 1).sendCopies(resident.offeredEnvelopes, 1).visit(contact);
    assertThat(contact.receiveTexts()).containsExactly("hello");
  }

  @Test
  void countedCopiesOfEarlierStaysDoNotAccumulate() {
    TestDevice traveller = network.addDevice(Role.PHONE, 0, SMALL_STORE_BYTES, NodeListener.NONE);
    CopyIndex privateCopies = getLoadedNode(traveller).copies.getCopies(Label.PRIVATE);
    for (int stay = 0; stay < 4; stay++) {
      List<byte[]> offered = network.createEnvelopes(200, 12, network.getZone(2));
      network.createPeer(stay % 2, stay % 2).offer(offered, 2).visit(traveller);
      traveller.moveTo(1 - stay % 2);
    }

    assertThat((long) privateCopies.getCountedBytes()).isBetween(1L, SMALL_STORE_BYTES / 8L);
  }

  @Test
  void admissionValueOfAnEarlierStayIsReset() {
    TestDevice traveller = network.addDevice(Role.PHONE, 0, SMALL_STORE_BYTES, NodeListener.NONE);
    network.createPeer(0, 0).sendCopies(network.createEnvelopes(1500, 12, 0), 4).visit(traveller);
    assertThat(network.createPeer(0, 0).visit(traveller).claims.get(0).admissionValue())
        .isPositive();

    traveller.moveTo(1);

    // A claim shows this value only once the new stay has filled its budget.
    assertThat(getLoadedNode(traveller))
        .extracting("policy.cacheBudget.evictedValue")
        .isEqualTo(0f);
  }

  private static LoadedNode getLoadedNode(TestDevice device) {
    return (LoadedNode) PropertyOrFieldSupport.EXTRACTION.getValueOf("loaded", device.node);
  }

  /** No link shows the labels, so this reads the store, after a link has run the due tasks. */
  private long countLocalCopies() {
    network.createPeer(FAR_SITE, 0).visit(phone);
    CopyIndex localCopies = getLoadedNode(phone).copies.getCopies(Label.LOCAL);
    return TestNetwork.getAddresses(envelopes).stream().filter(localCopies::contains).count();
  }
}
