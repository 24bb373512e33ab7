package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.wire.GroupOption;
import org.driftpost.core.channel.wire.Origin;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A resend after an upgrade, of a message whose earlier sends have no first ID in their records.
 */
class ResendMigrationTest extends GroupFixture {
  private static final int LEGACY_IDENTITY_VERSION = 3;
  private static final int LEGACY_INBOX_VERSION = 2;
  private static final int LEGACY_OUTBOX_VERSION = 3;

  /** The number of cancelled positions that a recipient remembers. */
  private static final int MAX_CANCELLED_COUNT = 16;

  @BeforeEach
  void addBob() {
    bob = addContact("bob");
  }

  @ParameterizedTest
  @CsvSource({"0, 0, true", "2, 0, true", "2, 0, false", "2, 4, true"})
  void resendOfACancelledMessageIsShownOnce(
      int cancellationDelaySeconds, int resendDelayDays, boolean statesOrigin) {
    long id = send("bob", "cancelled");
    clock.advanceSeconds(cancellationDelaySeconds);
    alice.getMessenger().cancelMessage(id);
    meet();
    displaceCancellations();
    downgradeRecords(bob, RecordType.INBOX, LEGACY_INBOX_VERSION);
    clock.advanceSeconds((long) resendDelayDays * DAY_SECONDS);

    long resendId = alice.getMessenger().resendMessage(id);
    deliverEnvelopes(statesOrigin);
    meet();

    assertThat(bob.receiveTexts()).containsExactly("cancelled");
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedResendIsNotShownAgain(boolean mayBeCancellation) {
    long id = send("bob", "once");
    expireEnvelopes();
    id = alice.getMessenger().resendMessage(id);
    deliverEnvelopes(false);
    bob.getMessenger().deleteMessage(bob.getMessenger().receive(1).get(0).id());
    downgradeRecords(bob, RecordType.INBOX, LEGACY_INBOX_VERSION);
    expireEnvelopes();
    if (mayBeCancellation) {
      displaceCancellations();
    }

    long resendId = alice.getMessenger().resendMessage(id);
    meet();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(alice, resendId))
        .isEqualTo(mayBeCancellation ? State.REFUSED : State.DELIVERED);
  }

