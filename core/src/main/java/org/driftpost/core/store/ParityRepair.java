package org.driftpost.core.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.store.ParityFile.Copy;

/** Restores bad bytes during a recovery: from the journals, and then from the checkpoints. */
final class ParityRepair {
  /** Two runs of bad bytes cannot damage more regions. It bounds the memory and the search. */
  private static final int MAX_REGION_COUNT = 4;

  /** Two runs within two of the largest entries, and the entries around them. */
  private static final int MAX_DAMAGED_BYTES = 3 * EntryFormat.MAX_BODY_BYTES;

  private final SegmentTable segments;
  private final List<ParityFile> files;

  /** The checkpoints that have yet to be tried, the newest last. */
  private final List<ParityFile> untried;

  ParityRepair(SegmentTable segments, List<ParityFile> files) {
    this.segments = segments;
    this.files = files;
    untried = new ArrayList<>(files);
    untried.sort(Comparator.comparingLong(ParityFile::endPosition));
  }

  /** Corrects {@code content} and the later reads of {@code segment}, as far as possible. */
  void repairSegment(Segment segment, byte[] content) throws IOException {
    applyJournals(segment, content);
    for (int i = untried.size() - 1; i >= 0; i = Math.min(i, untried.size()) - 1) {
      ParityFile newest = untried.get(i);
      int coveredBytes = newest.getCoveredBytes(segment);
      if (EntryScanner.findDamage(segment, content, 0, coveredBytes) < coveredBytes) {
        // Checkpoints that fail have met further damage, so they would fail for any segment.
        List<ParityFile> checkpoints = new ArrayList<>(untried);
        checkpoints.removeIf(other -> !other.hasSameCoverage(newest));
        untried.removeIf(newest::hasSameCoverage);
        applyCheckpoints(checkpoints);
        segment.applyRepairs(content);
      }
    }
  }

  private void applyJournals(Segment segment, byte[] content) {
    BitSet damage = null;
    for (ParityFile file : files) {
      for (Copy copy : file.journal()) {
        long start = copy.position() - segment.toPosition(0);
        if (start < 0 || start + copy.bytes().length > segment.sizeBytes) {
          continue;
        }
        BitSet differences = new BitSet(0);
        for (int i = 0; i < copy.bytes().length; i++) {
          if (content[(int) start + i] != copy.bytes()[i]) {
            differences.set((int) start + i);
          }
        }
        if (!differences.isEmpty()) {
          damage = damage != null ? damage : EntryScanner.findDamagedBytes(segment, content);
          differences.andNot(damage);
          // After a file copy the journal may be of another history, which valid entries expose.
          if (differences.isEmpty()) {
            segment.repairs.add(new Segment.Repair((int) start, copy.bytes()));
            segment.applyRepairs(content);
          }
        }
      }
    }
  }

  private void applyCheckpoints(List<ParityFile> checkpoints) throws IOException {
    List<ParityColumns> syndromes = new ArrayList<>();
    checkpoints.forEach(checkpoint -> syndromes.add(checkpoint.columns()));
    List<RunDecoder.Region> regions = new ArrayList<>();
    int damagedBytes = 0;
    byte[] buffer = new byte[0];
    for (Segment segment : segments.getAll()) {
      buffer = segments.readSegment(segment, buffer);
      applyJournals(segment, buffer);
      int coveredBytes = checkpoints.get(0).getCoveredBytes(segment);
      for (ParityColumns syndrome : syndromes) {
        syndrome.addBytes(segment, 0, buffer, coveredBytes);
      }
      BitSet damage = EntryScanner.findDamagedBytes(segment, buffer).get(0, coveredBytes);
      for (int start = damage.nextSetBit(0), end; start >= 0; start = damage.nextSetBit(end)) {
        end = damage.nextClearBit(start);
        damagedBytes += end - start;
        if (regions.size() == MAX_REGION_COUNT || damagedBytes > MAX_DAMAGED_BYTES) {
          return;
        }
        regions.add(new RunDecoder.Region(segment, start, Arrays.copyOfRange(buffer, start, end)));
      }
    }
    if (new RunDecoder(regions, syndromes, segments.budget.parityWidthBytes).tryCorrect()) {
      regions.forEach(
          region ->
              region.segment().repairs.add(new Segment.Repair(region.offset(), region.bytes())));
    }
  }
}
