package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** Sent messages. One stays until it is acknowledged or expires, and then as history. */
final class Outbox {
  private static final int VERSION = 2;

  /** The version, the identifiers, the times, and the fields of the latest envelope. */
  private static final int FIXED_BYTES = 1 + 3 * 8 + 2 * 4 + (8 + 8 + 4 + 4 + 4 + 4 + 1);

  // The state word: a sequence number above these flags.
  private static final int SENT = 1;
  private static final int DELIVERED = 2;
  private static final int INTRODUCTION = 4;
  private static final int FLAG_BITS = 8;
  private static final long[] NO_ENVELOPES = new long[0];

  /** The outbox's share of the store. The node's own envelopes take about as much again. */
  private static final double STORE_SHARE = 0.25;

  /** The in-memory part of one record. */
  static final class Entry implements MessageIndex.Entry {
    /** Null if the contact was removed before the store was opened. */
    @Nullable Channel channel;

    String to = "";
    long messageId;
    long idempotencyHash;
    long expirySeconds;
    long state;
    int recordId;

    // The latest envelope. The chain ID is 0 while there is none.
    long chainId;

    /** For each envelope of a pending message, its address space and its secret. */
    long[] envelopes = NO_ENVELOPES;

    long sealedSeconds;
    int zones;
    int space;
    int index;
    int timeoutCount;

    boolean isPending(long nowSeconds) {
      return recordId >= 0 && (state & DELIVERED) == 0 && expirySeconds > nowSeconds;
    }

    @Override
    public long getSequenceNumber() {
      return (state >>> FLAG_BITS) + 1;
    }

    @Override
    public String getContactName() {
      return to;
    }

    @Override
    public boolean isListed() {
      return recordId >= 0 && (state & INTRODUCTION) == 0;
    }
  }

  private final Services services;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final MessageIndex<Entry> listed = new MessageIndex<>();

  // None of these maps is iterated.
  private final IntObjectHashMap<Entry> byAcknowledgment = new IntObjectHashMap<>();
  private final LongObjectHashMap<Entry> byAddress = new LongObjectHashMap<>();
  private final LongObjectHashMap<Entry> byIdempotencyHash = new LongObjectHashMap<>();

  private long nextSequence;
  private long usedBytes;

  Outbox(Services services, Map<Long, Channel> channelsById) {
    this.services = services;
    List<Entry> loaded = new ArrayList<>();
    services
        .store()
        .forEach(
            RecordType.OUTBOX,
            (recordId, buffer, offset, length) -> {
              Entry entry = decode(ByteBuffer.wrap(buffer, offset, length), channelsById);
              entry.recordId = recordId;
              entry.state = services.store().getState(recordId);
              loaded.add(entry);
            });
    loaded.sort(Comparator.comparingLong(entry -> entry.state));
    loaded.forEach(this::index);
  }

  /** Returns the entry stored under {@code idempotencyKey}, or null. */
  @Nullable Entry findByKey(@Nullable String idempotencyKey) {
    return idempotencyKey == null ? null : byIdempotencyHash.get(hashKey(idempotencyKey));
  }

  /** Makes room for messages with {@code bodyLength} bytes in all, or refuses. */
  void requireSpace(int messageCount, int bodyLength) {
    int bytes =
        messageCount * RecordStore.getRecordBytes(FIXED_BYTES + 2 + Channels.MAX_NAME_BYTES)
            + bodyLength;
    long quotaBytes = getQuotaBytes();
    if (usedBytes + bytes > quotaBytes) {
      removeFinished(quotaBytes - bytes - quotaBytes / 16);
    }
    if (usedBytes + bytes > quotaBytes) {
      throw new RefusedException(
          "the store is full: "
              + entries.size()
              + " messages await a receipt and fill the outbox's "
              + quotaBytes
              + " bytes");
    }
    services.requireSpace(
        bytes + messageCount * 2 * RecordStore.getRecordBytes(Envelope.MAX_BYTES));
  }

  /** Returns an entry that exists once it is saved. No other entry has its acknowledgment. */
  Entry create(Channel channel, Packet.Kind kind, int ttlSeconds, @Nullable String idempotencyKey) {
    Entry entry = new Entry();
    do {
      entry.messageId = services.random().nextLong();
    } while (byAcknowledgment.containsKey((int) entry.messageId));
    entry.channel = channel;
    entry.to = channel.name;
    entry.idempotencyHash = idempotencyKey == null ? 0 : hashKey(idempotencyKey);
    entry.expirySeconds = services.clock().getWallSeconds() + ttlSeconds;
    entry.state = nextSequence << FLAG_BITS | (kind == Packet.Kind.NOTICE ? INTRODUCTION : 0);
    entry.recordId = -1;
    return entry;
  }

