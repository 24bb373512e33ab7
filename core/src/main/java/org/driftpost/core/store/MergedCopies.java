package org.driftpost.core.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.CopyWatermarks;
import org.jspecify.annotations.Nullable;

/**
 * Separates the states of a log after a file copy has written one over another. Such a copy deletes
 * no file: it brings back retired segments, whose removal entries no longer exist, and it shortens
 * the segment that was its head. Each deletion may be interrupted and repeated.
 */
final class MergedCopies {
  /** What one segment shows of the states to which it belongs. */
  private static final class Summary {
    final Segment segment;
    final List<RetiredRange> retiredRanges = new ArrayList<>();

    /** How many of {@code retiredRanges} precede the last commit marker. */
    int committedRangeCount;

    /** The segment count in the last commit marker, or 0 without one. */
    int segmentCount;

    /** The elements of {@code candidateEnds} at which a commit in this segment ends. */
    final List<Long> matchedEnds = new ArrayList<>();

    /** Whether a commit in this segment ends at one of the watermarks. */
    boolean hasWatermark;

    /** Whether a retire entry has a range, which releases up to 0.3.0 did not write. */
    boolean hasRangeEntry;

    boolean hasEndMarker;
    boolean damaged;

    /** Whether invalid bytes follow the last entry, as after a bad sector or a torn write. */
    boolean hasInvalidTail;

    Summary(Segment segment) {
      this.segment = segment;
    }

    List<RetiredRange> getCommittedRanges() {
      return retiredRanges.subList(0, committedRangeCount);
    }
  }

  private final SegmentTable segments;
  private final CopyWatermarks copies;
  private final List<Summary> summaries = new ArrayList<>();

  /** The commit ends that may belong to the last copy, in order of preference. */
  private final List<Long> candidateEnds;

  MergedCopies(SegmentTable segments) throws IOException {
    this.segments = segments;
    copies = segments.storage.readCopyWatermarks();
    candidateEnds = new ArrayList<>(copies.preferredEnds());
    candidateEnds.add(copies.lastCopyEnd());
    byte[] buffer = new byte[0];
    for (Segment segment : segments.getAll()) {
      buffer = segments.readSegment(segment, buffer);
      summaries.add(summarizeSegment(segment, buffer));
    }
  }

  /**
   * Keeps the state of the last copy, or else the newest one. Throws {@link StorageException}, and
   * changes no file, unless that state is whole and the files prove that it replaces the others.
   */
  void keepOneState() throws IOException {
    List<Summary> heads = listHeads();
    Summary head = heads.isEmpty() ? null : selectHead(heads);
    List<Summary> members = head == null ? findDamagedLastCopy(heads) : listMembers(head);
    if (members == null) {
      throw new StorageException(describeRefusal(heads), null);
    }
    deleteOtherSegments(members);
  }

  /** Returns the last copy's segments, if that is whole but for end markers in bad sectors. */
  private @Nullable List<Summary> findDamagedLastCopy(List<Summary> heads) {
    for (Summary head : heads) {
      if (head.matchedEnds.contains(copies.lastCopyEnd()) && !head.hasEndMarker) {
        List<Summary> members = listMembers(head, true);
        if (!isBeyondWatermarks(heads)
            && isWhole(members, true)
            && supersedesLaterHeads(head, heads)) {
          return members;
        }
      }
    }
    return null;
  }

  /** Only its watermark proves that a later state was written before the last copy. */
  private static boolean supersedesLaterHeads(Summary lastCopy, List<Summary> heads) {
    return heads.subList(heads.indexOf(lastCopy) + 1, heads.size()).stream()
        .allMatch(head -> head.hasWatermark || head.hasEndMarker);
  }

  /** Keeps the newest state if it is whole and undamaged. Returns whether that deleted a file. */
  boolean tryKeepNewestState() throws IOException {
    Summary head = summaries.get(summaries.size() - 1);
    List<Summary> members = listMembers(head);
    if (!isWhole(members, !head.hasEndMarker)
        || members.size() == summaries.size()
        || members.stream().anyMatch(member -> member.damaged)) {
      return false;
    }
    deleteOtherSegments(members);
    return true;
  }

