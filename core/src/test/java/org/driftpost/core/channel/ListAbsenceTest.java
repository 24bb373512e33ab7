package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A list's member that is offline until the notice with its key or invitation has expired. */
class ListAbsenceTest extends GroupFixture {
  @Test
  void messageArrivesAfterTheNoticeOfItsReplacedKeyHasExpired() {
    bob = addContact("bob");
    addContact("carol");
    addContact("dana");
    createGroup(true, "bob", "carol", "dana");
    // Bob's delay is so long that no copy for an overdue receipt could arrive in time.
    alice.getInternals().setDelaySeconds("bob", DAY_SECONDS);
    setMembers("bob", "carol");
    alice.send("group", "first");
    exchangeAll(60, bob);
    alice.send("group", "important");
    exchangeAll(1, bob);
    setMembers("bob");
    exchangeAll(24, bob);

    exchangeAll(6);

    assertThat(bob.receiveTexts()).containsExactly("important");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedInvitationLeavesTheGapSinceTheAddition(boolean restarts) {
    bob = addContact("bob");
    addContact("carol");
    createGroup(true, "carol");
    alice.send("group", "before the addition");
    setMembers("bob", "carol");
    for (int index = 0; index < 3; index++) {
      alice.send("group", "missed " + index);
    }
    if (restarts) {
      alice.restart();
    }
    exchangeAll(4 * 24, bob);
    alice.send("group", "received");

    exchangeAll(2);
    acceptGroup(bob);
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(bob, "group")).containsExactly("gap of 3", "received");
  }

  @Test
  void newDeviceShowsNoGapForTheMessagesToTheEarlierOne() {
    bob = addContact("bob");
    createGroup(true, "bob");
    alice.send("group", "to the earlier device");
    exchangeAll(RECEIPT_HOURS);
    endpoints.remove(bob);
    TestEndpoint device = replaceDevice("bob");
    exchangeAll(2);
    acceptGroup(device);
    alice.send("group", "to the new device");

    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(device, "group")).containsExactly("to the new device");
  }

  @Test
  void restoreOfAnInvitedMemberLeavesTheGapSinceTheAddition() {
    bob = addContact("bob");
    addContact("carol");
    createGroup(true, "carol");
    setMembers("bob", "carol");
    alice.send("group", "missed");
    exchangeAll(4 * 24, bob);
    inFlight.clear();
    restore(bob, bob.storage);
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(bob);
    alice.send("group", "received");

    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(bob, "group")).containsExactly("gap of 1", "received");
  }
}
