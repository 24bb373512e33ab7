package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member that is added again does not miss what was written while it was out. */
class ListGapTest extends GroupFixture {
  private final TestEndpoint cai = addContact("cai");

  @BeforeEach
  void createList() {
    addContact("ben");
    createGroup(true, "ben", "cai");
  }

  @Test
  void voidInAStreamThatARestoreHasEndedShowsNoGap() {
    setMembers("ben");
    exchangeAll(RECEIPT_HOURS);
    alice.getMessenger().cancelMessage(alice.send("group", "while cai is out"));
    setMembers("ben", "cai");
    alice.getMessenger().cancelMessage(alice.send("group", "for cai too"));
    restore(alice, alice.storage.copy());
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(cai.getContact("group").missingCount()).isZero();
  }

  @Test
  void gapsOfTheNewMembershipAreShown() {
    setMembers("ben");
    alice.send("group", "while cai is out");
    setMembers("ben", "cai");
    alice.getMessenger().send("group", new byte[1], HOUR_SECONDS, null);
    alice.takeEnvelopes();
    clock.advanceSeconds(2 * HOUR_SECONDS);
    alice.send("group", "after the expired one");
    exchangeAll(72);

    assertThat(describeInbox(cai)).containsExactly("group: after the expired one");
    assertThat(cai.getContact("group").missingCount()).isEqualTo(1);
  }
}
