package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
