package org.driftpost.core.encounter.relay;

import static org.driftpost.core.encounter.relay.BlockFormat.BLOCK_BYTES;
import static org.driftpost.core.encounter.relay.BlockFormat.INDEX_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.encounter.NodeParts;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.jspecify.annotations.Nullable;

/**
 * A relay's blocks and indexes, in pairs of append-only files that are never synced. An I/O error
 * costs blocks, and never reaches the caller; phones detect damaged ones. Not thread-safe.
 *
 * <p>Peers are anonymous, so the unit of fairness is time: the blocks of one half hour are a {@link
 * Period}, and a flood in one period can take only a part of the space and of each stream.
 */
final class BlockLog {
  private static final String BLOCK_PREFIX = SharedStorage.CACHE_PREFIX + "blocks-";
  private static final String INDEX_PREFIX = SharedStorage.CACHE_PREFIX + "indexes-";

  /** The period's number, the block's position in its upload, and the index. */
  private static final int INDEX_RECORD_BYTES = Integer.BYTES + 1 + INDEX_BYTES;

  private static final int PERIOD_SECONDS = 1800;
  private static final int LIFETIME_PERIODS =
      (Envelope.MAX_TTL_SECONDS + Envelope.MAX_EXPIRY_SLACK_SECONDS) / PERIOD_SECONDS;

  /** A period with more than this fraction of the blocks loses its own before older ones do. */
  private static final int PERIOD_DIVISOR = 4;

  /** The indexes of dropped blocks take at most this fraction of the space. */
  private static final int DROPPED_DIVISOR = 16;

  private static final int SEGMENTS_PER_BUDGET = 64;

  /**
   * A phone uploads its best first, so within a tier each position ranks like this many blocks of
   * age.
   */
  private static final int POSITION_AGE = 2;

  /**
   * The first position in an upload of each tier but the first. A busy period has separate files
   * for each tier, so that it can drop the ends of its uploads, which are padding or the least
   * valuable copies, and keep every visitor's first blocks. A period also streams by tier.
   */
  private static final int[] TIER_START_POSITIONS = {2, 8, 32};

  /** In a rank, the tier is above every sequence number. */
  private static final int TIER_SHIFT = 48;

  /** A period is busy from this fraction of the space. Tiers would multiply the others' files. */
  private static final int BUSY_PERIOD_DIVISOR = 16;

  private static final Segment UNSTORED_SEGMENT = new Segment(new Period(0, 0), 0);

  /** One block. Its link number and stream statistics are 0 after a restart. */
  static final class Entry {
    final long sequence;
    final byte[] index;
    final long linkNumber;
    int streamCount;

    /** Grows with the time at which the block was last sent. */
    long lastStreamNumber;

    private final long rank;
    private final Segment segment;
    private final int slot;

    private Entry(long sequence, int position, byte[] index, long linkNumber, Segment segment) {
      this.sequence = sequence;
      this.index = index;
      this.linkNumber = linkNumber;
      this.segment = segment;
      rank = ((long) getTier(position) << TIER_SHIFT) + (long) position * POSITION_AGE - sequence;
      slot = segment.entries.size();
    }

    boolean isDropped() {
      return slot >= segment.blockCount;
    }
  }

  /** The blocks that arrived in one half hour. */
  static final class Period {
    private final TreeSet<Entry> entries =
        new TreeSet<>(
            Comparator.<Entry>comparingLong(entry -> entry.rank)
                .thenComparingLong(entry -> entry.sequence));

    long lastSequence;
    int blockCount;
    private final int number;
    private final long createdMillis;
    private Entry @Nullable [] snapshot;
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();

    private Period(int number, long createdMillis) {
      this.number = number;
      this.createdMillis = createdMillis;
    }

    /** Returns the entries in the order of the stream, in an array that never changes. */
    Entry[] getEntries() {
      if (snapshot == null) {
        snapshot = entries.toArray(new Entry[0]);
      }
      return snapshot;
    }
  }

  private static final class Segment {
    final Period period;
    final String blockFile;
    final String indexFile;
    final List<Entry> entries = new ArrayList<>();
    int blockCount;

    /** The lowest tier of its blocks. */
    int tier = TIER_START_POSITIONS.length;

    Segment(Period period, long number) {
      this.period = period;
      String digits = String.format(Locale.ROOT, "%010d", number);
      blockFile = BLOCK_PREFIX + digits;
      indexFile = INDEX_PREFIX + digits;
    }
  }