  private @Nullable Summary selectHead(List<Summary> heads) throws IOException {
    Summary newest = heads.get(heads.size() - 1);
    boolean isBeyondWatermarks = isBeyondWatermarks(heads);
    for (long commitEnd : candidateEnds) {
      Summary lastCopy = findHead(heads, commitEnd);
      if (lastCopy != null
          && (lastCopy == newest || !isBeyondWatermarks)
          && isWhole(listMembers(lastCopy), !lastCopy.hasEndMarker)
          && supersedesLaterHeads(lastCopy, heads)) {
        return lastCopy;
      }
    }
    boolean endsLog = !newest.hasEndMarker && newest.segment == segments.getHead();
    if (newest.segment.sequence < getHighestSequence() && !endsLog) {
      // A later state has existed, and its segments are missing or unreadable.
      return null;
    }
    List<Summary> members = listMembers(newest);
    if (!isWhole(members, !newest.hasEndMarker && (newest.hasWatermark || isBeyondWatermarks))) {
      return null;
    }
    if (!copies.diverged()) {
      return newest;
    }
    if (copies.lastCopyEnd() == CopyWatermarks.UNKNOWN) {
      return hasLiveRecordOutside(members) ? null : newest;
    }
    // An interrupted copy can join segments of two histories, which no entry reveals.
    return isBeyondWatermarks ? newest : null;
  }

  /** A copy of a running node can miss the watermark file, which each commit renames. */
  private boolean isBeyondWatermarks(List<Summary> heads) {
    return heads.get(heads.size() - 1).segment.sequence > getHighestSequence();
  }

  private long getHighestSequence() {
    return Collections.max(copies.commitEnds()) >> RecordIndex.OFFSET_BITS;
  }

