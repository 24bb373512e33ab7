package org.driftpost.replay.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.jspecify.annotations.Nullable;

/** The owners' actions in a {@link ConversationRun}. Each also updates what the checkers expect. */
final class Owners {
  private static final String INVITATION_SUFFIX = "-invitation";

  /** The first is the office, which invites every other one, introduces them and replaces them. */
  final List<Phone> phones = new ArrayList<>();

  final List<GroupModel> groups = new ArrayList<>();
  final Map<String, Post> postsByText = new LinkedHashMap<>();
  int postCount;
  boolean sendsAlarms;
  private int invitationCount;

  private final SimulationContext context;

  /** The pairs whose introduction the office's present disk has sent. */
  private final Set<Set<Phone>> introducedPairs = new HashSet<>();

  private final List<Runnable> erasureChecks = new ArrayList<>();

  Owners(SimulationContext context) {
    this.context = context;
  }

  /** Connects {@code phone} to the office, in place of {@code replaced} if that is given. */
  void invite(Phone phone, @Nullable Phone replaced) {
    Phone office = phones.get(0);
    phones.add(phone);
    String invitation =
        replaced == null
            ? office.getMessenger().createInvitation(phone.owner)
            : office.getMessenger().replaceContact(office.getContactName(phone.owner));
    phone.getMessenger().acceptInvitation(office.owner, invitation);
    office.addPeer(phone);
  }

  /** Exchanges another invitation with a contact, which may rename that contact on either side. */
  void inviteAgain(Phone inviter) {
    Phone invitee = context.drawOther(phones, inviter);
    Contact known = invitee.findConnected(inviter);
    if (known == null || !inviter.peers.contains(invitee) || !inviter.mayConnect(invitee)) {
      return;
    }
    inviter.reconnectedPeers.add(invitee);
    String suffix = INVITATION_SUFFIX + invitationCount++;
    String name = context.random.nextBoolean() ? known.name() : inviter.owner + suffix;
    context.recordEvent(
        Statistic.SECOND_INVITATIONS,
        "%s invites %s%s, who calls it %s",
        inviter,
        invitee,
        suffix,
        name);
    // A call that a crash interrupts may have taken effect, so that its repetition is refused.
    inviter.change(messenger -> messenger.createInvitation(invitee.owner + suffix));
    Contact invited = inviter.getMessenger().findContact(invitee.owner + suffix);
    String uri = invited == null ? null : inviter.getMessenger().findInvitation(invited.id());
    if (uri != null) {
      invitee.change(messenger -> messenger.acceptInvitation(name, uri));
    }
  }

  /** Gives {@code phone} channels whose addresses compete with those of its real contacts. */
  void addIdleChannels(Phone phone) {
    int channelCount = context.random.nextInt(30, 120);
    context.recordEvent(
        Statistic.PHONES_WITH_MANY_CHANNELS, "%s gets %s idle channels", phone, channelCount);
    int zone = phone.device.getNode().getStatus().homeZone();
    for (int i = 0; i < channelCount; i++) {
      byte[] secret = context.createRandomSource().nextBytes(32);
      phone.getMessenger().importChannel("idle" + i, secret, true, zone);
    }
  }

  void replacePhone(Phone old, Phone replacement) {
    context.count(Statistic.REPLACED_PHONES);
    Phone office = phones.get(0);
    cutOff(office, old);
    invite(replacement, old);
    old.replaced = true;
    // An older image of the office's disk would not know the new device.
    office.backup = null;
    for (Phone peer : List.copyOf(old.peers)) {
      old.removePeer(peer);
      Contact contact = office.findConnected(peer);
      if (contact != null && context.random.nextBoolean()) {
        long replacedId = office.listContacts(old.owner).get(0).id();
        office.change(messenger -> messenger.reportReplacement(replacedId, contact.id()));
      }
    }
  }

  /** Records that {@code other} must get nothing from {@code phone} that has not left yet. */
  private void cutOff(Phone phone, Phone other) {
    phone.distrusted.add(other);
    phone.reconnectedPeers.add(other);
    phone.removePeer(other);
    // An open invitation would admit that device again.
    for (Contact contact : phone.listContacts(other.owner)) {
      if ((contact.hasInvitation() || contact.problem() == Contact.Problem.RECONNECT_REQUESTED)
          && contact.name().contains(INVITATION_SUFFIX)) {
        phone.change(messenger -> messenger.removeContact(contact.name()));
      }
    }
    for (Post post : listPosts(post -> post.author == phone)) {
      SentMessage sent = phone.getMessenger().findSentMessage(post.id);
      if (sent != null
          && sent.state() == SentMessage.State.QUEUED
          && post.forbiddenReaders.add(other)) {
        post.expiriesInTransit.put(other, Set.copyOf(post.departedExpiries));
      }
    }
  }

