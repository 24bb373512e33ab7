package org.driftpost.core.channel;

import org.driftpost.core.crypto.X25519;
import org.driftpost.core.store.RecordType;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
/** The node's static key and the channel layer's node-wide times, in one record. */
final class Identity {
  private static final int VERSION = 1;
  private static final int ENCODED_BYTES = 1 + Fields.KEY_BYTES + 4 + 4 + 2 + 1;
  private static final int RESTORE_PENDING = 1;
  private static final int ERASURE_PENDING = 2;

  private final Services services;
  private int recordId = -1;
  private byte[] privateKey = new byte[0];
  private byte @Nullable [] publicKey;

  /** A message that expires at or before this time may have left the deduplication record. */
  long deduplicationFloorSeconds;

  /** A message created at or before this time may have been delivered by a lost disk. */
  long restoreSeconds;

  /** The keys before this epoch are erased. */
  int erasedEpoch;

  /** Whether a restore awaits a trusted clock or free space. */
  boolean restorePending;

  /** Whether a secret was dropped since old records were last erased from disk. */
  boolean erasurePending;

  Identity(Services services, boolean create, Channels channels) {
    this.services = services;
    services.store().forEach(RecordType.IDENTITY, this::decode);
    if (recordId >= 0) {
      return;
    }
    // The record is new or damaged. Every channel that depends on the key holds a copy of it.
    privateKey = services.random().nextBytes(Fields.KEY_BYTES);
    for (Channel channel : channels.getAll()) {
      if (channel.staticPrivateKey != null) {
        privateKey = channel.staticPrivateKey;
      }
    }
    restorePending = !create;
    save();
  }

  byte[] getPrivateKey() {
    return privateKey;
  }

  byte[] getPublicKey() {
    if (publicKey == null) {
      publicKey = X25519.generatePublicKey(privateKey);
    }
    return publicKey;
  }

  void requestErasure() {
    if (!erasurePending) {
      erasurePending = true;
      save();
    }
  }

  void save() {
    ByteBuffer output = ByteBuffer.allocate(ENCODED_BYTES).put((byte) VERSION).put(privateKey);
    output.putInt((int) deduplicationFloorSeconds).putInt((int) restoreSeconds);
    output.putShort((short) erasedEpoch);
    output.put(
        (byte) ((restorePending ? RESTORE_PENDING : 0) | (erasurePending ? ERASURE_PENDING : 0)));
    if (recordId < 0) {
      recordId = services.store().insert(RecordType.IDENTITY, output.array(), 0, ENCODED_BYTES, 0);
    } else {
      services.store().replace(recordId, output.array());
    }
  }

  private void decode(int id, byte[] buffer, int offset, int length) {
    ByteBuffer input = Fields.openRecord(buffer, offset, length, VERSION);
    recordId = id;
    privateKey = Fields.getBytes(input, Fields.KEY_BYTES);
    deduplicationFloorSeconds = Fields.getSeconds(input);
    restoreSeconds = Fields.getSeconds(input);
    erasedEpoch = Fields.getUnsignedShort(input);
    int flags = input.get();
    restorePending = (flags & RESTORE_PENDING) != 0;
    erasurePending = (flags & ERASURE_PENDING) != 0;
  }
}
