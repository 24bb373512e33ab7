package org.driftpost.core.channel;

import java.nio.ByteBuffer;
import java.util.Base64;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.RefusedException;

/** What an initiator needs to reach a responder: the content of a {@code driftpost:} URI. */
final class Invitation {
  static final int ENCODED_BYTES = 1 + 2 * Fields.KEY_BYTES + 2 + 2;

  private static final String SCHEME = "driftpost:";
  private static final int VERSION = 1;
  private static final int CHECKSUM_BYTES = 4;

  final byte[] staticKey;
  final byte[] secret;
  final int zone;
  final int firstEpoch;

  Invitation(byte[] staticKey, byte[] secret, int zone, int firstEpoch) {
    this.staticKey = staticKey;
    this.secret = secret;
    this.zone = zone;
    this.firstEpoch = firstEpoch;
  }

  /** Returns the chain that carries handshake message 1. */
  KeyChain createKeyChain() {
    return KeyChain.createRatcheted(secret, "driftpost invitation", firstEpoch);
  }

  void encode(ByteBuffer output) {
    output.put((byte) VERSION).put(staticKey).put(secret);
    output.putShort((short) zone).putShort((short) firstEpoch);
  }

  static Invitation decode(ByteBuffer input) {
    int version = Fields.getUnsignedByte(input);
    if (version != VERSION) {
      throw new RefusedException(
          "the invitation has version " + version + ", but this program reads version " + VERSION);
    }
    byte[] staticKey = Fields.getBytes(input, Fields.KEY_BYTES);
    byte[] secret = Fields.getBytes(input, Fields.KEY_BYTES);
    int zone = Fields.getUnsignedShort(input);
    return new Invitation(staticKey, secret, zone, Fields.getUnsignedShort(input));
  }

  String toUri() {
    ByteBuffer output = ByteBuffer.allocate(ENCODED_BYTES + CHECKSUM_BYTES);
    encode(output);
    output.putInt(computeChecksum(output.array(), ENCODED_BYTES));
    return SCHEME + Base64.getUrlEncoder().withoutPadding().encodeToString(output.array());
  }

  /** Parses a URI, ignoring the white space that line wrapping adds. */
  static Invitation parse(String uri) {
    String compact = uri.replaceAll("\\s", "");
    if (!compact.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new RefusedException("an invitation must start with '" + SCHEME + "'");
    }
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(compact.substring(SCHEME.length()));
    } catch (IllegalArgumentException e) {
      bytes = new byte[0];
    }
    int length = bytes.length - CHECKSUM_BYTES;
    if (length < ENCODED_BYTES
        || Pack.bigEndianToInt(bytes, length) != computeChecksum(bytes, length)) {
      throw new RefusedException("the invitation is incomplete or mistyped: its checksum is wrong");
    }
    return decode(ByteBuffer.wrap(bytes));
  }

  private static int computeChecksum(byte[] bytes, int length) {
    return (int) (Sha256.hash64(bytes, 0, length) >>> Integer.SIZE);
  }
}
