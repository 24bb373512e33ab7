package org.driftpost.host.storage;

import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.core.platform.CopyWatermarks;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.platform.Watermark;

/** A copy of a store on a read-only disk. Opening a node writes, if only to drop a torn commit. */
final class MemoryCopy implements Storage {
  private final Map<String, byte[]> contentsByName = new TreeMap<>();
  private final Watermark watermark;
  private CopyWatermarks copyWatermarks;

  MemoryCopy(Storage original) throws IOException {
    watermark = original.readWatermark();
    copyWatermarks = original.readCopyWatermarks();
    for (String name : original.listFiles()) {
      if (StoreSnapshot.isLogFile(name)) {
        byte[] content = new byte[Math.toIntExact(original.getSize(name))];
        original.read(name, 0, content, 0, content.length);
        contentsByName.put(name, content);
      }
    }
  }

  /** Shares the arrays of {@code original}, which each change replaces. */
  MemoryCopy(MemoryCopy original) {
    watermark = original.watermark;
    copyWatermarks = original.copyWatermarks;
    contentsByName.putAll(original.contentsByName);
  }

  @Override
  public List<String> listFiles() {
    return new ArrayList<>(contentsByName.keySet());
  }

  @Override
  public long getSize(String name) {
    return getContent(name).length;
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) {
    truncate(name, getSize(name) + length);
    System.arraycopy(source, offset, getContent(name), getContent(name).length - length, length);
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    if (position + length > getSize(name)) {
      throw new EOFException(name + " ends before byte " + (position + length));
    }
    System.arraycopy(getContent(name), (int) position, target, offset, length);
  }

  @Override
  public void truncate(String name, long size) {
    contentsByName.put(name, Arrays.copyOf(getContent(name), Math.toIntExact(size)));
  }

  @Override
  public void sync(String name) {}

  @Override
  public void delete(String name) {
    contentsByName.remove(name);
  }

  @Override
  public void syncDirectory() {}

  @Override
  public Watermark readWatermark() {
    return watermark;
  }

  @Override
  public CopyWatermarks readCopyWatermarks() {
    return copyWatermarks;
  }

  @Override
  public void discardCopyWatermarks() {
    copyWatermarks = CopyWatermarks.NONE;
  }

  private byte[] getContent(String name) {
    return contentsByName.getOrDefault(name, new byte[0]);
  }
}