  @ParameterizedTest
  @CsvSource({"bob, false", "bob, true", "team, false", "team, true", "list, false", "list, true"})
  void furtherResendsWithoutARecordOfTheFirstSendAreNotShown(String kind, boolean isDeleted) {
    String name = kind.equals("bob") ? "bob" : "group";
    if (name.equals("group")) {
      createGroup(kind.equals("list"), "bob");
    }
    long id = resendAndDropFirstSend(name, true);
    if (isDeleted) {
      bob.getMessenger().deleteMessage(bob.getMessenger().listInbox(null, 1).get(0).id());
    }
    downgradeRecords(alice, RecordType.OUTBOX, LEGACY_OUTBOX_VERSION);
    id = alice.getMessenger().resendMessage(id);
    expireEnvelopes();
    alice.restart();

    id = alice.getMessenger().resendMessage(id);
    alice.restart();
    meet();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(alice, id)).isEqualTo(State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob", "team", "list"})
  void resendWithoutARecordOfTheLostFirstSendIsShown(String kind) {
    String name = kind.equals("bob") ? "bob" : "group";
    if (name.equals("group")) {
      createGroup(kind.equals("list"), "bob");
    }
    long id = resendAndDropFirstSend(name, false);
    downgradeRecords(alice, RecordType.OUTBOX, LEGACY_OUTBOX_VERSION);

    id = alice.getMessenger().resendMessage(id);
    meet();

    assertThat(bob.receiveTexts()).containsExactly("once");
    assertThat(getState(alice, id)).isEqualTo(State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob", "group"})
  void resendWithoutTheTimeOfItsFirstSendIsDatedByItsOwnCreation(String name) {
    createGroup(false, "bob");
    long id = resendAndDropFirstSend(name, false);
    downgradeRecords(alice, RecordType.OUTBOX, LEGACY_OUTBOX_VERSION);
    long resendSeconds = clock.getWallMillis() / 1000;

    alice.getMessenger().resendMessage(id);
    meet();
    bob.restart();

    assertThat(bob.getMessenger().receive(1).get(0).createdSeconds()).isEqualTo(resendSeconds);
  }

  @Test
  void teamResendWithoutTheTimeOfItsFirstSendIsRefusedIfTheInboxDroppedItsRecord() {
    createGroup(false, "bob");
    bob.getMessenger().setRetentionDays(1);
    long firstId = send("group", "once");
    long expirySeconds = alice.getMessenger().findSentMessage(firstId).expirySeconds();
    expireEnvelopes();
    long id = alice.getMessenger().resendMessage(firstId);
    deliverEnvelopes(false);
    assertThat(bob.receiveTexts()).containsExactly("once");
    expireEnvelopes();
    removeOutboxRecord(firstId);
    downgradeRecords(alice, RecordType.OUTBOX, LEGACY_OUTBOX_VERSION);
    // A dropped record leaves only the floor, in the upper half of the state word.
    bob.store.removeAll(RecordType.INBOX);
    for (int recordId : bob.store.listIds(RecordType.IDENTITY)) {
      bob.store.setState(recordId, expirySeconds << Integer.SIZE);
    }
    downgradeRecords(bob, RecordType.IDENTITY, LEGACY_IDENTITY_VERSION);

    long resendId = alice.getMessenger().resendMessage(id);
    meet();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(alice, resendId)).isEqualTo(State.REFUSED);
  }

  /** Release 0.3.0 can resend a team message of 0.2.0 at another position than this release. */
  @Test
  void teamResendIsShownOnceIfAnEarlierResendHadAnotherPosition() {
    createGroup(false, "bob");
    long firstId = send("group", "once");
    expireEnvelopes();
    long id = alice.getMessenger().resendMessage(firstId);
    Consumer<Packet> editor =
        packet -> {
          packet.origin = null;
          packet.group = packet.group == null ? null : shiftPosition(packet.group);
        };
    bob.fetch(
        alice.takeEnvelopes().stream()
            .map(envelope -> rewritePacket(bob, envelope, editor))
            .toList());
    assertThat(bob.receiveTexts()).containsExactly("once");
    expireEnvelopes();
    removeOutboxRecord(firstId);
    downgradeRecords(alice, RecordType.OUTBOX, LEGACY_OUTBOX_VERSION);

    long resendId = alice.getMessenger().resendMessage(id);
    deliverEnvelopes(true);
    meet();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
  }

  private static GroupOption shiftPosition(GroupOption option) {
    return new GroupOption(option.groupId(), option.digest(), option.positionOffset() - 1);
  }

  /** Release 0.2.0 did not mark a resend, so the next one names it as the first send. */
  @Test
  void resendThatNamesALaterSendAsItsFirstIsNotShown() {
    assertResendWithALaterOriginIsNotShown(resendAndDropFirstSend("bob", true));
  }

  @Test
  @ExpectedToFail(
      value = "release 0.2.0 stored neither the sender's repeat flag nor the deleted text",
      withExceptions = AssertionError.class)
  void resendThatNamesALaterSendAsItsFirstIsNotShownAfterADeletion() {
    long id = resendAndDropFirstSend("bob", true);
    bob.getMessenger().deleteMessage(bob.getMessenger().listInbox(null, 1).get(0).id());

    assertResendWithALaterOriginIsNotShown(id);
  }

  @ParameterizedTest
  @CsvSource({"bob, false", "bob, true", "group, false", "group, true"})
  void resendWithoutARecordOfTheFirstSendIsShownOnceAfterANewInvitation(
      String name, boolean arrivesAfterUpgrade) {
    createGroup(false, "bob");
    long firstId = send(name, "once");
    expireEnvelopes();
    long id = alice.getMessenger().resendMessage(firstId);
    if (!arrivesAfterUpgrade) {
      deliverEnvelopes(false);
      assertThat(bob.receiveTexts()).containsExactly("once");
    }
    expireEnvelopes();
    removeOutboxRecord(firstId);
    downgradeRecords(alice, RecordType.OUTBOX, LEGACY_OUTBOX_VERSION);
    if (arrivesAfterUpgrade) {
      id = alice.getMessenger().resendMessage(id);
      deliverEnvelopes(true);
      assertThat(bob.receiveTexts()).containsExactly("once");
      expireEnvelopes();
    }

    assertResendAfterANewInvitationIsNotShown(id);
  }

  @Test
  void teamResendIsShownOnceAfterANewInvitationIfAnEarlierReleaseShowedAResend() {
    createGroup(false, "bob");

    assertResendAfterANewInvitationIsNotShown(deliverLegacyResend("group"));
  }

  @Test
  @ExpectedToFail(
      value = "the packet has only the first ID, and the record only the ID of a resend",
      withExceptions = AssertionError.class)
  void directResendIsShownOnceAfterANewInvitationIfAnEarlierReleaseShowedAResend() {
    assertResendAfterANewInvitationIsNotShown(deliverLegacyResend("bob"));
  }

  @Test
  void pendingResendOfAnEarlierReleaseIsShownOnceAfterANewInvitation() {
    long firstId = send("bob", "once");
    expireEnvelopes();
    long id = alice.getMessenger().resendMessage(firstId);
    deliverEnvelopes(false);
    assertThat(bob.receiveTexts()).containsExactly("once");

    reinviteAlice();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(alice, id)).isEqualTo(State.DELIVERED);
  }

  /** Returns the ID of a resend that bob has received without an origin, and that has expired. */
  private long deliverLegacyResend(String name) {
    long firstId = send(name, "once");
    expireEnvelopes();
    long id = alice.getMessenger().resendMessage(firstId);
    deliverEnvelopes(false);
    assertThat(bob.receiveTexts()).containsExactly("once");
    expireEnvelopes();
    return id;
  }

  private void reinviteAlice() {
    bob.getMessenger().removeContact("alice");
    clock.advanceSeconds(60);
    alice.getMessenger().acceptInvitation("bob 2", bob.getMessenger().createInvitation("alice"));
    meet();
    meet();
  }

  private void assertResendAfterANewInvitationIsNotShown(long id) {
    bob.restart();
    reinviteAlice();

    long resendId = alice.getMessenger().resendMessage(id);
    meet();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
  }

  private void assertResendWithALaterOriginIsNotShown(long id) {
    long createdSeconds =
        alice.getMessenger().findSentMessage(id).expirySeconds() - Envelope.MAX_TTL_SECONDS;
    downgradeRecords(bob, RecordType.INBOX, LEGACY_INBOX_VERSION);
    long resendId = alice.getMessenger().resendMessage(id);

    bob.fetch(
        alice.takeEnvelopes().stream()
            .map(
                envelope ->
                    rewritePacket(
                        bob, envelope, packet -> packet.origin = new Origin(id, createdSeconds)))
            .toList());
    meet();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
  }

  @Test
  void equalTextsOfOneSecondWithoutSequenceNumbersAreBothShown() {
    for (int count = 0; count < 2; count++) {
      // The longer text leaves space for the explicit ID.
      long id = send("bob", "yes" + " ".repeat(20));
      for (byte[] envelope : alice.takeEnvelopes()) {
        byte[] unnumbered =
            rewritePacket(
                bob,
                envelope,
                packet -> {
                  packet.body = "yes".getBytes(UTF_8);
                  packet.sequence = 0;
                  packet.messageId = id;
                  packet.hasExplicitId = true;
                });
        bob.fetch(List.of(unnumbered));
      }
    }

    assertThat(bob.receiveTexts()).containsExactly("yes", "yes");
  }

  @Test
  @ExpectedToFail(
      value = "a record that an earlier release dropped looks like one that the backup lacks",
      withExceptions = AssertionError.class)
  void messageThatAnEarlierReleaseForgotIsNotReportedAsLost() {
    long id = send("bob", "deleted");
    meet();
    bob.store.removeAll(RecordType.INBOX);
    bob.store.commit();

    restore(bob, bob.storage);
    exchangeAll(2 * MAX_ROUND_TRIPS);

    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isZero();
  }

  /** Returns the ID of a resend that has expired in transit. */
  private long resendAndDropFirstSend(String name, boolean firstSendArrives) {
    long firstId = send(name, "once");
    if (firstSendArrives) {
      bob.fetch(alice.takeEnvelopes());
      assertThat(bob.receiveTexts()).containsExactly("once");
    }
    expireEnvelopes();
    long resendId = alice.getMessenger().resendMessage(firstId);
    expireEnvelopes();
    removeOutboxRecord(firstId);
    return resendId;
  }

  private void removeOutboxRecord(long messageId) {
    for (int recordId : alice.store.listIds(RecordType.OUTBOX)) {
      // The version and the channel's ID precede the message's.
      if (ByteBuffer.wrap(readRecord(alice, recordId)).getLong(1 + Long.BYTES) == messageId) {
        alice.store.remove(recordId);
      }
    }
    alice.store.commit();
    alice.restart();
  }

  /** Makes bob forget which of the earlier positions were cancelled. */
  private void displaceCancellations() {
    for (int count = 0; count <= MAX_CANCELLED_COUNT; count++) {
      alice.getMessenger().cancelMessage(send("bob", "other"));
      bob.fetch(alice.takeEnvelopes());
    }
  }

  /** A later version only appends fields, which the decoder of {@code version} does not read. */
  private static void downgradeRecords(TestEndpoint endpoint, RecordType type, int version) {
    for (int recordId : endpoint.store.listIds(type)) {
      byte[] body = readRecord(endpoint, recordId);
      body[0] = (byte) version;
      endpoint.store.replace(recordId, body);
    }
    endpoint.store.commit();
    endpoint.restart();
  }

  private static byte[] readRecord(TestEndpoint endpoint, int recordId) {
    byte[] body = new byte[endpoint.store.getLength(recordId)];
    endpoint.store.read(recordId, body, 0);
    return body;
  }

  /** Release 0.3.0 states no origin. */
  private void deliverEnvelopes(boolean statesOrigin) {
    List<byte[]> envelopes = alice.takeEnvelopes();
    bob.fetch(
        statesOrigin
            ? envelopes
            : envelopes.stream()
                .map(envelope -> rewritePacket(bob, envelope, packet -> packet.origin = null))
                .toList());
  }

  /** A cancellation has this lifetime too. */
  private long send(String name, String text) {
    return alice.getMessenger().send(name, text.getBytes(UTF_8), Envelope.MAX_TTL_SECONDS, null);
  }

  private void expireEnvelopes() {
    endpoints.forEach(TestEndpoint::takeEnvelopes);
    clock.advanceSeconds(Envelope.MAX_TTL_SECONDS + DAY_SECONDS);
    endpoints.forEach(TestEndpoint::takeEnvelopes);
  }

  private void meet() {
    for (int count = 0; count < 3; count++) {
      clock.advanceSeconds(1);
      TestEndpoint.exchangeDirectly(alice, bob);
    }
  }
}
