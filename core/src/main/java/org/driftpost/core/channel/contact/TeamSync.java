package org.driftpost.core.channel.contact;

import static org.driftpost.core.channel.contact.GroupNotices.ENTRY;
import static org.driftpost.core.channel.contact.GroupNotices.HEADER;
import static org.driftpost.core.channel.contact.GroupNotices.HEADER_REQUEST;
import static org.driftpost.core.channel.contact.GroupNotices.INVENTORY;
import static org.driftpost.core.channel.contact.GroupNotices.INVENTORY_REPLY;
import static org.driftpost.core.channel.contact.GroupNotices.INVITATION;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.Recovery;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.RosterEntry;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.model.Durations;
import org.jspecify.annotations.Nullable;

/**
 * The notices that bring the rosters of a team's members to the same state. The creator sends each
 * change, and a digest that differs starts an exchange of inventories, which repairs any loss.
 */
public record TeamSync(
    ChannelContext context, Referrals referrals, TeamRosters rosters, GroupNotices notices)
    implements ChannelService {
  /** An inventory is a Bloom filter of the entries' hashes, with a salt against repeated misses. */
  private static final int FILTER_BYTES_PER_ENTRY = 4;

  private static final int MAX_FILTER_BYTES = 208;
  private static final int FILTER_HASH_COUNT = 6;

  /** While the creator's entries are in transit, every member would otherwise send them too. */
  private static final int INCOMPLETE_PULL_INTERVAL_SECONDS = 6 * Durations.HOUR_SECONDS;

  /** Marks what an incomplete roster, or a restore of this node or of a member, has made due. */
  void markDueItems(Group team) {
    TeamRosters.dropUnsignedMembers(team);
    for (GroupMember member : team.members) {
      Channel contact = channels().find(member.contactId);
      if (contact != null
          && member.detectDataLoss(contact.session)
          && member.isActive()
          && team.isActive()) {
        notices.repeat(team, member, HEADER);
      }
      if (team.takeQuestion(member, INVENTORY, clock().getNowSeconds())) {
        notices.repeat(team, member, INVENTORY);
      }
    }
    GroupMember creator = team.findMember(team::isCreator);
    if (creator != null
        && creator.isPeer()
        && team.isActive()
        && !team.isRosterComplete()
        && !creator.isDue(INVENTORY)
        && creator.takePoll(clock().getNowSeconds(), INCOMPLETE_PULL_INTERVAL_SECONDS)) {
      // Only the creator's reply corrects the expected entry count, and the creator acknowledges
      // and drops an inventory while a removal or its restore excludes this node.
      notices.repeat(team, creator, INVENTORY);
    }
  }

  byte @Nullable [] encodeItem(Channel channel, GroupMember member, int item) {
    Group team = channel.getGroup();
    if (item < 0) {
      GroupMember subject = team.findMember(other -> Group.getItem(other.getEntryHash()) == item);
      if (subject == null) {
        member.removeDueItems(other -> other == item);
      }
      return subject == null ? null : encodeEntry(team, subject);
    }
    if (item == INVENTORY_REPLY
        && (hasDueEntry(member) || !takePull(team, channels().find(member.contactId)))) {
      // The reply tells a restored node that it has all of this node's entries.
      return null;
    }
    if (item == INVENTORY || item == INVENTORY_REPLY) {
      return encodeInventory(team, item);
    }
    ByteBuffer output = GroupNotices.startNotice(item, team.id).putInt(team.tag);
    Fields.putVariable(output, team.signatureKey);
    Fields.putVariable(output, team.creatorKey);
    output
        .putShort((short) Math.max(team.expectedEntryCount, team.countEntries()))
        .putInt(team.computeDigest());
    GroupNotices.putName(
        output.putLong(Math.max(team.expectedVersion, team.getLastVersion())), channel.name);
    if (!team.isOwned()) {
      Channel creator = new DeviceIndex(channels()).find(team.creatorKey);
      String creatorName = creator == null ? team.creatorName : creator.name;
      Fields.putString(output, ContactNames.truncate(creatorName, output.remaining() - 1));
    }
    return Fields.toArray(output);
  }

  /** {@code known} is null if the team is new to this node. */
  void handleNotice(Channel sender, @Nullable Channel known, int code, long id, ByteBuffer input) {
    GroupMember peer = known == null ? null : findPeer(known.getGroup(), sender);
    if (code == INVITATION || code == HEADER) {
      handleHeader(sender, known, id, code == INVITATION, input);
    } else if (known != null && code == ENTRY) {
      handleEntry(sender, known, input);
    } else if (known != null && (code == INVENTORY || code == INVENTORY_REPLY)) {
      handleInventory(sender, known.getGroup(), code == INVENTORY_REPLY, input);
    } else if (peer != null && code == HEADER_REQUEST && !peer.isDue(INVITATION)) {
      peer.addDueItem(HEADER);
    }
  }

  private void handleHeader(
      Channel sender, @Nullable Channel known, long id, boolean invites, ByteBuffer input) {
    int tag = input.getInt();
    byte[] signatureKey = Fields.getVariable(input);
    byte[] creatorKey = Fields.getVariable(input);
    int entryCount = Fields.getUnsignedShort(input);
    int digest = input.getInt();
    long version = input.getLong();
    String name = GroupNotices.toValidName(Fields.getString(input), "team");
    String creatorName = input.hasRemaining() ? Fields.getString(input) : "";
    boolean fromCreator = sender.hasDevice(creatorKey);
    if (signatureKey.length != Ed25519.KEY_BYTES
        || !Invitation.isValidKey(creatorKey)
        || sender.session.peerStaticKey == null
        || (id != tag && id != TeamRosters.computeId(signatureKey, creatorKey))) {
      return;
    }
    Channel channel = known;
    if (channel == null) {
      boolean owned = Arrays.equals(creatorKey, identity().getPublicKey());
      channel = referrals.addGroup(sender, name, new Group(false, owned ? 0 : sender.id, id, tag));
    }
    if (channel == null) {
      return;
    }
    Group team = channel.getGroup();
    if (known == null
        && (team.isOwned() || Group.getVersionSeconds(version) <= identity().restoreSeconds)) {
      // Carriers repeat old notices, whose roster may be as outdated as a backup's.
      team.handleRestore(clock().getNowSeconds());
    }
    if (team.creatorName.isEmpty() && (known == null || findPeer(team, sender) != null)) {
      team.creatorName = GroupNotices.toValidName(creatorName, "");
    }
    // The ID of a team of release 0.2.0 proves no key, so only its creator can state one.
    if (team.signatureKey.length == 0 && (known == null || team.ownerId == sender.id)) {
      team.signatureKey = signatureKey;
      team.creatorKey = creatorKey;
      team.expectedEntryCount = entryCount;
      team.expectedVersion = version;
    }
    if (invites && fromCreator) {
      channel.setLabel(channel.name.isEmpty() ? name : channel.name);
      team.expectedEntryCount = Math.max(team.expectedEntryCount, entryCount);
      team.expectedVersion = Math.max(team.expectedVersion, version);
      team.nextPullSeconds = clock().getNowSeconds() + INCOMPLETE_PULL_INTERVAL_SECONDS;
    } else {
      handleDigest(team, sender, digest);
    }
  }

  private void handleEntry(Channel sender, Channel channel, ByteBuffer input) {
    Group team = channel.getGroup();
    RosterEntry entry = RosterEntry.decode(input);
    boolean isOwn = Arrays.equals(entry.staticKey(), identity().getPublicKey());
    if ((channel.removed && !isOwn) || !entry.isAuthentic(team.id, team.signatureKey)) {
      return;
    }
    int previousDigest = team.computeDigest();
    boolean hadOwnEntry = team.findMember(GroupMember::isSelf) != null;
    if (mayBeOfLaterMember(team, entry)) {
      expectFurtherEntry(team, sender);
    }
    GroupMember subject = rosters.merge(channel, entry);
    referrals.setMembership(
        channel, rosters.updateMembership(channel, hadOwnEntry), sender, "team");
    if (subject != null
        && subject.getEntryHash() != entry.computeHash()
        && (findPeer(team, sender) != null || subject.matches(sender) || isOwn)) {
      sendEntry(team, sender, subject);
    }
    GroupMember creator = team.findMember(team::isCreator);
    if (creator != null
        && team.computeDigest() != previousDigest
        && mayCreatorLack(team, entry, sender)) {
      notices.repeat(team, creator, HEADER);
    }
  }

  /** Returns whether {@code entry} could take the count of one that is still in transit. */
  private static boolean mayBeOfLaterMember(Group team, RosterEntry entry) {
    return !team.isOwned()
        && team.isActive()
        && !team.isRosterComplete()
        && team.members.size() < Group.MAX_TEAM_INDEXES
        && team.findById(entry.memberId()) == null
        && entry.version() > team.expectedVersion
        && (entry.namedVersion() == 0 || entry.namedVersion() > team.expectedVersion);
  }

  /**
   * The entry may also have replaced one that the invitation counted. The reply to an inventory
   * then corrects the count.
   */
  private void expectFurtherEntry(Group team, Channel sender) {
    team.expectedEntryCount++;
    GroupMember creator = team.findMember(team::isCreator);
    if (creator != null) {
      notices.repeat(team, creator, INVENTORY);
    } else if (sender.hasDevice(team.creatorKey)) {
      notices.send(sender, team.id, INVENTORY, () -> encodeInventory(team, INVENTORY));
    }
  }

  private void handleInventory(Channel sender, Group team, boolean isReply, ByteBuffer input) {
    int digest = input.getInt();
    int salt = input.getInt();
    byte[] filter = Fields.getVariable(input);
    GroupMember peer = findPeer(team, sender);
    if (peer == null) {
      sendMemberships(team, sender);
      return;
    }
    BitSet bits = BitSet.valueOf(filter);
    boolean differs = digest != team.computeDigest();
    boolean peerLacksEntry = false;
    for (GroupMember member : team.members) {
      if (differs
          && member.getEntry() != null
          && !selectBits(member, salt, filter.length).allMatch(bits::get)) {
        peer.addDueItem(Group.getItem(member.getEntryHash()));
        peerLacksEntry = true;
      }
    }
    if (!differs && team.isCreator(peer) && team.findMember(GroupMember::isSelf) != null) {
      // The creator's restore may have lost an entry that the invitation counted.
      team.expectedEntryCount = team.countEntries();
    }
    if (!isReply) {
      notices.repeat(team, peer, INVENTORY_REPLY);
      return;
    }
    boolean canMerge = team.signatureKey.length > 0 && team.members.size() < Group.MAX_TEAM_INDEXES;
    boolean isSettled = !differs || peerLacksEntry || !canMerge;
    peer.answered |= isSettled;
    if (!isSettled || (differs && canMerge && !team.isRosterComplete())) {
      // The filter hid an entry, or the peer relied on a receipt for one that this node dropped. An
      // outdated entry of this node looks like one that the peer lacks, and explains no missing
      // one.
      notices.repeat(team, peer, INVENTORY);
    }
  }

  /** Starts an exchange of entries unless the sender's roster is the same as this node's. */
  void handleDigest(Group team, Channel sender, int digest) {
    GroupMember peer = findPeer(team, sender);
    if (peer == null) {
      sendMemberships(team, sender);
    }
    if (digest == team.computeDigest()
        || !(team.isActive() || team.leavePending)
        || team.signatureKey.length == 0) {
      return;
    }
    GroupMember member = team.findByDevice(sender);
    if (peer != null && takePull(team, sender)) {
      notices.repeat(team, peer, INVENTORY);
    } else if ((team.leavePending || member == null || member.getEntry() == null)
        && takePull(team, sender)) {
      notices.send(sender, team.id, INVENTORY, () -> encodeInventory(team, INVENTORY));
    }
  }

  /** Returns the sender's member if both it and this node are in the team, or null. */
  private static @Nullable GroupMember findPeer(Group team, Channel sender) {
    GroupMember member = team.findByDevice(sender);
    return team.followsRoster() && member != null && member.isActive() ? member : null;
  }

  static boolean mayBecomePeer(Group team, Channel sender) {
    return team.isActive() && !team.isRosterComplete() && team.findByDevice(sender) == null;
  }

  /**
   * Of two nodes that disagree on who is a member, one has the later entry, and answers with it.
   */
  private void sendMemberships(Group team, Channel contact) {
    for (GroupMember member : team.members) {
      if (member.isSelf()
          ? !member.isActive() || team.findByDevice(contact) == null
          : !member.isActive() && member.matches(contact)) {
        sendEntry(team, contact, member);
      }
    }
  }

  private void sendEntry(Group team, Channel contact, GroupMember subject) {
    notices.send(
        contact, team.id, Group.getItem(subject.getEntryHash()), () -> encodeEntry(team, subject));
  }

  /** Returns whether an inventory may go to {@code contact}: always to and from the creator. */
  private boolean takePull(Group team, @Nullable Channel contact) {
    boolean involvesCreator =
        team.isOwned() || (contact != null && contact.hasDevice(team.creatorKey));
    if (!involvesCreator
        && !team.isRosterComplete()
        && clock().getNowSeconds() < team.nextPullSeconds) {
      return false;
    }
    team.nextPullSeconds = clock().getNowSeconds() + INCOMPLETE_PULL_INTERVAL_SECONDS;
    return true;
  }

  /**
   * Returns false only if the creator sent the entry, and has restored no backup since signing it.
   */
  private static boolean mayCreatorLack(Group team, RosterEntry entry, Channel sender) {
    Recovery recovery = sender.session.recovery;
    return !sender.hasDevice(team.creatorKey)
        || (recovery.peerInstance != 0
            && Group.getVersionSeconds(entry.version()) <= recovery.peerRestoreSeconds);
  }

  private static boolean hasDueEntry(GroupMember member) {
    return Arrays.stream(member.getDueItems()).anyMatch(item -> item < 0);
  }

  private static byte @Nullable [] encodeEntry(Group team, GroupMember subject) {
    RosterEntry entry = subject.getEntry();
    if (entry == null) {
      return null;
    }
    ByteBuffer output = GroupNotices.startNotice(ENTRY, team.id);
    entry.encode(output);
    return Fields.toArray(output);
  }

  private byte[] encodeInventory(Group team, int code) {
    int salt = random().nextInt(Integer.MAX_VALUE);
    int length = Math.min(MAX_FILTER_BYTES, FILTER_BYTES_PER_ENTRY * (1 + team.countEntries()));
    BitSet bits = new BitSet();
    for (GroupMember member : team.members) {
      if (member.getEntry() != null) {
        selectBits(member, salt, length).forEach(bits::set);
      }
    }
    ByteBuffer output =
        GroupNotices.startNotice(code, team.id).putInt(team.computeDigest()).putInt(salt);
    Fields.putVariable(output, Arrays.copyOf(bits.toByteArray(), length));
    return Fields.toArray(output);
  }

  private static IntStream selectBits(GroupMember member, int salt, int filterBytes) {
    byte[] hash =
        Kdf.derive(
            Pack.longToBigEndian(member.getEntryHash()),
            "driftpost team inventory",
            Pack.intToBigEndian(salt));
    return IntStream.range(0, FILTER_HASH_COUNT)
        .map(
            number ->
                (Pack.bigEndianToInt(hash, number * Integer.BYTES) >>> 1)
                    % Math.max(1, filterBytes * Byte.SIZE));
  }
}
