package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.contact.Directory.Recipient;
import org.driftpost.core.channel.contact.Directory.Recipient.Standing;
import org.driftpost.core.channel.device.ZoneState;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.fact.Position;
import org.driftpost.core.channel.fact.RosterChange;
import org.jspecify.annotations.Nullable;

/**
 * Computes whom a group's message is for. That takes over 10 ms for a list of 4,000, so all
 * messages under the same facts share the result until a contact, a group or a fact changes.
 */
final class Recipients {
  /** Bounds the memory that a listing of messages with many different heads takes. */
  private static final int MAX_RESULT_COUNT = 32;

  private record Key(long groupId, GroupHead head) {}

  private final Map<Key, List<Recipient>> results = new HashMap<>(0);

  void discardResults() {
    results.clear();
  }

  List<Recipient> listRecipients(Roster roster, GroupHead head) {
    if (results.size() == MAX_RESULT_COUNT) {
      results.clear();
    }
    // A head's time matters only for the facts that follow it.
    boolean isLatest = head.log().position() >= roster.log().getLastPosition();
    return results.computeIfAbsent(
        new Key(roster.group().id, isLatest ? head.withoutTime() : head),
        key -> computeRecipients(roster, head));
  }

  private static List<Recipient> computeRecipients(Roster roster, GroupHead head) {
    List<Recipient> recipients = new ArrayList<>();
    for (Member member : roster.listMembers()) {
      Standing standing = getStanding(roster, head, member);
      if (standing != null) {
        recipients.add(createRecipient(roster, member, standing));
      }
    }
    return recipients;
  }

  static Recipient createRecipient(Roster roster, Member member, Standing standing) {
    Fact bind = member.findLatestBind();
    ContactRecord contact = roster.rules().findContact(member);
    return new Recipient(
        member.getSubject(),
        bind == null ? 0 : bind.getDeviceId(),
        contact == null ? 0 : contact.id,
        contact != null ? contact.name : bind != null ? bind.getProfile().name() : "",
        standing,
        standing != Standing.GONE && isReachable(roster, member));
  }

  static boolean isRecipient(Roster roster, GroupHead head, long deviceId) {
    return roster.log().listMembers(deviceId).stream()
        .anyMatch(
            member ->
                member.isActiveOn(deviceId)
                    && getStanding(roster, head, member) == Standing.PRESENT
                    && isReachable(roster, member));
  }

  private static boolean isReachable(Roster roster, Member member) {
    return member.getStatus() == Member.Status.ACTIVE && roster.isReachable(member);
  }

  /** Returns null if a message with {@code head} is not for the member. */
  private static @Nullable Standing getStanding(Roster roster, GroupHead head, Member member) {
    DeviceRules rules = roster.rules();
    Fact bind = member.findLatestBind();
    long deviceId = bind == null ? 0 : bind.getDeviceId();
    if (deviceId == rules.ownId()
        || (!roster.isConfirmed(member)
            && !(member.isProvisional() && head.log().position() == Position.PROVISIONAL))
        || isDuplicate(roster, head, member, deviceId)) {
      return null;
    }
    boolean wasUntrusted = head.untrustedSubjects().contains(member.getSubject());
    Standing standing = wasUntrusted ? Standing.MISSED : Standing.PRESENT;
    ContactRecord contact = rules.findContact(member);
    List<ContactRecord> users = bind == null ? new ArrayList<>() : rules.listUsers(bind);
    if (contact != null) {
      users.add(contact);
    }
    for (ContactRecord user : users) {
      if (user.unblockSerial > head.blockSerial()) {
        if (user.wasBlockedAt(head.blockSerial())) {
          return null;
        }
        standing = Standing.MISSED;
      }
    }
    boolean isPresent =
        roster.isPeer(member)
            && !(wasUntrusted && !roster.isTrusted(deviceId))
            && (bind == null || !rules.isBlocked(bind));
    if (!wasPresent(roster, head, member)) {
      Fact addition = isPresent ? findAdditionBefore(head, head.seconds(), member) : null;
      if (addition == null) {
        // The confirmed time lags after a power-off. The author then decides, by a resend.
        return isPresent && findAdditionBefore(head, head.wallSeconds(), member) != null
            ? Standing.MISSED
            : null;
      }
      return head.importedMembers() == null
              && roster.isTrusted(deviceId)
              && !member.isInterruptedAfter(addition.getPosition())
          ? standing
          : Standing.MISSED;
    }
    if (!isPresent) {
      return Standing.GONE;
    }
    return isInterrupted(roster, head, member) ? Standing.MISSED : standing;
  }

  /**
   * A restored member's head can be below facts that precede the message. A creator's cannot, but
   * its later Bind may only repeat an addition that precedes the message.
   */
  private static boolean isInterrupted(Roster roster, GroupHead head, Member member) {
    return member.isInterruptedAfter(head.log().position())
        && (!head.wasCatchingUp()
            || (roster.isOwned() && !isAddedSinceRestore(head, member.restrictTo(head.log()))));
  }

  private static boolean isAddedSinceRestore(GroupHead head, @Nullable Member past) {
    return past != null
        && RosterChange.isAddedSinceRestore(past, Position.getIncarnation(head.log().position()));
  }

  private static boolean wasPresent(Roster roster, GroupHead head, Member member) {
    if (head.importedMembers() != null) {
      Integer index = roster.group().importedIndexes.get(member.getSubject());
      return index != null && head.importedMembers().get(index);
    }
    Member past = member.restrictTo(head.log());
    // A lost disk's end has a position below the head, but the owner's addition overrides it.
    return (past != null && past.isPresent()) || isAddedSinceRestore(head, past);
  }

  /**
   * Returns the latest Bind that the author lacked although it precedes {@code seconds}, or null.
   * Only the two clocks can order them, so the margin is the most by which nodes let those differ.
   */
  private static @Nullable Fact findAdditionBefore(GroupHead head, long seconds, Member member) {
    List<Fact> additions =
        member.select(
            fact ->
                fact.getKind() == Fact.Kind.BIND
                    && !fact.isLocal()
                    && fact.getPosition() > head.log().position()
                    && fact.getProfile().seconds() + ZoneState.MAX_LEAD_SECONDS <= seconds);
    return additions.isEmpty() ? null : additions.get(additions.size() - 1);
  }

  /** A merge of two contacts leaves two subjects with one device. */
  private static boolean isDuplicate(Roster roster, GroupHead head, Member member, long deviceId) {
    Member first = member.isActiveOn(deviceId) ? roster.findActiveMember(deviceId) : null;
    return first != null && !first.equals(member) && wasPresent(roster, head, first);
  }
}
