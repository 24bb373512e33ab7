package org.driftpost.core.channel.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Base64;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;

/**
 * What an initiator needs to reach a responder: the content of a {@code driftpost:} URI.
 *
 * @param networkId identifies the inviter's network; 0 in version 1, which does not state it
 */
public record Invitation(byte[] staticKey, byte[] secret, int zone, int firstEpoch, int networkId) {
  public static final int ENCODED_BYTES = 1 + 2 * Fields.KEY_BYTES + 2 + 2 + 4;

  /** The {@link #firstEpoch} of an invitation whose secret derives from the two static keys. */
  public static final int PERMANENT = 0xffff;

  private static final String SCHEME = "driftpost:";
  private static final int VERSION = 2;
  private static final int CHECKSUM_BYTES = 4;

  public static int computeNetworkId(NetworkFile network) {
    return (int)
            (Fields.hash64(Kdf.derive(network.getSignerKey(), "driftpost network id"))
                >>> Integer.SIZE)
        | 1;
  }

  /** Returns the chain that carries handshake message 1. */
  public KeyChain createKeyChain() {
    return firstEpoch == PERMANENT
        ? KeyChain.createPermanent(secret, "driftpost invitation")
        : KeyChain.createRatcheted(secret, "driftpost invitation", firstEpoch);
  }

  /** Returns the chain on which the inviter reports that the invitation is used. */
  public static KeyChain createRejectionChain(byte[] secret) {
    return KeyChain.createPermanent(secret, "driftpost rejection");
  }

  /** Returns false if {@code staticKey} has low order or a wrong length. */
  public static boolean isValidKey(byte[] staticKey) {
    try {
      X25519.agree(new byte[Fields.KEY_BYTES], staticKey);
      return true;
    } catch (MalformedDataException invalidKey) {
      return false;
    }
  }

  public void encode(ByteBuffer output) {
    output.put((byte) VERSION).put(staticKey).put(secret);
    output.putShort((short) zone).putShort((short) firstEpoch).putInt(networkId);
  }

  static Invitation decode(ByteBuffer input) {
    int version = Fields.getUnsignedByte(input);
    if (version < 1 || version > VERSION) {
      throw createRefusal(
          "the invitation has version " + version + ", but this program reads up to " + VERSION);
    }
    return new Invitation(
        Fields.getBytes(input, Fields.KEY_BYTES),
        Fields.getBytes(input, Fields.KEY_BYTES),
        Fields.getUnsignedShort(input),
        Fields.getUnsignedShort(input),
        version == 1 ? 0 : input.getInt());
  }

  public String toUri() {
    ByteBuffer output = ByteBuffer.allocate(ENCODED_BYTES + CHECKSUM_BYTES);
    encode(output);
    output.putInt(computeChecksum(output.array(), ENCODED_BYTES));
    return SCHEME + Base64.getUrlEncoder().withoutPadding().encodeToString(output.array());
  }

  /** Parses a URI, ignoring the white space and invisible characters that other apps add. */
  public static Invitation parse(String uri) {
    String compact = uri.replaceAll("[\\s\\p{Z}\\p{Cf}\\p{Cc}\\p{Mn}]", "");
    if (!compact.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw createRefusal("an invitation must start with '" + SCHEME + "'");
    }
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(compact.substring(SCHEME.length()));
      int length = bytes.length - CHECKSUM_BYTES;
      if (length > 0 && Pack.bigEndianToInt(bytes, length) == computeChecksum(bytes, length)) {
        return decode(ByteBuffer.wrap(bytes, 0, length));
      }
    } catch (IllegalArgumentException | BufferUnderflowException malformed) {
      // Refused below, like any other mistyped text.
    }
    throw createRefusal("the invitation is incomplete or mistyped: its checksum is wrong");
  }

  public static RefusedException createRefusal(String message) {
    return new RefusedException("invitation_invalid", message);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    return (int) (Sha256.hash64(bytes, 0, length) >>> Integer.SIZE);
  }
}
