package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.Packet;

/**
 * Numbers the messages to one contact. A restore may have rolled the counter back, so it starts a
 * new stream of numbers.
 */
public final class SendOrder {

  public long stream;
  public int lastSequence;

  /** The {@link #lastSequence} in the channel record; the state word holds the difference. */
  int savedSequence;

  /** The contact's current device counts the messages of this stream from after the base. */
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

  /** Renumbers for a new device, which must not take earlier messages for missing ones. */
  public void startDevice(List<OutboxEntry> pending) {
    baseStream = stream;
    baseSequence = lastSequence;
    for (OutboxEntry entry : pending) {
      if (entry.stream == stream && entry.sequence > 0) {
        baseSequence = Math.min(baseSequence, entry.sequence - 1);
      }
    }
  }

  /** Returns the number that the contact's current device is told; 0 for none. */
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
