package org.driftpost.core.channel.protocol;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntHashSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.mailbox.Outbox;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Origin;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.envelope.Envelope;

/**
 * Finds the delivered messages that a restored contact's backup lacks. The author lists them in a
 * query, and the contact reports those of which it has no record. Every method only stages.
 */
public record LossCheck(ChannelContext context, Transmitter transmitter) implements ChannelService {
  private static final byte QUERY = 8;
  private static final byte REPORT = 9;
  private static final byte QUERY_REQUEST = 10;
  private static final byte INVITATION_USE = 11;

  /** The low 32 bits of a message's first ID, and of the ID of its latest send. */
  private static final int ITEM_BYTES = 2 * Integer.BYTES;

  private static final int MAX_NOTICE_ITEM_COUNT = (Messenger.MAX_MESSAGE_BYTES - 1) / ITEM_BYTES;

  /** Bounds the airtime that one restore costs each contact. */
  private static final int MAX_MESSAGE_COUNT = 1000;

  /** Asks {@code contact} about the newest messages that its present device has acknowledged. */
  void sendQueries(Channel contact) {
    sendQueries(contact, entry -> true);
  }

  /**
   * Asks about the messages whose receipts have followed the first query, perhaps from a lost disk.
   */
  public void runDueTasks() {
    outbox()
        .takeLateReceipts()
        .forEach(
            (contact, entries) -> {
              store().commitIfStagingIsFull();
              if (!contact.removed) {
                channels().runIsolated(contact, () -> sendQueries(contact, entries::contains));
              }
            });
  }

  private void sendQueries(Channel contact, Predicate<OutboxEntry> filter) {
    long oldestSeconds = clock().getWallSeconds() - Origin.MAX_RESEND_AGE_SECONDS;
    List<OutboxEntry> held =
        outbox()
            .entries
            .select(
                entry ->
                    filter.test(entry)
                        && entry.getWrittenSeconds() > oldestSeconds
                        && Outbox.isHeldBy(entry, contact));
    int firstIndex = Math.max(0, held.size() - MAX_MESSAGE_COUNT);
    for (int end = held.size(); end > firstIndex; end -= MAX_NOTICE_ITEM_COUNT) {
      ByteBuffer body = ByteBuffer.allocate(Messenger.MAX_MESSAGE_BYTES).put(QUERY);
      for (OutboxEntry entry :
          held.subList(Math.max(firstIndex, end - MAX_NOTICE_ITEM_COUNT), end)) {
        body.putInt((int) entry.getFirstId()).putInt((int) entry.messageId);
      }
      sendNotice(contact, Fields.toArray(body));
    }
  }

  /**
   * Follows each first handshake. It replaces the session that would have carried a reset, or the
   * queries that followed one, and the backup may not even hold {@code contact}.
   */
  public void requestQueries(Channel contact) {
    long restoreSeconds = identity().restoreSeconds;
    if (restoreSeconds != 0
        && restoreSeconds + Origin.MAX_RESEND_AGE_SECONDS > clock().getNowSeconds()) {
      sendNotice(
          contact,
          ByteBuffer.allocate(1 + Integer.BYTES)
              .put(QUERY_REQUEST)
              .putInt((int) restoreSeconds)
              .array());
    }
  }

  /** Returns whether {@code body} is a query, a request for one, or an answer to either. */
  public static boolean isLossNotice(byte[] body) {
    return body.length > 0 && body[0] >= QUERY && body[0] <= INVITATION_USE;
  }

  public static boolean isInvitationUse(byte[] body) {
    return body.length > 0 && body[0] == INVITATION_USE;
  }

  /** Returns the notice that its sender has used the invitation with {@code holderKeyChain}. */
  public static byte[] createInvitationUse(KeyChain holderKeyChain) {
    byte[] digest = Kdf.derive(holderKeyChain.deriveEpochKey(0), "driftpost invitation use");
    return ByteBuffer.allocate(1 + Long.BYTES)
        .put(INVITATION_USE)
        .put(digest, 0, Long.BYTES)
        .array();
  }

  /** Returns false if {@code body} is another kind of notice. */
  public boolean applyNotice(Channel sender, byte[] body) {
    ByteBuffer input = ByteBuffer.wrap(body);
    int code = input.hasRemaining() ? input.get() : 0;
    if (code == QUERY) {
      answerQuery(sender, input);
    } else if (code == QUERY_REQUEST && input.remaining() >= Integer.BYTES) {
      answerRequest(sender, Fields.getSeconds(input));
    }
    while (code == REPORT && input.remaining() >= Integer.BYTES) {
      outbox().handleLoss(sender, input.getInt());
    }
    return isLossNotice(body) && !isInvitationUse(body);
  }

  /** The owner is not told of a restore from before the first message in either direction. */
  private void answerRequest(Channel sender, long restoreSeconds) {
    long limitSeconds = restoreSeconds + Packet.MAX_LEAD_SECONDS;
    Predicate<OutboxEntry> isEarlier =
        entry -> entry.createdSeconds <= limitSeconds && Outbox.isHeldBy(entry, sender);
    if (!outbox().entries.select(isEarlier).isEmpty()
        || inbox()
            .hasEntry(
                entry ->
                    entry.deviceHash == sender.getDeviceHash()
                        && entry.createdSeconds <= restoreSeconds)) {
      sender.session.recovery.markPeerRestored(clock().getNowSeconds());
      channels().markChanged(sender);
    }
    sendQueries(sender);
    for (SendChain chain : sender.session.listHolderKeyChains()) {
      // The backup may hold the invitation, beside the contact that this session belongs to.
      sendNotice(sender, createInvitationUse(chain.keys));
    }
  }

  private void answerQuery(Channel author, ByteBuffer input) {
    IntHashSet knownIds = inbox().collectShortIds(author);
    ByteBuffer body = ByteBuffer.allocate(Messenger.MAX_MESSAGE_BYTES).put(REPORT);
    IntArrayList lostIds = new IntArrayList();
    while (input.remaining() >= ITEM_BYTES) {
      int firstId = input.getInt();
      int messageId = input.getInt();
      if (!knownIds.contains(firstId) && !knownIds.contains(messageId)) {
        body.putInt(messageId);
        lostIds.add(firstId);
      }
    }
    if (!lostIds.isEmpty() && store().reserveSpace(Messenger.MAX_MESSAGE_BYTES)) {
      inbox().lost.addBatch(author.getDeviceHash(), lostIds.toArray(), clock().getNowSeconds());
      sendNotice(author, Fields.toArray(body));
    }
  }

  /** It takes no space from the outbox's history, which is what it asks about. */
  private void sendNotice(Channel contact, byte[] body) {
    if (store().records.canStage(4 * Envelope.MAX_BYTES)
        && store().reserveSpace(4 * Envelope.MAX_BYTES)) {
      transmitter.submit(OutboxEntry.createNotice(contact), body, Envelope.MAX_TTL_SECONDS);
    }
  }
}
