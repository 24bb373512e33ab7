package org.driftpost.core.channel.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordStore;

/**
 * Divides a store between contacts and messages. The quotas of the inbox and the outbox are upper
 * limits: where contacts and facts leave less, finished messages are erased sooner.
 */
public final class MessageSpace {
  /** Finished messages leave this fraction of the store free, for whatever is added next. */
  private static final int HEADROOM_DIVISOR = 64;

  /**
   * What a send leaves free for receipts and alarms, unless that is over an eighth of the store.
   */
  private static final int MIN_HEADROOM_BYTES = 7200;

  /** What a send leaves free for alarms, unless that is over an eighth of the store. */
  public static final int ALARM_RESERVE_BYTES = 4096;

  /** No new contact may take this fraction of the store. */
  private static final int MESSAGE_FLOOR_DIVISOR = 8;

  /** What a worker takes once connected, with a team and a supervisor. */
  private static final int WORKER_BYTES = 1900;

  /** The part of {@link #WORKER_BYTES} that is added when the worker's card is used. */
  private static final int WORKER_GROWTH_BYTES = 1150;

  private final RecordStore records;
  private final IntPredicate spaceReserver;
  private final LongSupplier ownEnvelopeBytes;
  private final List<MessageHistory> histories = new ArrayList<>(2);

  MessageSpace(RecordStore records, IntPredicate spaceReserver, LongSupplier ownEnvelopeBytes) {
    this.records = records;
    this.spaceReserver = spaceReserver;
    this.ownEnvelopeBytes = ownEnvelopeBytes;
  }

  public void addHistory(MessageHistory history) {
    histories.add(history);
  }

  /**
   * Evicts carried envelopes, and then finished messages, until {@code neededBytes} and the
   * headroom are free. A full disk is no reason to lose them. Returns whether it has erased any
   * message. It only stages.
   */
  public boolean restoreHeadroom(long neededBytes) {
    long limitBytes = records.getLiveLimitBytes();
    long stepBytes = limitBytes / HEADROOM_DIVISOR;
    long minBytes = Math.min(MIN_HEADROOM_BYTES, limitBytes / MESSAGE_FLOOR_DIVISOR);
    return restoreFreeBytes(neededBytes + Math.max(stepBytes, minBytes));
  }

  /** As {@link #restoreHeadroom}, for a delivery. In a small store its reserve is the larger. */
  public void prepareDelivery(int recordBytes) {
    restoreHeadroom(recordBytes);
    restoreFreeBytes(recordBytes + getReserveBytes());
  }

  private boolean restoreFreeBytes(long freeBytes) {
    long limitBytes = records.getLiveLimitBytes();
    long stepBytes = limitBytes / HEADROOM_DIVISOR;
    if (records.getLiveBytes() + freeBytes <= limitBytes) {
      return false;
    }
    if (records.getEnvelopeBytes() > 0) {
      // Its result also depends on the space in this commit.
      boolean unused = spaceReserver.test((int) freeBytes);
    }
    // A further step, so that scans are rare.
    return records.getLiveBytes() + freeBytes > limitBytes
        && freeHistories(limitBytes - freeBytes - stepBytes);
  }

  /** Returns what a delivery needs beside its record. */
  private long getReserveBytes() {
    return ChannelStore.CHANNEL_GROWTH_BYTES
        + Math.min(ALARM_RESERVE_BYTES, records.getLiveLimitBytes() / MESSAGE_FLOOR_DIVISOR);
  }

  private boolean freeHistories(long targetBytes) {
    long previousBytes = records.getLiveBytes();
    if (records.hasDiskSpace()) {
      histories.sort(Comparator.comparingDouble(MessageHistory::getUsedShare).reversed());
      histories.forEach(history -> history.freeSpace(targetBytes));
    }
    return records.getLiveBytes() < previousBytes;
  }

  /** Returns the bytes that new messages can take or free, but at most {@code maxBytes}. */
  public long countAvailableBytes(long maxBytes) {
    long bytes = records.getLiveLimitBytes() - records.getLiveBytes() - getReserveBytes();
    if (bytes < maxBytes) {
      bytes += Math.max(0, records.getEnvelopeBytes() - ownEnvelopeBytes.getAsLong());
    }
    for (int i = 0; i < histories.size() && bytes < maxBytes; i++) {
      bytes += histories.get(i).countFreeableBytes();
    }
    return Math.max(0, Math.min(bytes, maxBytes));
  }

  /** Refuses a new contact that would take the space of messages. */
  public void requireContactSpace() {
    requireMetadataSpace(0);
  }

  /** As {@link #requireContactSpace}, for what an office's staff takes once all cards are used. */
  public void requireStaffSpace(int addedCount) {
    requireMetadataSpace(
        (long) addedCount * WORKER_BYTES
            + (long) records.getInvitationCount() * WORKER_GROWTH_BYTES);
  }

  private void requireMetadataSpace(long addedBytes) {
    long limitBytes = records.getLiveLimitBytes();
    long maxBytes = limitBytes - limitBytes / MESSAGE_FLOOR_DIVISOR;
    long neededBytes = records.getMetadataBytes() + addedBytes;
    if (neededBytes > maxBytes) {
      throw new RefusedException(
          "store_full",
          String.format(
              "the store is full: contacts and groups would take %s bytes, but its capacity of %s"
                  + " bytes has %s for them; raise it with 'driftpost settings --storage-bytes N'",
              neededBytes, records.getCapacityBytes(), maxBytes));
    }
  }
}
