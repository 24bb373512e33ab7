package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import org.driftpost.core.channel.mailbox.RecipientTable.Slot;
import org.driftpost.core.channel.wire.Fields;

/**
 * What has become of one message at each slot of its conversation's {@link RecipientTable}. The
 * first slots are in the record's state word, so a private message is never rewritten for them.
 */
public final class Deliveries {
  /** A copy has left for the slot. */
  public static final int LEFT = 1;

  /** One of the latest attempt has. */
  public static final int LEFT_IN_ATTEMPT = 2;

  public static final int ACKNOWLEDGED = 4;

  /** The slot has refused the latest attempt, or reported the loss during it. */
  public static final int REFUSED = 8;

  /** The slot lacks the message, which an earlier incarnation has acknowledged. */
  public static final int LOST = 16;

  /** The latest attempt is a resend to a group, and is for the slot's subject. */
  public static final int ADDRESSED = 32;

  static final int VOID_ACKNOWLEDGED = 64;

  /** A copy has left with that mark, so each further one has it too. */
  static final int EARLIER_COPY = 128;

  static final int STATE_SLOT_COUNT = 5;

  private static final byte[] NO_FLAGS = new byte[0];

  private final RecipientTable table;

  /** One byte for each of the first {@link #STATE_SLOT_COUNT} slots, lowest first. */
  private long stateFlags;

  /** One byte for each further slot. */
  private byte[] bodyFlags = NO_FLAGS;

  /** Whether a slot beyond the state word has changed since the record was written. */
  private boolean isBodyOutdated;

  public Deliveries(RecipientTable table) {
    this.table = table;
  }

  /** Sets {@code newFlags} at the slot, and returns whether that changed any. */
  public boolean add(Slot slot, int newFlags) {
    int index = table.getOrAddIndex(slot);
    return set(index, get(index) | newFlags);
  }

  void clear(long subject, int clearedFlags) {
    for (int index : table.getIndexes(subject)) {
      set(index, get(index) & ~clearedFlags);
    }
  }

  void clearAll(int clearedFlags) {
    for (int index = 0; index < getSlotCount(); index++) {
      set(index, get(index) & ~clearedFlags);
    }
  }

  boolean has(Slot slot, int anyFlags) {
    int index = table.findIndex(slot);
    return index >= 0 && (get(index) & anyFlags) != 0;
  }

  /** Returns whether a slot of {@code subject} that passes {@code filter} has one of the flags. */
  boolean has(long subject, int anyFlags, Predicate<Slot> filter) {
    for (int index : table.getIndexes(subject)) {
      if ((get(index) & anyFlags) != 0 && filter.test(table.getSlot(index))) {
        return true;
      }
    }
    return false;
  }

  boolean has(long subject, int anyFlags) {
    return has(subject, anyFlags, slot -> true);
  }

  /** Returns whether a copy has left for an incarnation of the device, or has arrived there. */
  boolean hasReached(long subject, long deviceId) {
    return has(subject, LEFT | ACKNOWLEDGED, slot -> slot.deviceId() == deviceId);
  }

  boolean hasAny(int anyFlags) {
    for (int index = 0; index < getSlotCount(); index++) {
      if ((get(index) & anyFlags) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the subject has acknowledged the message, and is not known to lack it. */
  boolean isHeldBy(long subject) {
    return has(subject, ACKNOWLEDGED) && !has(subject, LOST);
  }

  /** Returns whether the latest attempt has nothing more to do for the subject. */
  boolean isSettled(long subject) {
    return isHeldBy(subject) || has(subject, REFUSED);
  }

  RecipientTable getTable() {
    return table;
  }

  boolean isBodyOutdated() {
    return isBodyOutdated;
  }

  void markBodySaved() {
    isBodyOutdated = false;
  }

  long encodeState() {
    return stateFlags;
  }

  void encodeBody(ByteBuffer output) {
    output.put(bodyFlags);
  }

  /** Reads the rest of {@code input}. */
  void decode(ByteBuffer input, long state) {
    stateFlags = state;
    bodyFlags = input.hasRemaining() ? Fields.getBytes(input, input.remaining()) : NO_FLAGS;
    table.reserveIndexes(getSlotCount());
  }

  /** Returns an index from which no slot has a flag. */
  private int getSlotCount() {
    return bodyFlags.length > 0
        ? STATE_SLOT_COUNT + bodyFlags.length
        : Long.BYTES - Long.numberOfLeadingZeros(stateFlags) / Byte.SIZE;
  }

  private int get(int index) {
    if (index < STATE_SLOT_COUNT) {
      return (int) (stateFlags >>> (index * Byte.SIZE)) & 0xff;
    }
    return index < getSlotCount() ? bodyFlags[index - STATE_SLOT_COUNT] & 0xff : 0;
  }

  private boolean set(int index, int slotFlags) {
    int changedFlags = get(index) ^ slotFlags;
    if (changedFlags == 0) {
      return false;
    }
    if (index < STATE_SLOT_COUNT) {
      stateFlags ^= (long) changedFlags << (index * Byte.SIZE);
      return true;
    }
    int offset = index - STATE_SLOT_COUNT;
    bodyFlags = offset < bodyFlags.length ? bodyFlags : Arrays.copyOf(bodyFlags, offset + 1);
    bodyFlags[offset] = (byte) slotFlags;
    isBodyOutdated = true;
    return true;
  }
}
