package org.driftpost.core.channel.list;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.driftpost.core.channel.mailbox.ListMessages;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.crypto.Ed25519;
import org.jspecify.annotations.Nullable;

/**
 * Gives a member the key of a list.
 *
 * @param signatureKey the public one
 * @param salt differs for each session of the member, so that an old receipt does not count
 */
record KeyNotice(
    long version,
    long bindHash,
    byte[] signatureKey,
    ListMessages.Start start,
    KeyChain keys,
    int salt) {
  static final int CODE = 48;

  byte[] encode() {
    return Fields.encode(
        output -> {
          output.put((byte) CODE).putLong(version).putLong(bindHash).put(signatureKey);
          Fields.putStream(output, start.stream()).putInt(start.sequence());
          keys.encode(output.putInt(salt));
        });
  }

  /** Returns null if {@code body} is malformed. */
  static @Nullable KeyNotice decode(byte[] body) {
    try {
      ByteBuffer input = ByteBuffer.wrap(body, 1, body.length - 1);
      long version = input.getLong();
      long bindHash = input.getLong();
      byte[] signatureKey = Fields.getBytes(input, Ed25519.KEY_BYTES);
      ListMessages.Start start =
          new ListMessages.Start(
              Fields.getStream(input), input.getInt() & MessageHeader.MAX_SEQUENCE);
      int salt = input.getInt();
      return new KeyNotice(version, bindHash, signatureKey, start, KeyChain.decode(input), salt);
    } catch (BufferUnderflowException truncated) {
      return null;
    }
  }
}
