package org.driftpost.core.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32;
import org.driftpost.core.model.MixedStoreException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StoreState;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/**
 * The states of a log after a file copy has written one over another. Such a copy deletes no file:
 * it brings back retired segments, whose removal entries no longer exist, and it shortens the
 * segment that was its head. The files do not show which state the owner wants.
 */
public final class LogStates {
  /** What one segment shows of the states to which it belongs. */
  private static final class Summary {
    final Segment segment;
    final List<RetiredRange> retiredRanges = new ArrayList<>();

    /** How many of {@code retiredRanges} precede the last commit marker. */
    int committedRangeCount;

    /** The segment count in the last commit marker, or 0 without one. */
    int segmentCount;

    /** The last committed one, or null if an earlier release wrote the segment. */
    @Nullable Integer fingerprint;

    int checksum;
    boolean hasEndMarker;
    boolean damaged;

    Summary(Segment segment) {
      this.segment = segment;
    }
  }

  /** {@code members} are newest first, so the first is the head. */
  private record State(List<Summary> members, boolean whole) {
    Summary getHead() {
      return members.get(0);
    }
  }

  private final SegmentTable segments;
  private final List<Summary> summaries = new ArrayList<>();

  /** Oldest first. The last one ends in the last segment. */
  private final List<State> states = new ArrayList<>();

  LogStates(SegmentTable segments) throws IOException {
    this.segments = segments;
    byte[] buffer = new byte[0];
    for (Segment segment : segments.getAll()) {
      buffer = segments.readSegment(segment, buffer);
      summaries.add(summarizeSegment(segment, buffer));
    }
    for (int i = 0; i < summaries.size(); i++) {
      Summary summary = summaries.get(i);
      if (i == summaries.size() - 1 || (summary.segmentCount > 0 && !summary.hasEndMarker)) {
        states.add(findState(i));
      }
    }
  }

  /** Reads every segment, and changes no file. */
  public static LogStates read(Storage storage) throws IOException {
    return Recovery.run(storage, () -> new LogStates(SegmentTable.read(storage)));
  }

  /** Returns the states, oldest first. */
  public List<StoreState> listStates() {
    List<StoreState> listed = new ArrayList<>();
    states.forEach(
        state -> listed.add(new StoreState(state.getHead().segment.sequence, state.whole)));
    return listed;
  }

  /** Deletes the segments of all other states. Safe to interrupt and repeat. */
  public void keepState(long id) throws IOException {
    State kept =
        states.stream()
            .filter(state -> state.getHead().segment.sequence == id)
            .findFirst()
            .orElseThrow(() -> new RefusedException("the store has no state " + id));
    for (int i = summaries.size() - 1; i >= 0; i--) {
      if (!kept.members.contains(summaries.get(i))) {
        segments.delete(summaries.get(i).segment);
      }
    }
  }

  /**
   * Deletes the retired segments that have come back, if the newest state is intact without them.
   * Returns whether it did, and throws {@link MixedStoreException} if they form a state.
   */
  boolean tryDeleteRevivedSegments() throws IOException {
    State newest = states.get(states.size() - 1);
    if (states.stream()
        .anyMatch(state -> !state.equals(newest) && state.whole && !state.getHead().damaged)) {
      throw new MixedStoreException();
    }
    if (!newest.whole
        || newest.members.size() == summaries.size()
        || newest.members.stream().anyMatch(member -> member.damaged)) {
      return false;
    }
    keepState(newest.getHead().segment.sequence);
    return true;
  }

  /** A state has each earlier segment that its own retire entries do not cover. */
  private State findState(int headIndex) {
    Summary head = summaries.get(headIndex);
    List<Summary> members = new ArrayList<>(List.of(head));
    List<RetiredRange> retired =
        new ArrayList<>(head.retiredRanges.subList(0, head.committedRangeCount));
    boolean complete = true;
    for (int i = headIndex - 1; i >= 0; i--) {
      Summary summary = summaries.get(i);
      if (retired.stream().noneMatch(range -> range.contains(summary.segment))) {
        members.add(summary);
        retired.addAll(summary.retiredRanges);
        complete &= summary.hasEndMarker;
      }
    }
    return new State(
        members,
        complete
            && members.size() == head.segmentCount
            && hasNoGap(members, retired)
            && isOneHistory(members));
  }

  /** An interrupted copy can leave segments of two histories, with names that fit together. */
  private static boolean isOneHistory(List<Summary> members) {
    Integer expected = members.get(0).fingerprint;
    if (expected == null || members.stream().anyMatch(member -> member.damaged)) {
      return true;
    }
    return members.stream().skip(1).mapToInt(member -> member.checksum).reduce(0, (a, b) -> a ^ b)
        == expected;
  }

  /** Returns whether each sequence up to the head's is a member's or retired. */
  private static boolean hasNoGap(List<Summary> members, List<RetiredRange> retired) {
    List<RetiredRange> ranges = new ArrayList<>(retired);
    members.forEach(
        member -> ranges.add(new RetiredRange(member.segment.sequence, member.segment.sequence)));
    ranges.sort(Comparator.comparingLong(RetiredRange::firstSequence));
    long nextSequence = 0;
    for (RetiredRange range : ranges) {
      if (range.firstSequence() > nextSequence) {
        return false;
      }
      nextSequence = Math.max(nextSequence, range.lastSequence() + 1);
    }
    return true;
  }

  private static Summary summarizeSegment(Segment segment, byte[] bytes) {
    Summary summary = new Summary(segment);
    EntryScanner scanner = new EntryScanner(segment, bytes, segment.sizeBytes);
    Integer fingerprint = null;
    while (scanner.moveToNext()) {
      if (scanner.isFingerprint()) {
        fingerprint = scanner.getFingerprint();
      }
      switch (scanner.getKind()) {
        case EntryFormat.RETIRE -> summary.retiredRanges.add(scanner.getRetiredRange());
        case EntryFormat.END -> summary.hasEndMarker = true;
        case EntryFormat.COMMIT -> {
          summary.segmentCount = scanner.getSegmentCount();
          summary.fingerprint = fingerprint;
          summary.committedRangeCount = summary.retiredRanges.size();
        }
        default -> {}
      }
    }
    CRC32 checksum = new CRC32();
    checksum.update(bytes, 0, segment.sizeBytes);
    summary.checksum = (int) checksum.getValue();
    summary.damaged = scanner.getDamagedRegionCount() > 0;
    return summary;
  }
}
