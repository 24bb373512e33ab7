package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.contact.ContactImporter;
import org.driftpost.core.channel.contact.ContactImporter.DeviceData;
import org.driftpost.core.channel.contact.ContactImporter.GroupData;
import org.driftpost.core.channel.contact.ContactImporter.MemberState;
import org.driftpost.core.channel.contact.GroupHead;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.X25519;

/** Turns the stored rosters into provisional facts, which their creators then sign anew. */
final class GroupConversion {
  /** The notice with which release 0.2.0 removed a team's member. */
  private static final int REMOVAL_CODE = 6;

  private static final byte[] NO_KEY = new byte[0];

  private record Member(long subject, MemberState state, DeviceData device, long contactId) {}

  private final OldStore store;
  private final byte[] ownKey;

  /** For each group, its members by their stored indexes. Several can have one subject. */
  private final Map<Long, List<Member>> members = new HashMap<>();

  /** For each group, the position of each subject among the imported members. */
  private final Map<Long, Map<Long, Integer>> importIndexes = new HashMap<>();

  GroupConversion(OldStore store, byte[] privateKey) {
    this.store = store;
    ownKey = X25519.generatePublicKey(privateKey);
    for (OldGroup group : store.getGroups()) {
      List<Member> converted = new ArrayList<>();
      Map<Long, Integer> indexes = new HashMap<>();
      for (OldMember old :
          group.isList() && group.ownerId() != 0 ? List.<OldMember>of() : group.members()) {
        Member member = convertMember(group, old, converted.size());
        converted.add(member);
        indexes.putIfAbsent(member.subject(), indexes.size());
      }
      members.put(group.channelId(), converted);
      importIndexes.put(group.channelId(), indexes);
    }
  }

  long getOwnDeviceId() {
    return Fields.hash64(ownKey);
  }

  private Member convertMember(OldGroup group, OldMember member, int index) {
    OldChannel contact = store.findContact(member.contactId());
    long contactId = contact == null ? 0 : contact.id();
    OldMember.Entry entry = member.entry();
    if (entry != null) {
      MemberState state =
          switch (entry.kind()) {
            case DEVICE -> entry.hasLeft() ? MemberState.LEFT : MemberState.ACTIVE;
            case DEVICE_REVOKED -> MemberState.AWAITING_DEVICE;
            case REMOVED -> MemberState.REMOVED;
          };
      DeviceData device =
          new DeviceData(entry.staticKey(), entry.zone(), entry.name(), entry.signedSeconds());
      return new Member(entry.memberId(), state, device, contactId);
    }
    // Removing a team erased its roster, so any of its contacts may still be a member.
    boolean isErased = !group.isList() && getLabel(group).isRemoved();
    if (contact == null) {
      MemberState state = isErased ? MemberState.AWAITING_DEVICE : MemberState.REMOVED;
      return new Member(index + 1L, state, createKeyless(), 0);
    }
    byte[] key = group.isList() ? contact.findConfirmedKey() : contact.findDeviceKey();
    return new Member(
        group.isList() || key == null ? contactId : Fields.hash64(key),
        (member.isEnded() && !isErased)
                || (contact.isRemoved() && (key == null || group.ownerId() == 0))
            ? MemberState.REMOVED
            : key == null ? MemberState.AWAITING_DEVICE : MemberState.ACTIVE,
        key == null ? createKeyless() : new DeviceData(key, contact.getHomeZone(), contact.name()),
        contactId);
  }

  private OldChannel getLabel(OldGroup group) {
    return Objects.requireNonNull(store.findChannel(group.channelId()));
  }

  /** Returns whether the group has a present member with {@code key}, which it thereby offers. */
  boolean offersDevice(long groupId, byte[] key) {
    return members.getOrDefault(groupId, List.of()).stream()
        .anyMatch(
            member ->
                member.state() == MemberState.ACTIVE && Arrays.equals(member.device().key(), key));
  }

  private static DeviceData createKeyless() {
    return new DeviceData(NO_KEY, Zones.NONE, "");
  }