  void introduce(Phone phone) {
    introduce(phone, context.drawOther(phones, phone));
  }

  void introduce(Phone phone, Phone other) {
    Phone office = phones.get(0);
    Contact first = office.findConnected(phone);
    Contact second = office.findConnected(other);
    if (first != null
        && second != null
        && office.change(messenger -> messenger.introduceContacts(first.name(), second.name()))) {
      context.recordEvent(Statistic.INTRODUCTIONS, "%s introduces %s and %s", office, phone, other);
      phone.recordIntroduction(other);
      other.recordIntroduction(phone);
      if (phone.mayConnectIndirectly(other)
          && Stream.of(phone, other)
              .allMatch(each -> office.peers.contains(each) && office.isEstablished(each))) {
        phone.addPeer(other);
        introducedPairs.add(Set.of(phone, other));
      }
    }
  }

  /** Removes a contact, which also takes it out of the groups that {@code phone} created. */
  void block(Phone phone) {
    block(phone, context.drawOther(phones, phone));
  }

  void block(Phone phone, Phone other) {
    Contact contact = phone.findConnected(other);
    if (contact == null || !phone.peers.contains(other)) {
      return;
    }
    context.recordEvent(Statistic.BLOCKED_CONTACTS, "%s blocks %s", phone, other);
    recordBlock(
        phone, other, () -> phone.change(messenger -> messenger.removeContact(contact.name())));
  }

  /** From its return on, a block that a restore had lost is checked as any other. */
  void recordReturnedBlocks() {
    for (Phone phone : phones) {
      for (Phone other : phone.formerlyBlocked) {
        if (hasUnexpectedBlock(phone, other)) {
          context.log("%s has its block of %s again", phone, other);
          recordBlock(phone, other, () -> {});
        }
      }
    }
  }

  /** Follows a convergence, by which every replica has each unblock, and has returned it. */
  void checkUndoneBlocks() {
    for (Phone phone : phones) {
      for (Phone other : phones) {
        if (phone.recentlyUnblocked.remove(other)) {
          phone.formerlyBlocked.remove(other);
          phone.durablyUnblocked.add(other);
        }
        if (phone.durablyUnblocked.contains(other) && hasUnexpectedBlock(phone, other)) {
          throw new Violation("block", "%s blocks %s again after its unblock", phone, other);
        }
      }
    }
  }

  private static boolean hasUnexpectedBlock(Phone phone, Phone other) {
    return !phone.blockedOwners.contains(other.owner)
        && phone.getMessenger().listBlockedContacts().stream()
            .anyMatch(contact -> Phone.getBaseName(contact.name()).equals(other.owner))
        && phone.findConnected(other) == null;
  }

  private void recordBlock(Phone phone, Phone other, Runnable command) {
    phone.recentlyUnblocked.remove(other);
    phone.durablyUnblocked.remove(other);
    cutOff(phone, other);
    phone.blockedOwners.add(other.owner);
    phone.formerlyBlocked.add(other);
    listCreatedGroups(phone).forEach(group -> recordChange(group, phone, other.owner, false));
    command.run();
    listPosts(post -> post.author == phone)
        .forEach(post -> post.requiredReaders.remove(other.owner));
    if (phone == phones.get(0) || other == phones.get(0)) {
      voidPendingPeers(phone == phones.get(0) ? other : phone);
    }
  }

  void unblock(Phone phone) {
    for (Contact contact : phone.getMessenger().listBlockedContacts()) {
      String owner = Phone.getBaseName(contact.name());
      List<Phone> devices = phones.stream().filter(other -> other.owner.equals(owner)).toList();
      if (devices.size() == 1) {
        Phone other = devices.get(0);
        context.recordEvent(Statistic.UNBLOCKED_CONTACTS, "%s unblocks %s", phone, other);
        phone.change(messenger -> messenger.unblockContact(contact.id()));
        phone.distrusted.remove(other);
        phone.recentlyUnblocked.add(other);
        phone.blockedOwners.remove(owner);
        if (phone.mayConnect(other) && phone.findConnected(other) != null) {
          phone.addPeer(other);
        }
      }
    }
  }

