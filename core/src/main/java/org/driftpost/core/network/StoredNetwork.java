package org.driftpost.core.network;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;

/**
 * A node's network file in its store. The NETWORK record holds the first 128 KiB, and each
 * NETWORK_PART record a one-byte index and the next 128 KiB, since a record's size is limited.
 * Their state counts the installations, because damage to a removal entry revives an earlier file.
 */
public final class StoredNetwork {
  private static final int PART_BYTES = 128 * 1024;

  private StoredNetwork() {}

  public static NetworkFile read(RecordStore records) {
    FieldWriter file = new FieldWriter();
    readLatestBodies(records, RecordType.NETWORK).forEach(file::writeBytes);
    List<byte[]> parts = readLatestBodies(records, RecordType.NETWORK_PART);
    parts.sort(Comparator.comparingInt(part -> part[0]));
    parts.forEach(part -> file.writeBytes(Arrays.copyOfRange(part, 1, part.length)));
    try {
      return NetworkFile.decode(file.toByteArray());
    } catch (MalformedDataException e) {
      throw new StorageException(
          "The store's NETWORK record cannot be decoded; another release of Driftpost may have"
              + " written it",
          e);
    }
  }

  private static List<byte[]> readLatestBodies(RecordStore records, RecordType type) {
    long installationCount = getInstallationCount(records);
    List<byte[]> bodies = new ArrayList<>();
    records.forEach(
        type,
        (id, buffer, offset, length) -> {
          if (records.getState(id) == installationCount) {
            bodies.add(Arrays.copyOfRange(buffer, offset, offset + length));
          }
        });
    return bodies;
  }

  private static long getInstallationCount(RecordStore records) {
    return Arrays.stream(records.listIds(RecordType.NETWORK))
        .mapToLong(records::getState)
        .max()
        .orElse(0);
  }

  /** Returns the free space that {@link #stage} needs. */
  public static int getRequiredBytes(RecordStore records, NetworkFile network) {
    int length = network.getEncodedLength();
    int partBytes = records.getChargedBytes(RecordType.NETWORK_PART, 1 + PART_BYTES);
    int lastPartBytes = records.getChargedBytes(RecordType.NETWORK_PART, 1 + length % PART_BYTES);
    return length / PART_BYTES * partBytes + lastPartBytes;
  }

  /** Stages {@code network} in place of any stored file. A refusal leaves the old file whole. */
  public static void stage(RecordStore records, NetworkFile network) {
    IntArrayList oldIds = IntArrayList.from(records.listIds(RecordType.NETWORK));
    oldIds.add(records.listIds(RecordType.NETWORK_PART));
    byte[] file = network.encode();
    long state = getInstallationCount(records) + 1;
    IntArrayList newIds = new IntArrayList();
    try {
      newIds.add(
          records.insert(RecordType.NETWORK, file, 0, Math.min(file.length, PART_BYTES), state));
      for (int start = PART_BYTES; start < file.length; start += PART_BYTES) {
        byte[] part =
            Arrays.copyOfRange(file, start - 1, Math.min(file.length, start + PART_BYTES));
        part[0] = (byte) (start / PART_BYTES);
        newIds.add(records.insert(RecordType.NETWORK_PART, part, 0, part.length, state));
      }
    } catch (RefusedException e) {
      Arrays.stream(newIds.toArray()).forEach(records::remove);
      throw e;
    }
    Arrays.stream(oldIds.toArray()).forEach(records::remove);
  }
}
