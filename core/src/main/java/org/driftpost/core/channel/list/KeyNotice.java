package org.driftpost.core.channel.list;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.crypto.Ed25519;
import org.jspecify.annotations.Nullable;

/**
 * Gives a member the key of a list.
 *
 * @param signatureKey the public one
 * @param startSequence the last message in {@code stream} that the member does not miss
 * @param membershipPosition the membership to which {@code startSequence} applies
 * @param salt differs for each session of the member, so that an old receipt does not count
 */
record KeyNotice(
    long version,
    long bindHash,
    byte[] signatureKey,
    long stream,
    int startSequence,
    long membershipPosition,
    KeyChain keys,
    int salt) {
  static final int CODE = 48;

  byte[] encode() {
    return Fields.encode(
        output -> {
          output.put((byte) CODE).putLong(version).putLong(bindHash).put(signatureKey);
          Fields.putStream(output, stream).putInt(startSequence);
          keys.encode(output.putInt(salt));
          Fields.putVarints(output, membershipPosition);
        });
  }

  /** Returns null if {@code body} is malformed. */
  static @Nullable KeyNotice decode(byte[] body) {
    try {
      ByteBuffer input = ByteBuffer.wrap(body, 1, body.length - 1);
      long version = input.getLong();
      long bindHash = input.getLong();
      byte[] signatureKey = Fields.getBytes(input, Ed25519.KEY_BYTES);
      long stream = Fields.getStream(input);
      int startSequence = input.getInt() & MessageHeader.MAX_SEQUENCE;
      int salt = input.getInt();
      KeyChain keys = KeyChain.decode(input);
      long membershipPosition = Fields.getLongVarint(input);
      return new KeyNotice(
          version, bindHash, signatureKey, stream, startSequence, membershipPosition, keys, salt);
    } catch (BufferUnderflowException truncated) {
      return null;
    }
  }
}
