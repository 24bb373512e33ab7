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
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/**
 * Orders one contact's messages, and tracks those that are missing. An order key is the rank of the
 * sender's stream above the sequence number. Messages of release 0.1.0 have rank 0, above their
 * creation time.
 *
 * <p>Each session ranks its streams anew, because release 0.3.0 renumbers them. A message that an
 * earlier session numbered says so, and keeps its rank from that session.
 */
public final class ReceiveOrder {
  /** Beyond these limits, the oldest stream or range is forgotten. */
  private static final int MAX_STREAM_COUNT = 8;

  private static final int MAX_RANGE_COUNT = 1000;
  private static final int MAX_HIDDEN_RANGE_COUNT = 48;
  private static final int MAX_CANCELLED_COUNT = 16;

  /** Stored order keys never change, so unused ranks are left for streams that are learned late. */
  private static final int RANK_STEP = 1 << MAX_STREAM_COUNT;

  /** Marks the ID of a stream that an earlier session numbered. */
  private static final long FORMER = Generations.MAX + 1;

  /** The last sequence number of a stream of which this node may have missed nothing. */
  private static final int UNTRACKED = Packet.MAX_SEQUENCE + 1;

  record Stream(long id, long rank, int lastSequence) {
    long getKey(int sequence) {
      return rank << Integer.SIZE | sequence;
    }

    Stream addToRank(long rankOffset) {
      return new Stream(id, rank + rankOffset, lastSequence);
    }

    static Stream decode(ByteBuffer input) {
      return new Stream(
          Fields.getLongVarint(input), Fields.getLongVarint(input), Fields.getVarint(input));
    }
  }

  /** The streams of the current session, by rank. */
  final List<Stream> streams = new ArrayList<>(Collections.singleton(new Stream(0, 1, 0)));

  /** The streams of earlier sessions with the device of {@link #deviceHash}, by rank. */
  private final List<Stream> formerStreams = new ArrayList<>(0);

  private long deviceHash;

  /** Maps the first order key of each run of missing messages to the last. */
  final NavigableMap<Long, Long> missing = new TreeMap<>();

  /** The latest keys that a cancellation took. A restored sender may still send their messages. */
  long[] cancelledKeys = Fields.NO_LONGS;

  /** The gaps before this key are not shown, because the messages around them are gone. */
  private long firstShownKey;

  /** Gaps before this key may have been forgotten. */
  long firstCompleteKey;

  /** Ranks the streams of a new session after those of the one with {@code endedDeviceHash}. */
  void startSession(long endedDeviceHash) {
    if (streams.stream().anyMatch(stream -> stream.lastSequence() > 0)) {
      selectDevice(endedDeviceHash);
    }
    long rank = streams.get(streams.size() - 1).rank() + 1;
    streams.stream().filter(stream -> stream.lastSequence() > 0).forEach(this::addFormerStream);
    streams.clear();
    streams.add(new Stream(0, rank, 0));
  }

  /**
   * Starts a session, and ranks the streams of {@code other} after all earlier ones. Returns what
   * is added to each order key of {@code other}, whose device has {@code otherDeviceHash}.
   */
  public long appendOrder(ReceiveOrder other, long endedDeviceHash, long otherDeviceHash) {
    startSession(endedDeviceHash);
    other.startSession(otherDeviceHash);
    selectDevice(other.deviceHash);
    long rankOffset = streams.get(0).rank();
    long keyOffset = rankOffset << Integer.SIZE;
    for (Stream stream : other.formerStreams) {
      addFormerStream(stream.addToRank(rankOffset));
    }
    streams.set(0, new Stream(0, other.streams.get(0).rank() + rankOffset, 0));
    other
        .missing
        .tailMap(other.firstShownKey)
        .forEach((firstKey, lastKey) -> putRange(firstKey + keyOffset, lastKey + keyOffset));
    if (other.firstShownKey > 0 || other.firstCompleteKey > 0 || other.cancelledKeys.length > 0) {
      firstCompleteKey = streams.get(0).getKey(0);
    }
    return keyOffset;
  }

  /** Returns what {@link #continueOrder} will add to each order key of its argument. */
  public long getContinuedKeyOffset() {
    return streams.get(streams.size() - 1).getKey(0);
  }

