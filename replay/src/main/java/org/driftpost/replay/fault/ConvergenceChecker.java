package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.fact.Fact;

/** What must hold in a {@link ConversationRun} after some round trips without faults. */
final class ConvergenceChecker {
  /** A message with less time left may expire on its way. */
  private static final long MIN_REMAINING_MILLIS = 9 * SimulationContext.HOUR_MILLIS;

  private final SimulationContext context;
  private final List<Phone> phones;
  private final List<GroupModel> groups;
  private final Collection<Post> posts;
  private final List<Violation> pending = new ArrayList<>();
  private int heldPostCount;

  ConvergenceChecker(SimulationContext context, Owners owners) {
    this.context = context;
    phones = owners.phones;
    groups = owners.groups;
    posts = owners.postsByText.values();
  }

  /** Returns what does not hold yet. Posts from {@code firstProbeIndex} on also need receipts. */
  List<Violation> listPending(int firstProbeIndex) {
    pending.clear();
    heldPostCount = 0;
    for (Phone phone : phones) {
      for (Phone peer : phone.peers) {
        if (!phone.isEstablished(peer)) {
          addPending("contact", "%s has no channel to %s", phone, peer);
        }
      }
      for (Phone successor : phone.blockedSuccessors) {
        if (phone.isEstablished(successor)) {
          addPending("block", "%s has a channel to %s, whose owner it blocks", phone, successor);
        }
      }
    }
    groups.forEach(this::checkRosters);
    posts.forEach(post -> checkDelivery(post, post.index >= firstProbeIndex));
    groups.forEach(this::checkGaps);
    phones.forEach(phone -> phone.peers.forEach(peer -> checkDirectGaps(phone, peer)));
    return pending;
  }

  /**
   * Returns a violation for each fact that a restored creator has yet to get back. Until then, its
   * roster can agree with the expected one by chance. This reads the disks, so it is checked last.
   */
  List<Violation> listUnreturnedFacts() {
    pending.clear();
    for (GroupModel group : groups) {
      if (group.creator.restoreMillis == 0) {
        continue;
      }
      StoredRoster stored = new StoredRoster(group);
      List<Fact> known = stored.listGroupFacts(group.creator.device);
      for (Phone peer : group.creator.peers) {
        stored.listGroupFacts(peer.device).stream()
            .filter(fact -> !known.contains(fact))
            .forEach(
                fact -> addPending("roster", "%s has not returned %s to %s", peer, fact, group));
      }
    }
    return pending;
  }

  /** Returns whether all that was pending is held back as {@link #awaitsRosterTimeout} says. */
  boolean awaitsOnlyRosterTimeout() {
    // With nothing pending here, another checker's violation is pending, and has no such delay.
    return !pending.isEmpty() && heldPostCount == pending.size();
  }

  /** Returns the creator, and the members with a channel to it. Empty if it has lost the group. */
  List<Phone> listMembers(GroupModel group) {
    Set<String> roster = group.creator.getRoster(group);
    return phones.stream()
        .filter(phone -> phone == group.creator ? !roster.isEmpty() : roster.contains(phone.owner))
        .filter(phone -> group.reachesCreator(phone) && !keepsOldDevice(group, phone.owner))
        .toList();
  }

  /** A creator that was never told of a replacement may know both devices, and list the old one. */
  private boolean keepsOldDevice(GroupModel group, String owner) {
    Phone creator = group.creator;
    return creator.listContacts(owner).size() > 1
        && phones.stream()
            .filter(
                old -> old.replaced && old.owner.equals(owner) && !creator.distrusted.contains(old))
            .map(creator::findConnected)
            .anyMatch(old -> old != null && creator.listMemberIds(group).contains(old.id()));
  }

  /** Returns the devices that the creator does not list, or knows to be replaced. */
  List<Phone> listOutsiders(GroupModel group) {
    Set<String> roster = group.creator.getRoster(group);
    return phones.stream()
        .filter(phone -> phone != group.creator)
        .filter(
            phone ->
                !(roster.contains(phone.owner) || group.mayRegain(phone.owner))
                    || group.creator.distrusted.contains(phone))
        .toList();
  }

