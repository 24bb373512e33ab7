package org.driftpost.core.channel.list;

import java.nio.ByteBuffer;
import java.util.List;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.SharedChannel;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.store.RecordType;

/** One key of another node's list, under which this node receives its shared envelopes. */
final class Subscription extends SharedChannel {
  private static final int VERSION = 1;

  private final Subscriptions subscriptions;
  final long ownerId;
  final long bindHash;
  final long keyVersion;
  private final byte[] signatureKey;

  /** The last message that this node does not miss, until the list is known; then negative. */
  int startSequence = -1;

  /** The membership to which {@link #startSequence} applies. */
  long membershipPosition;

  Subscription(
      Subscriptions subscriptions,
      long ownerId,
      long bindHash,
      long keyVersion,
      byte[] signatureKey) {
    super(Fields.hash64(Pack.longToBigEndian(new long[] {ownerId, bindHash, keyVersion})));
    this.subscriptions = subscriptions;
    this.ownerId = ownerId;
    this.bindHash = bindHash;
    this.keyVersion = keyVersion;
    this.signatureKey = signatureKey;
  }

  /** The owner addresses the zones that it knows from its own channel. */
  @Override
  public Channel getSender() {
    Device owner = subscriptions.findOwner(this);
    return owner == null ? this : owner;
  }

  /** Records that the owner sends nothing after {@code epoch}; returns whether that is new. */
  boolean endAfter(int epoch) {
    List<ReceiveChain> chains = getSession().getReceiveChains();
    boolean isNew = chains.stream().anyMatch(chain -> !chain.hasEnded());
    chains.forEach(chain -> chain.endAfter(epoch));
    return isNew;
  }

  @Override
  protected byte[] getSignatureKey() {
    return signatureKey;
  }

  @Override
  protected Outcome handlePacket(ReceiveWindow window, int index, Packet packet) {
    byte[] signature = packet.signature();
    if (packet.kind() != Packet.Kind.MESSAGE
        || signature == null
        || !Ed25519.verify(
            signatureKey,
            ListKey.computeDigest(packet, keyVersion, window.getEpoch(), index),
            signature)) {
      return Outcome.DEFERRED;
    }
    return subscriptions.deliver(this, packet);
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.LIST_SUBSCRIPTION;
  }

  @Override
  protected void encode(ByteBuffer output) {
    output.put((byte) VERSION).putLong(ownerId).putLong(bindHash).putLong(keyVersion);
    encodeChannel(output.put(signatureKey).putInt(startSequence).putLong(membershipPosition));
  }

  static Subscription decode(Subscriptions subscriptions, ByteBuffer input) {
    Fields.getVersion(input, VERSION);
    Subscription decoded =
        new Subscription(
            subscriptions,
            input.getLong(),
            input.getLong(),
            input.getLong(),
            Fields.getBytes(input, Ed25519.KEY_BYTES));
    decoded.startSequence = input.getInt();
    decoded.membershipPosition = input.getLong();
    decoded.decodeChannel(input);
    return decoded;
  }
}
