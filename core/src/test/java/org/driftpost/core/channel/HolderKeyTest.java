package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  @Timeout(30)
  void backlogToAnInviterTakesLinearTime() {
    TestEndpoint worker = new TestEndpoint(clock, NETWORK, 50, 100_000_000);
    connect(alice, "alice", worker, "worker");
    for (int i = 0; i < 20_000; i++) {
      worker.send("alice", "report");
      worker.envelopes.clear();
    }

    assertThat(worker.getOutboxStates()).hasSize(20_000);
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

    assertThat(alice.receiveAllTexts()).containsExactly("after the restore");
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

  @Test
  void holderCannotStateTheKeyOfAnotherContact() {
    restore(alice, backup);
    addContact("cai");
    long caiId = alice.getContact("cai").id();
    byte[] caiKey = alice.getInternals().getSession("cai").getPeerStaticKey();

    alice.fetch(
        takeStatements(
            ben, packet -> System.arraycopy(caiKey, 0, packet.body(), 0, caiKey.length)));

    assertThat(alice.getContact("cai").id()).isEqualTo(caiId);
    assertThat(alice.getContact("cai").problem()).isNull();
    assertThat(alice.getContact("ben").state()).isEqualTo(Contact.State.INVITED);
  }

  @Test
  void statementIsNotValidForAnotherInvitation() {
    restore(alice, backup);
    String secondInvitation = alice.getMessenger().createInvitation("cai");
    MemoryStorage secondBackup = alice.storage.copy();
    TestEndpoint cai = createEndpoint();
    cai.getMessenger().acceptInvitation("alice", secondInvitation);
    exchangeAll(5 * 24, ben);
    restore(alice, secondBackup);
    List<byte[]> bodies = new ArrayList<>();
    takeStatements(cai, packet -> bodies.add(packet.body()));

    alice.fetch(takeStatements(ben, packet -> ByteBuffer.wrap(packet.body()).put(bodies.get(0))));

    assertThat(alice.getContact("ben").state()).isEqualTo(Contact.State.INVITED);
  }

  @Test
  void blockedHolderStaysBlocked() {
    restore(alice, backup);
    TestEndpoint cai = addContact("cai");
    connect(cai, "cai", ben, "ben");
    cai.getMessenger().introduceContacts("alice", "ben");
    exchangeAll(2);
    long blockedId = alice.getContact("ben-2").id();
    alice.getMessenger().removeContact("ben-2");

    ben.send("alice", "from the blocked device");
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(alice.getContact("ben").state()).isEqualTo(Contact.State.INVITED);
    assertThat(alice.getMessenger().listBlockedContacts())
        .map(Contact::id)
        .containsExactly(blockedId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondHolderDoesNotTakeTheContact(boolean getsRejection) {
    TestEndpoint cai = createEndpoint();
    long aliceId = cai.getMessenger().acceptInvitation("alice", invitation);
    if (getsRejection) {
      exchangeAll(4);
      assertThat(cai.getContact("alice").problem()).isEqualTo(Contact.Problem.INVITATION_USED);
      connectByTeam(cai, "cai");
    } else {
      cai.getMessenger().removeContact("alice");
      cai.getMessenger().unblockContact(aliceId);
    }
    exchangeAll(5 * 24);
    restore(alice, backup);

    cai.send("alice", "from cai");
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(alice.getContact("ben").state()).isEqualTo(Contact.State.INVITED);
    assertThat(alice.getContact("ben").problem()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void holderThatATeamHasConnectedIsOfferedForItsInvitation(int delayDays) {
    restore(alice, backup);
    connectByTeam(ben, "ben");
    exchangeAll(delayDays * 24);
    ben.send("alice", "to the team's contact");
    alice.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);
    alice.restart();
    assertThat(alice.getContact("ben").problem()).isEqualTo(Contact.Problem.RECONNECT_REQUESTED);
    assertThat(ben.receiveTexts()).isEmpty();

    alice.confirmContact("ben");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).containsExactly("private");
    assertThat(describeInbox(alice)).containsExactly("ben: to the team's contact");
    assertThat(alice.getMessenger().findContact("ben-2")).isEqualTo(alice.getContact("ben"));
    assertThat(alice.getContact("ben").problem()).isNull();
  }

  @Test
  void declineOfAHolderThatIsAnotherContactKeepsBoth() {
    restore(alice, backup);
    connectByTeam(ben, "dawa");
    alice.send("ben", "private");

    alice.getMessenger().declineContact(alice.getContact("ben").id());
    // The holder states its key after a day without an answer.
    ben.send("alice", "from dawa");
    exchangeAll(30, alice);
    exchangeAll(2);
    assertThat(alice.getContact("ben").problem()).isNull();
    TestEndpoint device = replaceDevice("ben");
    exchangeAll(4);

    assertThat(describeInbox(alice)).containsExactly("dawa: from dawa");
    assertThat(device.receiveTexts()).containsExactly("private");
    assertThat(ben.receiveTexts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedHolderIsBlockedAndStaysUnconfirmed(boolean declines) {
    restoreAndReconnect();
    long benId = alice.getContact("ben").id();
    if (declines) {
      alice.getMessenger().declineContact(benId);
    } else {
      alice.getMessenger().removeContact("ben");
    }
    alice.restart();
    connectByTeam(ben, "ben");
    ben.send("group", "from the blocked device");
    alice.send("group", "to the team");
    exchangeAll(RECEIPT_HOURS);
    assertThat(alice.receiveTexts()).isEmpty();
    assertThat(ben.receiveTexts()).isEmpty();

    alice.getMessenger().unblockContact(benId);
    alice.send("ben", "private");
    exchangeAll(4);
    assertThat(ben.receiveTexts()).isEmpty();
    alice.confirmContact("ben");
    exchangeAll(RECEIPT_HOURS);
    assertThat(ben.receiveTexts()).containsExactly("private");
  }

  @Test
  void declineRemovesTheContactBesideABlockWithoutAConfirmedDevice() {
    restoreAndReconnect();
    addContact("cai");
    alice.getMessenger().replaceContact("cai");
    alice.getMessenger().removeContact("cai");

    alice.getMessenger().declineContact(alice.getContact("ben").id());

    assertThat(alice.getMessenger().listContacts()).isEmpty();
  }

  @Test
  void firstInvitationIsRecoveredAfterASecond() {
    connect(alice, "alice", ben, "ben 2");
    exchangeAll(5 * 24);
    ben.restart();

    assertRestoreRecovers();
  }

  @Test
  void secondInvitationIsRecoveredAfterTheRemovalOfTheFirstContact() {
    alice.getMessenger().removeContact("ben");
    String secondInvitation = alice.getMessenger().createInvitation("ben");
    MemoryStorage secondBackup = alice.storage.copy();
    ben.getMessenger().acceptInvitation("alice", secondInvitation);
    exchangeAll(5 * 24);
    restore(alice, secondBackup);
    ben.send("alice", "after the restore");
    exchangeAll(3 * RECEIPT_HOURS);

    alice.confirmContact("ben");
    exchangeAll(RECEIPT_HOURS);

    assertThat(alice.receiveAllTexts()).containsExactly("after the restore");
  }

  /** Makes a new endpoint create a team of alice and {@code member}, which both accept. */
  private void connectByTeam(TestEndpoint member, String memberName) {
    TestEndpoint creator = createEndpoint();
    connect(creator, "office", alice, "alice");
    connect(creator, "office", member, memberName);
    creator.getMessenger().createGroup("group", List.of("alice", memberName), false);
    exchangeAll(2);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);
  }

  /** Returns the envelopes that {@code holder} sends after a day without an answer, edited. */
  private List<byte[]> takeStatements(TestEndpoint holder, Consumer<Packet> editor) {
    holder.send("alice", "unanswered");
    holder.takeEnvelopes();
    clock.advanceSeconds(DAY_SECONDS + HOUR_SECONDS);
    alice.runDueTasks();
    List<Packet> packets = new ArrayList<>();
    List<byte[]> envelopes =
        holder.takeEnvelopes().stream()
            .map(
                envelope ->
                    rewritePacket(
                        alice,
                        envelope,
                        packet -> {
                          editor.andThen(packets::add).accept(packet);
                          return packet;
                        }))
            .toList();
    assertThat(packets).hasSize(1);
    return envelopes;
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
    assertThat(alice.receiveAllTexts()).containsExactly("after the restore");
  }
}
