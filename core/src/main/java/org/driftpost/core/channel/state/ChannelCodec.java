package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;

/** The body of a {@code CHANNEL} record. Later versions extend version 1 at its end. */
final class ChannelCodec {
  private static final int VERSION = 4;

  /** Version 1 has any value there. */
  private static final int VERSION_1_RESERVED_BYTES = 4;

  private static final int FIRST_INITIATOR = 1;
  private static final int REPLY_PENDING = 2;
  private static final int HAS_SEND_CHAIN = 4;
  private static final int VERSION_1_INVITATION_RESTORED = 8;
  private static final int HAS_RECOVERY_SEND_CHAIN = 16;
  private static final int REMOVED = 32;
  private static final int HAS_REFERRAL = 64;
  private static final int CROSSED = 128;

  private ChannelCodec() {}

  static void encode(Channel channel, ByteBuffer output) {
    Session session = channel.session;

    output.put((byte) VERSION).putLong(channel.id);
    Fields.putString(output, channel.name);
    Fields.putString(output, channel.introducerName);
    output.put(
        (byte)
            ((session.firstInitiator ? FIRST_INITIATOR : 0)
                | (channel.replyPending ? REPLY_PENDING : 0)
                | (session.recoverySendChain != null ? HAS_RECOVERY_SEND_CHAIN : 0)
                | (session.sendChain != null ? HAS_SEND_CHAIN : 0)
                | (channel.removed ? REMOVED : 0)
                | (channel.crossed ? CROSSED : 0)
                | (channel.referral != null ? HAS_REFERRAL : 0)));
    Fields.putOptional(output, session.staticPrivateKey);
    Fields.putOptional(output, session.peerStaticKey);
    Fields.putOptional(output, session.invitationSecret);
    Fields.putOptional(output, session.rootKey);
    output.putLong(session.acceptedInvitationHash);
    channel.zones.encode(output);
    output.putInt((int) channel.receiptDueSeconds);
    output.putInt(channel.delaySeconds).putFloat(channel.envelopeRate);
    if (session.sendChain != null) {
      session.sendChain.encode(output.putLong(session.id));
    }
    output.put((byte) session.receiveChains.size());
    session.receiveChains.forEach(chain -> chain.encode(output));
    output.put((byte) session.handshakes.size());
    session.handshakes.forEach(handshake -> handshake.encode(output));
    if (session.recoverySendChain != null) {
      session.recoverySendChain.encode(output);
    }
    encodeExtension(channel, output);
  }

  static Channel decode(ByteBuffer input) {
    int version = Fields.getVersion(input, VERSION);
    Channel channel = new Channel(input.getLong(), Fields.getString(input));
    Session session = channel.session;
    session.loaded = true;
    channel.introducerName = Fields.getString(input);
    int flags = input.get();
    session.firstInitiator = (flags & FIRST_INITIATOR) != 0;

    channel.replyPending = (flags & REPLY_PENDING) != 0;
    channel.removed = (flags & REMOVED) != 0;
    channel.crossed = (flags & CROSSED) != 0;
    session.staticPrivateKey = Fields.getOptional(input);
    session.peerStaticKey = Fields.getOptional(input);
    session.invitationSecret = Fields.getOptional(input);
    session.rootKey = Fields.getOptional(input);
    session.acceptedInvitationHash = input.getLong();
    Fields.getBytes(input, version == 1 ? VERSION_1_RESERVED_BYTES : 0);
    channel.zones.decode(input);
    channel.receiptDueSeconds = Fields.getSeconds(input);
    channel.delaySeconds = input.getInt();
    channel.envelopeRate = input.getFloat();
    decodeChains(session, input, flags, version);
    if (version == 1) {
      ChannelMigration.migrateVersion1(session, (flags & VERSION_1_INVITATION_RESTORED) != 0);
      channel.needsMigration = true;
    } else {
      decodeExtension(channel, input, flags, version);
    }
    if (version < 3) {
      ChannelMigration.migrateRecovery(session);
    }
    return channel;
  }

