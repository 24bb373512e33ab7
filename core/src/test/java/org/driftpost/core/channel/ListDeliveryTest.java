package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.testing.IncompressibleText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each member of a list gets its messages, by the shared envelope or otherwise. */
class ListDeliveryTest extends GroupFixture {
  @ParameterizedTest
  @ValueSource(longs = {2700, 1_000_000})
  void ownerGivesAPendingMessageToAMemberThatItMeets(long bytesPerSecond) {
    List<String> names = importMembers(200);
    bob = addContact("bob");
    names.add("bob");
    createGroup(true, names.toArray(String[]::new));
    long id = alice.send("group", "hello");
    alice.takeEnvelopes();
    alice.bytesPerSecond = bytesPerSecond;
    bob.bytesPerSecond = bytesPerSecond;

    TestEndpoint.exchangeDirectly(alice, bob);
    TestEndpoint.exchangeDirectly(alice, bob);

    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertThat(listStates(alice, id)).contains("bob DELIVERED");
    assertThat(alice.envelopes).as("copies for carriers").isEmpty();
  }

  @Test
  void ownerGivesNothingToAFormerOrALaterMember() {
    bob = addContact("bob");
    TestEndpoint carol = addContact("carol");
    addContact("dana");
    createGroup(true, "bob", "dana");
    alice.send("group", "hello");
    alice.takeEnvelopes();
    setMembers("carol", "dana");

    for (int round = 0; round < 3; round++) {
      TestEndpoint.exchangeDirectly(alice, bob);
      TestEndpoint.exchangeDirectly(alice, carol);
      acceptGroup(carol);
    }

    assertThat(bob.deliveredIds).isEmpty();
    assertThat(carol.deliveredIds).isEmpty();
  }

  @Test
  void removalDuringARoundStopsTheRemainingCopies() {
    bob = addContact("bob");
    addContact("carol");
    createGroup(true, "bob", "carol");
    for (int index = 0; index < 30; index++) {
      alice.getMessenger().send("group", IncompressibleText.createBytes(200), TTL_SECONDS, null);
    }
    DirectExchange owner =
        alice.endpoint.startDirectExchange(new byte[] {1}, new byte[] {2}, alice.getLink());
    DirectExchange member =
        bob.endpoint.startDirectExchange(new byte[] {2}, new byte[] {1}, bob.getLink());
    int removalCount = 0;

    for (byte[] slot; (slot = owner.pollRecord()) != null; ) {
      member.handleRecord(slot, 0, slot.length);
      if (removalCount == 0 && !bob.deliveredIds.isEmpty()) {
        removalCount = bob.deliveredIds.size();
        setMembers("carol");
      }
      byte[] reply = member.pollRecord();
      owner.handleRecord(reply, 0, reply.length);
    }

    assertThat(bob.deliveredIds).hasSize(removalCount).hasSizeBetween(1, 29);
  }

  @Test
  void memberOpensTheMessagesOfManyKeys() {
    List<String> names = importMembers(30);
    bob = addContact("bob");
    names.add("bob");
    createGroup(true, names.toArray(String[]::new));
    List<byte[]> envelopes = new ArrayList<>();
    while (names.size() > 1) {
      names.remove(0);
      setMembers(names.toArray(String[]::new));
      alice.send("group", "message " + names.size());
      envelopes.addAll(alice.takeEnvelopes());
    }
    List<byte[]> shared = selectShared(envelopes);
    envelopes.removeAll(shared);

    bob.carry(envelopes);
    bob.restart();
    bob.carry(shared);

    assertThat(bob.receiveTexts()).hasSize(30);
  }

  @Test
  void lastMemberGetsEachKeyWhileTheOthersAreOutOfReach() {
    alice = new TestEndpoint(clock, NETWORK, 1, 1_000_000);
    endpoints.set(0, alice);
    List<String> names = importMembers(120);
    bob = addContact("bob");
    names.add("bob");
    createGroup(true, names.toArray(String[]::new));

    for (int change = 0; change < 4; change++) {
      names.remove(0);
      setMembers(names.toArray(String[]::new));
      alice.send("group", "message " + change);
      exchangeAll(RECEIPT_HOURS);

      assertThat(bob.receiveTexts()).containsExactly("message " + change);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredMemberShowsAMessageWrittenAfterTheOwnerKnewOfTheRestore(boolean hasOtherMember) {
    bob = addContact("bob");
    addContact("carol");
    createGroup(true, hasOtherMember ? new String[] {"bob", "carol"} : new String[] {"bob"});
    bob.restore(bob.storage);
    TestEndpoint.exchangeDirectly(alice, bob);
    TestEndpoint.exchangeDirectly(alice, bob);
    clock.advanceSeconds(1);
    long id = alice.send("group", "hello");

    bob.fetch(selectShared(alice.envelopes));
    clock.advanceSeconds(13 * HOUR_SECONDS);
    alice.fetch(bob.takeEnvelopes());
    exchangeAll(RECEIPT_HOURS);

    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertThat(getState(alice, id)).isEqualTo(State.DELIVERED);
  }

  @Test
  void originalCannotOpenAMessageThatHadNotLeftWhenTheOwnerLearnedOfTheRestore() {
    bob = addContact("bob");
    addContact("carol");
    createGroup(true, "bob", "carol");
    TestEndpoint copy = startCopy(bob);
    endpoints.add(copy);
    alice.send("group", "once");
    alice.runDueTasks();
    assertThat(selectShared(alice.envelopes)).hasSize(1);

    alice.fetch(copy.takeEnvelopes());
    assertThat(selectShared(alice.envelopes)).isEmpty();
    exchangeAll(RECEIPT_HOURS, bob);
    bob.fetch(selectShared(inFlight));

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(copy.receiveTexts()).containsExactly("once");
  }

  @Test
  void restoredMemberGetsAMarkedCopyIfOnlyAnotherZonesEnvelopeHadLeft() {
    bob = addContact("bob");
    TestEndpoint carol = createEndpoint();
    carol.homeZone = bob.homeZone + 1;
    connect(alice, "alice", carol, "carol");
    createGroup(true, "bob", "carol");
    TestEndpoint copy = startCopy(bob);
    endpoints.add(copy);
    long id = alice.send("group", "once");
    alice.runDueTasks();
    List<byte[]> remaining = selectShared(alice.envelopes);
    alice.envelopes.removeAll(remaining);
    alice.takeEnvelopes();
    alice.envelopes.addAll(remaining);
    assertThat(listStates(alice, id)).containsExactlyInAnyOrder("bob QUEUED", "carol SENT");

    alice.fetch(copy.takeEnvelopes());
    exchangeAll(RECEIPT_HOURS, bob);
    bob.fetch(selectShared(inFlight));

    assertThat(bob.receiveTexts()).containsExactly("once");
    assertThat(copy.receiveTexts()).isEmpty();
    assertThat(listPossibleDuplicates(copy)).containsExactly("once");
  }

  /** Returns those of {@code envelopes} that bob expects on a list's chain. */
  private List<byte[]> selectShared(List<byte[]> envelopes) {
    bob.runDueTasks();
    return envelopes.stream().filter(bob.getInternals()::isOnListChain).toList();
  }

  /** Gives alice {@code count} contacts that never answer, and returns their names. */
  private List<String> importMembers(int count) {
    List<String> names = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      byte[] secret = new byte[32];
      secret[0] = (byte) index;
      names.add("absent " + index);
      alice.getMessenger().importChannel(names.get(index), secret, true, 0);
    }
    return names;
  }
}
