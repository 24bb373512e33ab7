package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** The node's static key and the channel layer's node-wide values, in one record. */
public final class Identity {
  private static final int VERSION = 4;
  private static final int RESTORE_PENDING = 1;
  private static final int ERASURE_PENDING = 2;
  private static final int DELETION_PENDING = 4;

  /** Since the latest restore, a client has paged the inbox from a number of a lost disk. */
  private static final int HAS_LOST_CURSOR = 8;

  /** Since then, a client has paged the inbox past the numbers that the restore skipped. */
  private static final int HAS_LATER_CURSOR = 16;

  /** No node lists more than 2 to this power messages a second, on average. */
  private static final int LIST_NUMBER_RATE_BITS = 10;

  /** More list numbers than a lost disk has used, if its clock does not bound them. */
  private static final long LOST_LIST_NUMBER_COUNT = 1 << 16;

  private final ChannelStore store;
  private int recordId = -1;
  private boolean hasEarlierVersion;
  public byte[] privateKey = new byte[0];
  private byte @Nullable [] publicKey;

  /** A message that expires at or before this time may have left the deduplication record. */
  public long deduplicationFloorSeconds;

  /** A message that was written at or before this time may have been shown and forgotten. */
  public long resendFloorSeconds;

  /** The same for release 0.3.0, which forgot a team's messages only in an old or a full inbox. */
  public long legacyResendFloorSeconds;

  /** When the latest restore took effect, or 0. */
  public long restoreSeconds;

  /** The range of creation times that came from a clock ahead of this one, since that restore. */
  private long firstAheadSeconds;

  private long lastAheadSeconds;

  /** The highest number of an inbox or outbox entry so far. */
  private long lastListNumber;

  /** The number after which those since the latest restore begin, or 0. */
  private long restoreListNumber;

  /** The highest number that an entry has had since the start, and the highest before a restore. */
  private long lastEntryNumber;

  private long lastLostNumber;

  /** {@link #HAS_LOST_CURSOR} and {@link #HAS_LATER_CURSOR}. */
  private int cursorFlags;

  public int retentionDays = Messenger.DEFAULT_RETENTION_DAYS;

  /** When the latest urgent messages were written, unsigned; 0 for none. */
  private int[] urgentSeconds = new int[Messenger.MAX_URGENT_PER_DAY];

  /** The keys before this epoch are erased. */
  public int erasedEpoch;

  /** Whether a restore awaits a trusted clock or free space. */
  public boolean restorePending;

  /** Whether a secret was dropped since old records were last erased from disk. */
  public boolean erasurePending;

  /** Whether something that the owner has deleted may still be on disk. */
  public boolean deletionPending;

  public Identity(ChannelStore store, RandomSource random, boolean create, Channels channels) {
    this.store = store;
    store.forEach(RecordType.IDENTITY, this::decode);
    if (recordId >= 0) {
      return;
    }
    // The record is new or damaged. Every channel that depends on the key holds a copy of it.
    privateKey = random.nextBytes(Fields.KEY_BYTES);
    for (Channel channel : channels.getAll()) {
      if (channel.session.staticPrivateKey != null) {
        privateKey = channel.session.staticPrivateKey;
      }
    }
    restorePending = !create;
    saveBody();
  }

  public byte[] getPublicKey() {
    if (publicKey == null) {
      publicKey = X25519.generatePublicKey(privateKey);
    }
    return publicKey;
  }

  public void requestErasure() {
    if (!erasurePending) {
      erasurePending = true;
      saveState();
    }
  }

  public void setDeletionPending(boolean pending) {
    deletionPending = pending;
    saveState();
  }

  public void finishErasure(int oldestEpoch) {
    erasurePending = false;
    erasedEpoch = oldestEpoch;
    saveState();
  }

  public void requestRestore() {
    restorePending = true;
    saveState();
  }

  public void raiseDeduplicationFloor(long expirySeconds) {
    if (expirySeconds > deduplicationFloorSeconds) {
      if (hasEarlierVersion) {
        // Such a record takes its other floors from this one.
        hasEarlierVersion = false;
        saveBodyIfPossible();
      }
      deduplicationFloorSeconds = expirySeconds;
      saveState();
    }
  }

