package org.driftpost.host.storage;

import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.platform.Watermark;

/**
 * A log whose changes stay in memory: opening a node writes, if only to drop a torn commit. The
 * original must not change while this is in use.
 */
final class MemoryCopy implements Storage {
  private final Storage original;
  private final Set<String> names = new TreeSet<>();
  private final Map<String, byte[]> changedContents = new HashMap<>();

  MemoryCopy(Storage original) throws IOException {
    this.original = original;
    original.listFiles().stream().filter(StoreSnapshot::isLogFile).forEach(names::add);
  }

  @Override
  public List<String> listFiles() {
    return new ArrayList<>(names);
  }

  @Override
  public long getSize(String name) throws IOException {
    byte[] content = changedContents.get(name);
    return content != null ? content.length : names.contains(name) ? original.getSize(name) : 0;
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    int size = Math.toIntExact(getSize(name));
    System.arraycopy(source, offset, resizeFile(name, size + length), size, length);
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    byte[] content = changedContents.get(name);
    if (position + length > getSize(name)) {
      throw new EOFException(name + " ends before byte " + (position + length));
    } else if (content != null) {
      System.arraycopy(content, (int) position, target, offset, length);
    } else if (length > 0) {
      original.read(name, position, target, offset, length);
    }
  }

  @Override
  public void truncate(String name, long size) throws IOException {
    resizeFile(name, Math.toIntExact(size));
  }

  @Override
  public void sync(String name) {}

  @Override
  public void delete(String name) {
    names.remove(name);
    changedContents.remove(name);
  }

  @Override
  public void syncDirectory() {}

  @Override
  public <T> T runRecovery(RecoveryTask<T> task) throws IOException {
    return original.runRecovery(task);
  }

  @Override
  public Watermark readWatermark() {
    return original.readWatermark();
  }

  private byte[] resizeFile(String name, int size) throws IOException {
    byte[] content = new byte[size];
    read(name, 0, content, 0, (int) Math.min(size, getSize(name)));
    names.add(name);
    changedContents.put(name, content);
    return content;
  }
}
