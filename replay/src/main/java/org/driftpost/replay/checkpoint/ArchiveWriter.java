package org.driftpost.replay.checkpoint;

import java.security.SecureRandom;

/** Writes one process's snapshots of one period, into as many archives as needed. Thread-safe. */
public final class ArchiveWriter {
  /** Another archive starts at this size, so that positions fit an int. */
  private static final int MAX_ARCHIVE_BYTES = 1 << 30;

  private record OpenArchive(long id, ArchiveEncoder encoder) {}

  private final SnapshotStore store;
  private final long runId;
  private final int period;
  private OpenArchive archive =
      new OpenArchive(new SecureRandom().nextLong(), new ArchiveEncoder());

  public ArchiveWriter(SnapshotStore store, long runId, int period) {
    this.store = store;
    this.runId = runId;
    this.period = period;
  }

  /** Returns where the record is. */
  public SnapshotStore.Part writeSnapshot(int node, Snapshot snapshot) {
    OpenArchive current = getArchive();
    ArchiveEncoder.Encoded record = current.encoder.encodeRecord(node, snapshot);
    SnapshotStore.Part part =
        new SnapshotStore.Part(runId, period, current.id, record.position(), record.bytes().length);
    store.writePart(part, record.bytes());
    return part;
  }

  private synchronized OpenArchive getArchive() {
    if (archive.encoder.getSize() > MAX_ARCHIVE_BYTES) {
      archive = new OpenArchive(archive.id + 1, new ArchiveEncoder());
    }
    return archive;
  }
}
