package org.driftpost.core.gateway;

import com.carrotsearch.hppc.LongArrayDeque;
import com.carrotsearch.hppc.LongLongHashMap;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.Arrays;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/**
 * A hub's packets, in a series of append-only files for each recipient. Memory has only their
 * locations, by sender, so that senders take turns, after the urgent packets. Nothing is synced and
 * no error is reported: a sender keeps its copies, and repeats what a hub has lost.
 */
final class HubQueues {
  /** Hosts treat files with this prefix as disposable. */
  private static final String PREFIX = "cache-queue-";

  private static final Pattern FILE_NAME = Pattern.compile(PREFIX + "(-?\\d{1,19})-(\\d{1,9})");

  /** A restart repeats the delivered packets of files that still had others. */
  private static final int SEGMENT_BYTES = 64 * 1024;

  /** The sender's ID, the hour of arrival and the packet's length. */
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES + Short.BYTES;

  /** Marks an urgent packet in the header's length, and in its location. */
  private static final int URGENT_LENGTH_BIT = 1 << 15;

  private static final long URGENT_LOCATION_BIT = 1L << 31;

  /** Bounds the memory for locations by a sixteenth of the capacity. */
  private static final int MIN_CHARGED_BYTES = 128;

  /** One sender's packets for one recipient may take this fraction of the free space. */
  private static final int FLOW_DIVISOR = 8;

  /** What the packets for connected gateways may take of the heap while the disk is full. */
  private static final int MAX_MEMORY_BYTES = 8_000_000;

  private static final int MAX_AGE_HOURS = Envelope.MAX_REMAINING_SECONDS / 3600 + 1;

  /** A packet that has left its queue, and stays on disk until {@link #handleOutcome}. */
  record Packet(long senderId, long recipientId, Segment segment, long location, byte[] bytes) {}

  static final class Segment {
    final String name;
    int size;
    int chargedBytes;
    int liveCount;
    int lastHour;

    /** The monotonic time of the last packet, or of the file's loading. */
    long lastMillis;

    /** Set for a file of an earlier run and after an error, since its end may be torn. */
    boolean sealed;

    /** The entries, if the disk could not take them; otherwise null. */
    byte @Nullable [] memory;

    Segment(String name, int hour) {
      this.name = name;
      lastHour = hour;
    }
  }

  /** One sender's packets for one recipient. A location is a segment, an offset and a length. */
  private static final class Flow {
    final LongArrayDeque locations = new LongArrayDeque();
    long chargedBytes;
  }

  private static final class Queue {
    final TreeMap<Integer, Segment> segments = new TreeMap<>();
    int nextSegmentNumber;

    /** The flows that have packets, by sender. The first has the next turn. */
    final Map<Long, Flow> ordinaryFlows = new LinkedHashMap<>();

    final Map<Long, Flow> urgentFlows = new LinkedHashMap<>();

    Map<Long, Flow> getFlows(boolean urgent) {
      return urgent ? urgentFlows : ordinaryFlows;
    }

    boolean hasPackets() {
      return !urgentFlows.isEmpty() || !ordinaryFlows.isEmpty();
    }
  }

  private final Storage storage;
  private final long capacityBytes;
  private final Clock clock;
  private final Map<Long, Queue> queuesByRecipient = new HashMap<>();
  private final LongLongHashMap chargedBytesBySender = new LongLongHashMap();
  private long diskBytes;
  private long memoryBytes;
  private long packetCount;

  HubQueues(Storage storage, long capacityBytes, Clock clock) throws IOException {
    this.storage = storage;
    this.capacityBytes = capacityBytes;
    this.clock = clock;
    storage.listFiles().stream()
        .map(FILE_NAME::matcher)
        .filter(Matcher::matches)
        .sorted(Comparator.comparingInt(name -> Integer.parseInt(name.group(2))))
        .forEachOrdered(
            name ->
                loadSegment(
                    Integer.parseInt(name.group(2)), new BigInteger(name.group(1)).longValue()));
    deleteUnusedSegments();
  }

  long getDiskBytes() {
    return diskBytes;
  }

  /** Returns how many packets wait, without those that are being delivered. */
  long getPacketCount() {
    return packetCount;
  }

  /** Returns the hours for which the oldest file has had no new packet, or 0. */
  int getOldestAgeHours() {
    int nowHour = getNowHour();
    return queuesByRecipient.values().stream()
        .flatMap(queue -> queue.segments.values().stream())
        .mapToInt(segment -> nowHour - segment.lastHour)
        .reduce(0, Math::max);
  }

  long countWaitingRecipients() {
    return queuesByRecipient.values().stream().filter(Queue::hasPackets).count();
  }

  boolean hasPackets(long recipientId) {
    Queue queue = queuesByRecipient.get(recipientId);
    return queue != null && queue.hasPackets();
  }

