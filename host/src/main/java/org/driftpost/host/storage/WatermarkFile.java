package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.driftpost.core.platform.CopyWatermarks.UNKNOWN;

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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.driftpost.core.platform.CopyWatermarks;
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

  /** Ends the content, and shows that the writer also writes a {@link HistoryFile}. */
  private static final String HISTORY_FLAG = " history";

  /**
   * A watermark file. Its {@code historyId} is its name without the watermark. It is {@code legacy}
   * if its writer, a release up to 0.3.0, had no history file.
   */
  private record Entry(Path path, String historyId, long commitEnd, boolean legacy) {}

  private final Path directory;
  private final boolean writable;
  private final ChangeTimeMarker changeTimeMarker;
  private final HistoryFile historyFile;
  private Watermark watermark = Watermark.NONE;
  private CopyWatermarks copyWatermarks = CopyWatermarks.NONE;
  private final List<Entry> copies = new ArrayList<>();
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
    historyFile = new HistoryFile(directory);
    changeTimeMarker = new ChangeTimeMarker(directory);
    List<Path> candidates = PrivateFiles.listFiles(directory, PREFIX + "*");
    boolean birthTimeRecorded = !candidates.isEmpty();
    List<Entry> entries = new ArrayList<>();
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
      String content = new String(PrivateFiles.readIfIntact(candidate), ISO_8859_1);
      String text = content.split(" ", -1)[0];
      boolean legacy = content.equals(appendChecksum(text));
      Entry entry = new Entry(candidate, recorded + suffix, named.commitEnd(), legacy);
      entries.add(entry);
      boolean hasSameIdentity = identity.startsWith(comparable ? recorded : name.group(2));
      // A copy can get the inode number of its deleted original.
      boolean hasUniqueIdentity = comparable && hasBirthTime(recorded);
      if (!hasSameIdentity
          || (candidates.size() > 1 && !hasUniqueIdentity && !changeTimeMarker.wasMarkedHere())) {
        restored = true;
        copies.add(entry);
      }
      mergeWatermark(named);
      if (content.startsWith(appendChecksum(text))) {
        mergeWatermark(parseWatermark(text));
      }
      file = candidates.size() == 1 && comparable ? candidate : null;
    }
    // Release 0.1.0 had no watermark, so a copy from it brings only a marker.
    boolean hasCopiedMarker =
        birthTimeRecorded
            && !restored
            && changeTimeMarker.isPresent()
            && !changeTimeMarker.isIntact();
    restored |= hasCopiedMarker || (!birthTimeRecorded && !changeTimeMarker.isIntact());
    HistoryFile.Content history = historyFile.readContent();
    long lastCopyEnd = findLastCopyEnd(history.historyId());
    List<Long> preferredEnds = listPreferredEnds(entries, history);
    if (restored) {
      // A tool lists the names before it copies the log, so the name's commit end is a lower bound.
      // The response to the restore covers any lost protected entry.
      long commitEnd = preferredEnds.stream().reduce(lastCopyEnd, Math::min);
      watermark = commitEnd == UNKNOWN ? Watermark.NONE : new Watermark(commitEnd, 0);
      file = null;
    }
    List<Long> commitEnds = entries.stream().map(Entry::commitEnd).collect(Collectors.toList());
    if (entries.size() > 1 && !copies.isEmpty()) {
      copyWatermarks =
          new CopyWatermarks(commitEnds, preferredEnds, lastCopyEnd, countHistories(entries) > 1);
    } else if (hasCopiedMarker) {
      copyWatermarks = new CopyWatermarks(commitEnds, List.of(), CopyWatermarks.OLDEST, false);
    }
  }

  /**
   * The history file identifies the last copy only among those that have one, and its end is only a
   * lower bound: it is not synced, and a tool can skip it. So it never lowers a copied watermark.
   */
  private List<Long> listPreferredEnds(List<Entry> entries, HistoryFile.Content history) {
    List<Long> ends = new ArrayList<>();
    if (history.historyId().isEmpty()) {
      return ends;
    }
    // The order of a legacy state is unknown, so it is preferred if it is the most advanced.
    entries.stream()
        .max(Comparator.comparingLong(Entry::commitEnd))
        .filter(entry -> entry.legacy() && entry.commitEnd() > history.commitEnd())
        .ifPresent(entry -> ends.add(entry.commitEnd()));
    Predicate<Entry> hasHistoryId = entry -> entry.historyId().equals(history.historyId());
    if (copies.stream()
        .filter(hasHistoryId)
        .allMatch(copy -> copy.commitEnd() < history.commitEnd())) {
      // The last copy added no watermark file: it missed that file, or it has the directory's own.
      ends.add(history.commitEnd());
      entries.stream()
          .filter(entry -> hasHistoryId.test(entry) && !copies.contains(entry))
          .forEach(own -> ends.add(own.commitEnd()));
    }
    return ends;
  }

  private long findLastCopyEnd(String historyId) {
    boolean hasOneHistory = countHistories(copies) == 1;
    return copies.stream()
        .filter(copy -> hasOneHistory || copy.historyId().equals(historyId))
        .map(Entry::commitEnd)
        .max(Comparator.naturalOrder())
        .orElse(UNKNOWN);
  }

  private static long countHistories(List<Entry> entries) {
    return entries.stream().map(Entry::historyId).distinct().count();
  }

  /** Returns true if the directory is a copy, or was never marked. */
  boolean isRestored() {
    return restored;
  }

  Watermark getWatermark() {
    return watermark;
  }

  CopyWatermarks getCopyWatermarks() {
    return copyWatermarks;
  }

  /** Deletes all watermark files but one copied one, which keeps the directory a copy. */
  void discardCopyWatermarks() throws IOException {
    if (!copies.isEmpty()) {
      long lastCopyEnd = copyWatermarks.lastCopyEnd();
      Entry kept =
          copies.stream()
              .filter(copy -> copy.commitEnd() == lastCopyEnd)
              .findFirst()
              .orElse(copies.get(0));
      for (Path other : PrivateFiles.listFiles(directory, PREFIX + "*")) {
        if (!other.equals(kept.path())) {
          Files.delete(other);
        }
      }
      PrivateFiles.syncDirectory(directory);
    }
    copyWatermarks = CopyWatermarks.NONE;
  }

  /** Returns whether a copy without a watermark, as from release 0.1.0, was put back. */
  boolean hasCopiedMarker() {
    return !copyWatermarks.equals(CopyWatermarks.NONE) && copies.isEmpty();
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
          channel, ByteBuffer.wrap((appendChecksum(text) + HISTORY_FLAG).getBytes(ISO_8859_1)), 0);
      if (lowered) {
        channel.force(false);
        PrivateFiles.syncDirectory(directory);
      }
      historyFile.overwriteContent(describeHistory());
    } catch (IOException ignored) {
      // The commit is durable, and a full disk must not undo it. The next commit tries again.
    }
  }

  /** Marks the directory as the original. It needs no data block where files have a birth time. */
  void markOriginal() throws IOException {
    if (file == null) {
      List<Path> oldFiles = PrivateFiles.listFiles(directory, PREFIX + "*");
      Path temporary = directory.resolve(".watermark.new");
      Files.deleteIfExists(temporary);
      PrivateFiles.createFile(temporary, new byte[0]);
      identity = describeIdentity(temporary);
      suffix = hasBirthTime(identity) ? "" : "." + UUID.randomUUID();
      Path created = directory.resolve(identity + formatWatermark() + suffix);
      Files.move(temporary, created, StandardCopyOption.ATOMIC_MOVE);
      for (Path oldFile : oldFiles) {
        if (!oldFile.equals(created)) {
          Files.delete(oldFile);
        }
      }
      PrivateFiles.syncDirectory(directory);
      file = created;
    }
    if (hasBirthTime(identity)) {
      changeTimeMarker.delete();
    } else {
      changeTimeMarker.renew();
    }
    copyWatermarks = CopyWatermarks.NONE;
    restored = false;
    historyFile.replaceContent(describeHistory());
  }

  private HistoryFile.Content describeHistory() {
    return new HistoryFile.Content(identity + suffix, watermark.commitEnd());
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
