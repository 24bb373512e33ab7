package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import org.driftpost.core.platform.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * Tells a store from a copy of it, and keeps the log's watermark.
 *
 * <p>The file's name holds its own inode number and birth time, which survive chmod and link but no
 * copy. The name also holds the watermark, so it changes with every commit, and a tool that puts
 * back an older state has to create a file. The content repeats the watermark, which exposes an old
 * hard link to the same inode. See journal/restore-detection.md.
 */
final class WatermarkFile implements Closeable {
  private static final String PREFIX = ".watermark-";
  private static final Pattern WATERMARK =
      Pattern.compile("([0-7][0-9a-f]{15})-([0-7][0-9a-f]{15})");

  /** The groups: the identity, its part up to the inode number, the watermark, the suffix. */
  private static final Pattern NAME =
      Pattern.compile("((\\.watermark--?\\d+-)\\d{1,18}-\\d+-)(.*?)((?:\\.[0-9a-f-]{36})?)");

  private final Path directory;
  private final boolean writable;
  private final ChangeTimeMarker changeTimeMarker;
  private Watermark watermark = Watermark.NONE;
  private boolean overwritten;
  private final boolean diverged;
  private final boolean hasCopiedMarker;
  private boolean restored;

  /** Null until the directory is marked as the original. */
  private @Nullable Path file;

  /** The part of the name before the watermark. */
  private String identity = "";

  /** The part after the watermark: random without birth times, since inode numbers are reused. */
  private String suffix = "";

  private @Nullable FileChannel channel;

  /** Unless {@code writable} is set, this changes no file, and only the getters may be called. */
  WatermarkFile(Path directory, boolean writable) throws IOException {
    this.directory = directory;
    this.writable = writable;
    changeTimeMarker = new ChangeTimeMarker(directory);
    List<Path> candidates = PrivateFiles.listFiles(directory, PREFIX + "*");
    boolean birthTimeRecorded = !candidates.isEmpty();
    restored = candidates.size() > 1;
    Set<String> historyIds = new HashSet<>();
    long copiedEnd = 0;
    for (Path candidate : candidates) {
      identity = describeIdentity(candidate);
      Matcher name = NAME.matcher(String.valueOf(candidate.getFileName()));
      if (!name.matches()) {
        restored = true;
        continue;
      }
      String recorded = name.group(1);
      birthTimeRecorded &= hasBirthTime(recorded);
      // An update of Java may add or remove birth times, which leaves only the inode number.
      boolean comparable = hasBirthTime(recorded) == hasBirthTime(identity);
      Watermark named = parseWatermark(name.group(3));
      suffix = name.group(4);
      historyIds.add(recorded + suffix);
      if (!identity.startsWith(comparable ? recorded : name.group(2))) {
        restored = true;
        copiedEnd = Math.max(copiedEnd, named.commitEnd());
      }
      mergeWatermark(named);
      String content = new String(PrivateFiles.readIfIntact(candidate), ISO_8859_1);
      String text = content.split(" ", -1)[0];
      if (content.startsWith(appendChecksum(text))) {
        mergeWatermark(parseWatermark(text));
      }
      file = comparable ? candidate : null;
    }
    // Release 0.1.0 had no watermark, so a copy from it brings only a marker.
    hasCopiedMarker =
        birthTimeRecorded
            && !restored
            && changeTimeMarker.isPresent()
            && !changeTimeMarker.isIntact();
    overwritten = candidates.size() > 1 || hasCopiedMarker;
    diverged = historyIds.size() > 1;
    restored |= hasCopiedMarker || (!birthTimeRecorded && !changeTimeMarker.isIntact());
    if (restored) {
      // A tool lists the names before it copies the log, so the name's commit end is a lower bound.
      // The response to the restore covers any lost protected entry.
      watermark = new Watermark(copiedEnd, 0);
      file = null;
    }
  }

  /** Returns true if the directory is a copy, or was never marked. */
  boolean isRestored() {
    return restored;
  }

  Watermark getWatermark() {
    return watermark;
  }

  /** Returns whether one copy of the store was written over another. */
  boolean isOverwritten() {
    return overwritten;
  }

  /** Returns whether those copies use the same file names for different entries. */
  boolean isDiverged() {
    return diverged;
  }

  /** Returns whether a copy without a watermark, as from release 0.1.0, was put back. */
  boolean hasCopiedMarker() {
    return hasCopiedMarker;
  }

