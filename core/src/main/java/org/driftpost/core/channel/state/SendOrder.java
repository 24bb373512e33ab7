package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.platform.RandomSource;

/**
 * Numbers the messages to one contact. A number never changes. A restore may have rolled the
 * counter back, and a new session may be with a device that had none of the earlier messages, so
 * each starts a new stream of numbers.
 */
public final class SendOrder {

  public long stream;
  public int lastSequence;

  /** The {@link #lastSequence} in the channel record; the state word holds the difference. */
  int savedSequence;

  /** The first stream of the current session. */
  long sessionStream;

  /** Releases up to 0.3.0 renumbered this stream for a new session, from after the base. */
  long baseStream;

  private int baseSequence;

  /** Starts a stream that sorts after the current one, and is at least {@code generation}. */
  public void startStream(long generation) {
    stream = generation > stream ? generation : Generations.exceed(stream, generation);
    lastSequence = 0;
  }

  /** Gives {@code entry} the next number. The caller saves the channel. */
  public void assignNext(OutboxEntry entry) {
    if (lastSequence == Packet.MAX_SEQUENCE) {
      startStream(stream);
    }
    entry.stream = stream;
    entry.sequence = ++lastSequence;
  }

  /** Returns whether {@code pending} holds every number that the current session has assigned. */
  public boolean isAllPending(List<OutboxEntry> pending) {
    long pendingCount =
        pending.stream()
            .filter(entry -> entry.stream == stream && entry.sequence > 0)
            .mapToInt(entry -> entry.sequence)
            .distinct()
            .count();
    return stream == sessionStream && pendingCount == lastSequence;
  }

  /** Numbers the following messages in a stream of their own. The caller saves the channel. */
  public void startSession(long nowSeconds, RandomSource random) {
    if (lastSequence > 0) {
      startStream(Generations.drawNext(stream, nowSeconds, random));
    }
    sessionStream = stream;
  }

  /** Starts a session after the streams of this order and of {@code other}. */
  public void continueOrder(SendOrder other, long nowSeconds, RandomSource random) {
    baseStream = other.baseStream;
    baseSequence = other.baseSequence;
    startStream(Generations.drawNext(Math.max(stream, other.stream), nowSeconds, random));
    sessionStream = stream;
  }

  /** Goes on with the session and the numbers of {@code other}. The caller saves the channel. */
  public void copyOrder(SendOrder other) {
    stream = other.stream;
    lastSequence = other.lastSequence;
    sessionStream = other.sessionStream;
    baseStream = other.baseStream;
    baseSequence = other.baseSequence;
  }

  public boolean isFormerStream(long messageStream) {
    return messageStream < sessionStream;
  }

  /** Returns the number that the contact is told; 0 for none. */
  public int getWireSequence(long messageStream, int sequence) {
    return messageStream == baseStream ? Math.max(0, sequence - baseSequence) : sequence;
  }

  void encode(ByteBuffer output) {
    Fields.putVarints(output, stream, lastSequence, baseStream, baseSequence);
  }

  void decode(ByteBuffer input) {
    stream = Fields.getLongVarint(input);
    lastSequence = Fields.getVarint(input);
    savedSequence = lastSequence;
    baseStream = Fields.getLongVarint(input);
    baseSequence = Fields.getVarint(input);
  }
}
