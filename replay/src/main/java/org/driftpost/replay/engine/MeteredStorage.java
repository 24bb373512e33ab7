package org.driftpost.replay.engine;

import java.io.IOException;
import org.driftpost.core.platform.FileRanges;
import org.driftpost.core.platform.ForwardingStorage;
import org.driftpost.core.platform.Storage;

/** Counts what a node writes to its disk. Not thread-safe. */
final class MeteredStorage extends ForwardingStorage {
  private final NodeLog log;

  MeteredStorage(Storage disk, NodeLog log) {
    super(disk);
    this.log = log;
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    log.addUsage(Usage.APPENDED_BYTES, length);
    super.append(name, source, offset, length);
  }

  @Override
  public void readRanges(FileRanges ranges, byte[] target) throws IOException {
    delegate.readRanges(ranges, target);
  }

  @Override
  public void sync(String name) throws IOException {
    log.addUsage(Usage.FILE_SYNCS, 1);
    super.sync(name);
  }
}
