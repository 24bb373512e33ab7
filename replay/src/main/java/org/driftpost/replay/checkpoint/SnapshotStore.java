package org.driftpost.replay.checkpoint;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The archives of node snapshots in a directory. A replay is deterministic, so every attempt writes
 * the same snapshots, and a checkpoint may mix the archives of several attempts.
 *
 * <p>Files are not synced: an archive ends at its first damaged record, and the next attempt takes
 * the rest from the replica. A failed write, as on a full disk, discards the files of its period.
 * Thread-safe.
 */
public final class SnapshotStore {
  private static final int PART_HEADER_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern FILE_NAME =
      Pattern.compile("([0-9a-f]{16})-(\\d+)-[0-9a-f]{16}\\.(archive|replica)");

  /** A snapshot of the run that was listed last. */
  public record Key(int period, int node) {}

  /** The location of one record. */
  public record Part(long runId, int period, long archiveId, int position, int length) {}

  /** The nodes of one archive. A {@code replica} was written by another worker. */
  public record NodeSet(int period, boolean replica, int[] nodes) {}

  private final Path directory;
  private final Map<Integer, String> writeErrors = new ConcurrentHashMap<>();
  private final LongAdder writeNanos = new LongAdder();
  private final Map<Key, ArchiveEncoder.Entry> entries = new ConcurrentHashMap<>();

  public SnapshotStore(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  /** Returns the newest period for which {@code sets} have every node, or 0. */
  public static int findNewestPeriod(List<NodeSet> sets, int nodeCount) {
    Map<Integer, BitSet> nodesByPeriod = new HashMap<>();
    for (NodeSet set : sets) {
      BitSet nodes = nodesByPeriod.computeIfAbsent(set.period(), period -> new BitSet());
      Arrays.stream(set.nodes()).forEach(nodes::set);
    }
    nodesByPeriod.values().removeIf(nodes -> nodes.cardinality() < nodeCount);
    return nodesByPeriod.keySet().stream().reduce(0, Math::max);
  }

  /** Returns the total wall time of the writes. */
  public long getWriteNanos() {
    return writeNanos.sum();
  }

  /** The parts of an archive may be written in any order. */
  void writePart(Part part, byte[] record) {
    writeFile(part, false, ByteBuffer.wrap(record));
  }

  /** Returns why each period was discarded, since the last {@link #listSnapshots}. */
  public Map<Integer, String> getWriteErrors() {
    return Map.copyOf(writeErrors);
  }

  /** Returns the argument of {@link #importReplica}, or null if the part's period is discarded. */
  public byte @Nullable [] exportPart(Part part) {
    ByteBuffer target = ByteBuffer.allocate(PART_HEADER_BYTES + part.length);
    target.putLong(part.runId).putInt(part.period).putLong(part.archiveId).putInt(part.position);
    try (RandomAccessFile file = new RandomAccessFile(getPath(part, false).toFile(), "r")) {
      file.seek(part.position);
      file.readFully(target.array(), PART_HEADER_BYTES, part.length);
    } catch (IOException e) {
      discardPeriod(part, e);
      return null;
    }
    return target.array();
  }

  public void importReplica(byte[] exported) {
    ByteBuffer source = ByteBuffer.wrap(exported);
    int length = exported.length - PART_HEADER_BYTES;
    Part part =
        new Part(source.getLong(), source.getInt(), source.getLong(), source.getInt(), length);
    writeFile(part, true, source);
  }

  private void writeFile(Part part, boolean replica, ByteBuffer source) {
    if (writeErrors.containsKey(part.period)) {
      return;
    }
    long startNanos = System.nanoTime();
    try (FileChannel file = FileChannel.open(getPath(part, replica), CREATE, WRITE)) {
      file.position(part.position);
      while (source.hasRemaining()) {
        file.write(source);
      }
    } catch (IOException e) {
      discardPeriod(part, e);
    }
    writeNanos.add(System.nanoTime() - startNanos);
  }

  private void discardPeriod(Part part, IOException cause) {
    if (writeErrors.putIfAbsent(part.period, cause.toString()) == null) {
      try {
        deleteSnapshots(part.runId, period -> period == part.period);
      } catch (IOException e) {
        writeErrors.put(part.period, cause + "; its files remain: " + e);
      }
    }
  }

  private Path getPath(Part part, boolean replica) {
    String name =
        HEX.toHexDigits(part.runId) + "-" + part.period + "-" + HEX.toHexDigits(part.archiveId);
    return directory.resolve(name + (replica ? ".replica" : ".archive"));
  }

  /** Returns a snapshot that {@link #listSnapshots} has listed. */
  public byte[] read(Key key) {
    ArchiveEncoder.Entry entry = entries.get(key);
    if (entry == null) {
      throw new IllegalStateException(directory + " has no snapshot for " + key);
    }
    return entry.decodeSnapshot();
  }

  public synchronized List<NodeSet> listSnapshots(long runId) throws IOException {
    entries.clear();
    writeErrors.clear();
    List<NodeSet> sets = new ArrayList<>();
    for (MatchResult name : listArchives(runId)) {
      int period = Integer.parseInt(name.group(2));
      IntArrayList nodes = new IntArrayList();
      try (FileChannel file = FileChannel.open(directory.resolve(name.group()))) {
        ByteBuffer archive = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
        for (ArchiveEncoder.Entry entry = ArchiveEncoder.findEntry(archive, 0);
            entry != null;
            entry = ArchiveEncoder.findEntry(archive, entry.end())) {
          entries.put(new Key(period, entry.node()), entry);
          nodes.add(entry.node());
        }
      }
      sets.add(new NodeSet(period, name.group(3).equals("replica"), nodes.toArray()));
    }
    return sets;
  }

  public synchronized void deleteSnapshots(long runId, IntPredicate isDeletedPeriod)
      throws IOException {
    entries.keySet().removeIf(key -> isDeletedPeriod.test(key.period()));
    for (MatchResult name : listArchives(runId)) {
      if (isDeletedPeriod.test(Integer.parseInt(name.group(2)))) {
        Files.deleteIfExists(directory.resolve(name.group()));
      }
    }
  }

  private List<Matcher> listArchives(long runId) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> FILE_NAME.matcher(path.getFileName().toString()))
          .filter(name -> name.matches() && Long.parseUnsignedLong(name.group(1), 16) == runId)
          .toList();
    }
  }
}
