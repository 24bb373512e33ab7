package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ben removes the owner of a list, and then connects to that device by a new invitation. */
class BlockedListOwnerTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");

  @BeforeEach
  void removeOwner() {
    addContact("cai");
    createGroup(true, "ben", "cai");
    alice.send("group", "before");
    exchangeAll(RECEIPT_HOURS);
    ben.getMessenger().removeContact("alice");
    exchangeAll(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listContinuesInItsConversation(boolean ownerInvites) {
    alice.send("group", "during the block");
    exchangeAll(2);
    if (ownerInvites) {
      connect(alice, "alice", ben, "ben 2");
    } else {
      connect(ben, "ben", alice, "alice");
    }
    exchangeAll(RECEIPT_HOURS);
    ben.restart();

    long id = alice.send("group", "after");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listContactNames()).containsExactly("alice", "group");
    assertThat(describeConversation(ben, "group"))
        .containsExactly("before", "during the block", "after");
    assertThat(listMemberNames(ben)).containsExactly("alice");
    assertThat(listStates(alice, id))
        .containsExactly((ownerInvites ? "ben 2" : "ben") + " DELIVERED", "cai DELIVERED");
  }

  @Test
  void removalDuringTheBlockEndsTheMembership() {
    setMembers("cai");
    connect(alice, "alice", ben, "ben 2");
    exchangeAll(RECEIPT_HOURS);

    assertThat(getMembership(ben)).isEqualTo(Contact.Membership.REMOVED);
  }

  @Test
  void leaveDuringTheBlockReachesTheOwner() {
    ben.getMessenger().leaveGroup(ben.getContact("group").id());
    connect(alice, "alice", ben, "ben 2");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listContactNames()).containsExactly("alice", "group");
    assertThat(listMemberNames(alice)).containsExactly("cai");
  }

  @Test
  void secondBlockStopsTheList() {
    connect(alice, "alice", ben, "ben 2");
    exchangeAll(RECEIPT_HOURS);
    ben.getMessenger().removeContact("alice");

    alice.send("group", "during the second block");
    exchangeAll(RECEIPT_HOURS);
    assertThat(ben.receiveTexts()).containsExactly("before");

    connect(ben, "ben", alice, "alice");
    exchangeAll(RECEIPT_HOURS);
    assertThat(describeConversation(ben, "group"))
        .containsExactly("before", "during the second block");
  }

  private List<String> listContactNames() {
    return ben.getMessenger().listContacts().stream().map(Contact::name).toList();
  }
}
