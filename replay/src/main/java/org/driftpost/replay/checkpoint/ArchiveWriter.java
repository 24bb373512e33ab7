package org.driftpost.replay.checkpoint;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.driftpost.replay.disk.ContentSink;
import org.driftpost.replay.disk.SharedItems;

/** Writes one process's snapshots of one period, into as many archives as needed. Thread-safe. */
public final class ArchiveWriter {
  /** Another archive starts at this size, so that positions fit an int. */
  private static final int MAX_ARCHIVE_BYTES = 3 << 29;

  private record OpenArchive(long id, ArchiveEncoder encoder) {}

  private final SnapshotStore store;
  private final SharedItems items;
  private final long runId;
  private final int period;
  private final List<OpenArchive> archives = new ArrayList<>();

  public ArchiveWriter(SnapshotStore store, SharedItems items, long runId, int period) {
    this.store = store;
    this.items = items;
    this.runId = runId;
    this.period = period;
  }

  /** Returns where the record is, unless {@link SnapshotStore#getWriteErrors} has the period. */
  public SnapshotStore.Part writeSnapshot(int node, Consumer<ContentSink> snapshot) {
    OpenArchive archive = getArchive();
    ArchiveEncoder.Encoded record = archive.encoder.encodeRecord(node, snapshot);
    SnapshotStore.Part part =
        new SnapshotStore.Part(runId, period, archive.id, record.position(), record.bytes().length);
    store.writePart(part, record.bytes());
    return part;
  }

  /** Lets the pool free the items that no disk holds any more. No snapshot may follow. */
  public synchronized void finish() {
    archives.forEach(archive -> archive.encoder.releaseItems());
  }

  private synchronized OpenArchive getArchive() {
    if (archives.isEmpty()
        || archives.get(archives.size() - 1).encoder.getSize() > MAX_ARCHIVE_BYTES) {
      archives.add(new OpenArchive(new SecureRandom().nextLong(), new ArchiveEncoder(items)));
    }
    return archives.get(archives.size() - 1);
  }
}