  /** Makes the converged rosters the expected ones. */
  void recordConvergence() {
    for (GroupModel group : groups) {
      List<Phone> members = listMembers(group);
      Set<String> roster = group.creator.getRoster(group);
      for (GroupModel.Entry entry : group.entries.values()) {
        context.countIf(
            entry.witnesses.isEmpty() && !entry.pendingAuthors.isEmpty(),
            Statistic.EXEMPT_ROSTER_CHANGE_LOST_OR_CONCURRENT);
        context.countIf(
            group.mayRegain(entry.owner) && !roster.contains(entry.owner),
            Statistic.EXEMPT_ADDITION_LOST_WITH_THE_CREATORS_DISK);
        context.countIf(
            keepsOldDevice(group, entry.owner),
            Statistic.EXEMPT_REPLACEMENT_UNKNOWN_TO_THE_CREATOR);
        entry.pendingAuthors.clear();
        entry.additionPending = false;
        expectSurvivingEnd(group, entry);
        if (entry.member == roster.contains(entry.owner)
            && !members.isEmpty()
            && (!entry.witnesses.isEmpty() || isStoredAtCreator(group, entry))) {
          entry.witnesses.addAll(group.announceOnly ? List.of(group.creator) : members);
        }
      }
    }
  }

  /**
   * An addition that is lost from every disk cannot undo the end before it. If a phone without a
   * channel to the creator still holds that end, the roster must apply it once the two connect.
   */
  private void expectSurvivingEnd(GroupModel group, GroupModel.Entry entry) {
    if (entry.member && entry.witnesses.isEmpty()) {
      new StoredRoster(group)
          .listHoldersOfUnreturnedEnd(group.creator, entry.owner, phones).stream()
              .filter(holder -> !group.reachesCreator(holder))
              .forEach(entry.witnesses::add);
      entry.member = entry.witnesses.isEmpty();
      if (!entry.member) {
        context.log("%s must drop %s once an unreturned end arrives", group, entry.owner);
      }
    }
  }

  /** Expects each channel that works now to go on working. */
  void recordChannels() {
    for (Phone phone : phones) {
      phones.stream()
          .filter(other -> phone.mayConnect(other) && phone.isEstablished(other))
          .forEach(phone::addPeer);
    }
  }

  /** A roster can agree with a lost change by chance, as an empty or an older one does. */
  private static boolean isStoredAtCreator(GroupModel group, GroupModel.Entry entry) {
    StoredRoster stored = new StoredRoster(group);
    return stored.isCaughtUp() && stored.holdsEntry(entry);
  }

  private void checkRosters(GroupModel group) {
    Contact created = group.creator.findGroup(group);
    if (created == null) {
      return;
    }
    if (created.state() == Contact.State.INTRODUCED) {
      addPending("roster", "%s awaits the acceptance of its restored creator", group);
    }
    Set<String> roster = group.creator.getRoster(group);
    for (GroupModel.Entry entry : group.entries.values()) {
      if (entry.member != roster.contains(entry.owner)
          && entry.witnesses.stream().anyMatch(group::reachesCreator)) {
        addPending("roster", "%s has %s, without the change of %s", group, roster, entry.owner);
      }
    }
    List<Phone> members = listMembers(group);
    for (Phone member : members) {
      Set<String> expected =
          new TreeSet<>(group.announceOnly && member != group.creator ? Set.of() : roster);
      expected.add(group.creator.owner);
      expected.remove(member.owner);
      Contact contact = member.findGroup(group);
      boolean accepted = contact != null && contact.state() != Contact.State.INTRODUCED;
      Set<String> actual = accepted ? member.getRoster(group) : Set.of();
      // A member need not list a device to which it may have no channel.
      List<String> reachable =
          members.stream().filter(member::mayConnectIndirectly).map(other -> other.owner).toList();
      for (Phone other : group.announceOnly ? List.<Phone>of() : members) {
        if (member.mayConnectIndirectly(other) && !member.isEstablished(other)) {
          addPending("contact", "%s has no channel to %s in %s", member, other, group);
        }
      }
      expected.removeIf(owner -> !actual.contains(owner) && !reachable.contains(owner));
      if (!expected.equals(actual)) {
        addPending("roster", "%s has %s at %s; expected %s", group, actual, member, expected);
      }
    }
  }

  private void checkDelivery(Post post, boolean needsReceipt) {
    SentMessage sent = post.author.getMessenger().findSentMessage(post.id);
    if (sent == null
        || post.cancelled
        || sent.expirySeconds() * 1000 < context.nowMillis + MIN_REMAINING_MILLIS) {
      return;
    }
    List<String> reachable =
        post.requiredReaders.stream()
            .filter(owner -> isReachable(post, owner) && !isDroppedAndReported(post, owner))
            .toList();
    List<String> missing = reachable.stream().filter(owner -> !post.wasReadBy(owner)).toList();
    if (!missing.isEmpty()) {
      heldPostCount += awaitsRosterTimeout(post) ? 1 : 0;
      addPending("liveness", "%s is %s, and has not reached %s", post, sent.state(), missing);
    } else if (needsReceipt && sent.deliveredCount() < reachable.size()) {
      addPending("liveness", "%s has %s receipts of %s", post, sent.deliveredCount(), reachable);
    }
  }