  public void raiseResendFloor(long writtenSeconds) {
    if (writtenSeconds > resendFloorSeconds) {
      resendFloorSeconds = writtenSeconds;
      saveBodyIfPossible();
    }
  }

  /** Stages the state word: the deduplication floor, the erased epoch and the flags. */
  private void saveState() {
    store.records.setState(recordId, encodeState());
  }

  /** Skips every list number that the state before the restore can have used. */
  public void startRestore(long nowSeconds) {
    lastAheadSeconds = 0;
    restoreSeconds = nowSeconds;
    long clockNumber = nowSeconds << LIST_NUMBER_RATE_BITS;
    // If the backup's numbers are ahead of the clock, the time only keeps its restores apart.
    lastListNumber =
        clockNumber > lastListNumber + LOST_LIST_NUMBER_COUNT
            ? clockNumber
            : lastListNumber + (1 + nowSeconds % Durations.HOUR_SECONDS) * LOST_LIST_NUMBER_COUNT;
    restoreListNumber = lastListNumber;
    lastLostNumber = lastEntryNumber;
    cursorFlags = 0;
  }

  /** Stages that a message of this time has come from a clock that is ahead of this one. */
  public void markDatedAhead(long createdSeconds) {
    if (!wasDatedAhead(createdSeconds)) {
      firstAheadSeconds =
          lastAheadSeconds == 0 ? createdSeconds : Math.min(firstAheadSeconds, createdSeconds);
      lastAheadSeconds = Math.max(lastAheadSeconds, createdSeconds);
      saveBodyIfPossible();
    }
  }

  public boolean wasDatedAhead(long createdSeconds) {
    return firstAheadSeconds <= createdSeconds && createdSeconds <= lastAheadSeconds;
  }

  public void finishRestore() {
    restorePending = false;
    saveBody();
  }

  /**
   * A restore under a clock that was ahead would otherwise refuse messages until that date. Returns
   * whether it staged a change.
   */
  public boolean handleClockCorrection(long nowSeconds) {
    if (restoreSeconds <= nowSeconds) {
      return false;
    }
    restoreSeconds = nowSeconds;
    saveBodyIfPossible();
    return true;
  }

  /**
   * Returns {@code query}, unless it pages forward from a number that only a lost disk with a later
   * clock can have assigned. Everything since the restore follows such a cursor.
   */
  public MessageQuery resolveCursor(MessageQuery query) {
    return query.forward() && restoreListNumber != 0 && query.cursor() > lastListNumber
        ? MessageQuery.selectAfter(query.contactName(), restoreListNumber, query.maxCount())
        : query;
  }

  public long takeListNumber() {
    raiseListNumber(lastListNumber + 1);
    return lastListNumber;
  }

  /** Stages that a client pages the inbox from {@code cursor}. */
  void recordInboxCursor(long cursor) {
    int flag =
        cursor >= restoreListNumber && cursor <= lastListNumber
            ? HAS_LATER_CURSOR
            : cursor > lastLostNumber ? HAS_LOST_CURSOR : 0;
    if (restoreListNumber != 0 && (cursorFlags | flag) != cursorFlags) {
      cursorFlags |= flag;
      saveState();
    }
  }

  /**
   * Returns the number for a message that a lost disk has listed: one that the latest restore has
   * skipped, so that a cursor of that disk does not repeat the message. If only other cursors are
   * in use and have passed those numbers, it returns a new one, so that they do not skip it.
   */
  public long takeLostListNumber() {
    boolean usesSkippedNumber =
        lastLostNumber < restoreListNumber && cursorFlags != HAS_LATER_CURSOR;
    long number = (usesSkippedNumber ? lastLostNumber : lastListNumber) + 1;
    raiseListNumber(number);
    return number;
  }

  public void raiseListNumber(long number) {
    lastListNumber = Math.max(lastListNumber, number);
    lastEntryNumber = Math.max(lastEntryNumber, number);
    if (number <= restoreListNumber) {
      lastLostNumber = Math.max(lastLostNumber, number);
    }
  }

  /** Keeps the newest entry's number from being used again after its record is removed. */
  public void handleEntryRemoval(long listNumber) {
    if (listNumber == lastListNumber) {
      saveBodyIfPossible();
    }
  }

  public void setRetentionDays(int days) {
    retentionDays = days;
    saveBody();
  }

