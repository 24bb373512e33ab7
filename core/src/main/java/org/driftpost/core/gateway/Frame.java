package org.driftpost.core.gateway;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;

/**
 * A frame to send, which starts with its kind.
 *
 * @param outcomeListener gets true at the peer's confirmation, or false if the connection closes
 *     before that
 */
record Frame(byte[] bytes, Consumer<Boolean> outcomeListener) {
  /** The number of further frames that the sender has handled. Only this kind is not confirmed. */
  static final byte CONFIRMATION = 0;

  /** The sender trusts the receiver's key. */
  static final byte READY = 1;

  /** The sender does not trust the receiver's key, and closes the connection. */
  static final byte UNTRUSTED = 2;

  static final byte KEEPALIVE = 3;
  static final byte FILE_OFFER = 4;
  static final byte FILE_REQUEST = 5;
  static final byte FILE_PART = 6;

  /** A gateway's ID and a sealed packet: the recipient's to a hub, and the sender's from a hub. */
  static final byte PACKET = 7;

  /** From a hub: the ID of a gateway for which it has dropped a packet. */
  static final byte DROPPED = 8;

  /** From a hub, once: it has sent all that waited for the receiver. */
  static final byte DRAINED = 9;

  /** From a hub, with a shared key: the zone and the public key of another gateway. */
  static final byte MEMBER = 10;

  /** The sender closes the connection once both ends have answered and confirmed all frames. */
  static final byte FINISH = 11;

  /** From a hub: another instance uses the receiver's key, and may have had packets alone. */
  static final byte CODE_SHARED = 12;

  /** A record of the transfer of the app's release. */
  static final byte RELEASE = 13;

  /** From a hub: the ID of a gateway for which it had dropped a packet, and that now takes more. */
  static final byte RESUME = 14;

  /** To a hub whose hello offers it: a {@link #PACKET} that overtakes the other queued ones. */
  static final byte URGENT_PACKET = 15;

  Frame(byte[] bytes) {
    this(bytes, confirmed -> {});
  }

  /** Returns a writer that has {@code kind}. */
  static FieldWriter start(byte kind) {
    return new FieldWriter().writeUnsigned(kind);
  }

  static byte[] encode(byte kind, long id, byte[] body) {
    return ByteBuffer.allocate(1 + Long.BYTES + body.length)
        .put(kind)
        .putLong(id)
        .put(body)
        .array();
  }

  /** Reads a big-endian ID, address or number. */
  static long readFixedLong(FieldReader reader) {
    return Pack.bigEndianToLong(reader.readBytes(Long.BYTES), 0);
  }
}