  /** Stops expecting the channels of {@code phone} that a lost introduction was to create. */
  private void voidPendingPeers(Phone phone) {
    voidPeers(phone, peer -> phone.findConnected(peer) == null);
  }

  private void voidPeers(Phone phone, Predicate<Phone> isLost) {
    for (Phone peer : phone.peers.stream().filter(isLost).toList()) {
      context.count(Statistic.EXEMPT_CHANNEL_LOST_WITH_A_DISK);
      phone.removePeer(peer);
    }
  }

  /** Accepts every introduction, group, replacement and restore that awaits a decision. */
  void confirmContacts(Phone phone) {
    for (Contact contact : phone.getMessenger().listContacts()) {
      if (contact.state() == Contact.State.INTRODUCED
          || contact.problem() == Contact.Problem.REPLACEMENT_OFFERED
          || contact.problem() == Contact.Problem.RECONNECT_REQUESTED
          || contact.problem() == Contact.Problem.RESTORE_UNCONFIRMED) {
        context.log("%s confirms %s", phone, contact.name());
        phone.change(messenger -> messenger.confirmContact(contact.id()));
      }
    }
  }

  void createGroup(Phone creator) {
    boolean announceOnly = context.drawChance(0.4);
    List<String> owners =
        creator.peers.stream()
            .filter(peer -> context.drawChance(0.8))
            .map(peer -> peer.owner)
            .toList();
    createGroup(creator, owners, announceOnly);
  }

  void createGroup(Phone creator, List<String> owners, boolean announceOnly) {
    GroupModel group =
        new GroupModel((announceOnly ? "list" : "team") + groups.size(), creator, announceOnly);
    List<String> names = owners.stream().map(creator::getContactName).toList();
    creator.change(messenger -> messenger.createGroup(group.name, names, announceOnly));
    if (creator.findGroup(group) != null) {
      context.log("%s creates %s of %s", creator, group, owners);
      groups.add(group);
      owners.forEach(owner -> group.recordChange(creator, owner, true));
    }
  }

  /** Adds or removes one member. As in the chat page, the others are those that the node lists. */
  void toggleMember(GroupModel group, Phone phone) {
    Contact contact = group.creator.findGroup(group);
    Set<String> owners = group.creator.getRoster(group);
    boolean member = !owners.remove(phone.owner) && owners.add(phone.owner);
    List<String> names = owners.stream().map(group.creator::getContactName).toList();
    if (contact != null
        && (!member || group.creator.peers.contains(phone))
        && group.creator.change(messenger -> messenger.setGroupMembers(contact.id(), names))) {
      context.log("%s sets %s to %s", group.creator, group, owners);
      context.count(member ? Statistic.MEMBERS_ADDED : Statistic.MEMBERS_REMOVED);
      recordChange(group, group.creator, phone.owner, member);
    }
  }

  void leaveGroup(Phone phone, GroupModel group) {
    Contact contact = phone.findGroup(group);
    if (contact != null
        && phone != group.creator
        && !phone.replaced
        && !phone.getRoster(group).isEmpty()) {
      context.recordEvent(Statistic.GROUPS_LEFT, "%s leaves %s", phone, group);
      phone.change(
          context.random.nextBoolean()
              ? messenger -> messenger.leaveGroup(contact.id())
              : messenger -> messenger.removeContact(contact.name()));
      recordChange(group, phone, phone.owner, false);
    }
  }

  private void recordChange(GroupModel group, Phone author, String owner, boolean member) {
    for (Post post : listPosts(post -> post.group == group && !member)) {
      post.requiredReaders.removeIf(
          reader -> reader.equals(owner) || post.author.owner.equals(owner));
    }
    group.recordChange(author, owner, member);
  }

