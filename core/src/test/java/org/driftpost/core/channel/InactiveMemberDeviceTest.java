package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Contact;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a member learns about a replaced device from an entry that is not active. */
class InactiveMemberDeviceTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @BeforeEach
  void createTeam() {
    createGroup(false, "ben", "cai");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endedEntryWithANewDeviceHoldsTheContactUntilTheDecline(boolean leaves) {
    replaceAndEndMembership(leaves);
    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);
    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(cai.getContact("ben").problem())
        .isEqualTo(
            leaves ? Contact.Problem.REPLACEMENT_OFFERED : Contact.Problem.REPLACEMENT_REPORTED);

    cai.getMessenger().declineContact(cai.getContact("ben").id());
    cai.restart();
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
    assertThat(ben.receiveTexts()).containsExactly("private");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldMessageReachesTheNewDeviceAfterItIsAddedAgain(boolean leaves) {
    TestEndpoint newPhone = replaceAndEndMembership(leaves);
    cai.send("ben", "private");

    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(newPhone);
    exchangeAll(RECEIPT_HOURS);
    cai.confirmContact("ben");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
    assertThat(newPhone.receiveTexts()).containsExactly("private");
    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void acceptedDeviceOfAFormerMemberGetsTheHeldMessage() {
    TestEndpoint newPhone = replaceAndEndMembership(true);
    cai.send("ben", "private");

    cai.confirmContact("ben");
    exchangeAll(RECEIPT_HOURS);

    assertThat(newPhone.receiveTexts()).containsExactly("private");
  }

  @Test
  @ExpectedToFail(
      value = "a revocation may be undone, and a report of its device cannot",
      withExceptions = AssertionError.class)
  void revokedDeviceGetsNoPrivateMessage() {
    alice.getMessenger().replaceContact("ben");
    exchangeAll(RECEIPT_HOURS);

    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a contact keeps a revoked device until its next one is in the roster",
      withExceptions = AssertionError.class)
  void nextHolderOfARevokedDeviceGetsNoMessageForItsFormerHolder() {
    alice.getMessenger().replaceContact("ben");
    connect(alice, "alice", ben, "dawa");
    setMembers("ben", "cai", "dawa");
    exchangeAll(RECEIPT_HOURS);

    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).isEmpty();
  }

  /** Cai gets only the last entry for ben. Returns the device that it names. */
  private TestEndpoint replaceAndEndMembership(boolean leaves) {
    TestEndpoint newPhone = replaceDevice("ben");
    exchangeAll(2, cai);
    acceptGroup(newPhone);
    exchangeAll(2, cai);
    if (leaves) {
      newPhone.getMessenger().leaveGroup(newPhone.getContact("group").id());
    } else {
      setMembers("cai");
    }
    exchangeAll(RECEIPT_HOURS, cai);
    inFlight.clear();
    TestEndpoint.exchangeDirectly(alice, cai);
    exchangeAll(RECEIPT_HOURS);
    return newPhone;
  }
}
