package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;

/** The refusals and the status that this node owes a device, and when they leave alone. */
public final class Replies {
  /** Bounds the device's record. */
  private static final int MAX_REFUSAL_COUNT = 126;

  private long dueSeconds = Epochs.NEVER;

  /** Whether the device expects a packet even if no acknowledgment is pending. */
  private boolean isReplyPending;

  /** The short IDs of refused items that the device has not been told of. */
  private int[] pendingRefusals = Packet.NO_IDS;

  /** The same for the latest refusals that it has been sent, and when the last of them was. */
  private int[] sentRefusals = Packet.NO_IDS;

  private long refusalSentSeconds;

  public long getDueSeconds() {
    return dueSeconds;
  }

  public void schedule(long seconds) {
    dueSeconds = seconds;
  }

  public boolean isReplyPending() {
    return isReplyPending;
  }

  public void setReplyPending(boolean isPending) {
    isReplyPending = isPending;
  }

  public int[] getPendingRefusals() {
    return pendingRefusals;
  }

  public boolean hasMaxRefusals() {
    return pendingRefusals.length >= MAX_REFUSAL_COUNT;
  }

  public void addRefusal(int shortId) {
    if (!hasMaxRefusals() && !org.bouncycastle.util.Arrays.contains(pendingRefusals, shortId)) {
      pendingRefusals = org.bouncycastle.util.Arrays.append(pendingRefusals, shortId);
    }
  }

  /** Returns the latest refusals, unless none is of the last 3 days. */
  public int[] getSentRefusals(long nowSeconds) {
    return refusalSentSeconds + Envelope.MAX_TTL_SECONDS > nowSeconds
        ? sentRefusals
        : Packet.NO_IDS;
  }

  /** Records that the first {@code count} pending refusals are sent. */
  public void markRefusalsSent(int count, long nowSeconds) {
    sentRefusals =
        IntStream.concat(
                Arrays.stream(pendingRefusals, 0, count),
                Arrays.stream(getSentRefusals(nowSeconds)))
            .distinct()
            .limit(MAX_REFUSAL_COUNT)
            .toArray();
    refusalSentSeconds = nowSeconds;
    pendingRefusals = Arrays.copyOfRange(pendingRefusals, count, pendingRefusals.length);
  }

  void encode(ByteBuffer output) {
    Fields.putVarints(output, dueSeconds, isReplyPending ? 1 : 0, refusalSentSeconds);
    Fields.putIntList(output, pendingRefusals);
    Fields.putIntList(output, sentRefusals);
  }

  void decode(ByteBuffer input) {
    dueSeconds = Fields.getLongVarint(input);
    isReplyPending = Fields.getVarint(input) != 0;
    refusalSentSeconds = Fields.getLongVarint(input);
    pendingRefusals = Fields.getIntList(input);
    sentRefusals = Fields.getIntList(input);
  }
}
