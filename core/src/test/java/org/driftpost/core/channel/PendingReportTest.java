package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Contact.Problem;
import org.junit.jupiter.api.Test;

/** Alice reports Ben's phone to Cai, who is offline. */
class PendingReportTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  PendingReportTest() {
    connect(ben, "ben", cai, "cai");
    exchangeAll(RECEIPT_HOURS);
  }

  @Test
  void reportIsRepeatedAfterItsRecipientIsUnblocked() {
    long caiId = alice.getContact("cai").id();
    reportReplacement(alice, "ben", "cai");
    alice.getMessenger().removeContact("cai");
    exchangeAll(2);
    alice.getMessenger().unblockContact(caiId);

    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Problem.REPLACEMENT_REPORTED);
  }

  @Test
  void reportIsNotRenewedForADeviceThatIsInUseAgain() {
    String invitation = alice.getMessenger().replaceContact("ben");
    alice
        .getMessenger()
        .reportReplacement(alice.getContact("ben").id(), alice.getContact("cai").id());
    ben.getMessenger().acceptInvitation("alice", invitation);
    exchangeAll(4 * 24, cai);
    ben.send("alice", "found again");

    exchangeAll(RECEIPT_HOURS);

    assertThat(alice.receiveTexts()).containsExactly("found again");
    assertThat(cai.getContact("ben").problem()).isNull();
  }
}
