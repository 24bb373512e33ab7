package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cai restores a backup without its channel to ben, who leaves the team. */
class FormerMemberChannelTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  private void leaveGroup() {
    ben.getMessenger().leaveGroup(ben.getContact("group").id());
  }

  /** Adds cai to the existing team, and returns a backup from before cai accepts it. */
  private MemoryStorage addCai(String... memberNames) {
    setMembers(memberNames);
    exchangeAll(2);
    MemoryStorage backup = cai.storage.copy();
    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS);
    return backup;
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void restoredMemberGetsWhatAnotherWroteBeforeLeaving(
      boolean hasOfferedTeam, boolean isWrittenBeforeRestore) {
    MemoryStorage backup = cai.storage.copy();
    if (hasOfferedTeam) {
      createGroup(false, "ben");
      backup = addCai("ben", "cai");
    } else {
      createGroup(false, "ben", "cai");
    }
    long id = isWrittenBeforeRestore ? ben.send("group", "goodbye") : 0;
    inFlight.addAll(ben.takeEnvelopes());
    restore(cai, backup);
    id = isWrittenBeforeRestore ? id : ben.send("group", "goodbye");
    leaveGroup();
    exchangeAll(2, cai);
    exchangeAll(RECEIPT_HOURS);
    cai.restart();
    acceptGroup(cai);
    exchangeAll(24);

    assertThat(listMemberNames(cai)).containsExactly("alice");
    assertThat(getState(ben, id)).isEqualTo(State.DELIVERED);
    assertThat(describeInbox(cai)).containsExactly("group: goodbye");
    assertThat(cai.receiveTexts()).as("a possible duplicate").isEmpty();
  }

  @Test
  void memberThatLeftBeforeTheAdditionIsNoContact() {
    MemoryStorage backup = cai.storage.copy();
    createGroup(false, "ben");
    leaveGroup();
    exchangeAll(RECEIPT_HOURS);
    addCai("cai");

    restore(cai, backup);
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS);

    assertThat(listMemberNames(cai)).containsExactly("alice");
    assertThat(cai.getMessenger().findContact("ben")).isNull();
  }

  @Test
  void formerMemberIsOfferedOnlyWhileItsMessagesCanArrive() {
    MemoryStorage backup = cai.storage.copy();
    createGroup(false, "ben", "cai");
    leaveGroup();
    exchangeAll(2, cai);
    restore(cai, backup);
    exchangeAll(4 * 24);

    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getMessenger().findContact("ben")).isNull();
  }
}
