package org.driftpost.core.channel.state;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;

/**
 * Orders one contact's messages, and tracks those that are missing. An order key is the rank of the
 * sender's stream, in the order in which the sender started them, above the sequence number.
 * Messages of release 0.1.0 have rank 0, above their creation time.
 */
public final class ReceiveOrder {
  /** Beyond these limits, the oldest stream or range is forgotten. */
  private static final int MAX_STREAM_COUNT = 8;

  private static final int MAX_RANGE_COUNT = 48;
  private static final long[] NO_RANGES = new long[0];
  private static final int STREAM_FIELDS = 4;

  /** Stored order keys never change, so unused ranks are left for streams that are learned late. */
  private static final int RANK_STEP = 1 << MAX_STREAM_COUNT;

  /** Set in the encoded stream count if each stream has its time. */
  private static final int HAS_TIMES = 0x80;

  /**
   * For each stream of the current device: its tag, its rank, its highest sequence number, and a
   * time at which it was current. Ranks ascend.
   */
  private int[] streams = {0, 1, 0, 0};

  /** The first and last order key of each run of missing messages, ascending. */
  private long[] missing = NO_RANGES;

  /** Ranks the streams of a new device after all earlier ones. */
  void startDevice() {
    streams = new int[] {0, streams[streams.length - STREAM_FIELDS + 1] + 1, 0, 0};
  }

  /** Ranks {@code stream}, if it is unknown, by a time at which the sender was using it. */
  public void addStream(int stream, long seconds) {
    findOrAddStream(stream, seconds, streams.length);
  }

  /**
   * The same for a stream that no handshake announced. A handshake announces the current stream
   * before any message in it can be opened, so {@code stream} is an earlier one whatever {@code
   * seconds} says, unless the latest stream overflowed.
   */
  public void addUnannouncedStream(int stream, long seconds) {
    int latestOffset = streams.length - STREAM_FIELDS;
    boolean mayHaveOverflowed = streams[latestOffset + 2] > Packet.MAX_SEQUENCE / 2;
    findOrAddStream(stream, seconds, mayHaveOverflowed ? streams.length : latestOffset);
  }

  /** Returns the key of a message. The caller saves the channel. */
  public long getOrderKey(int stream, int sequence) {
    int offset = findOrAddStream(stream);
    return (long) streams[offset + 1] << Integer.SIZE | sequence;
  }

  /** Records that the contact has written the messages up to {@code sequence}. */
  public void markWritten(int stream, int sequence) {
    int offset = findOrAddStream(stream);
    int highest = streams[offset + 2];
    if (sequence > highest) {
      streams[offset + 2] = sequence;
      long first = getOrderKey(stream, highest + 1);
      int index = 0;
      while (index < missing.length && missing[index] < first) {
        index += 2;
      }
      long last = getOrderKey(stream, sequence);
      if (index > 0 && missing[index - 1] == first - 1) {
        missing[index - 1] = last;
      } else {
        replaceRanges(index, index, first, last);
      }
    }
  }

  public void markArrived(int stream, int sequence) {
    markWritten(stream, sequence);
    long key = getOrderKey(stream, sequence);
    for (int index = 0; index < missing.length; index += 2) {
      if (missing[index] <= key && key <= missing[index + 1]) {
        replaceRanges(index, index + 2, missing[index], key - 1, key + 1, missing[index + 1]);
        break;
      }
    }
  }

  /** Returns false if the message is known not to have arrived. */
  public boolean hasArrived(int stream, int sequence) {
    long key = getOrderKey(stream, sequence);
    int offset = findOrAddStream(stream);
    return sequence <= streams[offset + 2] && countMissing(key - 1, key + 1) == 0;
  }

  /** Returns how many messages between two order keys, both exclusive, are missing. */
  public long countMissing(long afterKey, long beforeKey) {
    long count = 0;
    for (int index = 0; index < missing.length; index += 2) {
      count +=
          Math.max(
              0,
              Math.min(missing[index + 1], beforeKey - 1)
                  - Math.max(missing[index], afterKey + 1)
                  + 1);
    }
    return count;
  }