  /** Goes on with the session of {@code other}, whose streams rank after all earlier ones. */
  public void continueOrder(ReceiveOrder other) {
    long keyOffset = getContinuedKeyOffset();
    long rankOffset = keyOffset >>> Integer.SIZE;
    streams.clear();
    other.streams.forEach(stream -> streams.add(stream.addToRank(rankOffset)));
    formerStreams.clear();
    other.formerStreams.forEach(stream -> formerStreams.add(stream.addToRank(rankOffset)));
    deviceHash = other.deviceHash;
    other.missing.forEach(
        (firstKey, lastKey) -> putRange(firstKey + keyOffset, lastKey + keyOffset));
    cancelledKeys = LongStream.of(other.cancelledKeys).map(key -> key + keyOffset).toArray();
    firstCompleteKey = Math.max(firstCompleteKey, other.firstCompleteKey + keyOffset);
    if (other.firstShownKey > 0) {
      firstShownKey = other.firstShownKey + keyOffset;
    }
  }

  /** Continues the latest stream of an ended session, because its sender has not ended it. */
  public void resumeLatestStream(long senderHash) {
    if (senderHash == deviceHash && !formerStreams.isEmpty()) {
      Stream latest = formerStreams.remove(formerStreams.size() - 1);
      streams.clear();
      streams.add(latest);
    }
  }

  private void addFormerStream(Stream stream) {
    formerStreams.removeIf(former -> former.id() == stream.id());
    formerStreams.add(stream);
    formerStreams.subList(0, Math.max(0, formerStreams.size() - MAX_STREAM_COUNT)).clear();
  }

  /**
   * Returns the {@code stream} argument of the other methods for a packet from the device with
   * {@code senderHash}. The caller saves the channel.
   */
  public long selectStream(Packet packet, long senderHash) {
    selectDevice(senderHash);
    if (!packet.hasFormerStream || packet.sequence == 0) {
      return packet.stream;
    }
    if (indexOf(formerStreams, packet.stream) >= 0 || tryInsertFormerStream(packet.stream)) {
      return packet.stream | FORMER;
    }
    int index = findOrAddStream(packet.stream);
    if (streams.get(index).lastSequence() == 0) {
      // Its other messages were for another device, or this node has lost its record of them.
      streams.set(index, new Stream(packet.stream, streams.get(index).rank(), UNTRACKED));
    }
    return packet.stream;
  }

  /** Ranks an unknown stream before a later one that an earlier session has brought, if any. */
  private boolean tryInsertFormerStream(long id) {
    int index = 0;
    while (index < formerStreams.size() && formerStreams.get(index).id() < id) {
      index++;
    }
    boolean isLast = index == formerStreams.size();
    if ((isLast && !precedesResumedStream(id)) || formerStreams.size() == MAX_STREAM_COUNT) {
      return false;
    }
    long highRank = (isLast ? streams.get(0) : formerStreams.get(index)).rank();
    long lowRank =
        Math.max(highRank - MAX_STREAM_COUNT, index == 0 ? 0 : formerStreams.get(index - 1).rank());
    if (highRank - lowRank < 2) {
      return false;
    }
    formerStreams.add(index, new Stream(id, (lowRank + highRank) / 2, UNTRACKED));
    return true;
  }

  /** A session starts with stream 0, unless it has resumed another or has forgotten its first. */
  private boolean precedesResumedStream(long id) {
    int index = indexOf(streams, id);
    return id < streams.get(0).id()
        && streams.size() < MAX_STREAM_COUNT
        && (index < 0 || streams.get(index).lastSequence() == 0);
  }

  /** Returns the key of a message. The caller saves the channel. */
  public long getOrderKey(long stream, int sequence) {
    return getStream(stream).getKey(sequence);
  }

