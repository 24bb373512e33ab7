package org.driftpost.core.channel.contact;

import java.util.Arrays;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;

/** Adds and updates groups by their headers. The caller has reserved space. */
record HeaderReceiver(
    Identity identity,
    NodeClock clock,
    RandomSource random,
    ContactStore contacts,
    GroupStore groups,
    DeviceRules rules,
    GroupSigner signer) {
  private static final int MAX_GROUPS_PER_SOURCE = 1000;

  /** Returns a name from another node, or {@code defaultName} if that is not a valid one. */
  static String toValidName(String name, String defaultName) {
    String normalized = ContactNames.normalize(name);
    return ContactNames.isValid(normalized) ? normalized : defaultName;
  }

  /** Returns false, with nothing changed, if the group is new and its sender no usable contact. */
  boolean apply(Device sender, GroupHeader header, Arrival arrival) {
    GroupRecord known =
        header.isFromCreator()
            ? groups.find(new LogId(sender.getId(), header.logId()))
            : groups.findNamed(sender.getId(), header.logId(), rules.ownId());
    if (known != null) {
      if (header.isFromCreator()) {
        update(known, header);
      }
      return true;
    }
    ContactRecord introducer = rules.findUsableContact(sender.getId());
    if (introducer == null) {
      return false;
    }
    byte[] creatorKey = findCreatorKey(sender, header);
    if (creatorKey.length > 0
        && groups.listBySourceOrCreator(sender.getId()).size() < MAX_GROUPS_PER_SOURCE) {
      add(introducer, creatorKey, header, arrival);
    }
    return true;
  }

  /**
   * Returns an empty array unless the channel, the ID or this node's own key proves the creator.
   */
  private byte[] findCreatorKey(Device sender, GroupHeader header) {
    if (header.isFromCreator()) {
      // The ID of an imported team may be its tag.
      return header.isList()
              || header.logId() == header.tag()
              || header.logId()
                  == GroupSigner.computeGroupId(header.signatureKey(), sender.getKey())
          ? sender.getKey()
          : new byte[0];
    }
    if (Arrays.equals(header.signatureKey(), signer.derivePublicKey(header.tag()))) {
      return identity.getPublicKey();
    }
    byte[] key = header.creatorKey();
    return !header.isList()
            && Invitation.isValidKey(key)
            && !Arrays.equals(key, identity.getPublicKey())
            && header.logId() == GroupSigner.computeGroupId(header.signatureKey(), key)
        ? key
        : new byte[0];
  }

  private void add(
      ContactRecord introducer, byte[] creatorKey, GroupHeader header, Arrival arrival) {
    LogId logId = new LogId(Device.computeId(creatorKey), header.logId());
    boolean isOwned = logId.issuerId() == rules.ownId();
    GroupRecord group = new GroupRecord(random.nextLong() | 1, logId, header.isList());
    group.tag = header.tag();
    group.signatureKey = header.signatureKey();
    group.creatorKey = header.isList() ? new byte[0] : creatorKey;
    group.creatorName = header.isFromCreator() ? "" : toValidName(header.creatorName(), "");
    group.sourceDeviceId = introducer.deviceId;
    group.isManaged = header.isManaged();
    // An office's sheet decides about its lost groups, and not its owner.
    group.acceptedLeaveCount = isOwned && group.isManaged ? 0 : GroupRecord.NOT_ACCEPTED;
    group.summary = isOwned ? null : header.summary();
    group.isDenied = header.isFromCreator() && header.isDenied();
    // A lost list ends, unless an office's sheet has it: its sender may have missed its removal.
    group.isLeaving = isOwned && header.isList();
    if (!header.isFromCreator() || arrival.opensWithKeyFromBackup()) {
      // Carriers repeat old notices, whose roster may be as outdated as a backup's.
      group.catchUpSeconds = clock.getNowSeconds();
    }
    ContactRecord label =
        new ContactRecord(
            group.id,
            group.isDenied || group.isLeaving
                ? ContactRecord.Status.REMOVED
                : ContactRecord.Status.ACCEPTED,
            contacts.selectUnusedName(toValidName(header.name(), getDefaultName(group))));
    label.introducerId = introducer.id;
    contacts.save(label);
    groups.save(group);
    followName(group, header);
  }

  private void followName(GroupRecord group, GroupHeader header) {
    ContactRecord label = contacts.find(group.id);
    if (label != null
        && group.isManaged
        && header.isFromCreator()
        && header.nameVersion() > group.nameVersion
        && rules.isOffice(group.logId.issuerId())) {
      new StaffGroupLabels(contacts, groups).followHeader(group, label, header);
    }
  }

  private void update(GroupRecord group, GroupHeader header) {
    ContactRecord label = contacts.find(group.id);
    if (label != null && label.name.isEmpty() && !header.isDenied()) {
      label.name = toValidName(header.name(), getDefaultName(group));
      contacts.save(label);
    }
    if (group.summary == null || header.summary().position() >= group.summary.position()) {
      if (group.summary == null) {
        group.tag = header.tag();
        group.signatureKey = header.signatureKey();
        group.unknownBlockPosition =
            Math.min(group.unknownBlockPosition, header.summary().position());
      }
      group.summary = header.summary();
      group.isDenied = header.isDenied();
      groups.save(group);
    }
    followName(group, header);
  }

  static String getDefaultName(GroupRecord group) {
    return group.isList ? "list" : "team";
  }
}
