package org.driftpost.core.channel.state;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;

/**
 * Orders one contact's messages, and tracks those that are missing. An order key is the rank of the
 * sender's stream above the sequence number. Messages of release 0.1.0 have rank 0, above their
 * creation time.
 */
public final class ReceiveOrder {
  /** Beyond these limits, the oldest stream or range is forgotten. */
  private static final int MAX_STREAM_COUNT = 8;

  private static final int MAX_RANGE_COUNT = 48;
  private static final int STREAM_FIELDS = 3;

  /** Stored order keys never change, so unused ranks are left for streams that are learned late. */
  private static final int RANK_STEP = 1 << MAX_STREAM_COUNT;

  /**
   * For each stream of the current device, by rank: itself, its rank, its highest sequence number.
   */
  private long[] streams = {0, 1, 0};

  /** The first and last order key of each run of missing messages, ascending. */
  private long[] missing = Fields.NO_LONGS;

  /** The gaps before this key are not shown, because the messages around them are gone. */
  private long firstShownKey;

  /** Gaps before this key may have been forgotten. */
  private long firstCompleteKey;

  /** Ranks the streams of a new device after all earlier ones. */
  void startDevice() {
    streams = new long[] {0, streams[streams.length - STREAM_FIELDS + 1] + 1, 0};
  }

  /** Returns the key of a message. The caller saves the channel. */
  public long getOrderKey(long stream, int sequence) {
    int offset = findOrAddStream(stream);
    return streams[offset + 1] << Integer.SIZE | sequence;
  }

  /** Records that the contact has written the messages up to {@code sequence}. */
  public void markWritten(long stream, int sequence) {
    int offset = findOrAddStream(stream);
    int highest = (int) streams[offset + 2];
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

  public void markArrived(long stream, int sequence) {
    markWritten(stream, sequence);
    long key = getOrderKey(stream, sequence);
    int index = findRange(key);
    if (index >= 0) {
      replaceRanges(index, index + 2, missing[index], key - 1, key + 1, missing[index + 1]);
    }
  }

  /** Returns false if the message is known not to have arrived. */
  public boolean hasArrived(long stream, int sequence) {
    int offset = findOrAddStream(stream);
    return sequence <= streams[offset + 2] && findRange(getOrderKey(stream, sequence)) < 0;
  }

  /** Returns whether {@link #hasArrived} is exact for the message with {@code key}. */
  public boolean isComplete(long key) {
    return key >= firstCompleteKey;
  }

  /** Returns how many messages between two order keys, both exclusive, are shown as missing. */
  public long countMissing(long afterKey, long beforeKey) {
    long firstKey = Math.max(afterKey + 1, firstShownKey);
    long count = 0;
    for (int index = 0; index < missing.length; index += 2) {
      count +=
          Math.max(
              0,
              Math.min(missing[index + 1], beforeKey - 1) - Math.max(missing[index], firstKey) + 1);
    }
    return count;
  }

  /** Returns the length of the run of missing messages that ends just before {@code key}. */
  long countMissingBefore(long key) {
    int index = findRange(key - 1);
    return index < 0 ? 0 : countMissing(missing[index] - 1, key);
  }

  /** Stops showing the present gaps before {@code key}. */
  public void hideMissingBefore(long key) {
    for (int index = 0; index < missing.length && missing[index + 1] < key; index += 2) {
      firstShownKey = Math.max(firstShownKey, missing[index + 1] + 1);
    }
  }

  public int getMaxEncodedBytes() {
    return 2 + 2 * Fields.MAX_VARINT_BYTES * (streams.length + missing.length + 2);
  }

  public void encode(ByteBuffer output) {
    for (long[] values : new long[][] {streams, missing}) {
      output.put((byte) values.length);
      Arrays.stream(values).forEach(value -> Fields.putLongVarint(output, value));
    }
    Fields.putLongVarint(output, firstShownKey);
    Fields.putLongVarint(output, firstCompleteKey);
  }

  public void decode(ByteBuffer input) {
    streams = decodeValues(input);
    missing = decodeValues(input);
    firstShownKey = Fields.getLongVarint(input);
    firstCompleteKey = Fields.getLongVarint(input);
  }

  /** Loads the state of release 0.2.0, which forgot gaps when it deleted messages. */
  public void loadVersion2(long[] storedStreams, long[] storedMissing) {
    streams = storedStreams;
    missing = storedMissing;
    firstCompleteKey =
        (streams[streams.length - 2] << Integer.SIZE | streams[streams.length - 1]) + 1;
  }

  private static long[] decodeValues(ByteBuffer input) {
    int count = Fields.getUnsignedByte(input);
    long[] values = count == 0 ? Fields.NO_LONGS : new long[count];
    Arrays.setAll(values, index -> Fields.getLongVarint(input));
    return values;
  }

  /** Returns the index in {@link #missing} of the range that holds {@code key}, or -1. */
  private int findRange(long key) {
    for (int index = 0; index < missing.length; index += 2) {
      if (missing[index] <= key && key <= missing[index + 1]) {
        return index;
      }
    }
    return -1;
  }

  /** Inserts an unknown stream by its generation, but never first. */
  private int findOrAddStream(long stream) {
    for (int offset = 0; offset < streams.length; offset += STREAM_FIELDS) {
      if (streams[offset] == stream) {
        return offset;
      }
    }
    // The streams of release 0.2.0 have no time, and keep the order in which they were learned.
    int offset = streams.length;
    while (offset > STREAM_FIELDS
        && Generations.getSeconds(streams[offset - STREAM_FIELDS])
            > Generations.getSeconds(stream)) {
      offset -= STREAM_FIELDS;
    }
    // Adjacent ranks have no unused rank between them.
    while (offset < streams.length
        && streams[offset + 1] - streams[offset - STREAM_FIELDS + 1] < 2) {
      offset += STREAM_FIELDS;
    }
    long previousRank = streams[offset - STREAM_FIELDS + 1];
    long rank =
        offset == streams.length
            ? previousRank + RANK_STEP
            : (previousRank + streams[offset + 1]) >>> 1;
    int start = streams.length < STREAM_FIELDS * MAX_STREAM_COUNT ? 0 : STREAM_FIELDS;
    LongArrayList fields = new LongArrayList();
    fields.add(streams, start, offset - start);
    fields.add(stream, rank, 0);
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
    int forgottenCount = Math.max(0, keys.size() - 2 * MAX_RANGE_COUNT);
    if (forgottenCount > 0) {
      firstCompleteKey = Math.max(firstCompleteKey, keys.get(forgottenCount - 1) + 1);
    }
    missing =
        keys.isEmpty()
            ? Fields.NO_LONGS
            : Arrays.copyOfRange(keys.buffer, forgottenCount, keys.size());
  }
}
