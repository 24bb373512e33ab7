package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Alice restores a backup that holds only her invitation to ben. */
class HolderKeyTest extends GroupFixture {
  private final TestEndpoint ben = createEndpoint();
  private final String invitation = alice.getMessenger().createInvitation("ben");
  private final MemoryStorage backup = alice.storage.copy();

  @BeforeEach
  void connectUntilMessage1Expires() {
    ben.getMessenger().acceptInvitation("alice", invitation);
    exchangeAll(5 * 24);
  }

  @Test
  void secondRestoreRecoversTheChannel() {
    assertRestoreRecovers();
    exchangeAll(5 * 24);

    assertRestoreRecovers();
  }

  @Test
  void restoreAfterAnUnblockRecoversTheChannel() {
    long aliceId = ben.getContact("alice").id();
    ben.getMessenger().removeContact("alice");
    ben.restart();
    ben.getMessenger().unblockContact(aliceId);
    exchangeAll(5 * 24);

    assertRestoreRecovers();
  }

  @Test
  void packetOfTheLostDiskDoesNotCountAsAnAnswer() {
    alice.send("ben", "from the lost disk");
    List<byte[]> delayed = alice.takeEnvelopes();
    restore(alice, backup);
    ben.send("alice", "after the restore");
    ben.fetch(delayed);
    exchangeAll(3 * RECEIPT_HOURS);
    alice.confirmContact("ben");
    exchangeAll(1);

    assertThat(alice.receiveTexts()).containsExactly("after the restore");
  }

  @Test
  void messageWithAShortTtlRecoversTheChannel() {
    restore(alice, backup);
    ben.getMessenger().send("alice", "short".getBytes(UTF_8), 12 * HOUR_SECONDS, null);
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(alice.getContact("ben").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void replacedHolderGetsNoMessageWithoutAConfirmation() {
    TestEndpoint device = replaceDevice("ben");
    exchangeAll(5 * 24);
    restore(alice, backup);
    ben.send("alice", "from the replaced device");
    alice.send("ben", "private");
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(alice.receiveTexts()).isEmpty();
    assertThat(alice.getContact("ben").problem()).isEqualTo(Contact.Problem.RECONNECT_REQUESTED);

    device.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    exchangeAll(4);
    assertThat(device.receiveTexts()).containsExactly("private");
    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void confirmationReleasesTheWithheldMessages() {
    restoreAndReconnect();
    alice.send("ben", "private");
    alice.restart();
    exchangeAll(2);
    assertThat(ben.receiveTexts()).isEmpty();

    alice.confirmContact("ben");
    exchangeAll(2);

    assertThat(ben.receiveTexts()).containsExactly("private");
  }

  @Test
  void declineRemovesTheContact() {
    restoreAndReconnect();
    alice.send("ben", "private");

    alice.getMessenger().declineContact(alice.getContact("ben").id());
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(alice.getMessenger().listContacts()).isEmpty();
    assertThat(ben.receiveTexts()).isEmpty();
  }

  private void restoreAndReconnect() {
    restore(alice, backup);
    ben.send("alice", "after the restore");
    exchangeAll(3 * RECEIPT_HOURS);
  }

  private void assertRestoreRecovers() {
    restoreAndReconnect();
    alice.confirmContact("ben");
    exchangeAll(1);
    assertThat(alice.receiveTexts()).containsExactly("after the restore");
  }
}
