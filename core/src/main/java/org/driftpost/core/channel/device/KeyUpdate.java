package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.KeyShare;
import org.jspecify.annotations.Nullable;

/** The state of one Diffie-Hellman exchange within an established session. */
public final class KeyUpdate {
  /** With a round trip of two days, keys last a week. */
  public static final int PERIOD_SECONDS = 5 * Epochs.EPOCH_SECONDS;

  /** Erased once the contact's share has arrived. */
  byte @Nullable [] privateKey;

  /** This node's share, which states whether the contact's has arrived. */
  KeyShare share;

  /** Set once the contact's share has arrived. */
  @Nullable KeyChain nextSendKeys;

  /** When the share is next worth a larger envelope. Not stored. */
  long repeatDueSeconds;

  public KeyUpdate(byte @Nullable [] privateKey, KeyShare share) {
    this.privateKey = privateKey;
    this.share = share;
  }

  public @Nullable KeyChain getNextSendKeys() {
    return nextSendKeys;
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

  public void acceptPeerShare(KeyShare peerShare, KeyChain sendKeys) {
    privateKey = null;
    share = new KeyShare(share.publicKey(), share.firstEpoch(), peerShare.computeCheck());
    nextSendKeys = sendKeys;
  }
}
