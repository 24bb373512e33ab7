package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.ResetId;

/** Brings the channel records of releases 0.1.0 (version 1) and 0.2.0 (version 2) up to date. */
final class ChannelMigration {
  /** Set in the stream count of version 2 if a time follows each stream. */
  private static final int HAS_TIMES = 0x80;

  private ChannelMigration() {}

  /**
   * Derives the state that a version 1 record implies. Addresses have a new derivation, so their
   * counts restart, and pending handshakes are sealed again.
   */
  static void migrateVersion1(Session session, boolean invitationRestored) {
    if (session.sendChain == null) {
      session.state = session.rootKey == null ? Session.State.INVITED : Session.State.STALE;
      session.handshakes.removeIf(handshake -> handshake.kind != ReceiveChain.Kind.INVITATION);
    } else {
      boolean isFinal = (session.id & 1) != 0;
      boolean hasReply = session.findHandshake(ReceiveChain.Kind.REPLY) != null;
      session.state =
          !isFinal
              ? Session.State.INITIATED
              : hasReply ? Session.State.ANSWERED : Session.State.ESTABLISHED;
      session.sendChain.counts.clear();
    }
    session.id &= ~1L;
    if (invitationRestored && session.rootKey == null) {
      session.recovery.startGeneration(0);
    }
    session.receiveChains.forEach(chain -> chain.windows.clear());
    for (PendingHandshake handshake : session.handshakes) {
      handshake.chain.counts.clear();
      handshake.dueSeconds = 0;
    }
  }

  /** Replaces a pending recovery handshake by a reset, and frees the addresses that it retired. */
  static void migrateRecovery(Session session) {
    session.recoverySendChain = null;
    ReceiveChain chain = session.findReceiveChain(ReceiveChain.Kind.RECOVERY, 0);
    if (chain != null) {
      chain.windows.clear();
    }
    if (session.findHandshake(ReceiveChain.Kind.RECOVERY) != null) {
      session.enter(Session.State.STALE);
    }
  }

  /**
   * The random instance numbers of release 0.2.0 become generations below all later ones. The
   * contact's reset asks the owner again for a decision that was pending.
   */
  static void decodeInstances(Recovery recovery, ByteBuffer input) {
    long[] fields = new long[8];
    Arrays.setAll(fields, index -> Fields.getLongVarint(input));
    recovery.ownId = new ResetId((int) fields[0], 0);
    recovery.staleUntilSeconds = fields[1];
    recovery.peerInstance = (int) fields[3];
    recovery.peerId = new ResetId(recovery.peerInstance, 0);
    recovery.peerRestoreSeconds = fields[4];
    recovery.peerRestoreNoticeSeconds = fields[5];
    input.getLong();
    Fields.getIntList(input);
  }

  /** Release 0.2.0 forgot gaps when it deleted messages, so none of its keys is complete. */
  static void decodeOrder(ReceiveOrder order, ByteBuffer input) {
    int header = Fields.getUnsignedByte(input);
    order.streams.clear();
    for (int remaining = header & ~HAS_TIMES; remaining > 0; remaining--) {
      ReceiveOrder.Stream stream = ReceiveOrder.Stream.decode(input);
      order.streams.add(stream);
      order.firstCompleteKey = stream.getKey(stream.lastSequence()) + 1;
      if ((header & HAS_TIMES) != 0) {
        Fields.getVarint(input);
      }
    }
    for (int remaining = Fields.getUnsignedByte(input); remaining > 0; remaining--) {
      order.missing.put(ReceiveOrder.decodeKey(input), ReceiveOrder.decodeKey(input));
    }
  }
}