  private final SharedStorage storage;
  private final NodeParts node;

  /** Oldest first. */
  private final List<Period> periods = new ArrayList<>();

  private final ArrayDeque<Segment> droppedSegments = new ArrayDeque<>();

  /** By tier, the segment that takes the next block. */
  private final @Nullable Segment[] heads = new Segment[TIER_START_POSITIONS.length + 1];

  private long nextSegmentNumber;
  private long lastSequence;
  private int blockCount;
  private int indexCount;

  /** Loads the files of earlier runs, which get no further appends. */
  BlockLog(NodeParts node, SharedStorage storage) {
    this.node = node;
    this.storage = storage;
    Set<String> unusedNames = new TreeSet<>(storage.listCacheFiles(BLOCK_PREFIX));
    for (String name : storage.listCacheFiles(INDEX_PREFIX)) {
      unusedNames.add(name);
      if (name.matches(INDEX_PREFIX + "[0-9]{10}")) {
        nextSegmentNumber = Long.parseLong(name.substring(INDEX_PREFIX.length()));
        Segment segment = loadSegment(name);
        if (segment != null) {
          unusedNames.removeAll(Arrays.asList(segment.indexFile, segment.blockFile));
        }
      }
    }
    unusedNames.forEach(storage::tryDelete);
  }

  private @Nullable Segment loadSegment(String indexFile) {
    byte[] records = storage.readFile(indexFile);
    if (records.length < INDEX_RECORD_BYTES) {
      return null;
    }
    Segment segment = addSegment(ByteBuffer.wrap(records).getInt());
    for (int end = INDEX_RECORD_BYTES; end <= records.length; end += INDEX_RECORD_BYTES) {
      int start = end - INDEX_BYTES;
      addEntry(segment, records[start - 1] & 0xff, Arrays.copyOfRange(records, start, end), 0);
    }
    long storedCount = storage.getKnownSize(segment.blockFile) / BLOCK_BYTES;
    changeBlockCount(segment, (int) Math.min(storedCount, segment.entries.size()));
    if (segment.blockCount == 0) {
      dropBlocks(segment);
    }
    return segment;
  }

  int getBlockCount() {
    return blockCount;
  }

  long getBytes() {
    return (long) blockCount * BLOCK_BYTES + (long) indexCount * INDEX_RECORD_BYTES;
  }

  /** Returns whether {@code addedCount} blocks fit without displacing any. */
  boolean hasSpace(int addedCount) {
    return getBytes() + (long) addedCount * (BLOCK_BYTES + INDEX_RECORD_BYTES) <= getLimitBytes();
  }

