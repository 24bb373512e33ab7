package org.driftpost.core.carry;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.util.Pack;
import org.driftpost.core.carry.CacheLog.Segment;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;

/**
 * Keeps a gateway's metadata for as long as the cache has lost no synced item. Its file lists the
 * synced segments and their sizes, and exists only while there is metadata. A stale, damaged or
 * missing file errs toward reporting a loss.
 *
 * <p>A <i>position</i> is a segment's sequence above its synced size, and grows with each sync.
 */
public final class CacheManifest {
  private static final String FILE_NAME = SharedStorage.CACHE_PREFIX + "manifest";
  private static final int SIZE_BITS = 24;
  private static final long NO_POSITION = -1;
  private static final byte[] EMPTY = {};

  private final SharedStorage storage;
  private final List<Segment> segments;
  private byte[] metadata = EMPTY;
  private Runnable metadataFlusher = () -> {};
  private long position;

  /** The position at the first load since the metadata was set, or {@link #NO_POSITION}. */
  private long frozenPosition = NO_POSITION;

  /** The position of each segment in the file. */
  private long[] listedPositions = {};

  CacheManifest(SharedStorage storage, List<Segment> segments) {
    this.storage = storage;
    this.segments = segments;
  }

  /**
   * Returns the last value of {@link #setMetadata}, or no bytes after the loss of a synced item.
   */
  public byte[] getMetadata() {
    return metadata;
  }

  /** Stores {@code newMetadata} durably. After an I/O error, the next load reports a loss. */
  public void setMetadata(byte[] newMetadata) {
    metadata = newMetadata;
    frozenPosition = NO_POSITION;
    writeFile(computePositions());
  }

  /**
   * Registers what stores changed metadata. It runs before each save of the copies' state, whose
   * acknowledgments hold only together with that metadata.
   */
  public void setMetadataFlusher(Runnable flusher) {
    metadataFlusher = flusher;
  }

  void flushMetadata() {
    metadataFlusher.run();
  }

  /**
   * Returns the position up to which the cache is durable. It stays constant from a load until the
   * next {@link #setMetadata}, so that new items cannot hide that a disk image is old.
   */
  public long getPosition() {
    return frozenPosition == NO_POSITION ? position : frozenPosition;
  }

  /** Reads the file, and returns the lowest sequence that a new segment may have. */
  long readFile() {
    byte[] content = storage.readFile(FILE_NAME);
    int length = content.length - Integer.BYTES;
    if (length <= 0
        || Pack.bigEndianToInt(content, length) != CacheLog.computeChecksum(content, 0, length)) {
      return 0;
    }
    FieldReader reader = new FieldReader(FILE_NAME, Arrays.copyOf(content, length));
    metadata = reader.readLengthPrefixed();
    position = reader.readLong();
    frozenPosition = reader.readLong();
    listedPositions = reader.readAll(FieldReader::readLong).stream().mapToLong(p -> p).toArray();
    return (position >>> SIZE_BITS) + 1;
  }

  /** Compares the file with the segments, which have been loaded. */
  void verifySegments() {
    int intactCount = 0;
    for (Segment segment : segments) {
      for (long listed : listedPositions) {
        if (listed >>> SIZE_BITS == segment.sequence) {
          segment.listedSize = segment.size;
          intactCount += getPosition(segment) >= listed ? 1 : 0;
          position = Math.max(position, getPosition(segment));
        }
      }
    }
    frozenPosition = getPosition();
    if (intactCount < listedPositions.length) {
      recordLoss();
    }
  }

  /** Call it after each sync, and before the file of a removed segment is deleted. */
  void updateFile() {
    if (metadata.length == 0) {
      return;
    }
    long[] positions = computePositions();
    // The peers, who are told the position, cover the growth of the last segment.
    boolean current = positions.length == listedPositions.length;
    for (int i = 0; current && i < positions.length; i++) {
      int ignoredBits = i == positions.length - 1 ? SIZE_BITS : 0;
      current = positions[i] >>> ignoredBits == listedPositions[i] >>> ignoredBits;
    }
    if (!current) {
      writeFile(positions);
    }
  }

  void recordLoss() {
    metadata = EMPTY;
    storage.tryDelete(FILE_NAME);
  }

  private long[] computePositions() {
    long[] positions =
        segments.stream()
            .filter(Segment::hasSyncedItems)
            .mapToLong(CacheManifest::getPosition)
            .toArray();
    position = Arrays.stream(positions).reduce(position, Math::max);
    return positions;
  }

  private static long getPosition(Segment segment) {
    int size = Math.min(segment.intactSize, Math.max(segment.listedSize, segment.syncedSize));
    return segment.sequence << SIZE_BITS | size;
  }

  private void writeFile(long[] positions) {
    listedPositions = positions;
    FieldWriter writer = new FieldWriter().writeLengthPrefixed(metadata);
    writer.writeUnsigned(position).writeUnsigned(frozenPosition);
    Arrays.stream(positions).forEach(writer::writeUnsigned);
    int checksum = CacheLog.computeChecksum(writer.toByteArray(), 0, writer.getSize());
    byte[] content = writer.writeBytes(Pack.intToBigEndian(checksum)).toByteArray();
    storage.tryDelete(FILE_NAME);
    try {
      storage.append(FILE_NAME, content, 0, content.length);
      storage.sync(FILE_NAME);
      storage.syncDirectory();
    } catch (IOException e) {
      storage.tryDelete(FILE_NAME);
    }
  }
}