  private static void decodeChains(Session session, ByteBuffer input, int flags, int version) {
    if ((flags & HAS_SEND_CHAIN) != 0) {
      session.id = input.getLong();
      session.sendChain = SendChain.decode(input);
    }
    for (int remaining = input.get(); remaining > 0; remaining--) {
      session.receiveChains.add(ReceiveChain.decode(input, session.channel, version));
    }
    for (int remaining = input.get(); remaining > 0; remaining--) {
      session.handshakes.add(PendingHandshake.decode(input, version));
    }
    if ((flags & HAS_RECOVERY_SEND_CHAIN) != 0) {
      session.recoverySendChain = SendChain.decode(input);
    }
    PendingHandshake recovery = session.findHandshake(ReceiveChain.Kind.RECOVERY);
    if (recovery != null) {
      session.recoverySendChain = recovery.chain;
    }
  }

  private static void encodeExtension(Channel channel, ByteBuffer output) {
    channel.session.encodeExtension(output);
    channel.sendOrder.encode(output);
    channel.receiveOrder.encode(output);
    Fields.putIntList(output, channel.zones.formerSpaces);
    if (!channel.introducerName.isEmpty()) {
      output.putLong(channel.introducerId);
    }
    if (channel.referral != null) {
      Fields.putVariable(
          output.putLong(channel.referral.introducerId()), channel.referral.introduction());
    }
    Fields.putLongList(output, channel.replacedKeyHashes);
    Fields.putIntList(output, channel.pendingRefusals);
    output.putInt((int) channel.unansweredSinceSeconds);
    DeviceRestriction.encode(channel.restriction, output);
    Fields.putLongList(output, channel.receiveOrder.cancelledKeys);
    Fields.putVarints(output, channel.sendOrder.sessionStream);
    channel.zones.encodeExtension(output);
    Fields.putVarints(output, channel.primaryId);
    Fields.putLongList(output, channel.abandonedSessionIds);
    Fields.putVarint(output, channel.formerNames.size());
    channel.formerNames.forEach(name -> Fields.putString(output, name));
    channel.deviceHistory.encode(output);
    Fields.putVarints(output, channel.formerBlockRestoreSeconds);
    Fields.putLongList(output, channel.futureProbeHashes);
    Fields.putIntList(output, channel.sentRefusals);
    Fields.putVarints(output, channel.refusalSentSeconds);
  }

  private static void decodeExtension(Channel channel, ByteBuffer input, int flags, int version) {
    channel.session.decodeExtension(input, version);
    channel.sendOrder.decode(input);
    if (version == 2) {
      ChannelMigration.decodeOrder(channel.receiveOrder, input);
    } else {
      channel.receiveOrder.decode(input, version);
      channel.zones.formerSpaces = Fields.getIntList(input);
    }
    if (!channel.introducerName.isEmpty()) {
      channel.introducerId = input.getLong();
    }
    if ((flags & HAS_REFERRAL) != 0) {
      channel.referral = new Referral(input.getLong(), Fields.getVariable(input));
    }
    channel.replacedKeyHashes = Fields.getLongList(input);
    channel.pendingRefusals = Fields.getIntList(input);
    channel.unansweredSinceSeconds = Fields.getSeconds(input);
    if (version > 2) {
      channel.restriction = DeviceRestriction.decode(input);
      channel.receiveOrder.cancelledKeys = Fields.getLongList(input);
    }
    channel.sendOrder.sessionStream =
        version > 3 ? Fields.getLongVarint(input) : channel.sendOrder.baseStream;
    if (version > 3) {
      channel.zones.decodeExtension(input);
      channel.primaryId = Fields.getLongVarint(input);
      channel.abandonedSessionIds = Fields.getLongList(input);
      for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
        channel.formerNames.add(Fields.getString(input));
      }
      channel.deviceHistory.decode(input);
      channel.formerBlockRestoreSeconds = Fields.getLongVarint(input);
      channel.futureProbeHashes = Fields.getLongList(input);
      channel.setSentRefusals(Fields.getIntList(input), Fields.getLongVarint(input));
    } else {
      channel.zones.migrateFormerZones();
    }
  }
}