  /** Returns the subject of the member at {@code index}, also if the roster was erased. */
  long getSubject(long groupId, int index) {
    List<Member> known = members.getOrDefault(groupId, List.of());
    return index < known.size() ? known.get(index).subject() : index + 1L;
  }

  /** Returns the head of a message to the members at the stored {@code indexes}. */
  GroupHead createHead(long groupId, BitSet indexes) {
    Map<Long, Integer> imported = importIndexes.getOrDefault(groupId, Map.of());
    BitSet selected = new BitSet();
    indexes.stream()
        .mapToObj(index -> imported.get(getSubject(groupId, index)))
        .filter(Objects::nonNull)
        .forEach(selected::set);
    return ContactImporter.createHead(selected);
  }

  /** Returns the device that has created the group, or the contact's ID if its key is lost. */
  long getCreatorId(OldGroup group) {
    byte[] key = getCreatorKey(group);
    OldChannel owner = store.findContact(group.ownerId());
    return key.length > 0
        ? Fields.hash64(key)
        : owner != null ? owner.getDeviceId() : group.ownerId();
  }

  private byte[] getCreatorKey(OldGroup group) {
    if (group.ownerId() == 0 || group.creatorKey().length > 0) {
      return group.ownerId() == 0 ? ownKey : group.creatorKey();
    }
    OldChannel owner = store.findContact(group.ownerId());
    byte[] key = owner == null ? null : owner.findConfirmedKey();
    return key == null ? NO_KEY : key;
  }

  /** The importer has the contacts. */
  void importGroups(ContactImporter importer) {
    Map<Long, Long> retiredByOfferedId = collectOffers();
    for (OldGroup group : store.getGroups()) {
      OldChannel label = getLabel(group);
      importer.addGroup(describeGroup(group, label));
      List<Member> imported = listImportedMembers(group, label);
      for (Member member : imported) {
        boolean mayOffer =
            !group.isList() && group.ownerId() != 0 && member.state() == MemberState.ACTIVE;
        importer.addMember(
            label.id(),
            member.subject(),
            member.state(),
            member.device(),
            member.contactId(),
            mayOffer
                ? retiredByOfferedId.getOrDefault(Fields.hash64(member.device().key()), 0L)
                : 0);
      }
      if (group.ownerId() != 0
          && group.membership() == Membership.ACTIVE
          && group.members().stream().anyMatch(OldMember::hasChanged)) {
        imported.stream()
            .filter(member -> member.state() == MemberState.ACTIVE)
            .map(member -> Fields.hash64(member.device().key()))
            .filter(id -> id != getOwnDeviceId() && id != getCreatorId(group))
            .distinct()
            .forEach(deviceId -> importer.addDueInventory(label.id(), deviceId));
      }
      if (group.members().stream().anyMatch(OldMember::isUntrusted)) {
        importer.setTrustedDevices(
            label.id(),
            group.members().stream()
                .filter(member -> !member.isUntrusted() && member.entry() != null)
                .map(member -> Fields.hash64(Objects.requireNonNull(member.entry()).staticKey()))
                .collect(Collectors.toList()));
      }
    }
  }

  /** Returns, for each device on offer, the one that it would replace. */
  private Map<Long, Long> collectOffers() {
    Map<Long, Long> retiredByOfferedId = new HashMap<>();
    for (OldChannel contact : store.getChannels()) {
      OldChannel.Referral offer = contact.findOffer();
      OldIntroduction device = offer == null ? null : offer.introduction();
      byte[] key = contact.findConfirmedKey();
      if (device != null && device.staticKey() != null) {
        retiredByOfferedId.put(
            Fields.hash64(device.staticKey()),
            key != null
                ? Fields.hash64(key)
                : Arrays.stream(contact.replacedKeyHashes()).findFirst().orElse(0));
      }
    }
    return retiredByOfferedId;
  }

