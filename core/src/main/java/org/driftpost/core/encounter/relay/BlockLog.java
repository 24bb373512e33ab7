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

  /** A phone uploads its best first, so each position ranks like this many blocks of age. */
  private static final int POSITION_AGE = 2;

  /** One block. {@code linkNumber} and {@code streamCount} are 0 after a restart. */
  static final class Entry {
    final long sequence;
    final byte[] index;
    final long linkNumber;
    int streamCount;
    private final long rank;
    private final Segment segment;
    private final int slot;

    private Entry(long sequence, int position, byte[] index, long linkNumber, Segment segment) {
      this.sequence = sequence;
      this.index = index;
      this.linkNumber = linkNumber;
      this.segment = segment;
      rank = (long) position * POSITION_AGE - sequence;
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
    private Entry @Nullable [] snapshot;
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();

    private Period(int number) {
      this.number = number;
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
  private @Nullable Segment head;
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
    WrappedItemMigration.migrate(storage, this);
  }

  private @Nullable Segment loadSegment(String indexFile) {
    byte[] records = storage.readFile(indexFile);
    if (records.length < INDEX_RECORD_BYTES) {
      return null;
    }
    // A damaged or future time must not keep the files after it from expiring.
    Segment segment = addSegment(Math.min(getPeriodNumber(), ByteBuffer.wrap(records).getInt()));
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

  long getLastSequence() {
    return lastSequence;
  }

  /** Returns the periods, oldest first. */
  List<Period> getPeriods() {
    return periods;
  }

  void removeExpired() {
    long firstNumber = node.clock().getConfirmedSeconds() / PERIOD_SECONDS - LIFETIME_PERIODS;
    while (!periods.isEmpty() && periods.get(0).number < firstNumber) {
      removeSegment(periods.get(0).segments.getFirst());
    }
  }

  /** Appends the index and the block in {@code upload}, the {@code position}th of its round. */
  void append(byte[] upload, int position, long linkNumber) {
    long limitBytes =
        node.copies().getCacheBudgetBytes() - node.copies().getCacheBytes(Label.PRIVATE);
    if (!reserveSpace(limitBytes)) {
      return;
    }
    int periodNumber = getPeriodNumber();
    Segment segment = head;
    if (segment == null
        || segment.period.number != periodNumber
        || (long) segment.blockCount * BLOCK_BYTES >= limitBytes / SEGMENTS_PER_BUDGET) {
      segment = addSegment(periodNumber);
    }
    byte[] index = Arrays.copyOf(upload, INDEX_BYTES);
    ByteBuffer record = ByteBuffer.allocate(INDEX_RECORD_BYTES);
    record.putInt(periodNumber).put((byte) position).put(index);
    head = segment;
    try {
      storage.append(segment.blockFile, upload, INDEX_BYTES, BLOCK_BYTES);
      storage.append(segment.indexFile, record.array(), 0, INDEX_RECORD_BYTES);
      addEntry(segment, position, index, linkNumber);
      changeBlockCount(segment, 1);
      node.counters().add(Counter.ENVELOPES_STORED, BlockFormat.ENTRY_COUNT);
    } catch (IOException e) {
      removeSegment(segment);
    }
  }

  /** Copies the block of {@code entry} to {@code target}, and returns whether it still exists. */
  boolean read(Entry entry, byte[] target, int offset) {
    Segment segment = entry.segment;
    if (!entry.isDropped()
        && !storage.tryRead(
            segment.blockFile, entry.slot * BLOCK_BYTES, target, offset, BLOCK_BYTES)) {
      dropBlocks(segment);
    }
    return !entry.isDropped();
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
      } else if (blockCount > 0) {
        Segment victim = findVictim();
        node.counters()
            .add(Counter.ENVELOPES_EVICTED, (long) victim.blockCount * BlockFormat.ENTRY_COUNT);
        dropBlocks(victim);
      } else {
        return false;
      }
    }
    return true;
  }

  private Segment findVictim() {
    Period victim = periods.get(0);
    for (Period period : periods) {
      if (victim.blockCount == 0
          || period.blockCount > Math.max(victim.blockCount, blockCount / PERIOD_DIVISOR)) {
        victim = period;
      }
    }
    return victim.segments.stream().filter(segment -> segment.blockCount > 0).findFirst().get();
  }

  private Segment addSegment(int periodNumber) {
    if (periods.isEmpty() || periods.get(periods.size() - 1).number != periodNumber) {
      periods.add(new Period(periodNumber));
    }
    Segment segment = new Segment(periods.get(periods.size() - 1), nextSegmentNumber++);
    segment.period.segments.add(segment);
    return segment;
  }

  private void addEntry(Segment segment, int position, byte[] index, long linkNumber) {
    Entry entry = new Entry(++lastSequence, position, index, linkNumber, segment);
    segment.entries.add(entry);
    segment.period.entries.add(entry);
    segment.period.snapshot = null;
    segment.period.lastSequence = lastSequence;
    indexCount++;
  }

  private void changeBlockCount(Segment segment, int change) {
    segment.blockCount += change;
    segment.period.blockCount += change;
    blockCount += change;
  }

  private void dropBlocks(Segment segment) {
    head = segment == head ? null : head;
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
