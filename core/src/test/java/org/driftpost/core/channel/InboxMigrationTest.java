package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Deduplication with the inbox records of releases 0.2.0 and 0.3.0. */
class InboxMigrationTest extends UnconfirmedMessageFixture {
  @ParameterizedTest
  @CsvSource({"2, 33, true", "3, 3, true", "3, 33, false"})
  void teamResendIsRefusedIfAnEarlierReleaseMayHaveDroppedItsRecord(
      int identityVersion, int retentionDays, boolean mayBeDropped) {
    createGroup(false, "bob");
    bob.getMessenger().setRetentionDays(retentionDays);
    long id = sendShortLived("group", "once");
    alice.takeEnvelopes();
    long expirySeconds = alice.getMessenger().findSentMessage(id).expirySeconds();
    clock.advanceSeconds(4L * DAY_SECONDS);
    // A record that is dropped leaves only the floor, in the upper half of the state word.
    bob.store.forEach(
        RecordType.IDENTITY,
        (recordId, buffer, offset, length) -> {
          byte[] body = Arrays.copyOfRange(buffer, offset, offset + length);
          body[0] = (byte) identityVersion;
          bob.store.replace(recordId, body);
          bob.store.setState(recordId, expirySeconds << Integer.SIZE);
        });
    bob.store.commit();
    bob.restart();

    long resendId = alice.getMessenger().resendMessage(id);
    meet();

    assertThat(getState(alice, resendId)).isEqualTo(mayBeDropped ? State.REFUSED : State.DELIVERED);
  }

  @Test
  void teamResendIsNotShownIfAnEarlierReleaseDeletedItsMessageWithoutTheTeam() {
    createGroup(false, "bob");
    long id = deliverWithoutReceipt("group", "once");
    bob.getMessenger().deleteConversation(bob.getContact("group").id());
    bob.store.forEach(
        RecordType.INBOX,
        (recordId, buffer, offset, length) ->
            bob.store.replace(
                recordId, encodeVersion2Tombstone(ByteBuffer.wrap(buffer, offset, length))));
    bob.store.commit();
    bob.restart();

    long resendId = alice.getMessenger().resendMessage(id);
    meet();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
  }

  @Test
  @ExpectedToFail(
      value = "the record of release 0.2.0 has neither the team nor the text",
      withExceptions = AssertionError.class)
  void deletedTeamMessageOfAnEarlierReleaseHidesNoneToAnotherTeam() {
    createGroup(false, "bob");
    alice.getMessenger().createGroup("other", List.of("bob"), false);
    meet();
    bob.confirmContact("other");
    meet();
    alice.send("group", "deleted");
    bob.fetch(alice.takeEnvelopes());
    alice.send("other", "pending");
    bob.getMessenger().deleteConversation(bob.getContact("group").id());
    bob.store.forEach(
        RecordType.INBOX,
        (recordId, buffer, offset, length) ->
            bob.store.replace(
                recordId, encodeVersion2Tombstone(ByteBuffer.wrap(buffer, offset, length))));
    bob.store.commit();
    bob.restart();

    meet();

    assertThat(bob.receiveTexts()).containsExactly("pending");
  }

  /** Returns the inbox record {@code input} as release 0.2.0 stored a deleted team message. */
  private static byte[] encodeVersion2Tombstone(ByteBuffer input) {
    // This counter has the offset 1, like the first message of a team.
    long lamportKey = 255L << Short.SIZE;
    input.get();
    return Fields.encode(
        output -> {
          // The author's channel, an ID for this member's copy, and three times.
          output.put((byte) 2).putLong(input.getLong()).putLong(input.getLong() + 1);
          output.put(Fields.getBytes(input, 3 * Integer.BYTES));
          Fields.putString(output, "");
          Fields.putOptional(output, null);
          Fields.putVarints(output, 0, lamportKey);
          Fields.putLongList(output, Fields.NO_LONGS);
        });
  }
}