  private long getLimitBytes() {
    return node.copies().getCacheBudgetBytes() - node.copies().getCacheBytes(Label.PRIVATE);
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Returns the periods, oldest first. */
  List<Period> getPeriods() {
    return periods;
  }

  /**
   * Removes the periods whose lifetime has passed. One that is dated in the future is as old as the
   * uptime since its arrival or loading, and at least as old as any period that arrived after it.
   */
  void removeExpired() {
    long firstNumber = node.clock().getConfirmedSeconds() / PERIOD_SECONDS - LIFETIME_PERIODS;
    long firstMillis = getMonotonicMillis() - (LIFETIME_PERIODS + 1) * PERIOD_SECONDS * 1000L;
    boolean laterPeriodExpired = false;
    for (int i = periods.size() - 1; i >= 0; i--) {
      Period period = periods.get(i);
      if (period.number < firstNumber
          || period.createdMillis < firstMillis
          || (laterPeriodExpired && period.number > getPeriodNumber())) {
        laterPeriodExpired = true;
        new ArrayList<>(period.segments).forEach(this::removeSegment);
      }
    }
    if (!periods.isEmpty() && periods.get(periods.size() - 1).number > getPeriodNumber()) {
      appendMarker();
    }
  }

  /** Stores the present as a period with one blank index, so that restarts do not reset an age. */
  private void appendMarker() {
    int periodNumber = getPeriodNumber();
    Segment segment = addSegment(periodNumber);
    byte[] record = ByteBuffer.allocate(INDEX_RECORD_BYTES).putInt(periodNumber).array();
    try {
      storage.append(segment.indexFile, record, 0, record.length);
    } catch (IOException ignored) {
      // The marker then lasts until the next start, which tries again.
    }
    addEntry(segment, 0, new byte[INDEX_BYTES], 0);
    dropBlocks(segment);
    Arrays.fill(heads, null);
  }

  /**
   * Appends the index and the block of each of {@code uploads}, and returns their entries. The
   * entry of a block that was not stored is a dropped one.
   */
  List<Entry> append(List<byte[]> uploads, long linkNumber) {
    List<Entry> entries = new ArrayList<>();
    // Another program may take all the space that is freed, so an upload displaces only its size.
    int displaceableCount = uploads.size();
    for (byte[] upload : uploads) {
      Entry entry = tryAppend(upload, entries.size(), linkNumber);
      while (entry == null && displaceableCount > 0 && blockCount > 0 && tryDeleteVictimFile()) {
        displaceableCount -= evictSegment();
        entry = tryAppend(upload, entries.size(), linkNumber);
      }
      entries.add(entry != null ? entry : createDroppedEntry(upload));
    }
    return entries;
  }

  /**
   * Drops blocks until the disk has space for the node's records. Another program may take all that
   * is freed, so one call drops about a quarter of them at most.
   */
  void freeDiskSpace() {
    int keptCount = blockCount - Math.max(1, blockCount / PERIOD_DIVISOR);
    while (blockCount > Math.max(0, keptCount)
        && !node.copies().hasDiskSpace()
        && tryDeleteVictimFile()) {
      evictSegment();
    }
  }

  /** Deletes the log of a node that is no longer a blind relay, so nothing would expire it. */
  static void deleteFiles(SharedStorage storage) {
    storage.listCacheFiles(BLOCK_PREFIX).forEach(storage::tryDelete);
    storage.listCacheFiles(INDEX_PREFIX).forEach(storage::tryDelete);
  }

  /** Returns false on a read-only disk, where an eviction would lose blocks and free no space. */
  private boolean tryDeleteVictimFile() {
    String name = findVictim().blockFile;
    storage.tryDelete(name);
    return storage.getKnownSize(name) == 0;
  }

  private static Entry createDroppedEntry(byte[] upload) {
    return new Entry(0, 0, Arrays.copyOf(upload, INDEX_BYTES), 0, UNSTORED_SEGMENT);
  }

  /** Appends the {@code position}th block of an upload. Returns null without space for it. */
  private @Nullable Entry tryAppend(byte[] upload, int position, long linkNumber) {
    long limitBytes = getLimitBytes();
    if (!node.copies().hasDiskSpace() || !reserveSpace(limitBytes)) {
      return null;
    }
    int periodNumber = getPeriodNumber();
    int tier = isPeriodBusy(periodNumber, limitBytes) ? getTier(position) : 0;
    Segment segment = heads[tier];
    if (segment == null
        || segment.period.number != periodNumber
        || segment.period != periods.get(periods.size() - 1)
        || (long) segment.blockCount * BLOCK_BYTES >= limitBytes / SEGMENTS_PER_BUDGET) {
      segment = addSegment(periodNumber);
    }
    byte[] index = Arrays.copyOf(upload, INDEX_BYTES);
    ByteBuffer record = ByteBuffer.allocate(INDEX_RECORD_BYTES);
    record.putInt(periodNumber).put((byte) position).put(index);
    heads[tier] = segment;
    try {
      storage.append(segment.blockFile, upload, INDEX_BYTES, BLOCK_BYTES);
      storage.append(segment.indexFile, record.array(), 0, INDEX_RECORD_BYTES);
    } catch (IOException e) {
      // The files may end with a partial write, which only a further append would misalign.
      heads[tier] = null;
      if (segment.entries.isEmpty()) {
        removeSegment(segment);
      }
      return null;
    }
    changeBlockCount(segment, 1);
    node.counters().add(Counter.ENVELOPES_STORED, BlockFormat.ENTRY_COUNT);
    return addEntry(segment, position, index, linkNumber);
  }

  private boolean isPeriodBusy(int periodNumber, long limitBytes) {
    Period period = periods.isEmpty() ? null : periods.get(periods.size() - 1);
    return period != null
        && period.number == periodNumber
        && (long) period.blockCount * BLOCK_BYTES > limitBytes / BUSY_PERIOD_DIVISOR;
  }

  private static int getTier(int position) {
    return (int) Arrays.stream(TIER_START_POSITIONS).filter(start -> position >= start).count();
  }

  /** Copies the block of {@code entry} to {@code target}, and returns whether it still exists. */
  boolean read(Entry entry, byte[] target, int offset) {
    if (!entry.isDropped() && !tryReadBlock(entry.segment, entry.slot, target, offset)) {
      dropBlocks(entry.segment);
    }
    return !entry.isDropped();
  }

  private boolean tryReadBlock(Segment segment, int slot, byte[] target, int offset) {
    return storage.tryRead(segment.blockFile, slot * BLOCK_BYTES, target, offset, BLOCK_BYTES);
  }

  private long getMonotonicMillis() {
    return node.platform().clock().getMonotonicMillis();
  }

  private int getPeriodNumber() {
    return (int) (node.clock().getNowSeconds() / PERIOD_SECONDS);
  }

  private boolean reserveSpace(long limitBytes) {
    while (getBytes() + BLOCK_BYTES + INDEX_RECORD_BYTES > limitBytes) {
      long droppedBytes = (long) (indexCount - blockCount) * INDEX_RECORD_BYTES;
      if (!droppedSegments.isEmpty()
          && (blockCount == 0 || droppedBytes > limitBytes / DROPPED_DIVISOR)) {
        removeSegment(droppedSegments.getFirst());
      } else if (blockCount > 0 && (tryDeleteVictimFile() || isDiskWritable())) {
        evictSegment();
      } else {
        return false;
      }
    }
    return true;
  }

  /** Tells one undeletable file, which must not stop the log, from a read-only disk. */
  private boolean isDiskWritable() {
    String name = BLOCK_PREFIX + "probe";
    try {
      storage.append(name, new byte[1], 0, 1);
      return true;
    } catch (IOException readOnly) {
      return false;
    } finally {
      storage.tryDelete(name);
    }
  }

  /** Drops the blocks of one segment, and returns their number. The log must have a block. */
  private int evictSegment() {
    Segment victim = findVictim();
    int count = victim.blockCount;
    node.counters().add(Counter.ENVELOPES_EVICTED, (long) count * BlockFormat.ENTRY_COUNT);
    dropBlocks(victim);
    return count;
  }

  private Segment findVictim() {
    Period victim = periods.get(0);
    for (Period period : periods) {
      if (victim.blockCount == 0
          || period.blockCount > Math.max(victim.blockCount, blockCount / PERIOD_DIVISOR)) {
        victim = period;
      }
    }
    // The oldest segment of the highest tier.
    return victim.segments.stream()
        .filter(segment -> segment.blockCount > 0)
        .reduce((best, segment) -> segment.tier > best.tier ? segment : best)
        .get();
  }

  private Segment addSegment(int periodNumber) {
    return addSegment(periodNumber, nextSegmentNumber++);
  }

  private Segment addSegment(int periodNumber, long segmentNumber) {
    if (periods.isEmpty() || periods.get(periods.size() - 1).number != periodNumber) {
      periods.add(new Period(periodNumber, getMonotonicMillis()));
    }
    Segment segment = new Segment(periods.get(periods.size() - 1), segmentNumber);
    segment.period.segments.add(segment);
    return segment;
  }

  private Entry addEntry(Segment segment, int position, byte[] index, long linkNumber) {
    Entry entry = new Entry(++lastSequence, position, index, linkNumber, segment);
    segment.entries.add(entry);
    segment.tier = Math.min(segment.tier, getTier(position));
    segment.period.entries.add(entry);
    segment.period.snapshot = null;
    segment.period.lastSequence = lastSequence;
    indexCount++;
    return entry;
  }

  private void changeBlockCount(Segment segment, int change) {
    segment.blockCount += change;
    segment.period.blockCount += change;
    blockCount += change;
  }

  private void dropBlocks(Segment segment) {
    Arrays.setAll(heads, tier -> heads[tier] == segment ? null : heads[tier]);
    storage.tryDelete(segment.blockFile);
    changeBlockCount(segment, -segment.blockCount);
    droppedSegments.add(segment);
  }

  private void removeSegment(Segment segment) {
    if (!droppedSegments.remove(segment)) {
      dropBlocks(segment);
      droppedSegments.removeLast();
    }
    storage.tryDelete(segment.indexFile);
    indexCount -= segment.entries.size();
    segment.entries.forEach(segment.period.entries::remove);
    segment.period.snapshot = null;
    segment.period.segments.remove(segment);
    if (segment.period.segments.isEmpty()) {
      periods.remove(segment.period);
    }
  }
}
