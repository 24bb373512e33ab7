package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Origin;
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/** A delivered message, and the codec of its {@code INBOX} record. */
public final class InboxEntry extends MessageEntry {
  /** {@code receive} has returned it, or never will. */
  public static final int HANDED_OUT = 1;

  /** It has no text, and serves only deduplication. */
  public static final int HIDDEN = 2;

  public static final int RECEIPT_PENDING = 4;
  public static final int UNREAD = 8;
  public static final int LATE = 16;

  /** It is dated too far in the future to be shown yet. */
  public static final int HELD = 32;

  private static final int VERSION = 3;
  private static final int FIXED_BYTES = 1 + 8 + 8 + 3 * 4;

  /** The most by which delivery ends before the expiry, to allow for a slow clock. */
  private static final int MAX_EXPIRY_MARGIN_SECONDS = 15 * 60;

  private static final int TTL_PER_EXPIRY_MARGIN = 10;

  /** See {@link ReceiveOrder}. */
  public long orderKey;

  /** The group that the contact wrote to, or null. */
  public @Nullable Channel group;

  /** The hash of the author's device; 0 unless this entry is the one that showed a message. */
  public long deviceHash;

  /** Whether its record is of a release up to 0.3.0. */
  public boolean hasEarlierVersion;

  /** Whether that release's record had no text. */
  public boolean isLegacyTombstone;

  private int deliveredSeconds;

  private InboxEntry(Channel channel) {
    super(channel);
  }

  public InboxEntry(
      Channel channel,
      @Nullable Channel group,
      Packet packet,
      long orderKey,
      boolean visible,
      long nowSeconds) {
    super(channel);
    this.group = group;
    this.orderKey = orderKey;
    messageId = packet.messageId;
    origin = packet.origin;
    deviceHash = visible ? channel.getDeviceHash() : 0;
    setLifetime(packet.createdSeconds, packet.expirySeconds);
    deliveredSeconds = (int) nowSeconds;
  }

  /** Returns the time from which a message is neither delivered nor handed out. */
  public static long getDeadlineSeconds(long createdSeconds, long expirySeconds) {
    long marginSeconds = (expirySeconds - createdSeconds) / TTL_PER_EXPIRY_MARGIN;
    return expirySeconds - Math.min(MAX_EXPIRY_MARGIN_SECONDS, marginSeconds);
  }

  /** Passes the entry to another contact. */
  public void moveTo(Channel author, long newOrderKey) {
    channel = author;
    orderKey = newOrderKey;
  }

  @Override
  public boolean isListed() {
    return recordId >= 0 && !hasAnyFlag(HIDDEN | HELD);
  }

  @Override
  public Channel getConversation() {
    return group == null ? channel : group;
  }

  @Override
  public long getStoredSeconds() {
    return Integer.toUnsignedLong(deliveredSeconds);
  }

  /** The name serves only if the channel's record is lost. Without a text, it is omitted too. */
  public void encode(ByteBuffer output, byte @Nullable [] text) {
    output.put((byte) VERSION).putLong(channel.id).putLong(messageId);
    output.putInt((int) expirySeconds).putInt((int) createdSeconds).putInt(deliveredSeconds);
    Fields.putString(output, text == null ? "" : channel.name);
    Fields.putOptional(output, text);
    Fields.putVarints(output, orderKey >>> Integer.SIZE, orderKey & 0xffffffffL);
    Fields.putLongList(output, group == null ? Fields.NO_LONGS : new long[] {group.id});
    Fields.putVarints(output, deviceHash);
    Origin.encodeOptional(origin, output);
  }

  public static InboxEntry decode(ByteBuffer input, Channels channels) {
    int version = Fields.getVersion(input, VERSION);
    long channelId = input.getLong();
    long messageId = input.getLong();
    long expirySeconds = Fields.getSeconds(input);
    long createdSeconds = Fields.getSeconds(input);
    int deliveredSeconds = input.getInt();
    Channel stored = channels.resolve(channelId, Fields.getString(input));
    // Release 0.2.0 stored a list's message under the list, and not under its author.
    Channel author = stored.group == null ? null : channels.find(stored.group.ownerId);
    InboxEntry entry = new InboxEntry(author == null ? stored : author);
    entry.group = author == null ? null : stored;
    entry.messageId = messageId;
    entry.setLifetime(createdSeconds, expirySeconds);
    entry.deliveredSeconds = deliveredSeconds;
    // Skipping the text finds a truncated record now, not in a later listing.
    boolean hasText = Fields.getVariable(input).length > 0;
    entry.hasEarlierVersion = version < VERSION;
    entry.isLegacyTombstone = entry.hasEarlierVersion && !hasText;
    entry.orderKey = version == 1 ? createdSeconds : ReceiveOrder.decodeKey(input);
    for (long groupId : version == 1 ? Fields.NO_LONGS : Fields.getLongList(input)) {
      entry.group = channels.resolve(groupId, "");
    }
    entry.deviceHash = version > 2 ? Fields.getLongVarint(input) : entry.channel.getDeviceHash();
    entry.origin = version > 2 ? Origin.decodeOptional(input) : null;
    return entry;
  }

  public byte[] readText(ChannelStore store) {
    ByteBuffer input = store.readBody(recordId);
    Fields.getBytes(input, FIXED_BYTES);
    Fields.getVariable(input);
    return Fields.getVariable(input);
  }

  public ReceivedMessage readMessage(ChannelStore store) {
    Channel conversation = getConversation();

    return new ReceivedMessage(
        messageId,
        conversation.name,
        readText(store),
        getWrittenSeconds(),
        getStoredSeconds(),
        expirySeconds,
        getListNumber(),
        conversation.id,
        orderKey,
        conversation.receiveOrder.countMissingBefore(orderKey),
        hasAnyFlag(LATE),
        hasAnyFlag(UNREAD),
        channel.name);
  }
}
