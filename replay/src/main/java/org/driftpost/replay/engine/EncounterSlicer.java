package org.driftpost.replay.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.FaultRow;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.RowReader;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of encounters.csv into encounters that can run one after the other: it slices long
 * contacts, cuts encounters at faults, and divides the airtime of overlapping ones.
 *
 * <p>While a node has n encounters on one link type, each gets 1/n of the time; an encounter gets
 * the smaller of its two nodes' shares. Airtime that one side cannot use is not passed on to
 * another encounter.
 */
public final class EncounterSlicer extends RowReader<Event.EncounterSlice> {
  /** A longer contact is a series of encounters, so that what a node learns meanwhile spreads. */
  static final int SLICE_SECONDS = 120;

  private static final class OpenSlice {
    final EncounterRow row;
    final long rowIndex;
    final int startSeconds;
    int endSeconds;
    final List<OpenSlice> overlaps = new ArrayList<>(0);

    OpenSlice(EncounterRow row, long rowIndex, int startSeconds) {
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
  private final RunSettings settings;
  private final IntPredicate isRelay;
  private final PriorityQueue<OpenSlice> continuations =
      new PriorityQueue<>(
          Comparator.<OpenSlice>comparingInt(slice -> slice.startSeconds)
              .thenComparingLong(slice -> slice.rowIndex));

  /** Slices in start order whose overlaps may still grow. */
  private final ArrayDeque<OpenSlice> window = new ArrayDeque<>();

  /** By node, the slices that had not ended when its latest one started. */
  private final List<List<OpenSlice>> openSlices = new ArrayList<>();

  private long rowCount;
  private long encounterCount;

  /** Slices that start earlier are only counted. */
  private long firstSeconds;

  EncounterSlicer(
      RowReader<EncounterRow> rows,
      List<FaultRow> faults,
      RunSettings settings,
      IntPredicate isRelay) {
    super(rows::close);
    this.isRelay = isRelay;
    this.rows = rows;
    this.faults = new FaultIndex(faults, settings.nodeCount());
    this.settings = settings;
    for (int node = 0; node < settings.nodeCount(); node++) {
      openSlices.add(new ArrayList<>(1));
    }
  }

  /** Drops the slices before {@code startSeconds}, much faster than reading them would. */
  public void skipUntil(long startSeconds) {
    firstSeconds = startSeconds;
    readWhile(slice -> slice.timeSeconds() < startSeconds, skipped -> {});
  }

  @Override
  protected Event.@Nullable EncounterSlice computeNext() {
    OpenSlice slice;
    while ((slice = pollWindow()) != null && slice.startSeconds < firstSeconds) {
      slice.overlaps.clear();
      encounterCount++;
    }
    if (slice == null) {
      return null;
    }
    EncounterRow row = slice.row;
    boolean cut = slice.endSeconds < row.endSeconds();
    return new Event.EncounterSlice(
        encounterCount++,
        slice.startSeconds,
        scaleAirtime(takeAirtimeMillis(slice), row),
        row.nodeA(),
        row.nodeB(),
        row.link(),
        row.position(),
        cut && faults.findNext(row.nodeA(), slice.startSeconds) == slice.endSeconds,
        cut && faults.findNext(row.nodeB(), slice.startSeconds) == slice.endSeconds);
  }

  /** Returns the next slice, once all that overlap it are known. */
  private @Nullable OpenSlice pollWindow() {
    while (window.isEmpty() || window.getLast().startSeconds < window.getFirst().endSeconds) {
      OpenSlice slice = pollSlice();
      if (slice == null) {
        break;
      }
      admit(slice);
    }
    return window.poll();
  }

  private @Nullable OpenSlice pollSlice() {
    EncounterRow row = rows.peek();
    OpenSlice continuation = continuations.peek();
    if (row == null || (continuation != null && continuation.startSeconds <= row.startSeconds())) {
      return continuations.poll();
    }
    rows.read();
    return new OpenSlice(row, rowCount++, row.startSeconds());
  }

  private void admit(OpenSlice slice) {
    EncounterRow row = slice.row;
    int start = slice.startSeconds;
    int contactEnd = Math.min(row.endSeconds(), settings.durationSeconds());
    if (start >= contactEnd
        || faults.isDestroyed(row.nodeA(), start)
        || faults.isDestroyed(row.nodeB(), start)) {
      return;
    }
    int faultSeconds =
        Math.min(faults.findNext(row.nodeA(), start), faults.findNext(row.nodeB(), start));
    slice.endSeconds = Math.min(Math.min(contactEnd, faultSeconds), start + SLICE_SECONDS);
    if (slice.endSeconds < Math.min(contactEnd, faultSeconds)) {
      continuations.add(new OpenSlice(row, slice.rowIndex, slice.endSeconds));
    } else if (faultSeconds < contactEnd - SLICE_SECONDS) {
      // A long contact goes on once the device has restarted.
      continuations.add(new OpenSlice(row, slice.rowIndex, faultSeconds + SLICE_SECONDS));
    }
    // Each gateway has its own link to the hub, and a skipped slice needs no airtime.
    if (row.link() != LinkType.INTERNET && slice.endSeconds > firstSeconds) {
      addOverlaps(slice, row.nodeA(), -1);
      addOverlaps(slice, row.nodeB(), row.nodeA());
    }
    window.add(slice);
  }

  private void addOverlaps(OpenSlice slice, int node, int visitedNode) {
    List<OpenSlice> open = openSlices.get(node);
    open.removeIf(other -> other.endSeconds <= slice.startSeconds);
    for (OpenSlice other : open) {
      if (other.row.link() == slice.row.link() && !other.hasNode(visitedNode)) {
        other.overlaps.add(slice);
        slice.overlaps.add(other);
      }
    }
    open.add(slice);
  }

  /** The handshake and a relay's fixed upload do not grow with the load, so they are not scaled. */
  private int scaleAirtime(int airtimeMillis, EncounterRow row) {
    boolean withRelay = isRelay.test(row.nodeA()) || isRelay.test(row.nodeB());
    int fixedMillis = withRelay && row.link() == LinkType.RADIO ? 4_000 : 1_000;
    double scaledMillis = settings.devices().loadShare() * (airtimeMillis - fixedMillis);
    return Math.min(airtimeMillis, fixedMillis + (int) Math.max(0, scaledMillis));
  }

  /** Returns the part of {@code slice} that passes before its contact's first frame. */
  private double computeSetupSeconds(OpenSlice slice) {
    RandomSource random = RandomStream.SETUP.create(settings.seed(), slice.rowIndex, 0);
    boolean withRelay = isRelay.test(slice.row.nodeA()) || isRelay.test(slice.row.nodeB());
    double seconds =
        settings.scenario().getLink(slice.row.link()).sampleSetupSeconds(random, withRelay);
    return Math.max(0, slice.row.startSeconds() + seconds - slice.startSeconds);
  }

  private int takeAirtimeMillis(OpenSlice slice) {
    int length = slice.endSeconds - slice.startSeconds;
    double setupSeconds = computeSetupSeconds(slice);
    if (slice.overlaps.isEmpty()) {
      return (int) (1000 * Math.max(0, length - setupSeconds));
    }
    int[] countsA = countEncounters(slice, slice.row.nodeA());
    int[] countsB = countEncounters(slice, slice.row.nodeB());
    slice.overlaps.clear();
    double millis = 0;
    for (int second = (int) setupSeconds; second < length; second++) {
      millis +=
          1000
              * Math.min(1, second + 1 - setupSeconds)
              / Math.max(countsA[second], countsB[second]);
    }
    return (int) millis;
  }

  /** Returns the number of encounters that {@code node} has in each second of {@code slice}. */
  private static int[] countEncounters(OpenSlice slice, int node) {
    int[] changes = new int[slice.endSeconds - slice.startSeconds + 1];
    changes[0] = 1;
    for (OpenSlice other : slice.overlaps) {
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
}