  /** Returns the length of the run of missing messages that ends just before {@code key}. */
  long countMissingBefore(long key) {
    for (int index = 0; index < missing.length; index += 2) {
      if (missing[index + 1] == key - 1) {
        return key - missing[index];
      }
    }
    return 0;
  }

  /** Forgets the gaps before {@code key}, when the messages around them are gone. */
  public void forgetMissingBefore(long key) {
    int end = 0;
    while (end < missing.length && missing[end + 1] < key) {
      end += 2;
    }
    replaceRanges(0, end);
  }

  public int getMaxEncodedBytes() {
    return 2 + Fields.MAX_VARINT_BYTES * (streams.length + 2 * missing.length);
  }

  public void encode(ByteBuffer output) {
    output.put((byte) (HAS_TIMES | streams.length / STREAM_FIELDS));
    Fields.putVarints(output, streams);
    output.put((byte) (missing.length / 2));
    for (long key : missing) {
      Fields.putVarints(output, (int) (key >>> Integer.SIZE), (int) key);
    }
  }

  public void decode(ByteBuffer input) {
    int header = Fields.getUnsignedByte(input);
    int storedFieldCount = (header & HAS_TIMES) != 0 ? STREAM_FIELDS : STREAM_FIELDS - 1;
    streams = new int[STREAM_FIELDS * (header & ~HAS_TIMES)];
    Arrays.setAll(
        streams, index -> index % STREAM_FIELDS < storedFieldCount ? Fields.getVarint(input) : 0);
    int keyCount = 2 * Fields.getUnsignedByte(input);
    missing = keyCount == 0 ? NO_RANGES : new long[keyCount];
    Arrays.setAll(
        missing, index -> (long) Fields.getVarint(input) << Integer.SIZE | Fields.getVarint(input));
  }

  private int findOrAddStream(int stream) {
    return findOrAddStream(
        stream, Integer.toUnsignedLong(streams[streams.length - 1]), streams.length);
  }

  /**
   * Inserts an unknown stream by {@code seconds}: at {@code maxOffset} at most, but never first.
   */
  private int findOrAddStream(int stream, long seconds, int maxOffset) {
    for (int offset = 0; offset < streams.length; offset += STREAM_FIELDS) {
      if (streams[offset] == stream) {
        return offset;
      }
    }
    int offset = Math.max(STREAM_FIELDS, maxOffset);
    while (offset > STREAM_FIELDS && Integer.toUnsignedLong(streams[offset - 1]) > seconds) {
      offset -= STREAM_FIELDS;
    }
    // Adjacent ranks have no unused rank between them.
    while (offset < streams.length
        && streams[offset + 1] - streams[offset - STREAM_FIELDS + 1] < 2) {
      offset += STREAM_FIELDS;
    }
    int previousRank = streams[offset - STREAM_FIELDS + 1];
    int rank =
        offset == streams.length
            ? previousRank + RANK_STEP
            : (previousRank + streams[offset + 1]) >>> 1;
    int start = streams.length < STREAM_FIELDS * MAX_STREAM_COUNT ? 0 : STREAM_FIELDS;
    IntArrayList fields = new IntArrayList();
    fields.add(streams, start, offset - start);
    fields.add(stream, rank, 0, (int) seconds);
    fields.add(streams, offset, streams.length - offset);
    streams = fields.toArray();
    return offset - start;
  }

  /**
   * Replaces the keys in [{@code start}, {@code end}) by those {@code ranges} that are not empty.
   */
  private void replaceRanges(int start, int end, long... ranges) {
    LongArrayList keys = new LongArrayList();
    keys.add(missing, 0, start);
    for (int index = 0; index < ranges.length; index += 2) {
      if (ranges[index] <= ranges[index + 1]) {
        keys.add(ranges, index, 2);
      }
    }
    keys.add(missing, end, missing.length - end);
    missing =
        keys.isEmpty()
            ? NO_RANGES
            : Arrays.copyOfRange(
                keys.buffer, Math.max(0, keys.size() - 2 * MAX_RANGE_COUNT), keys.size());
  }
}