  private static boolean isDroppedAndReported(Post post, String owner) {
    return post.droppableReaders.contains(owner)
        && post.author.getMessenger().listRecipients(post.id).stream()
            .anyMatch(
                recipient ->
                    Phone.getBaseName(recipient.name()).equals(owner)
                        && (recipient.state() == SentMessage.State.CANCELLED
                            || recipient.state() == SentMessage.State.UNCONFIRMED));
  }

  /**
   * A restored node's group messages wait up to 24 h for a member that cannot send its roster,
   * unless the creator sends its own.
   */
  private boolean awaitsRosterTimeout(Post post) {
    List<String> answering = post.author.peers.stream().map(peer -> peer.owner).toList();
    return post.group != null
        && !post.author.peers.contains(post.group.creator)
        && context.nowMillis < post.author.restoreMillis + SimulationContext.DAY_MILLIS
        && !answering.containsAll(post.author.getRoster(post.group));
  }

  private boolean isReachable(Post post, String owner) {
    Phone author = post.author;
    if (post.group == null) {
      return author.peers.stream()
          .anyMatch(peer -> peer.owner.equals(owner) && author.mayConnect(peer));
    }
    List<Phone> members = listMembers(post.group);
    return members.contains(author)
        && members.stream()
            .anyMatch(member -> member.owner.equals(owner) && author.mayConnectIndirectly(member));
  }

  /** A member must not be told that a cancelled message, or one that it has, is missing. */
  private void checkGaps(GroupModel group) {
    for (Phone member : listMembers(group)) {
      Contact contact = member.findGroup(group);
      long absentCount =
          posts.stream()
              .filter(post -> post.group == group && !member.inbox.contains(post))
              .filter(post -> post.mayBeGap() || !isReachable(post, member.owner))
              .count();
      if (contact != null && contact.missingCount() > absentCount) {
        addPending("gap", "%s reports over %s missing messages in %s", member, absentCount, group);
      }
    }
  }

  /**
   * The same for the private messages of {@code peer}. If one has expired before a shown one of the
   * same numbering, and was sent only once, that gap must be reported.
   */
  private void checkDirectGaps(Phone phone, Phone peer) {
    Contact contact = phone.findConnected(peer);
    int absentCount = 0;
    int expiredCount = 0;
    int requiredCount = 0;
    int unconfirmedCount = 0;
    int precedingCount = 0;
    for (Post post : posts) {
      if (!post.author.owner.equals(peer.owner) || !post.target.equals(phone.owner)) {
        continue;
      }
      if (phone.shownPosts.contains(post)) {
        requiredCount = expiredCount;
        precedingCount = unconfirmedCount;
      } else if (post.mayBeGap()) {
        absentCount++;
        unconfirmedCount += isUnconfirmed(post) ? 1 : 0;
        expiredCount += post.hadEstablishedChannel && !post.resent && isUnconfirmed(post) ? 1 : 0;
      }
    }
    if (contact != null && contact.missingCount() > absentCount) {
      addPending("gap", "%s reports over %s missing messages of %s", phone, absentCount, peer);
    }
    if (contact != null
        && contact.missingCount() < precedingCount
        && !context.countIf(
            contact.missingCount() >= requiredCount || !hasOneNumbering(phone, peer),
            Statistic.EXEMPT_GAP_ACROSS_NUMBERINGS_OR_RESENDS)) {
      addPending("gap", "%s reports under %s missing messages of %s", phone, requiredCount, peer);
    }
  }

  /** A restore, a new device and a new session each start a new numbering. */
  private boolean hasOneNumbering(Phone phone, Phone peer) {
    return !phone.reconnectedPeers.contains(peer)
        && !peer.reconnectedPeers.contains(phone)
        && phones.stream()
            .filter(each -> each.owner.equals(phone.owner) || each.owner.equals(peer.owner))
            .noneMatch(each -> each.replaced || each.restoreMillis > 0);
  }

  private static boolean isUnconfirmed(Post post) {
    SentMessage sent = post.author.getMessenger().findSentMessage(post.id);
    return sent != null && sent.state() == SentMessage.State.UNCONFIRMED && post.readers.isEmpty();
  }

  private void addPending(String check, String format, Object... arguments) {
    pending.add(new Violation(check, format, arguments));
  }
}
