package org.driftpost.core.channel;

import java.util.Arrays;
import java.util.Objects;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.jspecify.annotations.Nullable;

/**
 * Stages what a notice says about other contacts as a {@link Referral}. It adds no channel and
 * changes no key before the owner confirms it.
 */
final class NoticeHandler implements PacketHandler {
  /** The most contacts that one contact can add to this node. */
  private static final int MAX_PER_INTRODUCER = 1000;

  private final ChannelStore store;
  private final Counters counters;
  private final Identity identity;
  private final Channels channels;
  private final Inbox inbox;
  private final Outbox outbox;
  private final MessageHandler messages;

  NoticeHandler(
      ChannelStore store,
      Counters counters,
      Identity identity,
      Channels channels,
      Inbox inbox,
      Outbox outbox,
      MessageHandler messages) {
    this.store = store;
    this.counters = counters;
    this.identity = identity;
    this.channels = channels;
    this.inbox = inbox;
    this.outbox = outbox;
    this.messages = messages;
  }

  /** A notice is deduplicated and acknowledged like a message. */
  @Override
  public Outcome handlePacket(ReceiveChain chain, Packet packet) {
    boolean isNew = inbox.find(chain.channel, packet.messageId) == null;
    if (isNew && !store.reserveSpace(2 * Envelope.MAX_BYTES)) {
      return Outcome.DEFERRED;
    }
    Outcome outcome = messages.handlePacket(chain, packet);
    if (isNew && outcome == Outcome.APPLIED && !applyNotice(chain.channel, packet.body)) {
      counters.add(Counter.PROTOCOL_ERRORS, 1);
    }
    return outcome;
  }

  /** Returns false if the notice is invalid. */
  private boolean applyNotice(Channel sender, byte[] body) {
    Notice notice = Notice.decode(body);
    Invitation invitation = notice == null ? null : notice.invitation();
    if (notice == null || (invitation != null && !isValid(invitation, notice.name()))) {
      return false;
    }
    Channel known = invitation == null ? null : findKnown(invitation.staticKey());
    if (known != null
        && !isUnconnectedIntroduction(known, sender, Objects.requireNonNull(invitation))) {
      return true;
    }
    Referral referral = new Referral(sender.id, invitation == null ? new byte[0] : body);
    Channel replaced = known != null ? known : findReplaced(sender, notice.replacedKeyHashes());
    if (replaced != null) {
      Referral pending = replaced.referral;
      // The owner must not confirm an offer other than the one shown.
      if (pending == null || !pending.hasIntroduction() || pending.introducerId() == sender.id) {
        replaced.referral = referral;
        outbox.withdrawEnvelopes(replaced);
        channels.markRekeyed(replaced);
        channels.save(replaced);
      }
    } else if (invitation != null && countIntroduced(sender) < MAX_PER_INTRODUCER) {
      Channel channel = channels.create(channels.selectUnusedName(notice.name()));
      channel.introducerId = sender.id;
      channel.introducerName = sender.name;
      channel.session.peerStaticKey = invitation.staticKey();
      channel.referral = referral;
      channels.save(channel);
      channels.markChanged(channel);
    }
    return true;
  }

  private boolean isValid(Invitation invitation, String name) {
    return ContactNames.isValid(name)
        && invitation.zone() != Zones.NONE
        && invitation.hasValidKey()
        && !Arrays.equals(identity.getPublicKey(), invitation.staticKey());
  }

  /** Returns the contact that has this device, or had it until it was replaced; or null. */
  private @Nullable Channel findKnown(byte[] staticKey) {
    long hash = Fields.hash64(staticKey);
    return channels.getAll().stream()
        .filter(
            channel ->
                Arrays.equals(channel.session.peerStaticKey, staticKey)
                    || Arrays.stream(channel.replacedKeyHashes)
                        .anyMatch(replaced -> replaced == hash))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code sender} repeats an introduction that the other side never took up. */
  private static boolean isUnconnectedIntroduction(
      Channel channel, Channel sender, Invitation invitation) {
    Session session = channel.session;
    return channel.introducerId == sender.id
        && Arrays.equals(session.peerStaticKey, invitation.staticKey())
        && (session.rootKey == null || session.findHandshake(ReceiveChain.Kind.INVITATION) != null);
  }

  /** Returns the contact whose latest device is among {@code keyHashes}, or null. */
  private @Nullable Channel findReplaced(Channel sender, long[] keyHashes) {
    if (keyHashes.length == 0) {
      return null;
    }
    for (Channel channel : channels.getAll()) {
      byte[] key = channel.session.peerStaticKey;
      if (!channel.equals(sender) && (key != null || channel.replacedKeyHashes.length > 0)) {
        long hash = key != null ? Fields.hash64(key) : channel.replacedKeyHashes[0];
        if (Arrays.stream(keyHashes).anyMatch(replaced -> replaced == hash)) {
          return channel;
        }
      }
    }
    return null;
  }

  private long countIntroduced(Channel introducer) {
    return channels.getAll().stream()
        .filter(channel -> channel.introducerId == introducer.id)
        .count();
  }
}
