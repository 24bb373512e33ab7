package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.contact.GroupHead;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * One send or resend of a message by the owner.
 *
 * @param head null in a private message
 * @param finalState its state when the next attempt replaced it; null in the latest
 * @param withdrawnSeconds its {@code createdSeconds} before a correction of the clock, or 0
 * @param isWithdrawnJump whether that date came from a jump of the clock while the node ran
 */
public record Attempt(
    long id,
    long listNumber,
    long createdSeconds,
    long expirySeconds,
    boolean urgent,
    @Nullable GroupHead head,
    @Nullable State finalState,
    long withdrawnSeconds,
    boolean isWithdrawnJump) {
  private static final int HAS_WITHDRAWN_DATE = 1 << 8;
  private static final int IS_WITHDRAWN_JUMP = 1 << 9;

  public Attempt(
      long id,
      long listNumber,
      long createdSeconds,
      long expirySeconds,
      boolean urgent,
      @Nullable GroupHead head,
      @Nullable State finalState) {
    this(id, listNumber, createdSeconds, expirySeconds, urgent, head, finalState, 0, false);
  }

  /** Keeps the TTL, as far as it ends by {@code maxExpirySeconds}. */
  Attempt withDate(long seconds, long maxExpirySeconds, long newWithdrawnSeconds, boolean isJump) {
    long newExpirySeconds = Math.min(maxExpirySeconds, seconds + getTtlSeconds());
    return new Attempt(
        id,
        listNumber,
        seconds,
        newExpirySeconds,
        urgent,
        head,
        finalState,
        newWithdrawnSeconds,
        isJump);
  }

  long getTtlSeconds() {
    return expirySeconds - createdSeconds;
  }

  Attempt finish(State state) {
    return new Attempt(id, listNumber, createdSeconds, expirySeconds, urgent, null, state);
  }

  /** The first attempt shares the message's ID and time, which then take a byte each. */
  void encode(ByteBuffer output, OutboxEntry.Header message) {
    Fields.putVarints(
        output,
        id ^ message.id(),
        listNumber - message.position(),
        createdSeconds - message.writtenSeconds(),
        expirySeconds - createdSeconds,
        (finalState == null ? 0 : finalState.ordinal() + 1) << 1
            | (urgent ? 1 : 0)
            | (withdrawnSeconds == 0 ? 0 : HAS_WITHDRAWN_DATE)
            | (isWithdrawnJump ? IS_WITHDRAWN_JUMP : 0));
    if (withdrawnSeconds != 0) {
      Fields.putVarints(output, withdrawnSeconds);
    }
    encodeHead(head, output);
  }

  static Attempt decode(ByteBuffer input, OutboxEntry.Header message) {
    long id = Fields.getLongVarint(input) ^ message.id();
    long listNumber = Fields.getLongVarint(input) + message.position();
    long createdSeconds = Fields.getLongVarint(input) + message.writtenSeconds();
    long expirySeconds = Fields.getLongVarint(input) + createdSeconds;
    int code = Fields.getVarint(input);
    long withdrawnSeconds = (code & HAS_WITHDRAWN_DATE) == 0 ? 0 : Fields.getLongVarint(input);
    int stateCode = (code & ~(HAS_WITHDRAWN_DATE | IS_WITHDRAWN_JUMP)) >>> 1;
    return new Attempt(
        id,
        listNumber,
        createdSeconds,
        expirySeconds,
        (code & 1) != 0,
        decodeHead(input),
        stateCode == 0 ? null : State.values()[stateCode - 1],
        withdrawnSeconds,
        (code & IS_WITHDRAWN_JUMP) != 0);
  }

  static void encodeHead(@Nullable GroupHead head, ByteBuffer output) {
    output.put((byte) (head == null ? 0 : 1));
    if (head != null) {
      head.encode(output);
    }
  }

  static @Nullable GroupHead decodeHead(ByteBuffer input) {
    return input.get() == 0 ? null : GroupHead.decode(input);
  }
}
