package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a member gets with, and before it accepts, a group's invitation. */
class GroupInvitationTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void memberThatLeftGetsNothingUntilItAcceptsAgain(boolean announceOnly, boolean removesGroup) {
    addContact("cai");
    createGroup(announceOnly, "ben", "cai");
    if (removesGroup) {
      ben.getMessenger().removeContact("group");
    } else {
      ben.getMessenger().leaveGroup(ben.getContact("group").id());
    }
    exchangeAll(2);
    // After the day's first message, a list's new member gets copies on its own channel.
    alice.send("group", "while ben is out");
    setMembers("ben", "cai");
    exchangeAll(1);
    ben.restart();
    alice.send("group", "after the addition");
    exchangeAll(3);
    assertThat(ben.receiveTexts()).isEmpty();

    ben.confirmContact("group");
    exchangeAll(1);
    assertThat(ben.receiveTexts()).containsExactly("after the addition");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersSeeTheWholeNameOrItIsRefused(boolean announceOnly) {
    String longestName = "क".repeat(36);
    long groupId = alice.getMessenger().createGroup(longestName, List.of("ben"), announceOnly);
    exchangeAll(1);

    assertThat(ben.getMessenger().listContacts()).extracting(Contact::name).contains(longestName);
    assertRefused(
        "name_invalid",
        () -> alice.getMessenger().createGroup(longestName + "1", List.of("ben"), announceOnly));
    assertRefused(
        "name_invalid", () -> alice.getMessenger().renameContact(groupId, longestName + "1"));
  }
}
