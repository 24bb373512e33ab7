package org.driftpost.core.channel;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The state of one Diffie-Hellman exchange within an established session. */
final class KeyUpdate {
  /** Erased once the contact's share has arrived. */
  byte @Nullable [] privateKey;

  /** This node's share, which states whether the contact's has arrived. */
  KeyShare share;

  /** Set once the contact's share has arrived. */
  @Nullable KeyChain nextSendKeys;

  /** When the share is next worth a larger envelope. Not stored. */
  long repeatDueSeconds;

  KeyUpdate(byte @Nullable [] privateKey, KeyShare share) {
    this.privateKey = privateKey;
    this.share = share;
  }

  void encode(ByteBuffer output) {
    Fields.putOptional(output, privateKey);
    share.encode(output);
    if (nextSendKeys != null) {
      nextSendKeys.encode(output);
    }
  }

  static KeyUpdate decode(ByteBuffer input) {
    KeyUpdate update = new KeyUpdate(Fields.getOptional(input), KeyShare.decode(input));
    if (update.privateKey == null) {
      update.nextSendKeys = KeyChain.decode(input);
    }
    return update;
  }
}