  private GroupData describeGroup(OldGroup group, OldChannel label) {
    boolean isOwned = group.ownerId() == 0;
    int tag = group.isList() ? (int) group.id() : group.tag();
    // A full store may have saved the channel's removal, and not the group's.
    boolean isLeaveUnconfirmed =
        group.isLeavePending()
            || (label.isRemoved() && group.membership() == Membership.ACTIVE)
            || (group.membership() == Membership.LEFT && (isOwned || owesCreatorANotice(group)));
    return new GroupData(
        label.id(),
        group.id(),
        group.isList(),
        getCreatorId(group),
        tag,
        group.isList() ? NO_KEY : group.signatureKey(),
        // A log that is signed from an erased roster would remove the team's members.
        !group.isList() && label.isRemoved(),
        group.isList() ? NO_KEY : getCreatorKey(group),
        group.creatorName(),
        !label.isRemoved() && !label.isIntroduced(),
        isLeaveUnconfirmed,
        group.catchUpSeconds(),
        !isOwned && !group.isList() && group.id() == group.tag() && hasErasedMember(group));
  }

  private boolean owesCreatorANotice(OldGroup group) {
    for (OldMember member : group.members()) {
      OldChannel contact = store.findContact(member.contactId());
      if (member.hasDueNotice()
          && (contact == null || contact.getDeviceId() == getCreatorId(group))) {
        return true;
      }
    }
    return false;
  }

  /** Release 0.2.0 erased the key of a removed contact, and kept no block. */
  private boolean hasErasedMember(OldGroup team) {
    for (OldMember member : team.members()) {
      OldChannel contact = store.findChannel(member.contactId());
      if (member.arrivalSeconds() == 0
          && member.contactId() != 0
          && member.contactId() != OldMember.SELF_ID
          && (contact == null || (contact.isRemoved() && contact.findDeviceKey() == null))) {
        return true;
      }
    }
    return false;
  }

  /** Returns each subject once, in the order of {@link #importIndexes}, and then further ones. */
  private List<Member> listImportedMembers(OldGroup group, OldChannel label) {
    Map<Long, Member> bySubject = new LinkedHashMap<>();
    for (Member member : Objects.requireNonNull(members.get(label.id()))) {
      bySubject.merge(
          member.subject(),
          member,
          (earlier, later) -> later.state() == MemberState.REMOVED ? earlier : later);
    }
    if (group.ownerId() == 0 && !group.isList()) {
      listPendingRemovals(group).forEach(member -> bySubject.putIfAbsent(member.subject(), member));
    }
    if (group.ownerId() != 0 || !group.isList()) {
      Member stored =
          bySubject.values().stream()
              .filter(member -> Arrays.equals(member.device().key(), ownKey))
              .max((first, second) -> second.state().compareTo(first.state()))
              .orElse(null);
      long ownId = getOwnDeviceId();
      long subject =
          stored != null ? stored.subject() : bySubject.containsKey(ownId) ? ~ownId : ownId;
      MemberState state =
          switch (label.isRemoved() ? Membership.LEFT : group.membership()) {
            case ACTIVE -> MemberState.ACTIVE;
            case LEFT -> MemberState.LEFT;
            case REMOVED -> MemberState.REMOVED;
          };
      DeviceData device = stored != null ? stored.device() : new DeviceData(ownKey, Zones.NONE, "");
      bySubject.put(subject, new Member(subject, state, device, 0));
    }
    return new ArrayList<>(bySubject.values());
  }

  /** Returns the contacts that have yet to learn of their removal by release 0.2.0. */
  private List<Member> listPendingRemovals(OldGroup team) {
    List<Member> removed = new ArrayList<>();
    for (OldOutboxEntry notice : store.listPendingNotices()) {
      ByteBuffer body = ByteBuffer.wrap(store.readText(notice));
      OldChannel contact = store.findContact(notice.channelId());
      if (notice.version() == 2
          && contact != null
          && body.remaining() > Integer.BYTES
          && body.get() == REMOVAL_CODE
          && body.getInt() == team.tag()) {
        Fields.getString(body);
        byte[] key = Fields.getBytes(body, Fields.KEY_BYTES);
        if (Arrays.equals(key, contact.findDeviceKey())) {
          DeviceData device = new DeviceData(key, contact.getHomeZone(), contact.name());
          removed.add(new Member(Fields.hash64(key), MemberState.REMOVED, device, contact.id()));
        }
      }
    }
    return removed;
  }
}
