package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.model.RefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One device is one contact, whatever invitations and teams connect it. */
class DuplicateContactTest extends GroupFixture {

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondInvitationReconnectsTheContact(boolean direct) {
    bob = addContact("bob");
    alice.send("bob", "history");
    meet(alice, bob);
    long contactId = alice.getContact("bob").id();
    String uri = alice.getMessenger().createInvitation("bob2");
    long invitedId = alice.getContact("bob2").id();
    alice.send("bob2", "queued for the invitation");
    alice.getMessenger().createGroup("group", List.of("bob2"), true);

    bob.getMessenger().acceptInvitation("Alice", uri);
    bob.send("alice", "during the handshake");
    bob.restart();
    assertThat(listNames(bob)).containsExactly("alice");
    if (direct) {
      meet(alice, bob);
    } else {
      exchangeAll(4);
    }
    endpoints.forEach(TestEndpoint::restart);

    assertThat(listNames(alice)).containsExactly("bob2", "group");
    assertThat(listNames(bob)).containsExactly("Alice", "group");
    assertThat(alice.getMessenger().findContact(invitedId).id()).isEqualTo(contactId);
    assertThat(listMemberNames(alice)).containsExactly("bob2");
    assertThat(bob.receiveTexts()).containsExactly("history", "queued for the invitation");
    assertThat(alice.receiveTexts()).containsExactly("during the handshake");
    assertThat(bob.getContact("Alice").missingCount()).isZero();
    assertDelivers(alice, "bob2", bob, "Alice");
    assertDelivers(alice, "bob", bob, "alice");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usedOrWithdrawnInvitationLeavesTheChannelWorking(boolean withdrawn) {
    bob = addContact("bob");
    String uri = alice.getMessenger().createInvitation("carol");
    if (withdrawn) {
      alice.getMessenger().removeContact("carol");
    } else {
      TestEndpoint carol = createEndpoint();
      carol.getMessenger().acceptInvitation("alice", uri);
      meet(alice, carol);
    }

    long contactId = bob.getMessenger().acceptInvitation("doctor", uri);
    assertRefused("unknown_contact", () -> bob.send("doctor", "for someone else"));
    exchangeAll(RECEIPT_HOURS);

    assertThat(listNames(bob)).containsExactly("alice");
    assertThat(bob.getContact("alice").id()).isEqualTo(contactId);
    assertThat(bob.getContact("alice").problem()).isNull();
    assertDelivers(alice, "bob", bob, "alice");
  }

  @Test
  void invitationThatTravelsWhileATeamConnectsTheTwoKeepsItsName() {
    bob = addContact("bob");
    TestEndpoint carol = addContact("carol");
    carol.getMessenger().acceptInvitation("bob", bob.getMessenger().createInvitation("carol"));
    joinTeam(bob, carol);

    meet(carol, bob);

    assertThat(listNames(bob)).containsExactly("alice", "carol", "group");
    assertDelivers(bob, "carol", carol, "bob");
  }

  @Test
  void carriedPairHandshakeDoesNotTakeOverANewInvitation() {
    bob = addContact("bob");
    TestEndpoint carol = addContact("carol");
    joinTeam(bob, carol);
    for (int count = 0; count < 4; count++) {
      clock.advanceSeconds(1);
      List.of(bob, carol).forEach(member -> inFlight.addAll(member.takeEnvelopes()));
      List.of(bob, carol).forEach(member -> member.fetch(inFlight));
    }
    bob.getMessenger().removeContact("carol");
    carol.getMessenger().removeContact("bob");

    carol.getMessenger().acceptInvitation("bob", bob.getMessenger().createInvitation("carol"));
    carol.fetch(inFlight);

    assertDelivers(bob, "carol", carol, "bob");
  }

  /** Invitations in both directions and a team's handshakes, in any order of arrival. */
  @Test
  void crossedHandshakesEndInOneWorkingContact() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      TestEndpoint first = addContact("first" + seed);
      TestEndpoint second = addContact("second" + seed);
      alice
          .getMessenger()
          .createGroup("team" + seed, List.of("first" + seed, "second" + seed), false);
      List<TestEndpoint> pair = List.of(first, second);
      pair.forEach(member -> meet(alice, member));
      inFlight.clear();
      for (int step = 0; step < 14; step++) {
        int index = random.nextInt(2);
        runRandomStep(random, pair.get(index), pair.get(1 - index), step);
      }
      pair.forEach(DuplicateContactTest::acceptAll);
      for (int round = 0; round < 6; round++) {
        clock.advanceSeconds(HOUR_SECONDS);
        pair.forEach(member -> inFlight.addAll(member.takeEnvelopes()));
        pair.forEach(member -> member.fetch(inFlight));
      }

      assertDelivers(first, getPeerName(first), second, getPeerName(second));
    }
  }

  @Test
  void unblockBetweenTwoCopiesOfAPairHandshakeEndsWithOneKey() {
    for (int index = 0; index < 4; index++) {
      TestEndpoint first = addContact("first" + index);
      TestEndpoint second = addContact("second" + index);
      alice
          .getMessenger()
          .createGroup("team" + index, List.of("first" + index, "second" + index), false);
      List.of(first, second).forEach(member -> meet(alice, member));
      List.of(first, second).forEach(DuplicateContactTest::acceptAll);
      second.takeEnvelopes();
      second.fetch(first.takeEnvelopes());
      List<byte[]> reply = second.takeEnvelopes();
      long contactId = second.getContact("first" + index).id();
      second.getMessenger().removeContact("first" + index);
      second.getMessenger().unblockContact(contactId);
      clock.advanceSeconds(9 * HOUR_SECONDS);
      second.fetch(first.takeEnvelopes());
      first.fetch(reply);

      assertDelivers(first, "second" + index, second, "first" + index);
    }
  }

  @Test
  void unblockResumesASentMessageAtItsPosition() {
    bob = addContact("bob");
    alice.send("bob", "one");
    meet(alice, bob);
    long id = alice.send("bob", "two");
    alice.takeEnvelopes();
    long contactId = alice.getContact("bob").id();
    alice.getMessenger().removeContact("bob");
    alice.getMessenger().unblockContact(contactId);
    alice.send("bob", "three");

    meet(alice, bob);

    assertThat(describeConversation(bob, "alice")).containsExactly("one", "two", "three");
    assertThat(getState(alice, id)).isEqualTo(State.DELIVERED);
  }

  private void runRandomStep(Random random, TestEndpoint actor, TestEndpoint peer, int step) {
    clock.advanceSeconds(random.nextInt(3) * 60L);
    switch (random.nextInt(7)) {
      case 0 -> {
        String uri = peer.getMessenger().createInvitation("invited" + step);
        try {
          actor.getMessenger().acceptInvitation("accepted" + step, uri);
        } catch (RefusedException refusal) {
          assertThat(refusal.getCode()).isEqualTo("contact_connecting");
        }
      }
      case 1 -> acceptAll(actor);
      case 2 -> actor.restart();
      case 3 -> TestEndpoint.exchangeDirectly(actor, peer, random.nextInt(12));
      default -> {
        inFlight.addAll(peer.takeEnvelopes());
        actor.fetch(inFlight.stream().filter(envelope -> random.nextBoolean()).toList());
      }
    }
  }

  private static void acceptAll(TestEndpoint endpoint) {
    endpoint.getMessenger().listContacts().stream()
        .filter(contact -> contact.group() != null && contact.state() == Contact.State.INTRODUCED)
        .forEach(team -> endpoint.getMessenger().confirmContact(team.id()));
  }

  /** Asserts that one contact other than alice has a device, and returns its name. */
  private static String getPeerName(TestEndpoint endpoint) {
    List<Contact> peers =
        endpoint.getMessenger().listContacts().stream()
            .filter(contact -> contact.safetyNumber() != null && !contact.name().equals("alice"))
            .toList();
    assertThat(peers).hasSize(1);
    return peers.get(0).name();
  }

  private void joinTeam(TestEndpoint... members) {
    alice.getMessenger().createGroup("group", List.of("bob", "carol"), false);
    for (TestEndpoint member : members) {
      meet(alice, member);
      acceptGroup(member);
    }
  }

  /** Each name is that of the other endpoint. */
  private void assertDelivers(
      TestEndpoint first, String secondName, TestEndpoint second, String firstName) {
    long id = first.send(secondName, "question");
    second.send(firstName, "answer");
    meet(first, second);
    assertThat(second.receiveTexts()).containsExactly("question");
    assertThat(first.receiveTexts()).containsExactly("answer");
    assertThat(getState(first, id)).isEqualTo(State.DELIVERED);
  }

  private void meet(TestEndpoint first, TestEndpoint second) {
    for (int count = 0; count < 3; count++) {
      clock.advanceSeconds(1);
      TestEndpoint.exchangeDirectly(first, second);
    }
  }

  private static List<String> listNames(TestEndpoint endpoint) {
    return endpoint.getMessenger().listContacts().stream().map(Contact::name).toList();
  }
}
