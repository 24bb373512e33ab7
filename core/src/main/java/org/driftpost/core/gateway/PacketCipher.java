package org.driftpost.core.gateway;

import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.network.FieldReader;
import org.jspecify.annotations.Nullable;

/** Seals the packets between this gateway and one other, under keys that no hub has. */
final class PacketCipher {
  /** Envelopes, each after its urgent flag and its hint. */
  static final byte COPIES = 0;

  /** The cache's position, and what has become of each envelope of a packet of copies. */
  static final byte OUTCOMES = 1;

  static final byte PROBE = 2;

  /** The IDs of the hubs from which the sender is receiving packets. */
  static final byte PROBE_REPLY = 3;

  /** The sender has started an epoch of its {@link EpochLedger}. */
  static final byte EPOCH = 4;

  /** The sender has handled the {@link #EPOCH} packet with this number. */
  static final byte EPOCH_CONFIRMATION = 5;

  private static final byte[] EMPTY = {};

  private final long peerId;
  private final byte[] sendKey;
  private final byte[] receiveKey;

  PacketCipher(Credentials own, byte[] peerKey) {
    peerId = Credentials.getId(peerKey);
    byte[] secret = X25519.agree(own.privateKey, peerKey);
    sendKey = Kdf.derive(secret, "gateway packet", own.publicKey, peerKey);
    receiveKey = Kdf.derive(secret, "gateway packet", peerKey, own.publicKey);
  }

  /** Returns the frame for a hub. A reply has the {@code number} of the packet that it answers. */
  byte[] sealPacket(byte kind, long number, byte[] body) {
    return sealPacket(Frame.PACKET, kind, number, body);
  }

  byte[] sealPacket(byte frameKind, byte kind, long number, byte[] body) {
    byte[] sealed = Siv.seal(sendKey, EMPTY, Frame.encode(kind, number, body));
    return Frame.encode(frameKind, peerId, sealed);
  }

  /** Returns the kind, the number and the body, or null if {@code sealed} is not authentic. */
  @Nullable FieldReader openPacket(byte[] sealed) {
    byte[] packet = Siv.open(receiveKey, EMPTY, sealed);
    return packet == null ? null : new FieldReader("gateway packet", packet);
  }
}
