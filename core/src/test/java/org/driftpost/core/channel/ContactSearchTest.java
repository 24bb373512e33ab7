package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

/** When a node searches for a contact to which it has no pending message. */
class ContactSearchTest extends GroupFixture {
  @Test
  void oldInvitationOfAMovedInviterConnectsWithoutATimeout() {
    bob = createEndpoint();
    String invitation = bob.getMessenger().createInvitation("alice");
    clock.advanceSeconds(DAY_SECONDS);
    bob.homeZone = 2;

    alice.getMessenger().acceptInvitation("bob", invitation);
    exchangeAll(MAX_ROUND_TRIPS);

    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void removalWithdrawsTheSearchesOfAnInvitation() {
    bob = createEndpoint();
    String invitation = bob.getMessenger().createInvitation("alice");
    clock.advanceSeconds(DAY_SECONDS);
    bob.homeZone = 2;
    alice.getMessenger().acceptInvitation("bob", invitation);
    for (int minute = 0; minute < 10; minute++) {
      clock.advanceSeconds(60);
      alice.runDueTasks();
    }
    assertThat(alice.envelopes).anyMatch(envelope -> Envelope.getZone(envelope, 0) == 2);

    alice.getMessenger().removeContact("bob");
    exchangeAll(MAX_ROUND_TRIPS);

    assertThat(bob.getContact("alice").state()).isEqualTo(Contact.State.INVITED);
  }

  @Test
  void newInvitationStartsNoSearch() {
    acceptInvitation();
    clock.advanceSeconds(HOUR_SECONDS);

    assertThat(listDestinations(alice)).containsExactly(0);
  }

  @Test
  void unansweredInvitationIsSearchedForAfterTheReplyTimeout() {
    bob = createEndpoint();
    acceptInvitation();
    bob.homeZone = 2;

    exchangeAll(36);

    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void contactsThatBothMovedSearchAgainOnceTheFirstSearchesHaveExpired() {
    bob = addContact("bob");
    alice.homeZone = 1;
    bob.homeZone = 2;
    endpoints.forEach(TestEndpoint::takeEnvelopes);
    clock.advanceSeconds(TTL_SECONDS);

    exchangeAll(MAX_ROUND_TRIPS);

    assertThat(alice.getInternals().getZones("bob").isHomeUnconfirmed()).isFalse();
  }

  @Test
  void restoredNodeFindsAContactThatHasMovedSinceTheBackup() {
    bob = addContact("bob");
    MemoryStorage backup = alice.storage.copy();
    bob.homeZone = 2;
    exchangeAll(5 * 24);

    restore(alice, backup);
    exchangeAll(MAX_ROUND_TRIPS);

    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void restoredNodeFindsAContactThatHasMovedOnTheDayOfTheBackup() {
    bob = addContact("bob");
    MemoryStorage backup = alice.storage.copy();
    bob.homeZone = 2;
    exchangeAll(RECEIPT_HOURS + 3);
    inFlight.clear();

    restore(alice, backup);
    exchangeAll(MAX_ROUND_TRIPS);

    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void restoredNodeFindsAMovedContactThatHasReplacedTheSession() {
    bob = addContact("bob");
    MemoryStorage backup = alice.storage.copy();
    long aliceId = bob.getContact("alice").id();
    bob.getMessenger().removeContact("alice");
    bob.getMessenger().unblockContact(aliceId);
    bob.homeZone = 2;
    exchangeAll(5 * 24);

    restore(alice, backup);
    alice.runDueTasks();
    clock.advanceSeconds(1);
    alice.runDueTasks();
    exchangeAll(2 * MAX_ROUND_TRIPS);

    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void firstSearchIsRepeatedAfterAnErasureAtABorder() {
    bob = addContact("bob");
    MemoryStorage backup = alice.storage.copy();
    bob.homeZone = 2;
    exchangeAll(5 * 24);
    restore(alice, backup);
    alice.runDueTasks();
    clock.advanceSeconds(1);
    alice.runDueTasks();

    alice.eraseEnvelopes();
    alice.endpoint.resealPending();
    exchangeAll(MAX_ROUND_TRIPS);

    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void endedTripStartsNoSearchAtAnIntroduction() {
    addContact("ben");
    TestEndpoint cai = addContact("cai");
    cai.tripZone = 2;
    exchangeAll(24);
    cai.tripZone = -1;
    exchangeAll(2);
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(RECEIPT_HOURS);

    cai.confirmContact("ben");

    assertThat(listDestinations(cai)).containsExactly(0);
  }

  @Test
  void movedContactsThatAreIntroducedTwiceConnectWithoutATimeout() {
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(2);
    alice.getMessenger().introduceContacts("cai", "ben");
    exchangeAll(2);
    ben.homeZone = 2;
    cai.homeZone = 3;
    exchangeAll(RECEIPT_HOURS + 2);

    ben.confirmContact("cai");
    cai.confirmContact("ben");
    exchangeAll(MAX_ROUND_TRIPS);

    assertThat(ben.getContact("cai").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  private static List<Integer> listDestinations(TestEndpoint endpoint) {
    return endpoint.takeEnvelopes().stream()
        .map(envelope -> Envelope.getZone(envelope, 0))
        .distinct()
        .toList();
  }
}
