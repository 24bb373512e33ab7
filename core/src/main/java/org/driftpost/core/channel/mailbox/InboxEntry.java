package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import java.util.Map;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.OrderKeys;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * A received message and its record, which is also its deduplication entry. The text stays on disk.
 * The state word is the list number above the flags.
 */
public final class InboxEntry implements NumberedList.Element {
  /** {@code receive} has returned it. */
  public static final int RETURNED = 1;

  /** A lost disk may have returned it, so {@code receive} never does. */
  public static final int FROM_BACKUP = 2;

  /** It has no text, and serves only deduplication. */
  public static final int DELETED = 4;

  public static final int UNREAD = 8;
  public static final int LATE = 16;
  static final int POSSIBLE_DUPLICATE = 32;
  static final int URGENT = 64;

  /** It was admitted to a full inbox, as an urgent message. */
  static final int IN_RESERVE = 128;

  /** It is an alarm that awaits a person's acknowledgment. */
  static final int OPEN_ALARM = 256;

  static final int ACKNOWLEDGED_ALARM = 512;

  /** The sign bit: it has no sequence number, and was marked read. */
  private static final long READ_WITHOUT_SEQUENCE = Long.MIN_VALUE;

  private static final int FLAG_BITS = 10;
  private static final int VERSION = 1;

  /** The most by which delivery ends before the expiry, to allow for a slow clock. */
  private static final int MAX_EXPIRY_MARGIN_SECONDS = 15 * 60;

  private static final int TTL_PER_EXPIRY_MARGIN = 10;

  /**
   * What never changes about a received message.
   *
   * @param conversationId where it arrived, which may since have become an alias
   * @param firstId with {@code deviceId}, the identity of the message
   * @param id under which it is listed; equal to {@code firstId} unless it was migrated
   */
  public record Header(
      long conversationId,
      long deviceId,
      long firstId,
      long id,
      long orderKey,
      long writtenSeconds,
      long attemptSeconds,
      long expirySeconds,
      long deliveredSeconds) {
    private void encode(ByteBuffer output) {
      output.putLong(conversationId).putLong(deviceId).putLong(firstId);
      output.putInt((int) writtenSeconds).putInt((int) deliveredSeconds);
      Fields.putVarints(
          output,
          id ^ firstId,
          orderKey,
          attemptSeconds - writtenSeconds,
          expirySeconds - attemptSeconds);
    }

    private static Header decode(ByteBuffer input) {
      long conversationId = input.getLong();
      long deviceId = input.getLong();
      long firstId = input.getLong();
      long writtenSeconds = Fields.getSeconds(input);
      long deliveredSeconds = Fields.getSeconds(input);
      long id = firstId ^ Fields.getLongVarint(input);
      long orderKey = Fields.getLongVarint(input);
      long attemptSeconds = writtenSeconds + Fields.getLongVarint(input);
      return new Header(
          conversationId,
          deviceId,
          firstId,
          id,
          orderKey,
          writtenSeconds,
          attemptSeconds,
          attemptSeconds + Fields.getLongVarint(input),
          deliveredSeconds);
    }
  }

  /** How {@link InboxQuota} has counted an entry. It is not stored. */
  enum Claim {
    PINNED,
    /** Pinned, as an unexpired tombstone or a possible duplicate that can still be returned. */
    UNTIL_EXPIRY,
    /** A full inbox may erase its text, once every named cursor has passed it. */
    RELEASED,
    EXPIRED_TOMBSTONE
  }

  /** The conversation and the author, which the entries of an {@link Inbox} share. */
  record Origin(long conversationId, long deviceId) {}

  // The header's fields, with the times as unsigned ints: an inbox can have millions of entries.
  private Origin origin;
  private final long firstId;
  private final long id;
  private final long orderKey;
  private final int writtenSeconds;
  private final int attemptSeconds;
  private final int expirySeconds;
  private final int deliveredSeconds;

  private long state;
  private Claim claim = Claim.PINNED;

  /** Negative before the record is stored, and after its removal. */
  private int recordId = -1;

  public InboxEntry(Header header, long listNumber, int flags) {
    origin = new Origin(header.conversationId(), header.deviceId());
    firstId = header.firstId();
    id = header.id();
    orderKey = header.orderKey();
    writtenSeconds = (int) header.writtenSeconds();
    attemptSeconds = (int) header.attemptSeconds();
    expirySeconds = (int) header.expirySeconds();
    deliveredSeconds = (int) header.deliveredSeconds();
    state = listNumber << FLAG_BITS | flags;
  }

  /** Returns the time from which a message is neither delivered nor handed out. */
  static long getDeadlineSeconds(long attemptSeconds, long expirySeconds) {
    long marginSeconds = (expirySeconds - attemptSeconds) / TTL_PER_EXPIRY_MARGIN;
    return expirySeconds - Math.min(MAX_EXPIRY_MARGIN_SECONDS, marginSeconds);
  }

