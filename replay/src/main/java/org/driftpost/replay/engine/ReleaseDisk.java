package org.driftpost.replay.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.platform.Storage;

/**
 * A device's directory for the app's release. A file is a reference into the one APK of the run, so
 * writing anything but a whole segment is a violation. A node syncs each file as it writes it, and
 * no crash interrupts a call, so every file is durable.
 */
final class ReleaseDisk implements Storage {
  private final byte[] apk;
  private final NodeLog log;
  private final Map<String, Integer> offsetsByName = new TreeMap<>();

  ReleaseDisk(byte[] apk, NodeLog log) {
    this.apk = apk;
    this.log = log;
  }

  /** Returns whether it has as many files as the run's APK has segments. */
  boolean isComplete() {
    return apk.length > 0 && offsetsByName.size() == AppRelease.countSegments(apk.length);
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(offsetsByName.keySet());
  }

  @Override
  public long getSize(String name) throws IOException {
    int start = getOffset(name);
    return (long) getEnd(start) - start;
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) {
    for (int start = 0; start < apk.length; start += AppRelease.SEGMENT_BYTES) {
      if (Arrays.equals(apk, start, getEnd(start), source, offset, offset + length)
          && offsetsByName.putIfAbsent(name, start) == null) {
        log.addUsage(Usage.APPENDED_BYTES, length);
        return;
      }
    }
    throw new IllegalStateException(name + " gets bytes that are not one segment of the release");
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    System.arraycopy(apk, getOffset(name) + (int) position, target, offset, length);
  }

  @Override
  public void truncate(String name, long size) {
    throw new UnsupportedOperationException("a segment's file is never truncated");
  }

  @Override
  public void sync(String name) {
    log.addUsage(Usage.FILE_SYNCS, 1);
  }

  @Override
  public void delete(String name) {
    offsetsByName.remove(name);
  }

  @Override
  public void syncDirectory() {}

  void write(ByteBuf target) {
    target.writeInt(offsetsByName.size());
    offsetsByName.forEach(
        (name, offset) -> {
          target.writeInt(offset).writeInt(ByteBufUtil.utf8Bytes(name));
          target.writeCharSequence(name, StandardCharsets.UTF_8);
        });
  }

  void read(ByteBuf source) {
    offsetsByName.clear();
    for (int remaining = source.readInt(); remaining > 0; remaining--) {
      int offset = source.readInt();
      offsetsByName.put(
          source.readSlice(source.readInt()).toString(StandardCharsets.UTF_8), offset);
    }
  }

  private int getEnd(int start) {
    return Math.min(apk.length, start + AppRelease.SEGMENT_BYTES);
  }

  private int getOffset(String name) throws NoSuchFileException {
    Integer offset = offsetsByName.get(name);
    if (offset == null) {
      throw new NoSuchFileException(name);
    }
    return offset;
  }
}