  /**
   * Stores a packet, or returns false if the sender is over its share or the disk fails. With
   * {@code mayUseMemory}, the heap takes the place of a disk that fails.
   */
  boolean tryAppend(
      long senderId, long recipientId, byte[] packet, boolean urgent, boolean mayUseMemory) {
    Queue queue = getQueue(recipientId);
    if (!hasSpace(senderId, queue.getFlows(urgent).get(senderId), getChargedBytes(packet.length))) {
      return false;
    }
    ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + packet.length);
    char markedLength = (char) (packet.length | (urgent ? URGENT_LENGTH_BIT : 0));
    entry.putLong(senderId).putInt(getNowHour()).putChar(markedLength).put(packet);
    Segment segment = getWritableSegment(queue, recipientId);
    if (segment.memory == null && !tryWrite(segment, entry.array())) {
      segment = getWritableSegment(queue, recipientId);
      segment.memory = new byte[0];
    }
    if (segment.memory != null && !(mayUseMemory && tryKeepInMemory(segment, entry.array()))) {
      // The next packet tries the disk again.
      segment.sealed = true;
      return false;
    }
    indexPacket(queue, queue.segments.lastKey(), senderId, getNowHour(), packet.length, urgent);
    return true;
  }

  private Segment getWritableSegment(Queue queue, long recipientId) {
    Map.Entry<Integer, Segment> last = queue.segments.lastEntry();
    return last != null && !last.getValue().sealed && last.getValue().size < SEGMENT_BYTES
        ? last.getValue()
        : addSegment(queue.nextSegmentNumber, recipientId);
  }

  private boolean tryWrite(Segment segment, byte[] entry) {
    try {
      storage.append(segment.name, entry, 0, entry.length);
      return true;
    } catch (IOException e) {
      segment.sealed = true;
      return false;
    }
  }

  private boolean tryKeepInMemory(Segment segment, byte[] entry) {
    if (memoryBytes + entry.length > MAX_MEMORY_BYTES) {
      return false;
    }
    segment.memory = Arrays.concatenate(segment.memory, entry);
    memoryBytes += entry.length;
    return true;
  }

  /** A sender that floods gets at most half of the space, and still reaches other recipients. */
  private boolean hasSpace(long senderId, @Nullable Flow flow, int chargedBytes) {
    long freeBytes = capacityBytes - diskBytes - chargedBytes;
    return flow == null
        ? freeBytes >= 0
        : flow.chargedBytes * FLOW_DIVISOR <= freeBytes
            && chargedBytesBySender.get(senderId) <= freeBytes;
  }

  /** Returns the oldest packet of the sender whose turn it is, or null. */
  @Nullable Packet pollPacket(long recipientId) {
    Queue queue = queuesByRecipient.get(recipientId);
    while (queue != null && queue.hasPackets()) {
      Map<Long, Flow> flows = queue.getFlows(!queue.urgentFlows.isEmpty());
      long senderId = flows.keySet().iterator().next();
      long location = removeFirstLocation(flows, senderId);
      Segment segment = Objects.requireNonNull(queue.segments.get(getSegmentNumber(location)));
      byte[] bytes = new byte[getLength(location)];
      try {
        if (segment.memory == null) {
          storage.read(segment.name, getOffset(location), bytes, 0, bytes.length);
        } else {
          System.arraycopy(segment.memory, getOffset(location), bytes, 0, bytes.length);
        }
        return new Packet(senderId, recipientId, segment, location, bytes);
      } catch (IOException e) {
        segment.liveCount--;
        segment.sealed = true;
      }
    }
    return null;
  }

  /** Frees a packet that was {@code delivered}, and returns any other to the head of its flow. */
  void handleOutcome(Packet packet, boolean delivered) {
    Queue queue = getQueue(packet.recipientId());
    if (delivered) {
      packet.segment().liveCount--;
    } else if (queue.segments.get(getSegmentNumber(packet.location())) == packet.segment()) {
      chargeFlow(queue, packet.senderId(), packet.location()).locations.addFirst(packet.location());
    }
  }

  /** Deletes the files whose packets are all delivered, or older than any envelope. */
  void deleteUnusedSegments() {
    for (Queue queue : queuesByRecipient.values()) {
      boolean hasExpired = false;
      for (Iterator<Segment> segments = queue.segments.values().iterator(); segments.hasNext(); ) {
        Segment segment = segments.next();
        if (segment.liveCount == 0 || isExpired(segment)) {
          hasExpired |= segment.liveCount > 0;
          segments.remove();
          deleteFile(segment);
        }
      }
      if (hasExpired) {
        removeDeletedLocations(queue, queue.urgentFlows);
        removeDeletedLocations(queue, queue.ordinaryFlows);
      }
    }
    queuesByRecipient.values().removeIf(queue -> queue.segments.isEmpty());
  }

  /** The date may be wrong, so it counts only while half of the capacity is in use. */
  private boolean isExpired(Segment segment) {
    return clock.getMonotonicMillis() - segment.lastMillis > MAX_AGE_HOURS * 3_600_000L
        || (diskBytes > capacityBytes / 2
            && Math.abs(getNowHour() - segment.lastHour) > MAX_AGE_HOURS);
  }

  private void deleteFile(Segment segment) {
    diskBytes -= segment.chargedBytes;
    memoryBytes -= segment.memory == null ? 0 : segment.memory.length;
    try {
      storage.delete(segment.name);
    } catch (IOException ignored) {
      // The file may never have been created. Otherwise the next start finds it.
    }
  }

  private void removeDeletedLocations(Queue queue, Map<Long, Flow> flows) {
    for (long senderId : new ArrayList<>(flows.keySet())) {
      int count = Objects.requireNonNull(flows.get(senderId)).locations.size();
      for (int i = 0; i < count; i++) {
        long location = removeFirstLocation(flows, senderId);
        if (queue.segments.containsKey(getSegmentNumber(location))) {
          chargeFlow(queue, senderId, location).locations.addLast(location);
        }
      }
    }
  }

  /** Also moves the sender's turn to the end. */
  private long removeFirstLocation(Map<Long, Flow> flows, long senderId) {
    Flow flow = Objects.requireNonNull(flows.remove(senderId));
    long location = flow.locations.removeFirst();
    flow.chargedBytes -= getChargedBytes(getLength(location));
    chargedBytesBySender.addTo(senderId, -getChargedBytes(getLength(location)));
    packetCount--;
    if (!flow.locations.isEmpty()) {
      flows.put(senderId, flow);
    }
    return location;
  }

  /** Returns the flow, to which the caller adds {@code location}. */
  private Flow chargeFlow(Queue queue, long senderId, long location) {
    Flow flow =
        queue
            .getFlows((location & URGENT_LOCATION_BIT) != 0)
            .computeIfAbsent(senderId, id -> new Flow());
    flow.chargedBytes += getChargedBytes(getLength(location));
    chargedBytesBySender.addTo(senderId, getChargedBytes(getLength(location)));
    packetCount++;
    return flow;
  }

  /** Indexes the entry at the end of a segment. */
  private void indexPacket(
      Queue queue, int segmentNumber, long senderId, int hour, int length, boolean urgent) {
    Segment segment = Objects.requireNonNull(queue.segments.get(segmentNumber));
    long location =
        (long) segmentNumber << 32 | (long) (segment.size + HEADER_BYTES) << 12 | length;
    location |= urgent ? URGENT_LOCATION_BIT : 0;
    chargeFlow(queue, senderId, location).locations.addLast(location);
    segment.size += HEADER_BYTES + length;
    segment.chargedBytes += getChargedBytes(length);
    segment.liveCount++;
    segment.lastHour = hour;
    segment.lastMillis = clock.getMonotonicMillis();
    diskBytes += getChargedBytes(length);
  }

  private Segment addSegment(int number, long recipientId) {
    Segment segment = new Segment(PREFIX + recipientId + "-" + number, getNowHour());
    Queue queue = getQueue(recipientId);
    queue.segments.put(number, segment);
    queue.nextSegmentNumber = number + 1;
    return segment;
  }

  /** Takes the entries up to a torn one. A damaged packet fails its recipient's check. */
  private void loadSegment(int number, long recipientId) {
    Segment segment = addSegment(number, recipientId);
    segment.sealed = true;
    ByteBuffer content;
    try {
      content =
          ByteBuffer.allocate((int) Math.min(2 * SEGMENT_BYTES, storage.getSize(segment.name)));
      storage.read(segment.name, 0, content.array(), 0, content.capacity());
    } catch (IOException unreadable) {
      return;
    }
    while (content.remaining() >= HEADER_BYTES) {
      long senderId = content.getLong();
      int hour = content.getInt();
      int markedLength = content.getChar();
      int length = markedLength & ~URGENT_LENGTH_BIT;
      if (length == 0 || length > Math.min(content.remaining(), Hub.MAX_PACKET_BYTES)) {
        return;
      }
      indexPacket(getQueue(recipientId), number, senderId, hour, length, length != markedLength);
      ((Buffer) content).position(content.position() + length);
    }
  }

  private Queue getQueue(long recipientId) {
    return queuesByRecipient.computeIfAbsent(recipientId, id -> new Queue());
  }

  private int getNowHour() {
    return (int) (clock.getWallMillis() / 3_600_000);
  }

  private static int getChargedBytes(int length) {
    return Math.max(MIN_CHARGED_BYTES, HEADER_BYTES + length);
  }

  private static int getSegmentNumber(long location) {
    return (int) (location >>> 32);
  }

  private static int getOffset(long location) {
    return (int) (location & ~URGENT_LOCATION_BIT) >>> 12;
  }

  private static int getLength(long location) {
    return (int) location & 0xfff;
  }
}
