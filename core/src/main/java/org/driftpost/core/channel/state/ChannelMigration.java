package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.Fields;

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
      session.loadState(session.rootKey == null ? Session.State.INVITED : Session.State.STALE);
      session.handshakes.removeIf(handshake -> handshake.kind != ReceiveChain.Kind.INVITATION);
    } else {
      boolean isFinal = (session.id & 1) != 0;
      boolean hasReply = session.findHandshake(ReceiveChain.Kind.REPLY) != null;
      session.loadState(
          !isFinal
              ? Session.State.INITIATED
              : hasReply ? Session.State.ANSWERED : Session.State.ESTABLISHED);
      session.sendChain.clearCounts();
    }
    session.id &= ~1L;
    if (invitationRestored && session.rootKey == null) {
      session.recovery.startGeneration(0);
    }
    session.receiveChains.forEach(ReceiveChain::clearWindows);
    for (PendingHandshake handshake : session.handshakes) {
      handshake.chain.clearCounts();
      handshake.dueSeconds = 0;
    }
  }

  /** Replaces a pending recovery handshake by a reset, and frees the addresses that it retired. */
  static void migrateRecovery(Session session) {
    session.recoverySendChain = null;
    ReceiveChain chain = session.findReceiveChain(ReceiveChain.Kind.RECOVERY, 0);
    if (chain != null) {
      chain.clearWindows();
    }
    if (session.findHandshake(ReceiveChain.Kind.RECOVERY) != null) {
      session.enter(Session.State.STALE);
    }
  }

  /** The contact's reset asks the owner again for a decision that was pending. */
  static void decodeInstances(Recovery recovery, ByteBuffer input) {
    long[] fields = new long[8];
    Arrays.setAll(fields, index -> Fields.getLongVarint(input));
    recovery.loadInstances((int) fields[0], fields[1], (int) fields[3], fields[4], fields[5]);
    input.getLong();
    Fields.getIntList(input);
  }

  static void decodeOrder(ReceiveOrder order, ByteBuffer input) {
    int header = Fields.getUnsignedByte(input);
    long[] streams = new long[3 * (header & ~HAS_TIMES)];
    for (int index = 0; index < streams.length; index++) {
      streams[index] = Fields.getVarint(input);
      if (index % 3 == 2 && (header & HAS_TIMES) != 0) {
        Fields.getVarint(input);
      }
    }
    long[] missing = new long[2 * Fields.getUnsignedByte(input)];
    Arrays.setAll(
        missing, index -> (long) Fields.getVarint(input) << Integer.SIZE | Fields.getVarint(input));
    order.loadVersion2(streams, missing);
  }
}