  /** Sends to {@code group}, or else to {@code target}. Returns null if the node refuses. */
  @Nullable Post send(Phone author, String target, @Nullable GroupModel group) {
    Post post = new Post(postCount++, author, target, group);
    Set<String> audience = group == null ? Set.of(target) : author.getRoster(group);
    post.forbiddenReaders.addAll(listForbiddenReaders(post));
    for (Phone phone : phones) {
      if (audience.contains(phone.owner)
          && (group == null
              ? author.peers.contains(phone)
              : group.mustReach(author, phone.owner))) {
        post.requiredReaders.add(phone.owner);
        post.hadEstablishedChannel = group == null && author.isEstablished(phone);
        if (group != null && group.mayDrop(author, phone.owner)) {
          post.droppableReaders.add(phone.owner);
        }
      }
    }
    byte[] text = post.text.getBytes(UTF_8);
    String name = author.getContactName(target);
    Alarm alarm = sendsAlarms && context.drawChance(0.6) ? createAlarm(post.index) : null;
    post.alarm = alarm;
    int ttlSeconds = Messenger.DEFAULT_TTL_SECONDS;
    if (!author.change(
        messenger ->
            post.id =
                alarm == null
                    ? messenger.send(name, text, ttlSeconds, post.text)
                    : messenger.sendAlarm(name, text, ttlSeconds, post.text, alarm))) {
      return null;
    }
    context.recordEvent(
        Statistic.ACKNOWLEDGED_SENDS, "%s is sent, for %s", post, post.requiredReaders);
    postsByText.put(post.text, post);
    return post;
  }

  private static Alarm createAlarm(int index) {
    return new Alarm(index % 3 == 0 ? null : new Alarm.Coordinates(-index, index));
  }

  /** Returns the devices that the author of {@code post} now knows to be removed or replaced. */
  private Set<Phone> listForbiddenReaders(Post post) {
    Set<Phone> forbidden = new HashSet<>(post.author.distrusted);
    GroupModel group = post.group;
    if (group != null) {
      for (Phone phone : phones) {
        if (group.isRemovedAt(post.author, phone.owner)
            && !context.countIf(
                group.mayLearnOfAddition(post.author, phone.owner),
                Statistic.EXEMPT_REMOVAL_UNKNOWN_UNTIL_ROSTERS_CONVERGE)) {
          forbidden.add(phone);
        }
      }
    }
    return forbidden;
  }

  void cancel(Post post) {
    if (post.author.change(messenger -> messenger.cancelMessage(post.id))) {
      context.recordEvent(Statistic.CANCELLED_MESSAGES, "%s is cancelled", post);
      if (!post.readers.isEmpty() && !post.resent) {
        throw new Violation("cancellation", "%s is cancelled, but was shown", post);
      }
      post.cancelled = !post.resent;
      post.requiredReaders.clear();
    }
  }

  /**
   * Sends each message of {@code phone} again that is refused, lost, held back by a restore, or in
   * {@code states}.
   */
  void resend(Phone phone, Set<SentMessage.State> states) {
    for (Post post : listPosts(post -> post.author == phone)) {
      SentMessage sent = phone.getMessenger().findSentMessage(post.id);
      if (sent != null
          && (sent.refusedCount() > 0 || states.contains(sent.state()) || awaitsResend(post, sent))
          && phone.change(messenger -> post.id = messenger.resendMessage(sent.id()))) {
        context.recordEvent(
            Statistic.RESENT_MESSAGES, "%s was %s, and is sent again", post, sent.state());
        post.resent = true;
        if (sent.hasLeft() && sent.state() != SentMessage.State.CANCELLED) {
          post.departedExpiries.add(sent.expirySeconds());
        }
        post.forbiddenReaders.retainAll(listForbiddenReaders(post));
        post.cancelled = false;
        post.restored = false;
      }
    }
  }

  private boolean awaitsResend(Post post, SentMessage sent) {
    return post.restored
        && !post.cancelled
        && sent.state() == SentMessage.State.UNCONFIRMED
        && sent.expirySeconds() * 1000 > context.nowMillis;
  }

  /** Deletes a sent or received message, whose text must then be gone from the disk. */
  void delete(Phone phone) {
    Predicate<Post> isInOutbox = post -> post.author == phone && post.inOutbox && !post.resent;
    List<Post> stored = listPosts(isInOutbox.or(phone.inbox::contains));
    if (stored.isEmpty()) {
      return;
    }
    Post post = context.drawElement(stored);
    long id =
        phone.getMessenger().listInbox(null, Integer.MAX_VALUE).stream()
            .filter(message -> post.text.equals(new String(message.text(), UTF_8)))
            .mapToLong(ReceivedMessage::id)
            .findAny()
            .orElse(post.id);
    context.recordEvent(Statistic.DELETED_MESSAGES, "%s deletes %s", phone, post);
    post.inOutbox &= post.author != phone;
    FaultyStorage storage = phone.device.storage;
    Runnable check =
        () -> {
          if (storage == phone.device.storage && storage.containsText(post.text)) {
            throw new Violation("erasure", "%s has the deleted %s on its disk", phone, post);
          }
        };
    // A refusal means that a crash interrupted the erasure, which the node finishes within a day.
    if (phone.change(messenger -> messenger.deleteMessage(id))) {
      check.run();
    }
    erasureChecks.add(check);
  }

