package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

/**
 * A member that gets an entry's successor without the entry expects one entry too many, until the
 * creator replies to its inventory.
 */
class ExpectedEntryCountTest extends GroupFixture {
  /** Ben's first notices are the invitation and the entries of alice, ben, cai and dawa. */
  private static final int CAI_ENTRY_INDEX = 3;

  private static final int CREATOR_ENTRY_INDEX = 1;

  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");
  private final TestEndpoint dawa = addContact("dawa");

  @Test
  void messageIsDeliveredAfterAnotherMemberHasReportedTheSecondAddition() {
    createTeamWithLostEntries(CAI_ENTRY_INDEX);
    addCaiAgain();
    removeBenAndAcknowledgeInventory();
    exchangeAll(4 * RECEIPT_HOURS);
    assertThat(getMembership(ben)).isEqualTo(Contact.Membership.REMOVED);

    setMembers("ben", "cai", "dawa");
    // Ben has had no contact for cai, whose first entry he lacks, and so has no channel to her.
    dawa.fetch(alice.takeEnvelopes());
    dawa.send("group", "welcome");
    exchangeAll(RECEIPT_HOURS, alice);

    assertThat(getMembership(ben)).isEqualTo(Contact.Membership.ACTIVE);
    assertThat(cai.receiveTexts()).containsExactly("welcome");
    assertBensMessageIsDelivered();
  }

  @Test
  void messageIsDeliveredAfterASecondAdditionHasOvertakenTheRemoval() {
    createTeamWithLostEntries(CAI_ENTRY_INDEX);
    addCaiAgain();
    removeBenAndAcknowledgeInventory();

    setMembers("ben", "cai", "dawa");
    ben.fetch(alice.takeEnvelopes());

    assertBensMessageIsDelivered();
  }

  @Test
  void messageIsDeliveredAfterARestoredCreatorHasDroppedTheInventory() {
    alice.disableBundles();
    createGroup(false, "cai", "dawa");
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben", "cai", "dawa");
    List<byte[]> envelopes = new ArrayList<>(alice.takeEnvelopes());
    cai.fetch(envelopes);
    ben.fetch(List.of());
    envelopes.removeIf(envelope -> !ben.getInternals().isRecipientOf(envelope));
    // Ben gets the invitation and the entries of alice and ben, but not those of cai and dawa.
    envelopes.subList(2, 4).clear();
    ben.fetch(envelopes);
    acceptGroup(ben);
    addCaiAgain();

    restore(alice, backup);

    assertBensMessageIsDelivered();
  }

  @Test
  void messageIsDeliveredIfTheCreatorsEntryFollowsTheSecondAddition() {
    createTeamWithLostEntries(CAI_ENTRY_INDEX, CREATOR_ENTRY_INDEX);
    addCaiAgain();
    ben.fetch(removeBenAndAcknowledgeInventory());

    setMembers("ben", "cai", "dawa");
    cai.fetch(alice.takeEnvelopes());
    cai.send("group", "welcome");
    exchangeAll(RECEIPT_HOURS, alice);

    assertBensMessageIsDelivered();
  }

  @Test
  void messageIsDeliveredAfterTheCreatorHasLeft() {
    createTeamWithLostEntries(CAI_ENTRY_INDEX);
    addCaiAgain();

    alice.getMessenger().leaveGroup(alice.getContact("group").id());

    assertBensMessageIsDelivered();
  }

  /** Returns the envelopes of the removal, which have not arrived. */
  private List<byte[]> removeBenAndAcknowledgeInventory() {
    setMembers("cai", "dawa");
    alice.fetch(ben.takeEnvelopes());
    List<byte[]> envelopes = alice.takeEnvelopes();
    alice.send("ben", "direct");
    ben.fetch(alice.takeEnvelopes());
    return envelopes;
  }

  private void createTeamWithLostEntries(int... descendingIndexes) {
    alice.disableBundles();
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    alice.getMessenger().createGroup("group", List.of("ben", "cai", "dawa"), false);
    List<byte[]> envelopes = new ArrayList<>(alice.takeEnvelopes());
    cai.fetch(envelopes);
    acceptGroup(cai);
    dawa.fetch(envelopes);
    acceptGroup(dawa);
    List<byte[]> bensEnvelopes = new ArrayList<>(listEnvelopesFor(ben, envelopes));
    for (int index : descendingIndexes) {
      bensEnvelopes.remove(index);
    }
    ben.fetch(bensEnvelopes);
    acceptGroup(ben);
  }

  private void addCaiAgain() {
    clock.advanceSeconds(HOUR_SECONDS);
    setMembers("ben", "dawa");
    alice.takeEnvelopes();
    setMembers("ben", "cai", "dawa");
    List<byte[]> envelopes = alice.takeEnvelopes();
    ben.fetch(envelopes);
    cai.fetch(envelopes);
  }

  private void assertBensMessageIsDelivered() {
    exchangeAll(4 * RECEIPT_HOURS);
    endpoints.forEach(GroupFixture::acceptGroup);

    ben.send("group", "hello");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(cai.receiveTexts()).containsExactly("hello");
    assertThat(ben.getOutboxStates()).containsExactly(SentMessage.State.DELIVERED);
  }
}
