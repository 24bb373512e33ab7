package org.driftpost.core.store;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.store.ParityColumns.Layout;
import org.jspecify.annotations.Nullable;

/**
 * The log's redundancy, in one file for each {@link Layout}. Each has a checkpoint of the XOR of
 * all bytes, and then a journal with a copy of each later commit of other records than envelopes.
 * One file restores a run of bad bytes, and both together restore two. See journal/log-parity.md.
 */
final class Parity {
  private static final long NONE = -1;

  private final SegmentTable segments;
  private final Storage storage;
  private final List<ParityColumns> allColumns = new ArrayList<>(2);

  /** The files that exist, and their sizes. */
  private final Map<String, Long> sizesByName = new LinkedHashMap<>(4);

  /** The files with the checkpoint that is certainly durable. */
  private final List<String> currentNames = new ArrayList<>(2);

  /** Null outside a recovery. */
  private @Nullable ParityRepair repair;

  /** The end of the stored checkpoint, or {@link #NONE} if the next commit must replace it. */
  private long checkpointEnd = NONE;

  /** Where the journals ended when the log was opened. */
  private long journalEnd;

  /** The size of each journal, with the copies that it has yet to get. */
  private long journalBytes;

  private @Nullable ByteArrayOutputStream pendingCopies;

  /** Whether the log has had a record that {@link RecordType#needsParity}. */
  private boolean isRequired;

  Parity(SegmentTable segments) {
    this.segments = segments;
    storage = segments.storage;
    for (Layout layout : Layout.values()) {
      int width = layout.getWidth(segments.budget.parityWidthBytes);
      allColumns.add(new ParityColumns(layout, new byte[width]));
    }
  }

  /** Reads the stored files, before recovery changes any. */
  void loadCheckpoints() throws IOException {
    List<String> names = storage.listFiles();
    List<ParityFile> files = new ArrayList<>();
    for (Layout layout : Layout.values()) {
      for (int generation = 0; generation < 2; generation++) {
        String name = layout.getFileName(segments.getHead().salt, generation);
        if (names.contains(name)) {
          byte[] content = SegmentRewriter.readFile(storage, name);
          sizesByName.put(name, (long) content.length);
          ParityFile file = ParityFile.decode(name, layout, content);
          if (file != null) {
            files.add(file);
          }
        }
      }
    }
    repair = new ParityRepair(segments, files);
    selectCurrentFiles(files);
  }

  /** Takes each layout's oldest checkpoint, and continues their journals if all is in order. */
  private void selectCurrentFiles(List<ParityFile> files) {
    for (Layout layout : Layout.values()) {
      files.stream()
          .filter(file -> file.columns().layout == layout)
          .reduce((first, second) -> second.endPosition() < first.endPosition() ? second : first)
          .ifPresent(file -> currentNames.add(file.name()));
    }
    if (currentNames.size() == allColumns.size() && sizesByName.size() == currentNames.size()) {
      ParityFile first = files.get(0);
      if (files.stream()
          .allMatch(
              file ->
                  file.isIntact()
                      && file.hasSameCoverage(first)
                      && file.getJournalEnd() == first.getJournalEnd())) {
        checkpointEnd = first.endPosition();
        journalEnd = first.getJournalEnd();
        first
            .journal()
            .forEach(copy -> journalBytes += copy.bytes().length + ParityFile.COPY_OVERHEAD_BYTES);
      }
    }
  }

  /** During a recovery, corrects {@code content} and the later reads of {@code segment}. */
  void repairSegment(Segment segment, byte[] content) throws IOException {
    if (repair != null) {
      repair.repairSegment(segment, content);
    }
  }

  /** Frees what only {@link #repairSegment} needs. */
  void finishRecovery() {
    repair = null;
    Segment head = segments.getHead();
    if (journalEnd > head.toPosition(head.sizeBytes)) {
      // The log has lost its end, and will write other bytes there.
      checkpointEnd = NONE;
    }
  }

  long getDiskBytes() {
    long diskBytes = 0;
    for (long sizeBytes : sizesByName.values()) {
      diskBytes += sizeBytes;
    }
    return diskBytes;
  }

  /** Adds the first {@code length} of {@code bytes}, which are at {@code offset} of the segment. */
  void addBytes(Segment segment, int offset, byte[] bytes, int length) {
    for (ParityColumns columns : allColumns) {
      columns.addBytes(segment, offset, bytes, length);
    }
  }

  /** Returns what the journals take beyond their part of the capacity, with the pending copies. */
  long getExcessBytes() {
    long pendingBytes = pendingCopies == null ? 0 : pendingCopies.size();
    long excessBytes = 0;
    for (String name : currentNames) {
      excessBytes += sizesByName.getOrDefault(name, 0L) + pendingBytes;
    }
    return Math.max(0, excessBytes - segments.budget.currentParityBytes);
  }

  /** Empties the journals by a checkpoint, or without space for one deletes the files. */
  void freeJournals() throws IOException {
    replaceCheckpoint(NONE);
  }

