package org.driftpost.replay.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.FaultRow;
import org.driftpost.replay.scenario.RowReader;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of encounters.csv into meetings that can run one after the other: it slices long
 * contacts, cuts encounters at faults, and divides the airtime of overlapping ones.
 *
 * <p>While a node has n encounters on one link type, each gets 1/n of the time; an encounter gets
 * the smaller of its two nodes' shares. Airtime that one side cannot use is not passed on to
 * another encounter.
 */
final class MeetingStream implements RowReader<Event.Meeting> {
  /** A longer contact is a series of encounters, so that what a node learns meanwhile spreads. */
  static final int SLICE_SECONDS = 120;

  private static final class Slice {
    final EncounterRow row;
    final long rowIndex;
    final int startSeconds;
    int endSeconds;
    final List<Slice> overlaps = new ArrayList<>(0);

    Slice(EncounterRow row, long rowIndex, int startSeconds) {
      this.row = row;
      this.rowIndex = rowIndex;
      this.startSeconds = startSeconds;
    }

    boolean hasNode(int node) {
      return row.nodeA() == node || row.nodeB() == node;
    }
  }

  private final RowReader<EncounterRow> rows;
  private final FaultIndex faults;
  private final int durationSeconds;
  private final PriorityQueue<Slice> continuations =
      new PriorityQueue<>(
          Comparator.<Slice>comparingInt(slice -> slice.startSeconds)
              .thenComparingLong(slice -> slice.rowIndex));

  /** Slices in start order whose overlaps may still grow. */
  private final ArrayDeque<Slice> window = new ArrayDeque<>();

  /** By node, the slices that had not ended when its latest one started. */
  private final List<List<Slice>> openSlices = new ArrayList<>();

  private @Nullable EncounterRow nextRow;
  private long rowCount;
  private long meetingCount;

  MeetingStream(
      RowReader<EncounterRow> rows, List<FaultRow> faults, int nodeCount, int durationSeconds) {
    this.rows = rows;
    this.faults = new FaultIndex(faults, nodeCount);
    this.durationSeconds = durationSeconds;
    for (int node = 0; node < nodeCount; node++) {
      openSlices.add(new ArrayList<>(1));
    }
    nextRow = rows.read();
  }

  @Override
  public Event.@Nullable Meeting read() {
    while (window.isEmpty() || window.getLast().startSeconds < window.getFirst().endSeconds) {
      Slice slice = pollSlice();
      if (slice == null) {
        break;
      }
      admit(slice);
    }
    Slice slice = window.poll();
    if (slice == null) {
      return null;
    }
    EncounterRow row = slice.row;
    boolean cut = slice.endSeconds < row.endSeconds();
    return new Event.Meeting(
        meetingCount++,
        slice.startSeconds,
        takeAirtimeMillis(slice),
        row.nodeA(),
        row.nodeB(),
        row.link(),
        row.position(),
        cut && faults.findNext(row.nodeA(), slice.startSeconds) == slice.endSeconds,
        cut && faults.findNext(row.nodeB(), slice.startSeconds) == slice.endSeconds);
  }

  private @Nullable Slice pollSlice() {
    EncounterRow row = nextRow;
    Slice continuation = continuations.peek();
    if (row == null || (continuation != null && continuation.startSeconds <= row.startSeconds())) {
      return continuations.poll();
    }
    nextRow = rows.read();
    return new Slice(row, rowCount++, row.startSeconds());
  }

  private void admit(Slice slice) {
    EncounterRow row = slice.row;
    int start = slice.startSeconds;
    int contactEnd = Math.min(row.endSeconds(), durationSeconds);
    if (start >= contactEnd
        || faults.isDestroyed(row.nodeA(), start)
        || faults.isDestroyed(row.nodeB(), start)) {
      return;
    }
    int faultSeconds =
        Math.min(faults.findNext(row.nodeA(), start), faults.findNext(row.nodeB(), start));
    slice.endSeconds = Math.min(Math.min(contactEnd, faultSeconds), start + SLICE_SECONDS);
    if (slice.endSeconds < Math.min(contactEnd, faultSeconds)) {
      continuations.add(new Slice(row, slice.rowIndex, slice.endSeconds));
    } else if (faultSeconds < contactEnd - SLICE_SECONDS) {
      // A long contact goes on once the device has restarted.
      continuations.add(new Slice(row, slice.rowIndex, faultSeconds + SLICE_SECONDS));
    }
    addOverlaps(slice, row.nodeA(), -1);
    addOverlaps(slice, row.nodeB(), row.nodeA());
    window.add(slice);
  }

  private void addOverlaps(Slice slice, int node, int visitedNode) {
    List<Slice> open = openSlices.get(node);
    open.removeIf(other -> other.endSeconds <= slice.startSeconds);
    for (Slice other : open) {
      if (other.row.link() == slice.row.link() && !other.hasNode(visitedNode)) {
        other.overlaps.add(slice);
        slice.overlaps.add(other);
      }
    }
    open.add(slice);
  }

  private static int takeAirtimeMillis(Slice slice) {
    int length = slice.endSeconds - slice.startSeconds;
    if (slice.overlaps.isEmpty()) {
      return length * 1000;
    }
    int[] countsA = countEncounters(slice, slice.row.nodeA());
    int[] countsB = countEncounters(slice, slice.row.nodeB());
    slice.overlaps.clear();
    double millis = 0;
    for (int second = 0; second < length; second++) {
      millis += 1000.0 / Math.max(countsA[second], countsB[second]);
    }
    return (int) millis;
  }

  /** Returns the number of encounters that {@code node} has in each second of {@code slice}. */
  private static int[] countEncounters(Slice slice, int node) {
    int[] changes = new int[slice.endSeconds - slice.startSeconds + 1];
    changes[0] = 1;
    for (Slice other : slice.overlaps) {
      if (other.hasNode(node)) {
        changes[Math.max(other.startSeconds, slice.startSeconds) - slice.startSeconds]++;
        changes[Math.min(other.endSeconds, slice.endSeconds) - slice.startSeconds]--;
      }
    }
    for (int second = 1; second < changes.length; second++) {
      changes[second] += changes[second - 1];
    }
    return changes;
  }

  @Override
  public void close() {
    rows.close();
  }
}
