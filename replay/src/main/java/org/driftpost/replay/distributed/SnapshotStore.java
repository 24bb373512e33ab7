package org.driftpost.replay.distributed;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The node snapshots on a worker's disk, one file each. A replay is deterministic, so every attempt
 * writes the same bytes under a key, and a checkpoint may mix the files of several attempts.
 *
 * <p>Files are not synced: one that a power loss damaged fails its checksum and is deleted, and the
 * next attempt takes the replica. Thread-safe.
 */
final class SnapshotStore {
  /** A sealed snapshot is a checksum, the key and the node's state. */
  static final int HEADER_BYTES = Integer.BYTES + Key.BYTES;

  private static final Pattern FILE_NAME =
      Pattern.compile("([0-9a-f]{16})-(\\d+)-(\\d+)\\.snapshot");

  private final Path directory;

  record Key(long runId, int period, int node) {
    static final int BYTES = Long.BYTES + 2 * Integer.BYTES;

    static Key read(ByteBuffer source) {
      return new Key(source.getLong(), source.getInt(), source.getInt());
    }

    byte[] encode() {
      return ByteBuffer.allocate(BYTES).putLong(runId).putInt(period).putInt(node).array();
    }
  }

  SnapshotStore(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  static byte[] seal(Key key, byte[] state) {
    byte[] sealed = new byte[HEADER_BYTES + state.length];
    ByteBuffer.wrap(sealed).putInt(0).put(key.encode()).put(state);
    ByteBuffer.wrap(sealed).putInt(computeChecksum(sealed));
    return sealed;
  }

  void write(byte[] sealed) throws IOException {
    Path temporary = Files.createTempFile(directory, "snapshot", ".tmp");
    try {
      Files.write(temporary, sealed);
      Key key = Key.read(ByteBuffer.wrap(sealed, Integer.BYTES, Key.BYTES));
      Files.move(temporary, getPath(key), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  byte[] read(Key key) throws IOException {
    Path path = getPath(key);
    byte[] sealed = Files.readAllBytes(path);
    if (sealed.length < HEADER_BYTES
        || ByteBuffer.wrap(sealed).getInt() != computeChecksum(sealed)) {
      Files.delete(path);
      throw new IOException(path + " was damaged and has been deleted");
    }
    return sealed;
  }

  List<Messages.SnapshotSet> listSnapshots(long runId) throws IOException {
    Map<Integer, IntArrayList> nodesByPeriod = new TreeMap<>();
    for (Key key : listKeys(runId)) {
      nodesByPeriod.computeIfAbsent(key.period(), period -> new IntArrayList()).add(key.node());
    }
    return nodesByPeriod.entrySet().stream()
        .map(entry -> new Messages.SnapshotSet(entry.getKey(), entry.getValue().toArray()))
        .toList();
  }

  void deleteSnapshots(Messages.SnapshotRange range) throws IOException {
    for (Key key : listKeys(range.runId())) {
      if (key.period() < range.period()) {
        Files.deleteIfExists(getPath(key));
      }
    }
  }

  private List<Key> listKeys(long runId) throws IOException {
    List<Key> keys = new ArrayList<>();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        Matcher name = FILE_NAME.matcher(path.getFileName().toString());
        if (name.matches() && Long.parseUnsignedLong(name.group(1), 16) == runId) {
          keys.add(
              new Key(runId, Integer.parseInt(name.group(2)), Integer.parseInt(name.group(3))));
        }
      }
    }
    return keys;
  }

  private Path getPath(Key key) {
    return directory.resolve(
        String.format(Locale.ROOT, "%016x-%d-%d.snapshot", key.runId(), key.period(), key.node()));
  }

  private static int computeChecksum(byte[] sealed) {
    CRC32C checksum = new CRC32C();
    checksum.update(sealed, Integer.BYTES, sealed.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