  /** Notes a write for the journals. At their limit, a checkpoint is due instead. */
  void addToJournal(long position, byte[] bytes) {
    journalBytes += bytes.length + ParityFile.COPY_OVERHEAD_BYTES;
    int segmentBytes = segments.budget.getSegmentBytes(segments.index.getChargedBytes());
    if (journalBytes > Math.min(segmentBytes, segments.budget.maxJournalBytes)) {
      checkpointEnd = NONE;
    }
    if (checkpointEnd != NONE) {
      byte[] copy = ParityFile.encodeCopy(position, bytes);
      pendingCopies =
          pendingCopies != null ? pendingCopies : new ByteArrayOutputStream(copy.length);
      pendingCopies.write(copy, 0, copy.length);
    }
  }

  /** Makes a checkpoint due, unless the stored one covers the entry at {@code position}. */
  void requireCoverage(long position) {
    isRequired = true;
    if (checkpointEnd <= position) {
      checkpointEnd = NONE;
    }
  }

  /** The same for a recovered entry, for which the journals suffice. */
  void requireJournal(long position) {
    if (journalEnd <= position) {
      checkpointEnd = NONE;
    }
  }

  /**
   * Follows a commit: appends to the journals without a sync if they {@code mayGrow}, and otherwise
   * stores a checkpoint.
   */
  void protectCommit(boolean mayGrow) throws IOException {
    ByteArrayOutputStream copies = pendingCopies;
    pendingCopies = null;
    if (copies != null && (!mayGrow || isCheckpointDue() || !tryAppend(copies.toByteArray()))) {
      checkpointEnd = NONE;
    }
    if (isCheckpointDue()) {
      tryWriteCheckpoint(NONE);
    }
  }

  /** It is also due if the stored one omits a whole closed segment. */
  private boolean isCheckpointDue() {
    Segment head = segments.getHead();
    return checkpointEnd == NONE
        || checkpointEnd >> RecordIndex.OFFSET_BITS < head.sequence - 1
        || checkpointEnd > head.toPosition(head.sizeBytes);
  }

  private boolean tryAppend(byte[] copies) {
    try {
      for (String name : currentNames) {
        sizesByName.merge(name, (long) copies.length, Long::sum);
        storage.append(name, copies, 0, copies.length);
      }
      return true;
    } catch (IOException diskIsFull) {
      return false;
    }
  }

  /**
   * Deletes a retired segment, whose bytes are {@code content}. The checkpoint without it comes
   * first, so that a crash leaves a valid one.
   */
  void deleteSegment(Segment segment, byte[] content) throws IOException {
    addBytes(segment, 0, content, segment.sizeBytes);
    // With the remaining segments, the stored files would reveal the deleted bytes.
    replaceCheckpoint(segment.sequence);
    segments.delete(segment);
    if (isCheckpointDue()) {
      tryWriteCheckpoint(NONE);
    }
  }

  private void replaceCheckpoint(long omittedSequence) throws IOException {
    if (!tryWriteCheckpoint(omittedSequence)) {
      currentNames.clear();
      deleteOtherFiles();
    }
  }

  /** Returns false, and keeps the stored checkpoint, if the disk is full or none is required. */
  private boolean tryWriteCheckpoint(long omittedSequence) throws IOException {
    checkpointEnd = NONE;
    pendingCopies = null;
    if (!isRequired) {
      return false;
    }
    Segment head = segments.getHead();
    // It ends before the seal, which a power loss can drop.
    int coveredBytes = head.sizeBytes - head.unsyncedBytes;
    byte[] seal = new byte[head.unsyncedBytes];
    storage.read(head.name, coveredBytes, seal, 0, seal.length);
    deleteOtherFiles();

    List<String> newNames = new ArrayList<>(2);
    for (ParityColumns columns : allColumns) {
      ParityColumns covered = columns.copy();
      covered.addBytes(head, coveredBytes, seal, seal.length);
      byte[] file =
          ParityFile.encodeCheckpoint(head.toPosition(coveredBytes), omittedSequence, covered);
      boolean hasFirstName = sizesByName.containsKey(columns.layout.getFileName(head.salt, 0));
      String name = columns.layout.getFileName(head.salt, hasFirstName ? 1 : 0);
      sizesByName.put(name, (long) file.length);
      newNames.add(name);
      try {
        storage.append(name, file, 0, file.length);
      } catch (IOException diskIsFull) {
        sizesByName.keySet().retainAll(storage.listFiles());
        deleteOtherFiles();
        return false;
      }
    }
    for (String name : newNames) {
      storage.sync(name);
    }
    storage.syncDirectory();
    currentNames.clear();
    currentNames.addAll(newNames);
    deleteOtherFiles();
    checkpointEnd = head.toPosition(coveredBytes);
    journalBytes = 0;
    return true;
  }

  private void deleteOtherFiles() throws IOException {
    for (String name : new ArrayList<>(sizesByName.keySet())) {
      if (!currentNames.contains(name)) {
        storage.delete(name);
        sizesByName.remove(name);
      }
    }
  }
}
