package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.SentMessage.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups and introductions whose members move. */
class GroupZoneTest extends GroupFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listMemberOpensAnEnvelopeForItsFormerHome(boolean restarts) {
    bob = addContact("bob");
    createGroup(true, "bob");
    alice.send("group", "before the move");
    exchangeAll(RECEIPT_HOURS);
    bob.homeZone = 2;
    bob.runDueTasks();
    if (restarts) {
      bob.restart();
    }
    clock.advanceSeconds(DAY_SECONDS);
    alice.send("group", "to the former home");

    bob.carry(alice.takeEnvelopes());

    assertThat(bob.receiveTexts()).containsExactly("before the move", "to the former home");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pendingGroupMessageStartsASearch(boolean announceOnly) {
    bob = addContact("bob");
    createGroup(announceOnly, "bob");
    alice.send("group", "before the moves");
    exchangeAll(RECEIPT_HOURS);
    alice.homeZone = 1;
    bob.homeZone = 3;
    // The searches at the two moves are lost.
    alice.takeEnvelopes();
    bob.takeEnvelopes();
    alice.send("group", "after the moves");

    exchangeAll(48);

    assertThat(bob.receiveTexts()).containsExactly("before the moves", "after the moves");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void responderThatHasMovedConnectsAtOnce(boolean isMoveConfirmed) {
    bob = addContact("bob");
    TestEndpoint carol = addContact("carol");
    exchangeAll(RECEIPT_HOURS);
    bob.homeZone = 2;
    alice.getMessenger().introduceContacts("carol", "bob");
    List<byte[]> introductions = alice.takeEnvelopes();
    bob.carry(introductions);
    carol.carry(introductions);
    if (isMoveConfirmed) {
      exchangeAll(RECEIPT_HOURS);
    }
    carol.confirmContact("bob");
    bob.confirmContact("carol");
    bob.send("carol", "to carol");
    carol.send("bob", "to bob");

    exchangeAll(6);

    assertThat(carol.receiveTexts()).containsExactly("to carol");
    assertThat(bob.receiveTexts()).containsExactly("to bob");
  }

  /** The seeds give both orders of the two static keys. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, true", "2, false", "3, true", "4, false", "5, true"})
  void responderThatStartsAHandshakeStillReadsTheInitiatorsFirstMessages(
      int skippedSeedCount, boolean restarts) {
    IntStream.range(0, skippedSeedCount).forEach(index -> createEndpoint());
    bob = addContact("bob");
    TestEndpoint carol = addContact("carol");
    bob.tripZone = 2;
    exchangeAll(RECEIPT_HOURS);
    bob.tripZone = -1;
    alice.getMessenger().introduceContacts("carol", "bob");
    exchangeAll(1);
    carol.confirmContact("bob");
    bob.confirmContact("carol");
    bob.send("carol", "to carol");
    carol.send("bob", "first");
    if (restarts) {
      bob.restart();
    }

    bob.fetch(carol.takeEnvelopes());

    assertThat(bob.receiveTexts()).containsExactly("first");
    carol.send("bob", "delayed");
    List<byte[]> delayed = carol.takeEnvelopes();
    exchangeAll(2);
    carol.send("bob", "last");
    inFlight.addAll(delayed);
    exchangeAll(RECEIPT_HOURS + 2);
    assertThat(bob.receiveTexts()).containsExactly("delayed", "last");
    assertThat(describeInbox(bob)).containsExactly("carol: first", "carol: delayed", "carol: last");
    assertThat(carol.receiveTexts()).containsExactly("to carol");
    assertThat(carol.getOutboxStates()).containsOnly(State.DELIVERED);
    assertThat(bob.getOutboxStates()).containsOnly(State.DELIVERED);
  }

  @Test
  void responderThatMovesAfterItsAcceptanceReadsAMessageForItsFormerHome() {
    bob = addContact("bob");
    TestEndpoint carol = addContact("carol");
    alice.getMessenger().introduceContacts("carol", "bob");
    exchangeAll(1);
    bob.confirmContact("carol");
    bob.homeZone = 2;
    exchangeAll(2);
    carol.confirmContact("bob");
    carol.send("bob", "to the former home");

    bob.carry(carol.takeEnvelopes());

    assertThat(bob.receiveTexts()).containsExactly("to the former home");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newContactsThatHaveBothMovedSearchAtOnce(boolean isTeam) {
    bob = addContact("bob");
    TestEndpoint carol = addContact("carol");
    exchangeAll(RECEIPT_HOURS);
    bob.homeZone = 2;
    carol.homeZone = 3;
    if (isTeam) {
      alice.getMessenger().createGroup("group", List.of("bob", "carol"), false);
    } else {
      alice.getMessenger().introduceContacts("carol", "bob");
    }
    List<byte[]> notices = alice.takeEnvelopes();
    bob.carry(notices);
    carol.carry(notices);
    carol.confirmContact(isTeam ? "group" : "bob");
    bob.confirmContact(isTeam ? "group" : "carol");
    bob.send(isTeam ? "group" : "carol", "to carol");
    carol.send(isTeam ? "group" : "bob", "to bob");

    exchangeAll(5, alice);

    assertThat(carol.receiveTexts()).containsExactly("to carol");
    assertThat(bob.receiveTexts()).containsExactly("to bob");
  }

  @Test
  void responderThatMovesAfterItsAcceptanceConnectsAtOnce() {
    bob = addContact("bob");
    TestEndpoint carol = addContact("carol");
    alice.getMessenger().introduceContacts("carol", "bob");
    exchangeAll(1);
    bob.confirmContact("carol");
    bob.send("carol", "to carol");
    bob.homeZone = 2;
    exchangeAll(2);
    carol.confirmContact("bob");

    exchangeAll(6);

    assertThat(carol.receiveTexts()).containsExactly("to carol");
  }
}
