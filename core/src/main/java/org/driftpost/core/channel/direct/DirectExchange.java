package org.driftpost.core.channel.direct;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.channel.wire.DirectSlots;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.model.Durations;
import org.jspecify.annotations.Nullable;

/**
 * Direct delivery in one round of one encounter, in {@link DirectSlots}. Both sides play both
 * roles:
 *
 * <ol>
 *   <li>The sender offers salted direct addresses of its send chains, padded to a fixed count.
 *   <li>A receiver that recognizes one answers with its receipts, which proves that it has the key.
 *   <li>The sender sends its pending packets, and the receiver acknowledges each record.
 * </ol>
 *
 * <p>An offer has few entries, so on a fast link a summary of all pending chains follows it. The
 * receiver requests those that may be its own, and the sender offers a requested chain together
 * with its packets.
 */
public final class DirectExchange {
  private final DirectDelivery delivery;
  private final Readiness readiness;

  private final DirectSlots slots;
  private final DirectSender sender;
  private final DirectReceiver receiver;
  private int keyVersion;
  private int sentCount;
  private int receivedCount;

  public DirectExchange(
      DirectDelivery delivery,
      Readiness readiness,
      DirectSlots slots,
      byte[] ownSalt,
      byte[] peerSalt) {
    this.readiness = readiness;
    this.slots = slots;
    this.delivery = delivery;
    keyVersion = delivery.channels().getKeyVersion();
    sender = new DirectSender(delivery, ownSalt, peerSalt);
    receiver = new DirectReceiver(delivery, ownSalt, peerSalt);
  }

  /** Returns the next slot, of at most 2,400 bytes, or null until one of the peer's arrives. */
  public byte @Nullable [] pollRecord() {
    if (!slots.isDue(sentCount, receivedCount)) {
      return null;
    }
    readiness.runDeferredTasks();
    if (keyVersion != delivery.channels().getKeyVersion()) {
      // The handshake may also have come in an envelope, beside these slots.
      keyVersion = delivery.channels().getKeyVersion();
      receiver.findMatches();
      receiver.matches.values().forEach(window -> sender.requestOffer(window.chain.getChannel()));
    }
    boolean hasContent = readiness.isReady() && (receiver.hasDueRecord() || sender.hasDueRecord());
    int mandatorySlotCount = slots.hasSummary() ? 2 : 1;
    if (sentCount >= mandatorySlotCount && !hasContent && !slots.isPadded()) {
      return null;
    }
    ByteBuffer slot = ByteBuffer.allocate(slots.getBytes(sentCount));
    if (sentCount == 0) {
      putRecord(slot, sender.createFirstOffer(readiness.isReady()));
      if (slots.hasSummary()) {
        putRecord(slot, sender.createSummary());
      }
    } else if (sentCount == 1 && slots.hasSummary()) {
      putRecord(slot, receiver.createRequest(readiness.isReady()));
    }
    if (sentCount > 0 && hasContent) {
      fillSlot(slot);
      // A record must not vouch for state that a crash could undo.
      delivery.store().commit();
    }
    if (slot.position() == 0 && !slots.isPadded()) {
      return null;
    }
    sentCount++;
    return slots.isPadded() ? slot.array() : Fields.toArray(slot);
  }

  /** Handles a slot of the peer's exchange, and commits what it delivers. */
  public void handleRecord(byte[] buffer, int offset, int length) {
    receivedCount++;
    readiness.runDeferredTasks();
    ByteBuffer slot = ByteBuffer.wrap(buffer, offset, length);
    boolean changed = false;
    for (ByteBuffer record; (record = DirectRecords.getFramed(slot)) != null; ) {
      changed |= record.remaining() > 1 && applyRecord(record);
    }
    if (changed) {
      readiness.runDeferredTasks();
      delivery.store().commit();
    }
  }

  /**
   * Returns whether another round could deliver to the peer: it has proved to be a contact, or this
   * round's summary omits a channel that now has something pending. A slow link has no summary.
   */
  public boolean mayReachRecipient() {
    return !receiver.matches.isEmpty() || sender.mayReachRecipient();
  }

  private void fillSlot(ByteBuffer slot) {
    while (true) {
      int maxBytes = slot.remaining() - Short.BYTES;
      byte[] record = receiver.pollRecord(maxBytes);
      if (record == null) {
        record = sender.pollRecord(maxBytes);
      }
      if (record == null) {
        return;
      }
      putRecord(slot, record);
    }
  }

  /** Returns whether it staged a change. */
  private boolean applyRecord(ByteBuffer record) {
    byte type = record.get();
    if (type == DirectRecords.SUMMARY) {
      receiver.handleSummary(record);
      return false;
    }
    if (!readiness.isReady()) {
      return false;
    }
    if (type == DirectRecords.REQUEST) {
      sender.handleRequest(record);
      return false;
    }
    if (type == DirectRecords.OFFER) {
      receiver.handleOffer(record);
      receiver.matches.values().forEach(window -> offerPending(window.chain.getChannel()));
      return false;
    }
    int entry = Fields.getUnsignedByte(record);
    byte[] ciphertext = Fields.getBytes(record, record.remaining());
    return type == DirectRecords.RECEIPTS
        ? sender.handleReceipts(entry, ciphertext)
        : type == DirectRecords.PACKETS && receiver.handlePackets(entry, ciphertext);
  }

  private void offerPending(Channel recognized) {
    Device device = recognized.findDevice();
    Channel channel = recognized instanceof Device own ? own.getSendingChannel() : recognized;
    if (delivery.channels().isActive(channel)
        || (device != null && delivery.traffics().hasCoveredItem(device))) {
      sender.requestOffer(channel);
      // A slow link has no slots for a second offer's packets, so the next round starts with it.
      delivery
          .channels()
          .markActive(channel, delivery.clock().getNowSeconds() + Durations.HOUR_SECONDS);
    }
  }

  private static void putRecord(ByteBuffer slot, byte[] record) {
    slot.putShort((short) record.length).put(record);
  }
}
