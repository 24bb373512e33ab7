package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.contact.AlarmChoices;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * The node-wide values of the inbox and the outbox, in one record. Its state word holds the two
 * floors, which must also rise on a full disk.
 */
public final class MailboxState {
  private static final int VERSION = 1;

  /** No node lists more than 2 to this power messages a second, on average. */
  private static final int LIST_NUMBER_RATE_BITS = 10;

  /** More list numbers than a lost disk has used, if its clock does not bound them. */
  private static final long LOST_LIST_NUMBER_COUNT = 1 << 16;

  private final ChannelStore store;
  private int recordId = -1;

  /** The highest number of a received message or an attempt so far. */
  private long lastListNumber;

  /** The number after which those since the latest restore begin, or 0. */
  private long restoreListNumber;

  private int retentionDays = Messenger.DEFAULT_RETENTION_DAYS;

  /** The latest date that the owner has confirmed, or 0. */
  private long confirmedDateSeconds;

  private DailyAllowance urgentAllowance =
      new DailyAllowance(new int[Messenger.MAX_URGENT_PER_DAY]);
  private DailyAllowance alarmAllowance =
      new DailyAllowance(new int[Messenger.MAX_FLOODED_ALARMS_PER_DAY]);

  /** Null outside {@link MessageCommands#sendParts}. */
  @Nullable MultipartSend multipartSend;

  private AlarmChoices alarmChoices = AlarmChoices.NONE;

  /** The latest expiry and time of writing of a message whose ID has been forgotten. */
  private long expiryFloorSeconds;

  private long writingFloorSeconds;

  /** A disk that was lost before the import may have had the imported messages up to this time. */
  private long lostDiskSeconds;

  MailboxState(ChannelStore store) {
    this.store = store;
    store.forEach(RecordType.MAILBOX, this::decode);
    if (recordId < 0) {
      saveIfPossible();
    }
  }

  /** Stages values that were kept elsewhere. */
  public static void insertRecord(
      ChannelStore store,
      long lastListNumber,
      long restoreListNumber,
      int retentionDays,
      int[] urgentSeconds,
      long expiryFloorSeconds,
      long writingFloorSeconds,
      long lostDiskSeconds) {
    MailboxState state = new MailboxState(store);
    state.lastListNumber = lastListNumber;
    state.restoreListNumber = restoreListNumber;
    state.retentionDays = retentionDays;
    state.lostDiskSeconds = lostDiskSeconds;
    state.urgentAllowance = new DailyAllowance(urgentSeconds.clone());
    state.raiseFloors(expiryFloorSeconds, writingFloorSeconds);
    state.save();
  }

  long takeListNumber() {
    return ++lastListNumber;
  }

  void raiseListNumber(long number) {
    lastListNumber = Math.max(lastListNumber, number);
  }

  boolean isAfterRestore(long listNumber) {
    return restoreListNumber != 0 && listNumber > restoreListNumber;
  }

  long getLastListNumber() {
    return lastListNumber;
  }

  /** Keeps the newest number from being used again after its record is removed. */
  void handleRemoval(long listNumber) {
    if (listNumber == lastListNumber) {
      saveIfPossible();
    }
  }

  /** Skips every list number that the state before the restore can have used. */
  void handleRestore(long nowSeconds) {
    long clockNumber = nowSeconds << LIST_NUMBER_RATE_BITS;
    // If the backup's numbers are ahead of the clock, the time only keeps its restores apart.
    lastListNumber =
        clockNumber > lastListNumber + LOST_LIST_NUMBER_COUNT
            ? clockNumber
            : lastListNumber + (1 + nowSeconds % Durations.HOUR_SECONDS) * LOST_LIST_NUMBER_COUNT;
    restoreListNumber = lastListNumber;
    save();
  }

  /**
   * Returns {@code cursor}, unless it pages forward from a number that only a lost disk with a
   * later clock can have assigned. Everything since the restore follows such a cursor.
   */
  long resolveCursor(long cursor, boolean forward) {
    return forward && restoreListNumber != 0 && cursor > lastListNumber
        ? restoreListNumber
        : cursor;
  }

  void raiseFloors(long expirySeconds, long writtenSeconds) {
    expiryFloorSeconds = Math.max(expiryFloorSeconds, expirySeconds);
    writingFloorSeconds = Math.max(writingFloorSeconds, writtenSeconds);
    if (recordId >= 0) {
      store.records.setState(recordId, encodeState());
    }
  }

  /** Returns whether the message may have arrived before. All these times are of its author. */
  boolean mayBeForgotten(MessageHeader header, byte[] text) {
    long written = header.writtenSeconds();
    // The ID of an imported message is not the derived one.
    if (written <= lostDiskSeconds
        && header.id()
            != MessageHeader.computeId(
                header.stream(), header.sequence(), header.group(), written, text)) {
      return true;
    }
    return header.attemptSeconds() == written
        ? header.expirySeconds() <= expiryFloorSeconds
        : written <= writingFloorSeconds;
  }

