package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.jspecify.annotations.Nullable;

/**
 * Orders one contact's messages, and tracks those that are missing. An order key is the rank of the
 * sender's stream above the sequence number. Messages of release 0.1.0 have rank 0, above their
 * creation time.
 */
public final class ReceiveOrder {
  /** Beyond these limits, the oldest stream or range is forgotten. */
  private static final int MAX_STREAM_COUNT = 8;

  private static final int MAX_RANGE_COUNT = 48;
  private static final int MAX_CANCELLED_COUNT = 16;

  /** Stored order keys never change, so unused ranks are left for streams that are learned late. */
  private static final int RANK_STEP = 1 << MAX_STREAM_COUNT;

  record Stream(long id, long rank, int lastSequence) {
    long getKey(int sequence) {
      return rank << Integer.SIZE | sequence;
    }

    static Stream decode(ByteBuffer input) {
      return new Stream(
          Fields.getLongVarint(input), Fields.getLongVarint(input), Fields.getVarint(input));
    }
  }

  /** The streams of the current device, by rank. */
  final List<Stream> streams = new ArrayList<>(Collections.singleton(new Stream(0, 1, 0)));

  /** Maps the first order key of each run of missing messages to the last. */
  final NavigableMap<Long, Long> missing = new TreeMap<>();

  /** The latest keys that a cancellation took. A restored sender may still send their messages. */
  long[] cancelledKeys = Fields.NO_LONGS;

  /** The gaps before this key are not shown, because the messages around them are gone. */
  private long firstShownKey;

  /** Gaps before this key may have been forgotten, so {@link #hasArrived} is exact only from it. */
  public long firstCompleteKey;

  /** Ranks the streams of a new device after all earlier ones. */
  void startDevice() {
    long rank = streams.get(streams.size() - 1).rank() + 1;
    streams.clear();
    streams.add(new Stream(0, rank, 0));
  }

  /** Returns a key above those of all earlier sessions, or 0 in the first session. */
  public long getSessionStartKey() {
    return streams.get(0).rank() == 1 ? 0 : streams.get(0).getKey(0);
  }

  /** Returns the key of a message. The caller saves the channel. */
  public long getOrderKey(long stream, int sequence) {
    return streams.get(findOrAddStream(stream)).getKey(sequence);
  }

  /** Records that the contact has written the messages up to {@code sequence}. */
  public void markWritten(long stream, int sequence) {
    int index = findOrAddStream(stream);
    Stream known = streams.get(index);
    if (sequence > known.lastSequence()) {
      streams.set(index, new Stream(stream, known.rank(), sequence));
      long previousKey = known.getKey(known.lastSequence());
      Map.Entry<Long, Long> adjacent = findRange(previousKey);
      putRange(adjacent == null ? previousKey + 1 : adjacent.getKey(), known.getKey(sequence));
    }
  }

  private void markArrived(long stream, int sequence) {
    markWritten(stream, sequence);
    long key = getOrderKey(stream, sequence);
    Map.Entry<Long, Long> range = findRange(key);
    if (range != null) {
      missing.remove(range.getKey());
      putRange(range.getKey(), key - 1);
      putRange(key + 1, range.getValue());
    }
  }

  public void markCancelled(long stream, int sequence) {
    if (sequence != 0 && !hasArrived(stream, sequence)) {
      long key = getOrderKey(stream, sequence);
      cancelledKeys =
          LongStream.concat(LongStream.of(cancelledKeys), LongStream.of(key)).distinct().toArray();
      if (cancelledKeys.length > MAX_CANCELLED_COUNT) {
        firstCompleteKey = Math.max(firstCompleteKey, cancelledKeys[0] + 1);
        cancelledKeys = Arrays.copyOfRange(cancelledKeys, 1, cancelledKeys.length);
      }
    }
    markArrived(stream, sequence);
  }

  public void markDelivered(long stream, int sequence) {
    markArrived(stream, sequence);
    if (cancelledKeys.length > 0) {
      long key = getOrderKey(stream, sequence);
      cancelledKeys = LongStream.of(cancelledKeys).filter(other -> other != key).toArray();
    }
  }

