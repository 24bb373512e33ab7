package org.driftpost.core.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/** The segments of a log with their index, and the operations on whole files. */
final class SegmentTable {
  final Storage storage;
  final SpaceBudget budget;
  final RecordIndex index;
  final Parity parity;

  private final List<Segment> ordered = new ArrayList<>();
  private final List<@Nullable Segment> slots = new ArrayList<>();

  SegmentTable(Storage storage, long capacityBytes) {
    this.storage = storage;
    budget = new SpaceBudget(capacityBytes);
    index = new RecordIndex(budget, this);
    parity = new Parity(this);
  }

  /** Returns the segments in {@code storage}, with an empty index. */
  static SegmentTable read(Storage storage) throws IOException {
    List<Segment> found = Recovery.listSegments(storage);
    long capacityBytes =
        found.isEmpty()
            ? SpaceBudget.MIN_CAPACITY_BYTES
            : found.get(found.size() - 1).capacityBytes;
    SegmentTable segments = new SegmentTable(storage, capacityBytes);
    found.forEach(segments::add);
    return segments;
  }

  /** Returns the segments, oldest first. The caller must not modify the list. */
  List<Segment> getAll() {
    return ordered;
  }

  /** Returns the newest segment, to which entries are appended. */
  Segment getHead() {
    return ordered.get(ordered.size() - 1);
  }

  Segment getBySlot(int slot) {
    return Objects.requireNonNull(slots.get(slot));
  }

  long getDiskBytes() {
    long diskBytes = 0;
    for (int i = 0; i < ordered.size(); i++) {
      diskBytes += ordered.get(i).sizeBytes;
    }
    return diskBytes;
  }

  void add(Segment segment) {
    if (!slots.contains(null)) {
      slots.add(null);
    }
    segment.slot = slots.indexOf(null);
    slots.set(segment.slot, segment);
    ordered.add(segment);
  }

  /** Reads a whole segment into {@code buffer}, or into a new array if that is too small. */
  byte[] readSegment(Segment segment, byte[] buffer) throws IOException {
    byte[] target =
        buffer.length >= segment.sizeBytes ? buffer : new byte[segment.sizeBytes * 9 / 8];
    if (segment.sizeBytes > 0) {
      storage.read(segment.name, 0, target, 0, segment.sizeBytes);
    }
    segment.applyRepairs(target);
    return target;
  }

  /**
   * Deletes a segment durably. If an old segment could reappear after a later one is deleted, its
   * records would outlive their removal entries.
   */
  void delete(Segment segment) throws IOException {
    storage.delete(segment.name);
    storage.syncDirectory();
    forget(segment);
  }

  /** Makes the log end durably at {@code sizeBytes} of {@code head}. Safe to interrupt. */
  void discardTail(Segment head, int sizeBytes) throws IOException {
    while (getHead() != head) {
      if (storage.listFiles().contains(getHead().name)) {
        storage.delete(getHead().name);
      }
      forget(getHead());
    }
    // Later segments go first: one of them may hold the marker of a commit that starts in head.
    storage.syncDirectory();
    if (storage.getSize(head.name) > sizeBytes) {
      storage.truncate(head.name, sizeBytes);
    }
    try {
      storage.sync(head.name);
    } catch (IOException e) {
      SegmentRewriter.requestRewrite(storage, head);
      throw e;
    }
    head.truncate(sizeBytes);
  }

  private void forget(Segment segment) {
    ordered.remove(segment);
    slots.set(segment.slot, null);
  }
}
