package org.driftpost.core.channel.protocol;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;

/**
 * The short IDs that this node has yet to acknowledge to one device, oldest first. They are stored
 * in batches, so that a change costs the same however many there are. A batch that a full store
 * refuses only makes the device repeat its packets.
 */
final class PendingAcknowledgments {
  private static final int VERSION = 1;
  private static final int BATCH_SIZE = 32;

  /** The content of one record. */
  private static final class Batch {
    final IntArrayList ids = new IntArrayList();
    int recordId = -1;
    long createdSeconds;
  }

  private final RecordStore records;
  private final long deviceId;
  private final List<Batch> batches = new ArrayList<>(0);
  private final IntHashSet allIds = new IntHashSet(0);

  PendingAcknowledgments(RecordStore records, long deviceId) {
    this.records = records;
    this.deviceId = deviceId;
  }

  /** Adds each stored batch to what {@code byDeviceId} returns for it. */
  static void load(ChannelStore store, LongFunction<PendingAcknowledgments> byDeviceId) {
    store.forEach(
        RecordType.ACKNOWLEDGMENTS,
        (input, recordId) -> {
          Fields.getVersion(input, VERSION);
          long deviceId = input.getLong();
          Batch batch = new Batch();
          batch.recordId = recordId;
          batch.createdSeconds = Fields.getSeconds(input);
          batch.ids.add(Fields.getIntList(input));
          PendingAcknowledgments pending = byDeviceId.apply(deviceId);
          pending.batches.add(batch);
          pending.allIds.addAll(batch.ids);
        });
  }

  int getCount() {
    return allIds.size();
  }

  void add(int shortId, long nowSeconds) {
    if (!allIds.add(shortId)) {
      return;
    }
    if (batches.isEmpty() || batches.get(batches.size() - 1).ids.size() == BATCH_SIZE) {
      Batch added = new Batch();
      added.createdSeconds = nowSeconds;
      batches.add(added);
    }
    Batch batch = batches.get(batches.size() - 1);
    batch.ids.add(shortId);
    save(batch);
  }

  /** Returns the last {@code maxCount} IDs, the latest first. */
  int[] listLatest(int maxCount) {
    IntArrayList latest = new IntArrayList(0);
    for (int index = batches.size() - 1; index >= 0 && latest.size() < maxCount; index--) {
      IntArrayList ids = batches.get(index).ids;
      for (int position = ids.size() - 1; position >= 0 && latest.size() < maxCount; position--) {
        latest.add(ids.get(position));
      }
    }
    return latest.toArray();
  }

  /** Removes {@code shortIds}, and returns those of them that were pending. */
  int[] remove(int[] shortIds) {
    int[] removed = Arrays.stream(shortIds).filter(allIds::remove).toArray();
    int remainingCount = removed.length;
    for (int index = batches.size() - 1; index >= 0 && remainingCount > 0; index--) {
      Batch batch = batches.get(index);
      int count = batch.ids.retainAll(allIds);
      remainingCount -= count;
      if (count > 0) {
        save(batch);
      }
    }
    return removed;
  }

  void removeBefore(long seconds) {
    while (!batches.isEmpty() && batches.get(0).createdSeconds < seconds) {
      Batch batch = batches.get(0);
      allIds.removeAll(batch.ids);
      batch.ids.clear();
      save(batch);
    }
  }

  private void save(Batch batch) {
    if (batch.ids.isEmpty()) {
      batches.remove(batch);
      if (batch.recordId >= 0) {
        records.remove(batch.recordId);
      }
      return;
    }
    ByteBuffer body = ByteBuffer.allocate(1 + 8 + 4 + 1 + batch.ids.size() * Integer.BYTES);
    body.put((byte) VERSION).putLong(deviceId).putInt((int) batch.createdSeconds);
    Fields.putIntList(body, batch.ids.toArray());
    batch.recordId = records.tryPut(batch.recordId, RecordType.ACKNOWLEDGMENTS, body.array());
  }
}