  /** Stages a new entry, or its latest envelope. */
  void save(Channel channel, Entry entry, Packet packet) {
    ByteBuffer output =
        ByteBuffer.allocate(
            FIXED_BYTES
                + 2
                + Channels.MAX_NAME_BYTES
                + packet.body.length
                + 1
                + 6 * entry.envelopes.length);
    output.put((byte) VERSION).putLong(channel.id).putLong(entry.messageId);
    output.putLong(entry.idempotencyHash).putInt((int) entry.expirySeconds);
    output.putLong(entry.chainId).putLong(0).putInt((int) entry.sealedSeconds);
    output.putInt(entry.zones).putInt(entry.space).putInt(entry.index);
    output.put((byte) entry.timeoutCount).putInt((int) packet.createdSeconds);
    Fields.putString(output, entry.to);
    Fields.putVariable(output, packet.body);
    output.put((byte) (entry.envelopes.length / 2));
    for (int i = 0; i < entry.envelopes.length; i += 2) {
      output.putInt((int) entry.envelopes[i]).putLong(entry.envelopes[i + 1]);
    }
    byte[] body = Fields.toArray(output);
    if (entry.recordId < 0) {
      entry.recordId =
          services.store().insert(RecordType.OUTBOX, body, 0, body.length, entry.state);
      index(entry);
    } else {
      usedBytes -= getRecordBytes(entry);
      services.store().replace(entry.recordId, body);
      usedBytes += getRecordBytes(entry);
      indexAddress(entry);
    }
  }

  /** Returns a packet with the message fields of {@code entry}. */
  Packet readPacket(Entry entry) {
    ByteBuffer input = ByteBuffer.allocate(services.store().getLength(entry.recordId));
    services.store().read(entry.recordId, input.array(), 0);
    Fields.getBytes(input, FIXED_BYTES - 4);
    Packet packet = createPacket(entry, Fields.getSeconds(input));
    Fields.getVariable(input);
    packet.body = Fields.getVariable(input);
    return packet;
  }

  static Packet createPacket(Entry entry, long createdSeconds) {
    boolean introduction = (entry.state & INTRODUCTION) != 0;
    Packet packet = new Packet(introduction ? Packet.Kind.NOTICE : Packet.Kind.MESSAGE);
    packet.messageId = entry.messageId;
    packet.hasExplicitId = true;
    packet.createdSeconds = createdSeconds;
    packet.expirySeconds = entry.expirySeconds;
    return packet;
  }

  void markSent(long address) {
    Entry entry = byAddress.get(address);
    if (entry != null && entry.recordId >= 0) {
      setFlags(entry, SENT);
    }
  }

  /** Stages an authenticated receipt from {@code channel}, also if the message has expired. */
  void markDelivered(Channel channel, int acknowledgment) {
    Entry entry = byAcknowledgment.get(acknowledgment);
    if (entry != null && channel.equals(entry.channel)) {
      finishDelivery(entry, 0);
    }
  }

  void handleVaccine(long address) {
    Entry entry = byAddress.get(address);
    if (entry != null) {
      finishDelivery(entry, address);
    }
  }

  /** Withdraws the envelopes of a delivered message, by vaccine if copies have left. */
  private void finishDelivery(Entry entry, long vaccinatedAddress) {
    for (int i = 0; i < entry.envelopes.length; i += 2) {
      int space = (int) entry.envelopes[i];
      long address = AddressSpace.computeAddress(space, entry.envelopes[i + 1]);
      byAddress.remove(address);
      if (address == vaccinatedAddress) {
        continue;
      }
      if ((entry.state & SENT) == 0 && vaccinatedAddress == 0) {
        services.carrier().removeOwnEnvelope(address);
      } else if (entry.expirySeconds > services.getNowSeconds()) {
        services
            .carrier()
            .addOwnVaccine(
                AddressSpace.createVaccine(space, entry.envelopes[i + 1]),
                entry.expirySeconds + Envelope.MAX_EXPIRY_SLACK_SECONDS);
      }
    }
    entry.envelopes = NO_ENVELOPES;
    setFlags(entry, SENT | DELIVERED);
  }

  static boolean hasLeft(Entry entry) {
    return (entry.state & SENT) != 0;
  }

  /** Remembers a new envelope of {@code entry}, and forgets the oldest beyond 8. */
  static void addEnvelope(Entry entry, int space, long secret) {
    long[] envelopes =
        java.util.Arrays.copyOfRange(
            entry.envelopes, entry.envelopes.length < 16 ? 0 : 2, entry.envelopes.length + 2);
    envelopes[envelopes.length - 2] = space;
    envelopes[envelopes.length - 1] = secret;
    entry.envelopes = envelopes;
  }

  List<SentMessage> list(MessageQuery query) {
    return listed.listMessages(query, this::readMessage);
  }

  /** Stages the removal of the records past their retention. */
  void removeOld() {
    long limitSeconds = services.clock().getConfirmedSeconds() - Epochs.RETENTION_SECONDS;
    while (!entries.isEmpty() && entries.getFirst().expirySeconds <= limitSeconds) {
      removeRecord(entries.remove());
    }
  }