  /** Returns a new header. */
  Header getHeader() {
    return new Header(
        origin.conversationId(),
        origin.deviceId(),
        firstId,
        id,
        orderKey,
        Integer.toUnsignedLong(writtenSeconds),
        Integer.toUnsignedLong(attemptSeconds),
        getExpirySeconds(),
        Integer.toUnsignedLong(deliveredSeconds));
  }

  /** Replaces the origin by its equal in {@code origins}, or adds it there. */
  void internOrigin(Map<Origin, Origin> origins) {
    origin = origins.computeIfAbsent(origin, key -> key);
  }

  long getExpirySeconds() {
    return Integer.toUnsignedLong(expirySeconds);
  }

  Claim getClaim() {
    return claim;
  }

  void setClaim(Claim newClaim) {
    claim = newClaim;
  }

  long getOrderKey() {
    return orderKey;
  }

  @Override
  public long getListNumber() {
    return (state & ~READ_WITHOUT_SEQUENCE) >>> FLAG_BITS;
  }

  @Override
  public boolean isListed() {
    return isStored() && !hasAnyFlag(DELETED);
  }

  boolean isStored() {
    return recordId >= 0;
  }

  boolean isReceivable(long nowSeconds) {
    return isListed()
        && !hasAnyFlag(RETURNED | FROM_BACKUP)
        && nowSeconds
            < getDeadlineSeconds(Integer.toUnsignedLong(attemptSeconds), getExpirySeconds());
  }

  boolean isAlarm() {
    return hasAnyFlag(OPEN_ALARM | ACKNOWLEDGED_ALARM);
  }

  /** Returns whether the owner or a program has had it. */
  boolean isConsumed() {
    return hasAnyFlag(RETURNED) || !lacksReadMark();
  }

  /** Release 0.1.0 had neither read marks nor sequence numbers, so its messages lack UNREAD. */
  boolean lacksReadMark() {
    return hasAnyFlag(UNREAD) || (!hasSequence() && (state & READ_WITHOUT_SEQUENCE) == 0);
  }

  private boolean hasSequence() {
    return orderKey != OrderKeys.pack(OrderKeys.getSeconds(orderKey), 0);
  }

  /** Returns the time from which no attempt of the message can arrive. */
  long getObsoleteSeconds() {
    return Math.max(
        getExpirySeconds(), Integer.toUnsignedLong(writtenSeconds) + MessageHeader.MAX_AGE_SECONDS);
  }

  boolean hasAnyFlag(int flags) {
    return (state & flags) != 0;
  }

  void changeFlags(ChannelStore store, int setFlags, int clearedFlags) {
    state = (state | setFlags) & ~clearedFlags;
    if ((clearedFlags & UNREAD) != 0 && !hasSequence()) {
      state |= READ_WITHOUT_SEQUENCE;
    }
    store.records.setState(recordId, state);
  }

  /** Stages the record. The caller has reserved space, unless the text only gets shorter. */
  public void save(ChannelStore store, byte[] text) {
    save(store, text, null);
  }

  /** {@code alarm} is null unless {@link #isAlarm}. */
  void save(ChannelStore store, byte[] text, @Nullable ReceivedAlarm alarm) {
    recordId = store.put(recordId, RecordType.RECEIVED_MESSAGE, encode(text, alarm), state);
  }

  void remove(ChannelStore store) {
    store.records.remove(recordId);
    recordId = -1;
  }

  int getRecordBytes(ChannelStore store) {
    return store.getRecordBytes(recordId);
  }

  byte[] encode(byte[] text, @Nullable ReceivedAlarm alarm) {
    return Fields.encode(
        output -> {
          Fields.putVariable(output.put((byte) VERSION), text);
          getHeader().encode(output);
          if (alarm != null) {
            alarm.encode(output);
          }
        });
  }

  static InboxEntry decode(ByteBuffer input, int recordId, ChannelStore store) {
    Fields.getVersion(input, VERSION);
    Fields.getVariable(input);
    InboxEntry entry = new InboxEntry(Header.decode(input), 0, 0);
    entry.state = store.records.getState(recordId);
    entry.recordId = recordId;
    return entry;
  }

  /** The entry must be an alarm. */
  ReceivedAlarm readAlarm(ChannelStore store) {
    ByteBuffer input = store.readBody(recordId);
    input.get();
    Fields.getVariable(input);
    Header.decode(input);
    return ReceivedAlarm.decode(input);
  }

  byte[] readText(ChannelStore store) {
    ByteBuffer input = store.readBody(recordId);
    input.get();
    return Fields.getVariable(input);
  }
}