  int getRetentionDays() {
    return retentionDays;
  }

  void setRetentionDays(int days) {
    retentionDays = days;
    save();
  }

  /** Returns the time before which messages are past their retention at {@code seconds}. */
  long getLimitSeconds(long seconds) {
    return seconds - (long) retentionDays * Epochs.EPOCH_SECONDS;
  }

  /** As {@link #getLimitSeconds}, by a time that no large error of the date has advanced. */
  long getUnreadLimitSeconds(NodeClock clock) {
    return getLimitSeconds(clock.getRetentionSeconds((long) retentionDays * Epochs.EPOCH_SECONDS));
  }

  /**
   * Returns the time before which messages are not listed. A date that only the owner has confirmed
   * may be mistyped, so it erases nothing.
   */
  long getListingLimitSeconds(NodeClock clock) {
    return getLimitSeconds(Math.min(confirmedDateSeconds, clock.getWallSeconds()));
  }

  /**
   * Stages the date that the owner has confirmed since the start, and returns whether it is new.
   */
  boolean updateConfirmedDate(NodeClock clock) {
    long seconds = clock.getOwnerConfirmedSeconds();
    if (seconds == 0 || seconds == confirmedDateSeconds) {
      return false;
    }
    confirmedDateSeconds = seconds;
    saveIfPossible();
    return true;
  }

  /** Stages that an urgent message or an alarm is flooded, or returns false at its limit. */
  boolean tryTakeAllowance(boolean isAlarm, long nowSeconds) {
    if (multipartSend != null && multipartSend.hasAllowance) {
      return true;
    }
    boolean isTaken = (isAlarm ? alarmAllowance : urgentAllowance).tryTake(nowSeconds);
    if (isTaken) {
      save();
    }
    if (multipartSend != null) {
      multipartSend.hasAllowance = isTaken;
    }
    return isTaken;
  }

  RefusedException createUrgentRefusal(long nowSeconds) {
    return new RefusedException(
        "urgent_limit",
        "the limit is "
            + Messenger.MAX_URGENT_PER_DAY
            + " urgent messages in 24 h, and the next is allowed in "
            + ((urgentAllowance.getWaitSeconds(nowSeconds) - 1) / Durations.HOUR_SECONDS + 1)
            + " h; send this one as an ordinary message");
  }

  AlarmChoices getAlarmChoices() {
    return alarmChoices;
  }

  void setAlarmChoices(AlarmChoices choices) {
    store.requireSpace(0);
    alarmChoices = choices;
    save();
  }

  /** The card is already staged, so this must not refuse. */
  void setLatestOffice(long deviceId) {
    alarmChoices = alarmChoices.withLatestOffice(deviceId);
    saveIfPossible();
  }

  void setRowDeleted(long officeId, long seconds) {
    alarmChoices = alarmChoices.withDeletion(officeId, seconds);
    saveIfPossible();
  }

  private void save() {
    recordId = store.put(recordId, RecordType.MAILBOX, Fields.encode(this::encode), encodeState());
  }

  private void saveIfPossible() {
    recordId = store.records.tryPut(recordId, RecordType.MAILBOX, Fields.encode(this::encode));
    raiseFloors(0, 0);
  }

  private void encode(ByteBuffer output) {
    output.put((byte) VERSION).putLong(lastListNumber).putLong(restoreListNumber);
    output.putShort((short) retentionDays).putInt((int) confirmedDateSeconds);
    output.put(Pack.intToBigEndian(urgentAllowance.eventSeconds())).putInt((int) lostDiskSeconds);
    Fields.putIntList(output, alarmAllowance.eventSeconds());
    alarmChoices.encode(output);
  }

  private long encodeState() {
    return expiryFloorSeconds << Integer.SIZE | writingFloorSeconds;
  }

  private void decode(ByteBuffer input, int id) {
    Fields.getVersion(input, VERSION);
    lastListNumber = input.getLong();
    restoreListNumber = input.getLong();
    retentionDays = Fields.getUnsignedShort(input);
    confirmedDateSeconds = Fields.getSeconds(input);
    urgentAllowance = new DailyAllowance(Fields.getInts(input, Messenger.MAX_URGENT_PER_DAY));
    lostDiskSeconds = Fields.getSeconds(input);
    alarmAllowance = new DailyAllowance(Fields.getIntList(input));
    alarmChoices = AlarmChoices.decode(input);
    long state = store.records.getState(id);
    expiryFloorSeconds = state >>> Integer.SIZE;
    writingFloorSeconds = Integer.toUnsignedLong((int) state);
    recordId = id;
  }
}
