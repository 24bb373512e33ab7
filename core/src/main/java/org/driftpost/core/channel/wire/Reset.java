package org.driftpost.core.channel.wire;

import static org.bouncycastle.util.Arrays.constantTimeAreEqual;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.crypto.Kdf;
import org.jspecify.annotations.Nullable;

/**
 * The body of a packet on a recovery chain; see docs/protocol/channels.md.
 *
 * @param peerId the recipient's latest reset that the sender knows
 * @param firstEpoch the first epoch of the chains that {@code publicKey} keys
 */
public record Reset(
    Type type, ResetId id, ResetId peerId, byte[] publicKey, int firstEpoch, SenderState sender) {
  /** The ordinal is the wire code. */
  public enum Type {
    /** The sender uses the early chain of its share. */
    REQUEST,
    /** The sender uses the chain of its share and the share of {@code peerId}. */
    ANSWER,
    /** It has no share, and only tells a lower generation of {@code peerId}. */
    NOTICE
  }

  private static final int CONTENT_BYTES =
      1 + 2 * ResetId.ENCODED_BYTES + Fields.KEY_BYTES + 2 + SenderState.ENCODED_BYTES;
  private static final int TAG_BYTES = 16;

  /** Returns the fields and their tag under {@code recoveryKey}. */
  public byte[] encode(byte[] recoveryKey) {
    ByteBuffer output = ByteBuffer.allocate(CONTENT_BYTES + TAG_BYTES).put((byte) type.ordinal());
    id.encode(output);
    peerId.encode(output);
    sender.encode(output.put(publicKey).putShort((short) firstEpoch));
    return output.put(computeTag(output.array(), recoveryKey)).array();
  }

  /** Returns null if {@code body} is malformed. It does not check the tag. */
  public static @Nullable Reset decode(byte[] body) {
    if (body.length != CONTENT_BYTES + TAG_BYTES || (body[0] & 0xff) >= Type.values().length) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(body);
    return new Reset(
        Type.values()[input.get()],
        ResetId.decode(input),
        ResetId.decode(input),
        Fields.getBytes(input, Fields.KEY_BYTES),
        Fields.getUnsignedShort(input),
        SenderState.decode(input));
  }

  public static boolean isAuthentic(byte[] body, byte[] recoveryKey) {
    return constantTimeAreEqual(TAG_BYTES, computeTag(body, recoveryKey), 0, body, CONTENT_BYTES);
  }

  private static byte[] computeTag(byte[] body, byte[] recoveryKey) {
    return Arrays.copyOf(
        Kdf.derive(recoveryKey, "driftpost reset", Arrays.copyOf(body, CONTENT_BYTES)), TAG_BYTES);
  }
}
