package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.OrderKeys;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;

/**
 * Numbers the messages of one incarnation of this node to one device, open invitation or list. Its
 * owner saves it after each change.
 */
public final class SendStream {
  private long id;
  private int lastSequence;

  /** The logical second of the latest order key. */
  private long lastSeconds;

  public SendStream(long id, int lastSequence, long lastSeconds) {
    this.id = id;
    this.lastSequence = lastSequence;
    this.lastSeconds = lastSeconds;
  }

  public static SendStream create(RandomSource random) {
    return new SendStream(drawId(random), 0, 0);
  }

  /**
   * Starts the stream of a new incarnation. It follows what a lost disk has written, also if the
   * clock has since been set back by as much as a node accepts.
   */
  public void restart(RandomSource random, long nowSeconds) {
    lastSeconds = Math.max(lastSeconds, nowSeconds + NodeClock.BACKWARD_TOLERANCE_SECONDS);
    restart(random);
  }

  /** Starts another stream, whose order keys exceed those of this one. */
  void restart(RandomSource random) {
    id = drawId(random);
    lastSequence = 0;
    lastSeconds++;
  }

  /** Makes the next order keys exceed those of {@code earlier}. */
  void followOrderOf(SendStream earlier) {
    lastSeconds = Math.max(lastSeconds, earlier.lastSeconds);
  }

  public long getId() {
    return id;
  }

  public int getLastSequence() {
    return lastSequence;
  }

  /**
   * Takes the next number, and returns its order key. That exceeds the stream's earlier keys, and
   * {@code latestKey}, the highest of the conversation.
   */
  public long takeOrderKey(long latestKey, long nowSeconds) {
    long previousKey = Math.max(latestKey, OrderKeys.pack(lastSeconds, lastSequence));
    lastSequence++;
    lastSeconds = Math.max(nowSeconds, OrderKeys.getSeconds(previousKey));
    if (OrderKeys.pack(lastSeconds, lastSequence) <= previousKey) {
      lastSeconds++;
    }
    return OrderKeys.pack(lastSeconds, lastSequence);
  }

  /** Takes the numbers that were used after the stream was last encoded. */
  void skip(int count) {
    lastSequence += count;
  }

  public void encode(ByteBuffer output) {
    Fields.putVarints(Fields.putStream(output, id), lastSequence, lastSeconds);
  }

  public static SendStream decode(ByteBuffer input) {
    return new SendStream(
        Fields.getStream(input), Fields.getVarint(input), Fields.getLongVarint(input));
  }

  private static long drawId(RandomSource random) {
    return Fields.getStream(ByteBuffer.wrap(random.nextBytes(Fields.STREAM_BYTES)));
  }
}
