package org.driftpost.replay.checkpoint;

import java.security.SecureRandom;

/** Distributes one process's snapshots of one period over archives. Thread-safe. */
public final class ArchiveWriter {
  /** Another archive starts at this size, so that positions fit an int. */
  private static final int MAX_ARCHIVE_BYTES = 1 << 30;

  private final long runId;
  private final int period;
  private long archiveId = new SecureRandom().nextLong();
  private ArchiveEncoder encoder = new ArchiveEncoder();

  public ArchiveWriter(long runId, int period) {
    this.runId = runId;
    this.period = period;
  }

  /** Returns the argument of {@link SnapshotStore#writePart}. */
  public synchronized byte[] encodePart(int node, Snapshot snapshot) {
    if (encoder.getSize() > MAX_ARCHIVE_BYTES) {
      archiveId++;
      encoder = new ArchiveEncoder();
    }
    int position = encoder.getSize();
    byte[] record = encoder.encodeRecord(node, snapshot);
    return SnapshotStore.createPart(runId, period, archiveId, position, record);
  }
}
