package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;

/** What must hold in a {@link ConversationRun} after some round trips without faults. */
final class ConvergenceChecker {
  private final SimulationContext context;
  private final List<Phone> phones;
  private final List<GroupModel> groups;
  private final Collection<Post> posts;
  private final List<Violation> pending = new ArrayList<>();

  ConvergenceChecker(
      SimulationContext context,
      List<Phone> phones,
      List<GroupModel> groups,
      Collection<Post> posts) {
    this.context = context;
    this.phones = phones;
    this.groups = groups;
    this.posts = posts;
  }

  /** Returns what does not hold yet. Posts from {@code firstProbeIndex} on also need receipts. */
  List<Violation> listPending(int firstProbeIndex) {
    pending.clear();
    for (Phone phone : phones) {
      for (Phone peer : phone.peers) {
        require(phone.isEstablished(peer), "contact", phone + " has no channel to " + peer);
      }
    }
    groups.forEach(this::checkRosters);
    posts.forEach(post -> checkDelivery(post, post.index >= firstProbeIndex));
    groups.forEach(this::checkGaps);
    return pending;
  }

  /** Returns the creator, and the members with a channel to it. Empty if it has lost the group. */
  List<Phone> listMembers(GroupModel group) {
    Set<String> roster = group.creator.getRoster(group);
    return phones.stream()
        .filter(
            phone ->
                phone == group.creator
                    ? !roster.isEmpty()
                    : roster.contains(phone.owner) && phone.peers.contains(group.creator))
        .toList();
  }

  /** Returns the devices that the creator does not list, or knows to be replaced. */
  List<Phone> listOutsiders(GroupModel group) {
    Set<String> roster = group.creator.getRoster(group);
    return phones.stream()
        .filter(phone -> phone != group.creator)
        .filter(phone -> !roster.contains(phone.owner) || group.creator.distrusted.contains(phone))
        .toList();
  }

  /** Makes the converged state the expected one. */
  void recordConvergence() {
    for (GroupModel group : groups) {
      List<Phone> members = listMembers(group);
      Set<String> roster = group.creator.getRoster(group);
      group.entries.forEach(
          (owner, entry) -> {
            context.countIf(
                entry.witnesses.isEmpty() && !entry.pendingAuthors.isEmpty(),
                Statistic.EXEMPT_ROSTER_CHANGE_LOST_OR_CONCURRENT);
            entry.pendingAuthors.clear();
            if (entry.member == roster.contains(owner)) {
              entry.witnesses.addAll(
                  group.announceOnly
                      ? members.stream().filter(group.creator::equals).toList()
                      : members);
            }
          });
    }
    for (Phone phone : phones) {
      phones.stream()
          .filter(other -> phone.mayConnect(other) && phone.isEstablished(other))
          .forEach(phone::addPeer);
    }
  }

  private void checkRosters(GroupModel group) {
    if (group.creator.findGroup(group) == null) {
      return;
    }
    Set<String> roster = group.creator.getRoster(group);
    group.entries.forEach(
        (owner, entry) ->
            require(
                entry.member == roster.contains(owner)
                    || entry.witnesses.stream()
                        .noneMatch(
                            phone -> phone == group.creator || phone.peers.contains(group.creator)),
                "roster",
                group.name
                    + " has "
                    + roster
                    + " at its creator; expected "
                    + (entry.member ? "with " : "without ")
                    + owner));
    List<Phone> members = listMembers(group);
    for (Phone member : members) {
      Set<String> expected =
          new TreeSet<>(group.announceOnly && member != group.creator ? Set.of() : roster);
      expected.add(group.creator.owner);
      expected.remove(member.owner);
      Set<String> actual = member.getRoster(group);
      // A member need not list a device to which it may have no channel.
      expected.removeIf(
          owner ->
              !actual.contains(owner)
                  && members.stream()
                      .noneMatch(other -> other.owner.equals(owner) && member.mayConnect(other)));
      require(
          expected.equals(actual),
          "roster",
          group.name + " has " + actual + " at " + member + "; expected " + expected);
    }
  }

  private void checkDelivery(Post post, boolean needsReceipt) {
    SentMessage sent = post.author.getMessenger().findSentMessage(post.id);
    if (sent == null
        || post.cancelled
        || sent.expirySeconds() * 1000 < context.nowMillis + SimulationContext.DAY_MILLIS) {
      return;
    }
    int reachableCount = 0;
    for (String owner : post.requiredReaders) {
      if (isReachable(post, owner)) {
        reachableCount++;
        require(
            post.wasReadBy(owner),
            "liveness",
            post + " is " + sent.state() + ", and has not reached " + owner);
      }
    }
    require(
        !needsReceipt || sent.deliveredCount() >= reachableCount,
        "liveness",
        post + " has " + sent.deliveredCount() + " receipts; expected " + reachableCount);
  }

  private boolean isReachable(Post post, String owner) {
    List<Phone> candidates =
        post.group == null ? List.copyOf(post.author.peers) : listMembers(post.group);
    return (post.group == null || candidates.contains(post.author))
        && candidates.stream()
            .anyMatch(phone -> phone.owner.equals(owner) && post.author.mayConnect(phone));
  }

  /** A member must not be told that a cancelled message, or one that it has, is missing. */
  private void checkGaps(GroupModel group) {
    for (Phone member : listMembers(group)) {
      Contact contact = member.findGroup(group);
      long absentCount =
          posts.stream()
              .filter(post -> post.group == group && !member.inbox.contains(post))
              .filter(
                  post ->
                      post.resent
                          || !post.cancelled
                          || !post.inOutbox
                          || !isReachable(post, member.owner))
              .count();
      require(
          contact == null || contact.missingCount() <= absentCount,
          "gap",
          member + " reports more missing messages in " + group.name + " than " + absentCount);
    }
  }

  private void require(boolean condition, String check, String description) {
    if (!condition) {
      pending.add(new Violation(check, description));
    }
  }
}
