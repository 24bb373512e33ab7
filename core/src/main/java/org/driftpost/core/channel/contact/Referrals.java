package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.LossCheck;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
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
public record Referrals(ChannelContext context, ContactDevices devices, PairHandshakes pairs)
    implements ChannelService {
  /** The most contacts, and reports of unknown devices, that one contact can add to this node. */
  private static final int MAX_PER_INTRODUCER = 1000;

  /** Returns false if the notice is invalid. */
  boolean applyNotice(Channel sender, byte[] body) {
    if (LossCheck.isInvitationUse(body)) {
      applyInvitationUse(sender, body);
      return true;
    }
    Notice decoded = Notice.decode(body);
    Invitation invitation = decoded == null ? null : decoded.invitation();
    if (decoded == null || (invitation != null && !isValid(invitation, decoded.name()))) {
      return false;
    }
    Notice notice =
        invitation == null ? decoded : new ReusedDevices(context).removeKeysOfOtherPeople(decoded);
    // An offer that the owner has not seen is no repeat of what the owner has declined.
    boolean isRepeat =
        notice.isRepeat()
            && (invitation == null || channels().reports.isOfferDeclined(invitation.staticKey()));
    LongPredicate isDeclinedKey =
        hash -> isRepeat && channels().reports.isDeclinedSince(hash, notice.issuedSeconds());
    Arrays.stream(notice.replacedKeyHashes())
        .limit(Notice.MAX_REPLACED_KEYS)
        .filter(hash -> invitation == null || hash != Fields.hash64(invitation.staticKey()))
        .filter(hash -> !isDeclinedKey.test(hash))
        .forEach(hash -> applyReport(sender, hash));
    boolean isDeclined = Arrays.stream(notice.replacedKeyHashes()).anyMatch(isDeclinedKey);
    if (invitation != null && !isDeclined) {
      applyIntroduction(sender, notice, invitation);
    }
    return true;
  }

  /** Converts each report that release 0.3.0 stored in place of a contact's referral. */
  void migrateReports() {
    for (Channel channel : new ArrayList<>(channels().getAll())) {
      Referral report = channel.group == null ? channel.referral : null;
      if (report == null || report.hasIntroduction()) {
        continue;
      }
      store().commitIfStagingIsFull();
      if (!store().reserveSpace(0)) {
        return;
      }
      if (channel.session.peerStaticKey != null) {
        devices.reportDevice(Fields.hash64(channel.session.peerStaticKey), report.introducerId());
      }
      if (channel.isIntroduced()) {
        // The report has overwritten its introduction. A team offers the contact again.
        channels().remove(channel, null, null);
      } else {
        channel.setReferral(null);
        devices.holdContact(channel);
      }
    }
  }

  /** Offers the device of {@code sender} for the invitation that a restore has reopened, if any. */
  private void applyInvitationUse(Channel sender, byte[] body) {
    byte[] key = sender.session.peerStaticKey;
    int zone = Zones.getHome(sender.zones.peer);
    for (Channel contact : channels().listContacts()) {
      byte[] secret = contact.session.invitationSecret;
      if (key != null
          && zone != Zones.NONE
          && secret != null
          && ContactManager.hasInvitation(contact)
          && contact.session.recovery.isUnconfirmed()
          && Arrays.equals(
              body, LossCheck.createInvitationUse(Invitation.createHolderKeyChain(secret)))) {
        devices.offerKnownDevice(contact, 0, key, zone);
      }
    }
  }

  private void applyReport(Channel sender, long keyHash) {
    byte[] senderKey = sender.session.peerStaticKey;
    if ((senderKey == null || Fields.hash64(senderKey) != keyHash)
        && (channels().reports.countReports(sender.id) < MAX_PER_INTRODUCER
            || new DeviceIndex(channels()).find(keyHash) != null)) {
      devices.reportDevice(keyHash, sender.id);
    }
  }

  private void applyIntroduction(Channel sender, Notice notice, Invitation invitation) {
    byte[] key = invitation.staticKey();
    Channel known = new DeviceIndex(channels()).find(key);
    Channel replaced = findReplaced(sender, new ReusedDevices(context).listSubjectKeys(notice));
    if (known != null && replaced != null && mayOfferContact(sender, replaced, known, key)) {
      offerDevice(sender, replaced, notice, invitation);
    }
    Channel subject = known != null ? known : replaced;
    if (subject == null
        || (known == null && subject.isIntroduced() && subject.introducerId != sender.id)) {
      addIntroduced(sender, sender.id, notice);
    } else if (subject.removed) {
      devices.updateBlock(subject, sender.id, key, invitation.zone(), notice.name());
    } else if (subject.session.state == Session.State.REJECTED && subject.hasDevice(key)) {
      // Another holder used that device's invitation, so the contact has never had a channel.
      devices.resetSession(subject);
      subject.session.setPeerStaticKey(key);
      subject.setIntroducer(sender.id, sender.name);
      subject.setReferral(new Referral(sender.id, notice.encode()));
      devices.holdContact(subject);
    } else if (known != null && !(known.isIntroduced() && known.hasDevice(key))) {
      repeatIntroduction(known, invitation);
    } else if (known != null || mayOffer(sender, subject, key)) {
      byte[] previousKey = subject.session.peerStaticKey;
      if (known == null && subject.isIntroduced() && previousKey != null) {
        ContactDevices.addReplacedKey(subject, previousKey);
        subject.session.setPeerStaticKey(key);
      }
      offerDevice(sender, subject, notice, invitation);
    }
  }

  private void offerDevice(Channel sender, Channel subject, Notice notice, Invitation invitation) {
    subject.setReferral(new Referral(sender.id, encodeOffer(notice, invitation, subject.referral)));
    devices.holdContact(subject);
  }

  /**
   * Returns whether the device of {@code known} may be offered, whose acceptance merges the two.
   */
  private boolean mayOfferContact(Channel sender, Channel replaced, Channel known, byte[] key) {
    return known.hasDevice(key)
        && !known.equals(sender)
        && !replaced.removed
        && !replaced.isIntroduced()
        && !replaced.hasDevice(key)
        && mayOffer(sender, replaced, key);
  }

  /** The owner must not confirm an offer other than the one shown, or a reported device. */
  private boolean mayOffer(Channel sender, Channel subject, byte[] key) {
    return (findInvitation(subject) == null || getIntroducerId(subject) == sender.id)
        && channels().reports.findReporterId(key) == 0;
  }

  /** Returns a saved contact that {@code sourceId} offers; null at the introducer's limit. */
  @Nullable Channel addIntroduced(Channel introducer, long sourceId, Notice introduction) {
    Referral referral = new Referral(sourceId, introduction.encode());
    Channel channel = createPending(introducer, introduction.name(), referral);
    if (channel != null) {
      channel.session.setPeerStaticKey(
          Objects.requireNonNull(introduction.invitation()).staticKey());
      channels().save(channel);
      channels().markChanged(channel);
    }
    return channel;
  }

  /** The same for a group, whose first member is the contact who offers it. */
  @Nullable Channel addGroup(Channel introducer, String name, Group group) {
    Channel channel = createPending(introducer, name, new Referral(introducer.id, new byte[0]));
    if (channel != null) {
      channel.setGroup(group);
      group.addMember(introducer.id);
      groups().add(channel);
      channels().save(channel);
      channels().markChanged(channel);
    }
    return channel;
  }

  /**
   * Applies what {@code sender} has shown. A group that the owner has left needs a new acceptance.
   */
  void setMembership(
      Channel channel, Contact.Membership membership, Channel sender, String defaultName) {
    Group group = channel.getGroup();
    if (membership == group.membership) {
      return;
    }
    if (group.membership == Contact.Membership.LEFT) {
      if (channel.removed) {
        channels().reinstate(channel, defaultName);
      }
      channel.setIntroducer(sender.id, sender.name);
      channel.setReferral(new Referral(sender.id, new byte[0]));
      group.rejoinPending = true;
    }
    if (channel.isTeam() && membership == Contact.Membership.ACTIVE) {
      // This node got no entries while it was outside the team, and may have erased the roster.
      GroupMember member = group.findOrAddMember(sender.id);
      member.setActive(member.isActive() || member.getEntry() == null);
      member.addDueItem(GroupNotices.INVENTORY);
    }
    group.membership = membership;
    channels().save(channel);
    channels().markRekeyed(channel);
  }

  /** Returns the contact that made the pending offer, itself or by offering a team. */
  static long getIntroducerId(Channel channel) {
    return channel.referral == null || channel.isIntroduced()
        ? channel.introducerId
        : channel.referral.introducerId();
  }

  /** Returns the invitation in the contact's pending introduction or replacement, or null. */
  static @Nullable Invitation findInvitation(Channel channel) {
    Notice notice =
        channel.referral == null ? null : Notice.decode(channel.referral.introduction());
    return notice == null ? null : notice.invitation();
  }

  private @Nullable Channel createPending(Channel introducer, String name, Referral referral) {
    long introducedCount =
        channels().getAll().stream().filter(other -> other.introducerId == introducer.id).count();
    if (introducedCount >= MAX_PER_INTRODUCER) {
      return null;
    }
    Channel channel = channels().create(channels().selectUnusedName(name));
    channel.setIntroducer(introducer.id, introducer.name);
    channel.setReferral(referral);
    return channel;
  }

  /** The owner has accepted this device, which never took up the earlier introduction. */
  private void repeatIntroduction(Channel channel, Invitation invitation) {
    Session session = channel.session;
    if (channel.hasDevice(invitation.staticKey())
        && channel.introducerId != 0
        && channel.isOpen()
        && (session.rootKey == null
            || session.findHandshake(ReceiveChain.Kind.INVITATION) != null)) {
      pairs.connect(channel, invitation.staticKey(), invitation.zone());
      channels().save(channel);
    }
  }

  /** Of two introductions, the other side may accept either, so neither secret serves. */
  private byte[] encodeOffer(Notice notice, Invitation offered, @Nullable Referral pending) {
    Invitation invitation = offered;
    if (pending != null && pending.hasIntroduction()) {
      invitation = pairs.createInvitation(invitation.staticKey(), invitation.zone());
    }
    return new Notice(notice.type(), invitation, notice.name(), notice.replacedKeyHashes())
        .encode();
  }

  private boolean isValid(Invitation invitation, String name) {
    return ContactNames.isValid(name)
        && invitation.zone() != Zones.NONE
        && Invitation.isValidKey(invitation.staticKey())
        && !Arrays.equals(identity().getPublicKey(), invitation.staticKey());
  }

  /** Returns the contact, also a blocked one, whose latest device is among {@code keyHashes}. */
  private @Nullable Channel findReplaced(Channel sender, long[] keyHashes) {
    if (keyHashes.length == 0) {
      return null;
    }
    for (Channel channel : channels().listContacts()) {
      byte[] key = channel.session.peerStaticKey;
      if (!channel.equals(sender) && (key != null || channel.replacedKeyHashes.length > 0)) {
        long hash = key != null ? Fields.hash64(key) : channel.replacedKeyHashes[0];
        if (Arrays.stream(keyHashes).anyMatch(replaced -> replaced == hash)) {
          return channel;
        }
      }
    }
    DeviceIndex index = new DeviceIndex(channels());
    return Arrays.stream(keyHashes)
        .mapToObj(index::find)
        .filter(channel -> channel != null && channel.removed)
        .findFirst()
        .orElse(null);
  }
}
