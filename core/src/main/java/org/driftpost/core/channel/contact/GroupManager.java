package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.mailbox.Outbox;
import org.driftpost.core.channel.protocol.Handshaker;
import org.driftpost.core.channel.protocol.MessageComposer;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Transmission;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** The owner's changes to groups, and its messages to them. Every method only stages. */
public final class GroupManager {
  /** Each pair of a team has a channel, and each message goes to every member by itself. */
  private static final int MAX_TEAM_MEMBERS = 64;

  private static final int MAX_LIST_MEMBERS = 4000;

  private final ChannelStore store;
  private final NodeClock clock;
  private final RandomSource random;
  private final Channels channels;
  private final Outbox outbox;
  private final Handshaker handshaker;
  private final Transmitter transmitter;
  private final ListSender lists;
  private final ContactManager contacts;
  private int checkedKeyVersion = -1;

  public GroupManager(
      ChannelStore store,
      NodeClock clock,
      RandomSource random,
      Channels channels,
      Outbox outbox,
      Handshaker handshaker,
      Transmitter transmitter,
      ListSender lists,
      ContactManager contacts) {
    this.store = store;
    this.clock = clock;
    this.random = random;
    this.channels = channels;
    this.outbox = outbox;
    this.handshaker = handshaker;
    this.transmitter = transmitter;
    this.lists = lists;
    this.contacts = contacts;
  }

  long create(String name, List<String> memberNames, boolean announceOnly) {
    Channel channel = channels.create(name);
    channel.group = new Group(announceOnly, 0, 1 + random.nextInt(Integer.MAX_VALUE));
    channel.group.signatureKey = announceOnly ? random.nextBytes(Ed25519.KEY_BYTES) : new byte[0];
    setMembers(channel, memberNames);
    return channel.id;
  }

  void setMembers(Channel channel, List<String> memberNames) {
    Group group = channel.group;
    if (group == null || !group.isOwned()) {
      throw new RefusedException(
          "contact_blocked", "'" + channel.name + "' is not a group that this node created");
    }
    Set<Channel> members = resolveMembers(memberNames, group.announceOnly);
    List<Channel> previous = group.listMembers(channels);
    Map<Channel, List<byte[]>> notices =
        group.announceOnly ? Collections.emptyMap() : createTeamNotices(channel, previous, members);
    int noticeCount = notices.values().stream().mapToInt(List::size).sum();
    outbox.requireSpace(noticeCount, noticeCount * Messenger.MAX_MESSAGE_BYTES);
    store.requireSpace(group.getMaxEncodedBytes() + members.size() * Group.MEMBER_BYTES);
    for (Group.Member member : group.members) {
      member.contactId = members.contains(channels.find(member.contactId)) ? member.contactId : 0;
    }
    members.forEach(member -> group.addMember(member.id));
    channels.save(channel);
    group.save(store, channel);
    channels.markChanged(channel);
    notices.forEach(
        (recipient, bodies) ->
            bodies.forEach(
                body ->
                    transmitter.submit(
                        OutboxEntry.createNotice(recipient), body, Envelope.MAX_TTL_SECONDS)));
    if (group.announceOnly) {
      lists.distributeKey(channel);
      if (store.reserveSpace(group.getMaxEncodedBytes())) {
        group.save(store, channel);
      }
    }
  }

  /**
   * Adds a list whose keys derive from {@code secret}; {@code owner} is null on the owner's node.
   */
  void importList(
      String name,
      @Nullable Channel owner,
      List<String> memberNames,
      byte[] secret,
      long agreedSeconds) {
    Group list =
        new Group(
            true,
            owner == null ? 0 : owner.id,
            (int) Fields.hash64(Kdf.derive(secret, "driftpost import list tag")) | 1);
    KeyChain keys =
        KeyChain.createRatcheted(secret, "driftpost list", Epochs.getEpoch(agreedSeconds) - 1);
    byte[] privateKey = GroupNotices.deriveImportedSignatureKey(secret);
    Channel channel = channels.create(name);
    channel.group = list;
    if (owner == null) {
      list.signatureKey = privateKey;
      list.sendChain = new SendChain(keys);
      for (Channel contact : resolveMembers(memberNames, true)) {
        Group.Member member = new Group.Member(contact.id);
        member.deviceHash = ListSender.computeDeviceHash(contact);
        member.keySentSeconds = Epochs.NEVER;
        list.members.add(member);
      }
    } else {
      list.signatureKey = Ed25519.generatePublicKey(privateKey);
      list.addMember(owner.id);
      channel.session.addReceiveChain(ReceiveChain.Kind.LIST, 0, keys);
    }
    store.requireSpace(list.getMaxEncodedBytes());
    channels.save(channel);
    list.save(store, channel);
    channels.markRekeyed(channel);
  }

  void accept(Channel channel) {
    if (channel.referral == null) {
      throw ContactManager.createNothingPending(channel);
    }
    store.requireSpace(0);
    channel.referral = null;
    channels.save(channel);
    channels.markRekeyed(channel);
    runDueTasks();
  }