  /** Returns false if the message is known not to have arrived. */
  public boolean hasArrived(long stream, int sequence) {
    Stream known = streams.get(findOrAddStream(stream));
    long key = known.getKey(sequence);
    return sequence <= known.lastSequence()
        && findRange(key) == null
        && !org.bouncycastle.util.Arrays.contains(cancelledKeys, key);
  }

  /** Returns how many messages between two order keys, both exclusive, are shown as missing. */
  public long countMissing(long afterKey, long beforeKey) {
    long firstKey = Math.max(afterKey + 1, firstShownKey);
    long count = 0;
    for (Map.Entry<Long, Long> range : missing.entrySet()) {
      long endKey = Math.min(range.getValue() + 1, beforeKey);
      count += Math.max(0, endKey - Math.max(range.getKey(), firstKey));
    }
    return count;
  }

  /** Returns the length of the run of missing messages that ends just before {@code key}. */
  long countMissingBefore(long key) {
    Map.Entry<Long, Long> range = findRange(key - 1);
    return range == null ? 0 : countMissing(range.getKey() - 1, key);
  }

  /** Shows no gap up to this position, also in an earlier stream that is learned later. */
  public void startAfter(long stream, int sequence) {
    markWritten(stream, sequence);
    firstShownKey = Math.max(firstShownKey, getOrderKey(stream, sequence) + 1);
  }

  /** Stops showing the present gaps before {@code key}. */
  public void hideMissingBefore(long key) {
    for (long lastKey : missing.values()) {
      firstShownKey = Math.max(firstShownKey, lastKey < key ? lastKey + 1 : 0);
    }
  }

  public void encode(ByteBuffer output) {
    Fields.putVarints(output, firstShownKey, firstCompleteKey, streams.size());
    for (Stream stream : streams) {
      Fields.putVarints(output, stream.id(), stream.rank(), stream.lastSequence());
    }
    output.put((byte) missing.size());
    missing.forEach((firstKey, lastKey) -> Fields.putVarints(output, firstKey, lastKey));
  }

  public void decode(ByteBuffer input) {
    firstShownKey = Fields.getLongVarint(input);
    firstCompleteKey = Fields.getLongVarint(input);
    streams.clear();
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      streams.add(Stream.decode(input));
    }
    for (int remaining = input.get(); remaining > 0; remaining--) {
      missing.put(Fields.getLongVarint(input), Fields.getLongVarint(input));
    }
  }

  /** Reads an order key that is stored as its rank and its sequence number. */
  static long decodeKey(ByteBuffer input) {
    return Fields.getLongVarint(input) << Integer.SIZE | Fields.getLongVarint(input);
  }

  private Map.@Nullable Entry<Long, Long> findRange(long key) {
    Map.Entry<Long, Long> range = missing.floorEntry(key);
    return range != null && key <= range.getValue() ? range : null;
  }

  /** Inserts an unknown stream by its generation, but never first. */
  private int findOrAddStream(long stream) {
    for (int index = 0; index < streams.size(); index++) {
      if (streams.get(index).id() == stream) {
        return index;
      }
    }
    // The streams of release 0.2.0 have no time, and keep the order in which they were learned.
    long seconds = Generations.getSeconds(stream);
    int index = streams.size();
    while (index > 1 && Generations.getSeconds(streams.get(index - 1).id()) > seconds) {
      index--;
    }
    // Adjacent ranks have no unused rank between them.
    while (index < streams.size() && streams.get(index).rank - streams.get(index - 1).rank < 2) {
      index++;
    }
    long lowRank = streams.get(index - 1).rank();
    long highRank = index == streams.size() ? lowRank + 2 * RANK_STEP : streams.get(index).rank();
    streams.add(index, new Stream(stream, (lowRank + highRank) / 2, 0));
    if (streams.size() > MAX_STREAM_COUNT) {
      streams.remove(0);
      index--;
    }
    return index;
  }

  private void putRange(long firstKey, long lastKey) {
    if (firstKey <= lastKey) {
      missing.put(firstKey, lastKey);
    }
    if (missing.size() > MAX_RANGE_COUNT) {
      firstCompleteKey = Math.max(firstCompleteKey, missing.pollFirstEntry().getValue() + 1);
    }
  }
}