  /** Returns the share of the quota that cannot be freed for a new message. */
  double getPendingShare() {
    long confirmedSeconds = services.getConfirmedWallSeconds();
    long pendingBytes = 0;
    for (Entry entry : entries) {
      pendingBytes += entry.isPending(confirmedSeconds) ? getRecordBytes(entry) : 0;
    }
    return (double) pendingBytes / getQuotaBytes();
  }

  private long getQuotaBytes() {
    return (long) (services.store().getLiveLimitBytes() * STORE_SHARE);
  }

  /** Removes the oldest acknowledged or expired messages until {@code targetBytes} remain. */
  private void removeFinished(long targetBytes) {
    long confirmedSeconds = services.getConfirmedWallSeconds();
    for (int remaining = entries.size(); remaining > 0; remaining--) {
      Entry entry = entries.remove();
      if (usedBytes > targetBytes && !entry.isPending(confirmedSeconds)) {
        removeRecord(entry);
      } else {
        entries.add(entry);
      }
    }
  }

  private void removeRecord(Entry entry) {
    usedBytes -= getRecordBytes(entry);
    services.store().remove(entry.recordId);
    entry.recordId = -1;
    listed.handleUnlisting();
    byAcknowledgment.remove((int) entry.messageId);
    for (int i = 0; i < entry.envelopes.length; i += 2) {
      byAddress.remove(
          AddressSpace.computeAddress((int) entry.envelopes[i], entry.envelopes[i + 1]));
    }
    byIdempotencyHash.remove(entry.idempotencyHash);
  }

  private SentMessage readMessage(Entry entry) {
    Packet packet = readPacket(entry);
    return new SentMessage(
        entry.messageId,
        entry.to,
        packet.body,
        packet.createdSeconds,
        entry.expirySeconds,
        getState(entry),
        entry.getSequenceNumber());
  }

  private SentMessage.State getState(Entry entry) {
    if ((entry.state & DELIVERED) != 0) {
      return SentMessage.State.DELIVERED;
    }
    if (entry.expirySeconds <= services.clock().getWallSeconds()) {
      return SentMessage.State.UNCONFIRMED;
    }
    return (entry.state & SENT) != 0 ? SentMessage.State.SENT : SentMessage.State.QUEUED;
  }

  private void setFlags(Entry entry, int flags) {
    if ((entry.state & flags) != flags) {
      entry.state |= flags;
      services.store().setState(entry.recordId, entry.state);
      services.listener().onMessengerChanged();
    }
  }

  private void index(Entry entry) {
    nextSequence = entry.getSequenceNumber();
    listed.addEntry(entry);
    usedBytes += getRecordBytes(entry);
    entries.add(entry);
    byAcknowledgment.put((int) entry.messageId, entry);
    indexAddress(entry);
    if (entry.idempotencyHash != 0) {
      byIdempotencyHash.put(entry.idempotencyHash, entry);
    }
    if (entry.channel != null && (entry.state & DELIVERED) == 0) {
      entry.channel.pendingMessages.add(entry);
    }
  }

  private void indexAddress(Entry entry) {
    if ((entry.state & DELIVERED) != 0) {
      entry.envelopes = NO_ENVELOPES;
    }
    for (int i = 0; i < entry.envelopes.length; i += 2) {
      byAddress.put(
          AddressSpace.computeAddress((int) entry.envelopes[i], entry.envelopes[i + 1]), entry);
    }
  }

  private int getRecordBytes(Entry entry) {
    return RecordStore.getRecordBytes(services.store().getLength(entry.recordId));
  }

  private static Entry decode(ByteBuffer input, Map<Long, Channel> channelsById) {
    int version = input.get();
    if (version < 1 || version > VERSION) {
      throw new org.driftpost.core.model.MalformedDataException(
          "the record has version " + version + ", expected " + VERSION);
    }
    Entry entry = new Entry();
    entry.channel = channelsById.get(input.getLong());
    entry.messageId = input.getLong();
    entry.idempotencyHash = input.getLong();
    entry.expirySeconds = Fields.getSeconds(input);
    entry.chainId = input.getLong();
    input.getLong();
    entry.sealedSeconds = Fields.getSeconds(input);
    entry.zones = input.getInt();
    entry.space = input.getInt();
    entry.index = input.getInt();
    entry.timeoutCount = input.get();
    input.getInt();
    String to = Fields.getString(input);
    entry.to = entry.channel != null ? entry.channel.name : to;
    Fields.skipVariable(input);
    if (version == 1) {
      entry.chainId = 0;
    }
    for (int remaining = version == 1 ? 0 : input.get(); remaining > 0; remaining--) {
      addEnvelope(entry, input.getInt(), input.getLong());
    }
    return entry;
  }

  private static long hashKey(String idempotencyKey) {
    return Fields.hash64(idempotencyKey.getBytes(UTF_8)) | 1;
  }
}