  /** Records that the contact has written the messages up to {@code sequence}. */
  public void markWritten(long stream, int sequence) {
    Stream known = getStream(stream);
    if (sequence > known.lastSequence()) {
      List<Stream> list = stream >= FORMER ? formerStreams : streams;
      list.set(list.indexOf(known), new Stream(known.id(), known.rank(), sequence));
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
    Stream known = getStream(stream);
    long key = known.getKey(sequence);
    return sequence <= known.lastSequence() && findRange(key) == null && !isCancelled(key);
  }

  /** Returns true only if the message is known to have arrived. */
  public boolean hasCertainlyArrived(long stream, int sequence) {
    return hasArrived(stream, sequence)
        && getStream(stream).lastSequence() != UNTRACKED
        && getOrderKey(stream, sequence) >= firstCompleteKey;
  }

  public boolean isCancelled(long orderKey) {
    return org.bouncycastle.util.Arrays.contains(cancelledKeys, orderKey);
  }

  /** Returns how many messages between two order keys, both exclusive, are shown as missing. */
  public long countMissing(long afterKey, long beforeKey) {
    long firstKey = Math.max(afterKey + 1, firstShownKey);
    long count = 0;
    Long startKey = missing.floorKey(firstKey);
    for (Map.Entry<Long, Long> range :
        missing.tailMap(startKey == null ? 0 : startKey).entrySet()) {
      if (range.getKey() >= beforeKey) {
        break;
      }
      long endKey = Math.min(range.getValue() + 1, beforeKey);
      count += Math.max(0, endKey - Math.max(range.getKey(), firstKey));
    }
    return count;
  }

  /** Returns the length of the run of missing messages that ends just before {@code key}. */
  public long countMissingBefore(long key) {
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
    while (missing.headMap(firstShownKey).size() > MAX_HIDDEN_RANGE_COUNT) {
      forgetOldestRange();
    }
  }

  public void encode(ByteBuffer output) {
    Fields.putVarints(output, firstShownKey, firstCompleteKey);
    encodeStreams(streams, output);
    Fields.putVarint(output, missing.size());
    long previousKey = 0;
    for (Map.Entry<Long, Long> range : missing.entrySet()) {
      Fields.putVarints(output, range.getKey() - previousKey, range.getValue() - range.getKey());
      previousKey = range.getValue();
    }
    encodeStreams(formerStreams, output);
    Fields.putVarints(output, formerStreams.isEmpty() ? 0 : deviceHash);
  }

  /** {@code version} is that of the channel record, from 3. */
  public void decode(ByteBuffer input, int version) {
    firstShownKey = Fields.getLongVarint(input);
    firstCompleteKey = Fields.getLongVarint(input);
    decodeStreams(streams, input);
    // Version 3 stores each key whole, and not as its distance from the previous one.
    long lastKey = 0;
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      long firstKey = (version > 3 ? lastKey : 0) + Fields.getLongVarint(input);
      lastKey = (version > 3 ? firstKey : 0) + Fields.getLongVarint(input);
      missing.put(firstKey, lastKey);
    }
    if (version > 3) {
      decodeStreams(formerStreams, input);
      deviceHash = Fields.getLongVarint(input);
    }
  }

  private static void encodeStreams(List<Stream> list, ByteBuffer output) {
    Fields.putVarint(output, list.size());
    for (Stream stream : list) {
      Fields.putVarints(output, stream.id(), stream.rank(), stream.lastSequence());
    }
  }

  private static void decodeStreams(List<Stream> list, ByteBuffer input) {
    list.clear();
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      list.add(Stream.decode(input));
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

  private void selectDevice(long hash) {
    if (hash != deviceHash) {
      formerStreams.clear();
      deviceHash = hash;
    }
  }

  private Stream getStream(long stream) {
    return stream >= FORMER
        ? formerStreams.get(indexOf(formerStreams, stream - FORMER))
        : streams.get(findOrAddStream(stream));
  }

  private static int indexOf(List<Stream> list, long id) {
    int index = list.size() - 1;
    while (index >= 0 && list.get(index).id() != id) {
      index--;
    }
    return index;
  }

  /** Inserts an unknown stream by its generation, but never first. */
  private int findOrAddStream(long stream) {
    int knownIndex = indexOf(streams, stream);
    if (knownIndex >= 0) {
      return knownIndex;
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
      int evictedIndex = selectEvictedIndex(index);
      streams.remove(evictedIndex);
      index -= evictedIndex < index ? 1 : 0;
    }
    return index;
  }

  /** A stream without messages goes first: no key has its rank, so it can be ranked anew. */
  private int selectEvictedIndex(int addedIndex) {
    for (int index = 0; index < streams.size() - 1; index++) {
      if (index != addedIndex && streams.get(index).lastSequence() == 0) {
        return index;
      }
    }
    return 0;
  }

  private void putRange(long firstKey, long lastKey) {
    if (firstKey <= lastKey) {
      missing.put(firstKey, lastKey);
    }
    if (missing.size() > MAX_RANGE_COUNT) {
      forgetOldestRange();
    }
  }

  private void forgetOldestRange() {
    firstCompleteKey = Math.max(firstCompleteKey, missing.pollFirstEntry().getValue() + 1);
  }
}
