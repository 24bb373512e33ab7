package org.driftpost.core.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.Watermark;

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

    boolean hasEndMarker;
    boolean damaged;

    Summary(Segment segment) {
      this.segment = segment;
    }
  }

  private final SegmentTable segments;
  private final List<Summary> summaries = new ArrayList<>();

  MergedCopies(SegmentTable segments) throws IOException {
    this.segments = segments;
    byte[] buffer = new byte[0];
    for (Segment segment : segments.getAll()) {
      buffer = segments.readSegment(segment, buffer);
      summaries.add(summarizeSegment(segment, buffer));
    }
  }

  /**
   * Keeps the state that ends at {@code copyWatermark}, or else the newest whole one. Throws {@link
   * StorageException}, and changes no file, if there are several states and none is whole.
   */
  void keepOneState(Watermark copyWatermark) throws IOException {
    List<Summary> heads = listHeads();
    // If the node ran during the copy, the watermark may be before or after the log's end.
    List<Summary> candidates = new ArrayList<>();
    heads.stream()
        .filter(
            head -> head.segment.sequence >= copyWatermark.commitEnd() >> RecordIndex.OFFSET_BITS)
        .findFirst()
        .ifPresent(candidates::add);
    Collections.reverse(heads);
    candidates.addAll(heads);
    for (Summary head : candidates) {
      List<Summary> members = listMembers(head);
      if (members.size() >= head.segmentCount) {
        deleteOtherSegments(members);
        return;
      }
    }
    if (heads.size() > 1) {
      throw new StorageException(
          "An incomplete copy was written over the store, and neither state is whole; copy it"
              + " again, into an empty directory",
          null);
    }
  }

  /** Keeps the newest state if it is whole and undamaged. Returns whether that deleted a file. */
  boolean tryKeepNewestState() throws IOException {
    Summary head = summaries.get(summaries.size() - 1);
    List<Summary> members = listMembers(head);
    if (members.size() < head.segmentCount
        || members.size() == summaries.size()
        || members.stream().anyMatch(member -> member.damaged)) {
      return false;
    }
    deleteOtherSegments(members);
    return true;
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
    List<Summary> members = new ArrayList<>(List.of(head));
    List<RetiredRange> retired =
        new ArrayList<>(head.retiredRanges.subList(0, head.committedRangeCount));
    for (int i = summaries.indexOf(head) - 1; i >= 0; i--) {
      Summary summary = summaries.get(i);
      if ((summary.hasEndMarker || summary.damaged)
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

  private static Summary summarizeSegment(Segment segment, byte[] bytes) {
    Summary summary = new Summary(segment);
    EntryScanner scanner = new EntryScanner(segment, bytes, segment.sizeBytes);
    while (scanner.moveToNext()) {
      switch (scanner.getKind()) {
        case EntryFormat.RETIRE -> summary.retiredRanges.add(scanner.getRetiredRange());
        case EntryFormat.END -> summary.hasEndMarker = true;
        case EntryFormat.COMMIT -> {
          summary.segmentCount = scanner.getSegmentCount();
          summary.committedRangeCount = summary.retiredRanges.size();
        }
        default -> {}
      }
    }
    summary.damaged = scanner.getDamagedRegionCount() > 0;
    return summary;
  }
}
