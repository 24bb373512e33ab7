package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What starts and ends a stay, links between zones, and private travel. */
class StayTest {
  private static final int FAR_SITE = 5;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final TestDevice phone = network.addPhone(0);
  private final List<byte[]> envelopes = network.createEnvelopes(10, 2, network.getZone(0));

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
                .sendCopies(network.createEnvelopes(1, 2, 0), 1)
                .visit(phone)
                .offeredEnvelopes)
        .isEmpty();
    assertThat(phone.getCounts()).hasSize(11);
    phone.setFix(0);
    assertThat(countLocalCopies()).isZero();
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
    oneZone.createPeer(0, 0).sendCopies(oneZone.createEnvelopes(3, 2, 0), 4).visit(carrier);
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
    phone.setFix(1);
    phone.storage.failNextSync();
    assertThatThrownBy(phone.node::runDueTasks).isInstanceOf(StorageException.class);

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
        .offer(network.createEnvelopes(5, 2, 0), 4)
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

  private long countLocalCopies() {
    List<Integer> answers = network.createPeer(FAR_SITE, 0).probe(envelopes).visit(phone).answers;
    return answers.stream().filter(answer -> answer != Offer.WANTED).count();
  }
}