  long send(Channel channel, byte[] text, int ttlSeconds, @Nullable String idempotencyKey) {
    Group group = channel.getGroup();
    List<Channel> recipients = group.listMembers(channels);
    if (channel.referral != null
        || (group.announceOnly && !group.isOwned())
        || recipients.isEmpty()) {
      throw MessageComposer.createBlocked(
          channel,
          channel.referral != null
              ? "accept its invitation first"
              : recipients.isEmpty() ? "it has no other members" : "only its creator writes to it");
    }
    channel.pendingMessages.removeIf(pending -> !outbox.isPending(pending));
    OutboxEntry entry = new OutboxEntry(channel);
    entry.idempotencyHash = idempotencyKey == null ? 0 : Outbox.hashKey(idempotencyKey);
    entry.progress = new OutboxEntry.GroupProgress(recipients.size(), new BitSet());
    return group.announceOnly
        ? lists.send(entry, text, ttlSeconds)
        : sendToTeam(entry, recipients, text, ttlSeconds);
  }

  /** Connects the new members of accepted teams, and reseals lists. Cheap if no key has changed. */
  public void runDueTasks() {
    if (checkedKeyVersion == channels.getKeyVersion()) {
      return;
    }
    boolean done = true;
    for (Channel channel : new ArrayList<>(channels.getAll())) {
      Group group = channel.group;
      try {
        if (group != null && group.announceOnly && group.isOwned()) {
          done &= lists.resealPending(channel);
        } else if (group != null && !group.announceOnly && channel.referral == null) {
          connectMembers(group);
        }
      } catch (RefusedException noSpaceOrHomeZone) {
        done = false;
      }
    }
    checkedKeyVersion = done ? channels.getKeyVersion() : -1;
  }

  public void requestCheck() {
    checkedKeyVersion = -1;
  }

  private void connectMembers(Group team) {
    for (Channel member : team.listMembers(channels)) {
      if (member.referral != null
          && member.referral.introducerId() == team.ownerId
          && ContactManager.isIntroduced(member)) {
        store.commitIfStagingIsFull();
        contacts.confirm(member);
      }
    }
  }

  /** The listed entry only counts receipts; an unlisted one travels on each member's channel. */
  private long sendToTeam(
      OutboxEntry entry, List<Channel> recipients, byte[] text, int ttlSeconds) {
    Channel team = entry.channel;
    outbox.requireSpace(1 + recipients.size(), (1 + recipients.size()) * text.length);
    team.sendOrder.assignNext(entry);
    entry.setLifetime(clock.getWallSeconds(), clock.getWallSeconds() + ttlSeconds);
    do {
      entry.messageId = random.nextLong();
    } while (!outbox.isIdAvailable(entry.messageId));
    outbox.save(entry, text);
    channels.save(team);
    channels.markChanged(team);
    for (Channel recipient : recipients) {
      OutboxEntry copy = OutboxEntry.createNotice(recipient);
      copy.getTransmission().groupLink =
          new Transmission.GroupLink(entry.messageId, team.getGroup().tag, entry.sequence);
      transmitter.submit(copy, text, ttlSeconds);
    }
    return entry.messageId;
  }

  private Set<Channel> resolveMembers(List<String> names, boolean announceOnly) {
    Set<Channel> members = new LinkedHashSet<>();
    for (String name : names) {
      Channel member = channels.get(name);
      MessageComposer.checkWritable(member);
      if (!announceOnly
          && (member.session.peerStaticKey == null
              || Zones.getHome(member.zones.peer) == Zones.NONE
              || !member.isOpen())) {
        throw new RefusedException(
            "contact_blocked",
            "contact '" + member.name + "' cannot join a team before it has connected");
      }
      members.add(member);
    }
    int limit = announceOnly ? MAX_LIST_MEMBERS : MAX_TEAM_MEMBERS;
    if (members.isEmpty() || members.size() > limit) {
      throw new RefusedException(
          "a group of this kind has 1 to " + limit + " members, not " + members.size());
    }
    return members;
  }

  /** Each member is told of all others, so repeating a change repairs a lost notice. */
  private Map<Channel, List<byte[]>> createTeamNotices(
      Channel team, List<Channel> previous, Set<Channel> members) {
    Map<Channel, List<byte[]>> notices = new LinkedHashMap<>();
    byte[] secret = random.nextBytes(Fields.KEY_BYTES);
    List<byte[]> removals = new ArrayList<>();
    for (Channel member : previous) {
      if (!members.contains(member) && member.session.peerStaticKey != null) {
        byte[] removal = GroupNotices.encodeRemoval(team, member);
        removals.add(removal);
        notices.put(member, Collections.singletonList(removal));
      }
    }
    for (Channel recipient : members) {
      List<Channel> others = new ArrayList<>(members);
      others.remove(recipient);
      List<byte[]> bodies =
          GroupNotices.encodeAdditions(team, secret, handshaker.getFirstEpoch(), others);
      bodies.addAll(removals);
      notices.put(recipient, bodies);
    }
    return notices;
  }
}