  /** Makes the directory an unmarked one, which counts as a restore. */
  void deleteMarks() throws IOException {
    if (writable) {
      changeTimeMarker.delete();
      deleteWatermarkFiles();
    }
    restored = true;
    overwritten = false;
    watermark = Watermark.NONE;
    file = null;
  }

  private void deleteWatermarkFiles() throws IOException {
    for (Path oldFile : PrivateFiles.listFiles(directory, PREFIX + "*")) {
      Files.delete(oldFile);
    }
    PrivateFiles.syncDirectory(directory);
  }

  /** Records a commit. It syncs nothing, unless the log has become shorter. */
  void setWatermark(Watermark update) {
    boolean lowered = update.commitEnd() < watermark.commitEnd();
    watermark = update;
    if (file == null) {
      return;
    }
    try {
      if (channel == null) {
        channel = FileChannel.open(file, StandardOpenOption.WRITE);
      }
      String text = formatWatermark();
      file =
          Files.move(
              file, directory.resolve(identity + text + suffix), StandardCopyOption.ATOMIC_MOVE);
      PrivateFiles.writeFully(
          channel, ByteBuffer.wrap(appendChecksum(text).getBytes(ISO_8859_1)), 0);
      if (lowered) {
        channel.force(false);
        PrivateFiles.syncDirectory(directory);
      }
    } catch (IOException ignored) {
      // The commit is durable, and a full disk must not undo it. The next commit tries again.
    }
  }

  /** Marks the directory as the original. It needs no data block where files have a birth time. */
  void markOriginal() throws IOException {
    if (file == null) {
      // First, since a crash must not leave files of two histories.
      deleteWatermarkFiles();
      Path temporary = directory.resolve(".watermark.new");
      Files.deleteIfExists(temporary);
      PrivateFiles.createFile(temporary, new byte[0]);
      identity = describeIdentity(temporary);
      suffix = hasBirthTime(identity) ? "" : "." + UUID.randomUUID();
      Path created = directory.resolve(identity + formatWatermark() + suffix);
      Files.move(temporary, created, StandardCopyOption.ATOMIC_MOVE);
      PrivateFiles.syncDirectory(directory);
      file = created;
    }
    if (hasBirthTime(identity)) {
      changeTimeMarker.delete();
    } else {
      changeTimeMarker.renew();
    }
    restored = false;
    // Release 0.4.0 kept a second watermark.
    Files.deleteIfExists(directory.resolve(".history"));
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private static boolean hasBirthTime(String identity) {
    return !identity.endsWith("-0-0-");
  }

  private String describeIdentity(Path candidate) throws IOException {
    // Without birth times Java reports the modification time. Setting it rules out a coincidence.
    if (writable) {
      Files.setLastModifiedTime(candidate, FileTime.fromMillis(0));
    }
    long modifiedMicros = Files.getLastModifiedTime(candidate).to(TimeUnit.MICROSECONDS);
    long reportedMicros = readBirthMicros(candidate);
    long birthMicros = reportedMicros == modifiedMicros ? 0 : reportedMicros;
    long directoryMicros = birthMicros == 0 ? 0 : readBirthMicros(directory);
    Object inode = Files.getAttribute(candidate, "unix:ino");
    return PREFIX + inode + "-" + birthMicros + "-" + directoryMicros + "-";
  }

  private static long readBirthMicros(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class)
        .creationTime()
        .to(TimeUnit.MICROSECONDS);
  }

  /** Raises each end of the watermark to that of {@code other}. */
  private void mergeWatermark(Watermark other) {
    watermark =
        new Watermark(
            Math.max(watermark.commitEnd(), other.commitEnd()),
            Math.max(watermark.protectedEnd(), other.protectedEnd()));
  }

  private static Watermark parseWatermark(String text) {
    Matcher matcher = WATERMARK.matcher(text);
    return matcher.matches()
        ? new Watermark(Long.parseLong(matcher.group(1), 16), Long.parseLong(matcher.group(2), 16))
        : Watermark.NONE;
  }

  private static String appendChecksum(String text) {
    CRC32 crc = new CRC32();
    crc.update(text.getBytes(ISO_8859_1));
    return String.format("%s %08x", text, crc.getValue());
  }

  private String formatWatermark() {
    return String.format("%016x-%016x", watermark.commitEnd(), watermark.protectedEnd());
  }
}
