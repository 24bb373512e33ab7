package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoredLeaveTest extends GroupFixture {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void leaveInABackupDoesNotEndALaterMembership(boolean removesTeam, boolean restarts) {
    TestEndpoint ben = addContact("ben");
    addContact("cai");
    createGroup(false, "ben", "cai");
    restore(ben, ben.storage.copy());
    exchangeAll(RECEIPT_HOURS);
    if (removesTeam) {
      ben.getMessenger().removeContact("group");
    } else {
      ben.getMessenger().leaveGroup(ben.getContact("group").id());
    }
    exchangeAll(RECEIPT_HOURS);
    MemoryStorage backup = ben.storage.copy();
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    ben.confirmContact("group");
    exchangeAll(RECEIPT_HOURS);

    restore(ben, backup);
    if (restarts) {
      ben.runDueTasks();
      ben.restart();
    }
    exchangeAll(24);

    assertThat(listMemberNames(alice)).containsExactlyInAnyOrder("ben", "cai");
    assertThat(ben.getContact("group").state()).isEqualTo(Contact.State.INTRODUCED);
  }
}