  /** If the node ran during the copy, its log continues after the watermark. */
  private @Nullable Summary findHead(List<Summary> heads, long commitEnd) {
    if (commitEnd == CopyWatermarks.OLDEST) {
      return heads.get(0);
    }
    return heads.stream()
        .filter(
            head ->
                listMembers(head).stream()
                    .anyMatch(member -> member.matchedEnds.contains(commitEnd)))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether a retire entry of the state covers each sequence that it lacks. Releases up to
   * 0.3.0 dropped retire entries, so with {@code allowsOldGaps} the segment count alone accounts
   * for the gaps that precede the first entry of a later release.
   */
  private static boolean isWhole(List<Summary> members, boolean allowsOldGaps) {
    Summary head = members.get(0);
    List<RetiredRange> retired = new ArrayList<>(head.getCommittedRanges());
    members.subList(1, members.size()).forEach(member -> retired.addAll(member.retiredRanges));
    retired.sort(Comparator.comparingLong(RetiredRange::firstSequence));
    boolean requiresProof = !allowsOldGaps;
    long nextSequence = 0;
    int rangeIndex = 0;
    for (int i = members.size() - 1; i >= 0; i--) {
      while (rangeIndex < retired.size()
          && retired.get(rangeIndex).firstSequence() <= nextSequence) {
        nextSequence = Math.max(nextSequence, retired.get(rangeIndex++).lastSequence() + 1);
      }
      Summary member = members.get(i);
      if (requiresProof && nextSequence < member.segment.sequence) {
        return false;
      }
      nextSequence = member.segment.sequence + 1;
      requiresProof |= member.hasRangeEntry;
    }
    return allowsOldGaps
        ? members.size() >= head.segmentCount
        : members.size() == head.segmentCount;
  }

  /** Returns whether a replay of all segments leaves a record in one that is not a member. */
  private boolean hasLiveRecordOutside(List<Summary> members) throws IOException {
    BitSet liveIds = new BitSet();
    byte[] buffer = new byte[0];
    for (Summary summary : summaries) {
      boolean isMember = members.contains(summary);
      buffer = segments.readSegment(summary.segment, buffer);
      EntryScanner scanner = new EntryScanner(summary.segment, buffer, summary.segment.sizeBytes);
      while (scanner.moveToNext()) {
        switch (scanner.getKind()) {
          case EntryFormat.PUT -> liveIds.set(scanner.getId(), !isMember);
          case EntryFormat.REMOVE -> liveIds.clear(scanner.getId());
          default -> {}
        }
      }
    }
    return !liveIds.isEmpty();
  }

  private String describeRefusal(List<Summary> heads) {
    List<String> wholeHeadNames = new ArrayList<>();
    for (Summary head : heads) {
      if (isWhole(listMembers(head), head.hasWatermark && !head.hasEndMarker)) {
        wholeHeadNames.add(head.segment.name);
      }
    }
    return "The store holds several copies, and the last one is incomplete or cannot be identified;"
        + " copy it again, into an empty directory. If its source is lost, duplicate this directory,"
        + " and in the duplicate delete store/.watermark-* to open the remaining records as a damaged store"
        + (wholeHeadNames.isEmpty()
            ? ""
            : ". For a whole state, which can be much older, also delete each segment after its last one: "
                + String.join(" or ", wholeHeadNames));
  }

  /** Returns each segment with a commit after which the log does not continue, oldest first. */
  private List<Summary> listHeads() {
    List<Summary> heads = new ArrayList<>();
    Summary lastCommitted = null;
    for (Summary summary : summaries) {
      lastCommitted = summary.segmentCount > 0 ? summary : lastCommitted;
      boolean continues = summary.hasEndMarker && summary.segment != segments.getHead();
      if (!continues && lastCommitted != null) {
        heads.add(lastCommitted);
        lastCommitted = null;
      }
    }
    return heads;
  }

  /**
   * Returns the segments of the state that ends in {@code head}, newest first, without those that a
   * copy has shortened. Only the retire entries of its own segments apply to a state.
   */
  private List<Summary> listMembers(Summary head) {
    return listMembers(head, false);
  }

  private List<Summary> listMembers(Summary head, boolean allowsInvalidTails) {
    List<Summary> members = new ArrayList<>(List.of(head));
    List<RetiredRange> retired = new ArrayList<>(head.getCommittedRanges());
    for (int i = summaries.indexOf(head) - 1; i >= 0; i--) {
      Summary summary = summaries.get(i);
      // A segment without any commit can be under the key of another state.
      boolean mayHaveEnded =
          allowsInvalidTails && summary.hasInvalidTail && summary.segmentCount > 0;
      if ((summary.hasEndMarker || mayHaveEnded)
          && retired.stream().noneMatch(range -> range.contains(summary.segment))) {
        members.add(summary);
        retired.addAll(summary.retiredRanges);
      }
    }
    return members;
  }

  private void deleteOtherSegments(List<Summary> members) throws IOException {
    // Later segments go newest first, so that no other state becomes the preferred one.
    while (segments.getHead() != members.get(0).segment) {
      segments.delete(segments.getHead());
    }
    for (Summary summary : summaries.subList(0, segments.getAll().size())) {
      if (!members.contains(summary)) {
        segments.delete(summary.segment);
      }
    }
  }

  private Summary summarizeSegment(Segment segment, byte[] bytes) {
    Summary summary = new Summary(segment);
    EntryScanner scanner = new EntryScanner(segment, bytes, segment.sizeBytes);
    while (scanner.moveToNext()) {
      switch (scanner.getKind()) {
        case EntryFormat.RETIRE -> {
          RetiredRange range = scanner.getRetiredRange();
          summary.retiredRanges.add(range);
          summary.hasRangeEntry |=
              scanner.isFlagged() || range.firstSequence() < range.lastSequence();
        }
        case EntryFormat.END -> summary.hasEndMarker = true;
        case EntryFormat.COMMIT -> {
          long commitEnd = segment.toPosition(scanner.getEnd());
          summary.hasWatermark |= copies.commitEnds().contains(commitEnd);
          if (candidateEnds.contains(commitEnd)) {
            summary.matchedEnds.add(commitEnd);
          }
          summary.segmentCount = scanner.getSegmentCount();
          summary.committedRangeCount = summary.retiredRanges.size();
        }
        default -> {}
      }
    }
    summary.hasInvalidTail = scanner.getDamageEnd() == segment.sizeBytes;
    summary.damaged = scanner.getDamagedRegionCount() > 0;
    return summary;
  }
}
