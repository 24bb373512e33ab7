package org.driftpost.core.channel;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Direct delivery over one link. Both sides play both roles:
 *
 * <ol>
 *   <li>The sender offers salted direct addresses of its send chains, padded to a fixed count.
 *   <li>A receiver that recognizes one answers with its receipts, which proves that it has the key.
 *   <li>The sender sends its pending packets, and the receiver acknowledges each record.
 * </ol>
 */
final class DirectSession implements DirectExchange {
  private final Components components;
  private final DirectSender sender;
  private final DirectReceiver receiver;

  DirectSession(Components components, byte[] ownSalt, byte[] peerSalt) {
    this.components = components;
    sender = new DirectSender(components, ownSalt, peerSalt);
    receiver = new DirectReceiver(components, ownSalt, peerSalt, sender::requestOffer);
  }

  @Override
  public byte @Nullable [] pollRecord() {
    boolean ready = components.maintenance.finishRestore();
    if (!sender.hasOffered()) {
      return sender.createFirstOffer(ready);
    }
    if (!ready) {
      return null;
    }
    byte[] record = receiver.pollRecord();
    if (record == null) {
      record = sender.pollRecord();
    }
    if (record != null) {
      // A record must not vouch for state that a crash could undo.
      components.services.store().commit();
    }
    return record;
  }

  @Override
  public void handleRecord(byte[] buffer, int offset, int length) {
    if (length < 2 || !components.maintenance.finishRestore()) {
      return;
    }
    ByteBuffer input = ByteBuffer.wrap(buffer, offset, length);
    byte type = input.get();
    if (type == DirectRecords.OFFER) {
      receiver.handleOffer(input);
      return;
    }
    int slot = Fields.getUnsignedByte(input);
    byte[] ciphertext = Fields.getBytes(input, input.remaining());
    if (type == DirectRecords.RECEIPTS) {
      sender.handleReceipts(slot, ciphertext);
    } else if (type == DirectRecords.PACKETS) {
      receiver.handlePackets(slot, ciphertext);
    }
  }
}
