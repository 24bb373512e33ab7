package org.driftpost.core.channel.contact;

import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Contact.State;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.SentMessage.Recipient;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.GroupProgress;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.Referral;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.StaticKeys;
import org.driftpost.core.channel.wire.Epochs;
import org.jspecify.annotations.Nullable;

/** Describes channels as the owner sees them. */
public record ContactViews(ChannelContext context) implements ChannelService {
  static final int UNANSWERED_SECONDS = 7 * Epochs.EPOCH_SECONDS;

  List<Contact> describeAll(Collection<Channel> selected) {
    List<Contact> contacts = new ArrayList<>();
    selected.forEach(channel -> contacts.add(describe(channel)));
    contacts.sort(Comparator.comparing(Contact::name));
    return contacts;
  }

  Contact describe(Channel channel) {
    long reporterId = getReporterId(channel);
    return new Contact(
        channel.id,
        channel.name,
        getState(channel),
        StaticKeys.formatSafetyNumber(channel.session, identity()),
        channel.introducerName.isEmpty()
            ? null
            : findName(channel.introducerId, channel.introducerName),
        channel.introducerId,
        findProblem(channel),
        reporterId == 0 ? null : findName(reporterId, ""),
        channel.session.recovery.peerRestoreNoticeSeconds,
        channel.receiveOrder.countMissing(0, Long.MAX_VALUE),
        ContactManager.hasInvitation(channel),
        ContactDevices.listReplacedKeys(channel).length > 0 && !channel.removed,
        channel.group == null ? null : describeGroup(channel.group));
  }

  /** Returns the latest revision among the channels from which {@link #describe} takes values. */
  long getRevision(Channel channel) {
    long revision = Math.max(channel.revision, findRevision(channel.introducerId));
    revision = Math.max(revision, findRevision(getReporterId(channel)));
    if (channel.group != null) {
      for (GroupMember member : channel.group.members) {
        revision = Math.max(revision, findRevision(member.contactId));
      }
    }
    return revision;
  }

  private long findRevision(long contactId) {
    Channel channel = channels().find(contactId);
    return channel == null ? 0 : channel.revision;
  }

  /** A team's roster is its creator's word. */
  private long getReporterId(Channel channel) {
    long sourceId = getReplacementSourceId(channel);
    Channel source = channels().find(sourceId);
    Group team = source != null && source.isTeam() ? source.getGroup() : null;
    GroupMember creator = team == null ? null : team.findMember(team::isCreator);
    return creator != null && channels().find(creator.contactId) != null
        ? creator.contactId
        : sourceId;
  }

  private static long getReplacementSourceId(Channel channel) {
    Referral replacement = channel.isIntroduced() || channel.removed ? null : channel.referral;
    DeviceRestriction unconfirmed =
        channel.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED) ? channel.restriction : null;
    return replacement != null
        ? replacement.introducerId()
        : channel.reporterId != 0
            ? channel.reporterId
            : unconfirmed != null ? unconfirmed.sourceId() : 0;
  }

  private Contact.Group describeGroup(Group group) {
    List<Long> memberIds = new ArrayList<>();
    for (GroupMember member : group.members) {
      Channel contact = channels().find(member.contactId);
      if (group.isActive() && member.isCurrent() && contact != null && !contact.removed) {
        memberIds.add(contact.id);
      }
    }
    return new Contact.Group(group.announceOnly, group.isOwned(), memberIds, group.membership);
  }

  /** Leaves out a block that the owner has overridden by inviting the device again. */
  List<Contact> listBlocked() {
    DeviceIndex devices = new DeviceIndex(channels());
    List<Channel> blocked = new ArrayList<>(channels().getRemoved());
    blocked.removeIf(channel -> !ContactManager.canUnblock(channel, devices));
    return describeAll(blocked);
  }

  /** Returns the contacts that {@code introducerId} introduced, directly or through others. */
  List<Contact> listIntroduced(long introducerId) {
    Set<Channel> introduced = new HashSet<>();
    LongHashSet introducerIds = LongHashSet.from(introducerId);
    for (int previousCount = -1; previousCount < introduced.size(); ) {
      previousCount = introduced.size();
      for (Channel channel : channels().getAll()) {
        if (introducerIds.contains(channel.introducerId) && introducerIds.add(channel.id)) {
          introduced.add(channel);
        }
      }
    }
    return describeAll(introduced);
  }

  /** Returns the members' states of a message, or the one of a direct message. */
  List<Recipient> listRecipients(OutboxEntry entry) {
    SentMessage.State state = entry.getState(clock().getWallSeconds());
    Group group = entry.channel.group;
    List<Recipient> recipients = new ArrayList<>();
    if (entry.progress == null || group == null) {
      boolean isLost =
          state == SentMessage.State.DELIVERED && entry.hasAnyFlag(OutboxEntry.REFUSED);
      recipients.add(new Recipient(entry.channel.id, entry.channel.name, state, isLost));
      return recipients;
    }

    GroupProgress progress = entry.progress;
    int[] indexes =
        Stream.of(
                progress.listRecipients(),
                progress.listDropped(),
                outbox().listMissedMembers(entry))
            .flatMapToInt(Arrays::stream)
            .distinct()
            .sorted()
            .toArray();
    for (int index : indexes) {
      long contactId = index < group.members.size() ? group.members.get(index).contactId : 0;
      Channel contact = channels().findContact(contactId);
      recipients.add(
          new Recipient(
              contact == null ? contactId : contact.id,
              contact == null ? "" : contact.name,
              progress.getState(index, state),
              progress.isDelivered(index) && !progress.isHeld(index)));
    }
    return recipients;
  }

  private String findName(long contactId, String fallbackName) {
    Channel channel = channels().find(contactId);
    return channel == null || channel.name.isEmpty() ? fallbackName : channel.name;
  }

  private static State getState(Channel channel) {
    return switch (channel.session.state) {
      case NONE ->
          channel.removed
              ? State.REMOVED
              : channel.referral != null ? State.INTRODUCED : State.ESTABLISHED;
      case INVITED -> State.INVITED;
      case ANSWERED, ESTABLISHED -> State.ESTABLISHED;
      case INITIATED, STALE, SUPERSEDED, REJECTED -> State.CONNECTING;
    };
  }

  private Contact.@Nullable Problem findProblem(Channel channel) {
    Session session = channel.session;
    if (channel.isReplacementPending()
        && (channel.isIntroduced() || Referrals.findInvitation(channel) == null)) {
      return Contact.Problem.REPLACEMENT_REPORTED;
    }
    if (channel.isReplacementPending()
        || channel.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED)) {
      // Without a source, the device itself has stated its key to a restored inviter.
      return getReplacementSourceId(channel) == 0
          ? Contact.Problem.RECONNECT_REQUESTED
          : Contact.Problem.REPLACEMENT_OFFERED;
    }
    if (channel.hasRestriction(DeviceRestriction.Kind.RECONNECT_REQUESTED)) {
      return Contact.Problem.RECONNECT_REQUESTED;
    }
    if (session.isStopped()) {
      return session.state == Session.State.SUPERSEDED
          ? Contact.Problem.SUPERSEDED
          : Contact.Problem.INVITATION_USED;
    }
    if (session.recovery.awaitsDecision) {
      return Contact.Problem.RESTORE_UNCONFIRMED;
    }
    return channel.isUnansweredSince(clock().getEstimatedSeconds() - UNANSWERED_SECONDS)
        ? Contact.Problem.UNANSWERED
        : null;
  }
}
