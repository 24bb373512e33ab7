package org.driftpost.core.channel.mailbox;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bouncycastle.util.Arrays;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.store.RecordType;

/**
 * The incarnations of devices to which one conversation's messages have gone. A slot never changes
 * and is never used again, so a message stores each delivery as one byte at the slot's index.
 */
public final class RecipientTable {
  /** The subject of each slot of a private conversation. */
  public static final long CONTACT = 0;

  private static final int VERSION = 1;

  /** A new slot rewrites only the last record. */
  private static final int SLOTS_PER_RECORD = 32;

  /** Stands for a slot whose record was lost to damage. */
  private static final Slot LOST = new Slot(-1, 0, 0);

  public record Slot(long subject, long deviceId, long incarnation) {}

  private final long conversationId;
  private final List<Slot> slots = new ArrayList<>(1);
  private final IntArrayList recordIds = new IntArrayList(1);
  private final Map<Long, int[]> indexesBySubject = new HashMap<>(2);
  private int firstUnsavedIndex = Integer.MAX_VALUE;

  public RecipientTable(long conversationId) {
    this.conversationId = conversationId;
  }

  /** Returns the stored tables by conversation. */
  public static Map<Long, RecipientTable> loadAll(ChannelStore store) {
    Map<Long, RecipientTable> tables = new HashMap<>();
    store.forEach(
        RecordType.RECIPIENT_SLOTS,
        (input, recordId) -> {
          Fields.getVersion(input, VERSION);
          tables.computeIfAbsent(input.getLong(), RecipientTable::new).load(input, recordId);
        });
    return tables;
  }

  private void load(ByteBuffer input, int recordId) {
    int recordIndex = Fields.getVarint(input);
    for (int index = recordIndex * SLOTS_PER_RECORD; input.hasRemaining(); index++) {
      setSlot(
          index,
          new Slot(Fields.getLongVarint(input), input.getLong(), Fields.getLongVarint(input)));
    }
    recordIds.set(recordIndex, recordId);
  }

  Slot getSlot(int index) {
    return slots.get(index);
  }

  int[] getIndexes(long subject) {
    return indexesBySubject.getOrDefault(subject, Packet.NO_IDS);
  }

  /** Returns -1 if the table lacks {@code slot}. */
  int findIndex(Slot slot) {
    for (int index : getIndexes(slot.subject())) {
      if (slots.get(index).equals(slot)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the slot's index. A new one is stored by {@link #trySave}. */
  public int getOrAddIndex(Slot slot) {
    int index = findIndex(slot);
    if (index < 0) {
      index = slots.size();
      setSlot(index, slot);
      firstUnsavedIndex = Math.min(firstUnsavedIndex, index);
    }
    return index;
  }

  /** Keeps the indexes below {@code count}, which a stored message uses, from being assigned. */
  void reserveIndexes(int count) {
    while (slots.size() < count) {
      slots.add(LOST);
    }
    while (recordIds.size() * SLOTS_PER_RECORD < slots.size()) {
      recordIds.add(-1);
    }
  }

  /** Stages the new slots, and returns false if there is no space for all of them. */
  public boolean trySave(ChannelStore store) {
    while (firstUnsavedIndex < slots.size()) {
      int recordIndex = firstUnsavedIndex / SLOTS_PER_RECORD;
      byte[] body = Fields.encode(output -> encode(output, recordIndex));
      if (!store.reserveSpace(body.length)) {
        return false;
      }
      int recordId = recordIds.get(recordIndex);
      recordIds.set(recordIndex, store.put(recordId, RecordType.RECIPIENT_SLOTS, body, 0));
      firstUnsavedIndex = (recordIndex + 1) * SLOTS_PER_RECORD;
    }
    firstUnsavedIndex = Integer.MAX_VALUE;
    return true;
  }

  void remove(ChannelStore store) {
    for (int recordId : recordIds.toArray()) {
      if (recordId >= 0) {
        store.records.remove(recordId);
      }
    }
  }

  private void setSlot(int index, Slot slot) {
    reserveIndexes(index + 1);
    slots.set(index, slot);
    if (!slot.equals(LOST)) {
      indexesBySubject.put(slot.subject(), Arrays.append(getIndexes(slot.subject()), index));
    }
  }

  private void encode(ByteBuffer output, int recordIndex) {
    Fields.putVarint(output.put((byte) VERSION).putLong(conversationId), recordIndex);
    int start = recordIndex * SLOTS_PER_RECORD;
    for (Slot slot : slots.subList(start, Math.min(slots.size(), start + SLOTS_PER_RECORD))) {
      Fields.putVarints(output, slot.subject());
      Fields.putVarints(output.putLong(slot.deviceId()), slot.incarnation());
    }
  }
}
