package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.contact.Directory.Recipient;
import org.driftpost.core.channel.contact.Directory.Recipient.Standing;

/**
 * The state of a message's latest attempt, as a function of its deliveries, the facts and the time.
 * A private message has one recipient, who is always present.
 *
 * @param isRosterComplete false while a missing fact can add a recipient
 */
record Progress(
    OutboxEntry entry, List<Recipient> recipients, boolean isRosterComplete, long nowSeconds) {
  static Progress compute(OutboxEntry entry, Directory directory, long nowSeconds) {
    long id = directory.resolveAlias(entry.getConversationId());
    if (!entry.isToGroup()) {
      Recipient contact =
          new Recipient(
              RecipientTable.CONTACT,
              directory.getDeviceId(id),
              id,
              directory.getName(id),
              Standing.PRESENT,
              true);
      return new Progress(entry, Collections.singletonList(contact), true, nowSeconds);
    }
    if (directory.getKind(id) == Directory.Kind.PRIVATE) {
      // The group's record was lost to damage.
      return new Progress(entry, Collections.emptyList(), true, nowSeconds);
    }
    List<Recipient> audience = listAudience(entry, directory, id);
    if (!entry.isRestricted()) {
      boolean isComplete = directory.isRosterComplete(id, entry.getAudience());
      return new Progress(entry, audience, isComplete, nowSeconds);
    }

    Map<Long, Recipient> atResend = new HashMap<>();
    directory.listRecipients(id, entry.getLatestHead()).forEach(r -> atResend.put(r.subject(), r));
    List<Recipient> recipients = new ArrayList<>();
    for (Recipient first : audience) {
      Recipient latest = atResend.get(first.subject());
      boolean isAddressed = entry.getDeliveries().has(first.subject(), Deliveries.ADDRESSED);
      recipients.add(isAddressed && latest != null ? latest : markUnaddressed(first));
    }
    return new Progress(entry, recipients, true, nowSeconds);
  }

  /** A readdressed alarm has a later audience, but an earlier one's member may have received it. */
  private static List<Recipient> listAudience(OutboxEntry entry, Directory directory, long id) {
    List<Recipient> audience = directory.listRecipients(id, entry.getAudience());
    if (entry.getAlarm() == null) {
      return audience;
    }
    Map<Long, Recipient> bySubject = new LinkedHashMap<>();
    audience.forEach(member -> bySubject.put(member.subject(), member));
    directory
        .listFormerRecipients(id, entry.getDeliveries()::isHeldBy)
        .forEach(member -> bySubject.putIfAbsent(member.subject(), member));
    return new ArrayList<>(bySubject.values());
  }

  private static Recipient markUnaddressed(Recipient member) {
    return new Recipient(
        member.subject(),
        member.deviceId(),
        member.contactId(),
        member.name(),
        member.standing() == Standing.GONE ? Standing.GONE : Standing.MISSED,
        false);
  }

  State getState() {
    boolean awaitsRoster = !isRosterComplete && entry.isRunning(nowSeconds);
    if (count(this::isOutstanding) > 0 || awaitsRoster) {
      return getOutstandingState(entry.hasAnyFlag(OutboxEntry.LEFT));
    }
    if (count(member -> isRefused(member) && !isLost(member)) > 0) {
      return State.REFUSED;
    }
    if (countDelivered() > 0) {
      return State.DELIVERED;
    }
    return entry.hasEverLeft() ? State.UNCONFIRMED : State.CANCELLED;
  }

  State getState(Recipient member) {
    Deliveries deliveries = entry.getDeliveries();
    if (isDelivered(member)) {
      return State.DELIVERED;
    }
    if (deliveries.has(member.subject(), Deliveries.REFUSED) || isRefused(member)) {
      return State.REFUSED;
    }
    if (member.standing() != Standing.PRESENT) {
      boolean mayHaveIt =
          deliveries.has(member.subject(), Deliveries.LEFT)
              || (entry.hasAnyFlag(OutboxEntry.FROM_BACKUP | OutboxEntry.INCOMPLETE)
                  && entry.hasEverLeft());
      return mayHaveIt ? State.UNCONFIRMED : State.CANCELLED;
    }
    return getOutstandingState(
        entry.isToGroup()
            ? deliveries.has(member.subject(), Deliveries.LEFT_IN_ATTEMPT)
            : entry.hasAnyFlag(OutboxEntry.LEFT));
  }

  private State getOutstandingState(boolean hasLeft) {
    if (!entry.isRunning(nowSeconds)) {
      return entry.isCancelled() ? State.CANCELLED : State.UNCONFIRMED;
    }
    return hasLeft ? State.SENT : State.QUEUED;
  }

  /** Returns whether the attempt still waits for a recipient. */
  boolean isPending() {
    return entry.isRunning(nowSeconds) && (!isRosterComplete || count(this::isOutstanding) > 0);
  }

  /** Returns whether the member lacks it, and the attempt is for that member and has no answer. */
  boolean isOutstanding(Recipient member) {
    return member.standing() == Standing.PRESENT
        && !entry.hasAnyFlag(OutboxEntry.REJECTED)
        && !entry.getDeliveries().isSettled(member.subject());
  }

  /** Returns whether the member is present and lacks it, so that a resend is for that member. */
  boolean needsMessage(Recipient member) {
    return member.standing() != Standing.GONE && !entry.getDeliveries().isHeldBy(member.subject());
  }

  /** Returns whether the member has acknowledged it, and has reported its loss in this attempt. */
  boolean isLost(Recipient member) {
    Deliveries deliveries = entry.getDeliveries();
    return deliveries.has(member.subject(), Deliveries.LOST)
        && deliveries.has(member.subject(), Deliveries.REFUSED);
  }

  int countDelivered() {
    return count(this::isDelivered);
  }

  /** Counts the present members that have refused or lost it. */
  int countRefusals() {
    return count(this::isRefused);
  }

  /** Counts the present members that only a resend reaches. */
  int countMissed() {
    return count(
        member ->
            member.standing() == Standing.MISSED && needsMessage(member) && !isRefused(member));
  }

  /** Counts those that it waits for, and those that have answered. */
  int countRecipients() {
    return count(
        member ->
            member.standing() == Standing.PRESENT || isDelivered(member) || isRefused(member));
  }

  int count(Predicate<Recipient> filter) {
    int count = 0;
    for (Recipient member : recipients) {
      count += filter.test(member) ? 1 : 0;
    }
    return count;
  }

  private boolean isDelivered(Recipient member) {
    return entry.getDeliveries().isHeldBy(member.subject()) || isLost(member);
  }

  private boolean isRefused(Recipient member) {
    return needsMessage(member)
        && (entry.getDeliveries().has(member.subject(), Deliveries.REFUSED)
            || (entry.hasAnyFlag(OutboxEntry.REJECTED) && member.standing() == Standing.PRESENT));
  }
}