  /** Stages that an urgent message is written, or returns false at the limit. */
  public boolean tryTakeUrgentAllowance(long nowSeconds) {
    for (int index = 0; index < urgentSeconds.length; index++) {
      long ageSeconds = nowSeconds - Integer.toUnsignedLong(urgentSeconds[index]);
      // A time from a clock that was far ahead must not block urgent messages until that date.
      if (Math.abs(ageSeconds) >= Epochs.EPOCH_SECONDS) {
        urgentSeconds[index] = (int) nowSeconds;
        saveBody();
        return true;
      }
    }
    return false;
  }

  /** As {@link #tryTakeUrgentAllowance}, but refuses at the limit. */
  public void takeUrgentAllowance(long nowSeconds) {
    if (tryTakeUrgentAllowance(nowSeconds)) {
      return;
    }
    long waitSeconds = Long.MAX_VALUE;
    for (int seconds : urgentSeconds) {
      long ageSeconds = nowSeconds - Integer.toUnsignedLong(seconds);
      waitSeconds = Math.min(waitSeconds, Epochs.EPOCH_SECONDS - ageSeconds);
    }
    throw new RefusedException(
        "urgent_limit",
        "the limit is "
            + urgentSeconds.length
            + " urgent messages in 24 h, and the next is allowed in "
            + ((waitSeconds - 1) / Durations.HOUR_SECONDS + 1)
            + " h; send this one as an ordinary message");
  }

  private void saveBody() {
    recordId = store.put(recordId, RecordType.IDENTITY, Fields.encode(this::encode), encodeState());
  }

  private void saveBodyIfPossible() {
    recordId = store.records.tryPut(recordId, RecordType.IDENTITY, Fields.encode(this::encode));
  }

  private void encode(ByteBuffer output) {
    output.put((byte) VERSION).put(privateKey).putInt((int) restoreSeconds).putLong(lastListNumber);
    output.putShort((short) retentionDays).put(Pack.intToBigEndian(urgentSeconds));
    output.putInt((int) resendFloorSeconds).putInt((int) legacyResendFloorSeconds);
    output
        .putLong(restoreListNumber)
        .putInt((int) firstAheadSeconds)
        .putInt((int) lastAheadSeconds);
  }

  private long encodeState() {
    return deduplicationFloorSeconds << 32
        | (long) erasedEpoch << 16
        | cursorFlags
        | (restorePending ? RESTORE_PENDING : 0)
        | (erasurePending ? ERASURE_PENDING : 0)
        | (deletionPending ? DELETION_PENDING : 0);
  }

  private void decode(ByteBuffer input, int id) {
    int version = Fields.getVersion(input, VERSION);
    recordId = id;
    privateKey = Fields.getBytes(input, Fields.KEY_BYTES);
    restoreSeconds = Fields.getSeconds(input);
    if (version > 1) {
      lastListNumber = input.getLong();
      retentionDays = Fields.getUnsignedShort(input);
    }
    if (version > 2) {
      urgentSeconds = Fields.getInts(input, urgentSeconds.length);
    }
    long state = store.records.getState(id);
    deduplicationFloorSeconds = state >>> 32;
    hasEarlierVersion = version < VERSION;
    // Releases up to 0.2.0 dropped the record of any deleted message at its expiry.
    resendFloorSeconds =
        version > 3 ? Fields.getSeconds(input) : version < 3 ? deduplicationFloorSeconds : 0;
    legacyResendFloorSeconds = version > 3 ? Fields.getSeconds(input) : deduplicationFloorSeconds;
    restoreListNumber = version > 3 ? input.getLong() : restoreSeconds << LIST_NUMBER_RATE_BITS;
    firstAheadSeconds = version > 3 ? Fields.getSeconds(input) : 0;
    lastAheadSeconds = version > 3 ? Fields.getSeconds(input) : 0;
    erasedEpoch = (int) (state >>> 16) & 0xffff;
    cursorFlags = (int) state & (HAS_LOST_CURSOR | HAS_LATER_CURSOR);
    restorePending = (state & RESTORE_PENDING) != 0;
    erasurePending = (state & ERASURE_PENDING) != 0;
    deletionPending = (state & DELETION_PENDING) != 0;
  }
}
