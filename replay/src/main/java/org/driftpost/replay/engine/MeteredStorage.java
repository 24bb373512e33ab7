package org.driftpost.replay.engine;

import java.io.IOException;
import java.util.List;
import org.driftpost.core.platform.Storage;
import org.driftpost.replay.report.Usage;

/** Counts what a node writes to its disk. Not thread-safe. */
final class MeteredStorage implements Storage {
  private final Storage disk;
  private final NodeLog log;

  MeteredStorage(Storage disk, NodeLog log) {
    this.disk = disk;
    this.log = log;
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    log.addUsage(Usage.APPENDED_BYTES, length);
    disk.append(name, source, offset, length);
  }

  @Override
  public void sync(String name) throws IOException {
    log.addUsage(Usage.FILE_SYNCS, 1);
    disk.sync(name);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles();
  }

  @Override
  public long getSize(String name) throws IOException {
    return disk.getSize(name);
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    disk.read(name, position, target, offset, length);
  }

  @Override
  public void truncate(String name, long size) throws IOException {
    disk.truncate(name, size);
  }

  @Override
  public void delete(String name) throws IOException {
    disk.delete(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.syncDirectory();
  }
}