  void checkErasures() {
    erasureChecks.forEach(Runnable::run);
  }

  void backUp(Phone phone) {
    context.log("%s is backed up", phone);
    Set<Phone> peers = new LinkedHashSet<>(phone.peers);
    peers.removeIf(peer -> phone.findConnected(peer) == null || !phone.isEstablished(peer));
    Map<Post, Post.Snapshot> ownPosts = new HashMap<>();
    for (Post post : listPosts(post -> post.author == phone)) {
      ownPosts.put(post, post.createSnapshot());
    }
    phone.backup =
        new Phone.Backup(
            phone.device.storage.copy(),
            peers,
            Set.copyOf(phone.distrusted),
            Set.copyOf(phone.blockedOwners),
            Set.copyOf(phone.shownPosts),
            ownPosts,
            Set.copyOf(introducedPairs));
  }

  void restore(Phone phone, Phone.Backup backup) {
    context.recordEvent(Statistic.RESTORED_DISKS, "%s is restored", phone);
    phone.device.restoreFrom(backup.storage());
    phone.restoreMillis = context.nowMillis;
    context.countIf(
        !backup.distrusted().containsAll(phone.distrusted),
        Statistic.EXEMPT_BLOCK_OR_REPORT_UNDONE_BY_A_RESTORE);
    phone.distrusted.clear();
    phone.distrusted.addAll(backup.distrusted());
    phone.blockedSuccessors.clear();
    phone.recentlyUnblocked.clear();
    phone.blockedOwners.clear();
    phone.blockedOwners.addAll(backup.blockedOwners());
    phone.shownPosts.retainAll(backup.shownPosts());
    voidPeers(phone, peer -> !backup.peers().contains(peer));
    voidPendingPeers(phone);
    if (phone == phones.get(0)) {
      voidLostIntroductions(backup);
    }
    groups.forEach(group -> group.entries.values().forEach(entry -> entry.witnesses.remove(phone)));
    listPosts(post -> post.author == phone).forEach(post -> restorePost(post, backup));
    listCreatedGroups(phone).forEach(this::expectRemovalOfBlockedMembers);
  }

  /** A backup has the blocks of its time, and a creator removes each contact that it blocks. */
  private void expectRemovalOfBlockedMembers(GroupModel group) {
    for (GroupModel.Entry entry : group.entries.values()) {
      if (entry.member && group.creator.blockedOwners.contains(entry.owner)) {
        recordChange(group, group.creator, entry.owner, false);
      }
    }
  }

  private List<GroupModel> listCreatedGroups(Phone phone) {
    return groups.stream().filter(group -> group.creator == phone).toList();
  }

  /** The office's lost disk may have had the only copy of an introduction after its backup. */
  private void voidLostIntroductions(Phone.Backup backup) {
    for (Phone phone : phones) {
      voidPeers(
          phone,
          peer ->
              introducedPairs.contains(Set.of(phone, peer))
                  && !backup.introducedPairs().contains(Set.of(phone, peer))
                  && phone.findConnected(peer) == null);
    }
    introducedPairs.retainAll(backup.introducedPairs());
  }

  /** The backup may predate the message, its latest send or its cancellation. */
  private void restorePost(Post post, Phone.Backup backup) {
    Post.Snapshot snapshot = backup.ownPosts().get(post);
    if (snapshot == null) {
      context.countIf(post.inOutbox, Statistic.EXEMPT_LOST_WITH_THE_SENDERS_DISK);
      post.inOutbox = false;
      return;
    }
    post.id = snapshot.id();
    post.restored = true;
    post.precedesRestore = true;
    post.cancellationLost |= post.cancelled && !snapshot.cancelled();
  }

  List<Post> listPosts(Predicate<Post> filter) {
    return postsByText.values().stream().filter(filter).toList();
  }
}
