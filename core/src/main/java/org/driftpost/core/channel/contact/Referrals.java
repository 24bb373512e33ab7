package org.driftpost.core.channel.contact;

import java.util.Arrays;
import java.util.Objects;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.mailbox.Outbox;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.Referral;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Notice;
import org.driftpost.core.channel.wire.Zones;
import org.jspecify.annotations.Nullable;

/**
 * Stages what a notice says about other contacts as a {@link Referral}. It adds no channel and
 * changes no key before the owner confirms it.
 */
public final class Referrals {
  /** The most contacts that one contact can add to this node. */
  private static final int MAX_PER_INTRODUCER = 1000;

  private final Identity identity;
  private final Channels channels;

  private final Outbox outbox;

  public Referrals(Identity identity, Channels channels, Outbox outbox) {

    this.identity = identity;
    this.channels = channels;

    this.outbox = outbox;
  }

  /** Returns false if the notice is invalid. */
  boolean applyNotice(Channel sender, byte[] body) {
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
    } else if (invitation != null) {
      Channel channel = addPending(sender, notice.name(), body);
      if (channel != null) {
        channel.session.peerStaticKey = invitation.staticKey();
        channels.save(channel);
        channels.markChanged(channel);
      }
    }
    return true;
  }

  /** Returns a contact that awaits acceptance once it is saved; null at the introducer's limit. */
  @Nullable Channel addPending(Channel introducer, String name, byte[] introduction) {
    if (countIntroduced(introducer) >= MAX_PER_INTRODUCER) {
      return null;
    }
    Channel channel = channels.create(channels.selectUnusedName(name));
    channel.introducerId = introducer.id;
    channel.introducerName = introducer.name;
    channel.referral = new Referral(introducer.id, introduction);
    return channel;
  }

  private boolean isValid(Invitation invitation, String name) {
    return ContactNames.isValid(name)
        && invitation.zone() != Zones.NONE
        && invitation.hasValidKey()
        && !Arrays.equals(identity.getPublicKey(), invitation.staticKey());
  }

  /** Returns the contact that has this device, or had it until it was replaced; or null. */
  @Nullable Channel findKnown(byte[] staticKey) {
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
