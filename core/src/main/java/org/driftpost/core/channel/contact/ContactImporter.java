package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.Fact.Profile;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.LogHead;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.store.RecordType;

/**
 * Builds the records of contacts and groups that were kept in another form, with provisional facts.
 * It needs no loaded node. A contact is added before anything that names it, and before the reports
 * come the groups.
 */
public final class ContactImporter {
  /** The state of a contact, or of a group's name. */
  public enum Status {
    /** Only for a person. It stays while an introduction or a team names its device. */
    INTRODUCED,
    ACCEPTED,
    REMOVED,
    BLOCKED
  }

  /** The state of a group's member. */
  public enum MemberState {
    ACTIVE,
    AWAITING_DEVICE,
    LEFT,
    REMOVED
  }

  /**
   * A contact, or a group's name.
   *
   * @param deviceId 0 for none; the device of an accepted or introduced contact needs a record
   * @param formerDeviceIds the latest first
   * @param namesByInvitationId each name is empty unless the contact takes it on success
   */
  public record ContactData(
      long id,
      Status status,
      String name,
      List<String> formerNames,
      List<Long> aliasIds,
      long deviceId,
      List<Long> formerDeviceIds,
      long introducerId,
      Map<Long, String> namesByInvitationId) {}

  /**
   * A group, whose name is a contact with the same {@code id}.
   *
   * @param creatorId the creator's device, which may be this node
   * @param tag from which an owned group's key derives; for an owned list any number of its own
   * @param signatureKey at a member, the public key; empty if it is unknown
   * @param staysProvisional whether its creator must not sign the members anew
   * @param creatorKey empty for a list
   * @param hasLeft whether the owner has left or removed it
   * @param catchUpSeconds when an unfinished catch-up began, or 0
   * @param hasUnknownBlock whether the owner has removed a member whose key is unknown
   */
  public record GroupData(
      long id,
      long wireId,
      boolean isList,
      long creatorId,
      int tag,
      byte[] signatureKey,
      boolean staysProvisional,
      byte[] creatorKey,
      String creatorName,
      boolean isAccepted,
      boolean hasLeft,
      long catchUpSeconds,
      boolean hasUnknownBlock) {}

  /**
   * A device that a fact names.
   *
   * @param key empty for a member that has had no device
   * @param seconds the creator's time of a member's latest change, or 0
   */
  public record DeviceData(byte[] key, int zone, String name, long seconds) {
    public DeviceData(byte[] key, int zone, String name) {
      this(key, zone, name, 0);
    }
  }

  /** The ID of each issuer's log for its imported introductions and reports. */
  private static final long CONTACT_LOG_ID = 0;

  private final byte[] ownPrivateKey;
  private final long ownId;
  private final Map<Long, ContactRecord> contacts = new LinkedHashMap<>();
  private final Map<Long, GroupRecord> groups = new LinkedHashMap<>();
  private final Map<LogId, FactIssuer> issuers = new LinkedHashMap<>();
  private final Map<LogId, PeerLog> peers = new LinkedHashMap<>();
  private final List<PeerLog> memberPeers = new ArrayList<>();
  private final List<Fact> leaves = new ArrayList<>();

  public ContactImporter(byte[] ownPrivateKey) {
    this.ownPrivateKey = ownPrivateKey;
    ownId = Device.computeId(X25519.generatePublicKey(ownPrivateKey));
  }

  /** Returns the head of a message to the members with these indexes, in the order of addition. */
  public static GroupHead createHead(BitSet members) {
    return new GroupHead(LogHead.PROVISIONAL, 0, 0, 0, false, List.of(), members);
  }

  public void addContact(ContactData data) {
    ContactRecord.Status status =
        switch (data.status()) {
          case INTRODUCED -> ContactRecord.Status.INTRODUCED;
          case ACCEPTED -> ContactRecord.Status.ACCEPTED;
          case REMOVED, BLOCKED -> ContactRecord.Status.REMOVED;
        };
    ContactRecord contact = new ContactRecord(data.id(), status, data.name());
    contact.formerNames.addAll(data.formerNames());
    contact.aliasIds.addAll(data.aliasIds());
    contact.deviceId = data.deviceId();
    contact.formerDeviceIds.addAll(data.formerDeviceIds());
    contact.formerDeviceIds.remove((Long) data.deviceId());
    contact.invitationSerial = contact.formerDeviceIds.isEmpty() ? 0 : 1;
    contact.introducerId = data.introducerId();
    contact.namesByInvitationId.putAll(data.namesByInvitationId());
    if (data.status() == Status.BLOCKED) {
      // Unlike a block before the writing, it shows in an imported message's recipients.
      contact.blockSerial = 1;
      contact.unblockSerial = ContactRecord.STILL_BLOCKED;
    }
    contacts.put(data.id(), contact);
  }

  public void addGroup(GroupData data) {
    GroupRecord group =
        new GroupRecord(data.id(), new LogId(data.creatorId(), data.wireId()), data.isList());
    group.tag = data.tag();
    group.signatureKey = data.signatureKey();
    if (data.creatorId() == ownId) {
      byte[] privateKey = GroupSigner.derivePrivateKey(ownPrivateKey, data.tag());
      group.signatureKey = Ed25519.generatePublicKey(privateKey);
      group.importedPrivateKey = data.staysProvisional() ? privateKey : new byte[0];
    }
    group.creatorKey = data.creatorKey();
    group.creatorName = data.creatorName();
    group.acceptedLeaveCount = data.isAccepted() ? 0 : GroupRecord.NOT_ACCEPTED;
    group.isLeaving = data.hasLeft();
    group.catchUpSeconds = data.catchUpSeconds();
    group.unknownBlockPosition = data.hasUnknownBlock() ? Long.MAX_VALUE : 0;
    groups.put(data.id(), group);
  }

  /**
   * Adds a member, which may be this node. A list's member adds only itself.
   *
   * @param subject nonzero; in a team, the same at the creator and at the members
   * @param contactId at the creator, the member's contact or 0
   * @param retiredDeviceId the device for which {@code device} is on offer, or 0
   */
  public void addMember(
      long groupId,
      long subject,
      MemberState state,
      DeviceData device,
      long contactId,
      long retiredDeviceId) {
    GroupRecord group = Objects.requireNonNull(groups.get(groupId));
    group.addImportedSubject(subject);
    LogId logId = group.logId;
    FactIssuer issuer = getProvisionalIssuer(logId);
    ContactRecord contact = logId.issuerId() == ownId ? contacts.get(contactId) : null;
    if (contact != null && !contact.subjects.contains(subject)) {
      contact.subjects.add(0, subject);
    }
    if (retiredDeviceId != 0) {
      issuer.retire(subject, retiredDeviceId);
    }
    Fact bind = device.key().length == 0 ? null : bind(issuer, subject, device);
    if (state == MemberState.REMOVED || (bind == null && state == MemberState.LEFT)) {
      issuer.remove(subject);
    } else if (bind == null || state == MemberState.AWAITING_DEVICE) {
      issuer.retire(subject, bind == null ? 0 : bind.getDeviceId());
    } else if (state == MemberState.LEFT) {
      Fact leave = bind.createLeave(new byte[0]);
      leaves.add(bind.getDeviceId() == ownId ? leave : leave.copyAsReceived());
    }
  }

  /** Makes an inventory due to a team's member, which states the ends that this node knows. */
  public void addDueInventory(long groupId, long deviceId) {
    PeerLog peer = new PeerLog(deviceId, Objects.requireNonNull(groups.get(groupId)).logId, 0);
    peer.dueInventory = PeerLog.DueInventory.REPLY;
    memberPeers.add(peer);
  }

  /** Limits a team whose creator may be a thief to the devices that were trusted so far. */
  public void setTrustedDevices(long groupId, List<Long> deviceIds) {
    Set<Long> trustedIds = new LinkedHashSet<>(deviceIds);
    contacts.values().stream()
        .filter(ContactRecord::isPending)
        .forEach(contact -> trustedIds.remove(contact.deviceId));
    Objects.requireNonNull(groups.get(groupId)).trustedDeviceIds = trustedIds;
  }

  /** Adds the introduction of a contact that the owner has yet to accept. */
  public void addIntroduction(long issuerId, DeviceData device) {
    bind(getContactIssuer(issuerId), Device.computeId(device.key()), device);
  }

  /** Adds an undeclined report of a device. {@code issuerId} may be this node, after a restore. */
  public void addReport(long issuerId, long deviceId) {
    getContactIssuer(issuerId).retire(~deviceId, deviceId);
  }

  /** Adds an offer for a contact that has or had a device. */
  public void addOffer(long contactId, long issuerId, DeviceData device) {
    FactIssuer issuer = getContactIssuer(issuerId);
    getContact(contactId).listDeviceIds().stream()
        .limit(1)
        .forEach(deviceId -> issuer.retire(contactId, deviceId));
    bind(issuer, contactId, device);
  }

  /** Adds this node's report of a device. An acknowledged one is repeated only after a restore. */
  public void addSentReport(long recipientContactId, long deviceId, boolean isAcknowledged) {
    long subject =
        contacts.values().stream()
            .filter(contact -> contact.listDeviceIds().contains(deviceId))
            .mapToLong(ContactRecord::getSubject)
            .findFirst()
            .orElse(deviceId);
    Fact retire = getOwnIssuer(recipientContactId).retire(subject, deviceId);
    long recipientId = getContact(recipientContactId).deviceId;
    if (isAcknowledged && recipientId != 0) {
      PeerLog peer = peers.computeIfAbsent(retire.getLog(), id -> new PeerLog(recipientId, id, 0));
      peer.acknowledged = peer.acknowledged.add(retire);
    }
  }

  /** Adds this node's unacknowledged introduction of a contact, after the reports to the same. */
  public void addSentIntroduction(long recipientContactId, long contactId, DeviceData device) {
    ContactRecord contact = getContact(contactId);
    FactIssuer issuer = getOwnIssuer(recipientContactId);
    GroupSigner.listFormerDevices(contact).forEach(id -> issuer.retire(contact.getSubject(), id));
    bind(issuer, contact.getSubject(), device);
  }

  /** Passes the type and the body of each record. */
  public void forEachRecord(BiConsumer<RecordType, byte[]> writer) {
    contacts
        .values()
        .forEach(each -> writer.accept(RecordType.CONTACT, Fields.encode(each::encode)));
    groups
        .values()
        .forEach(each -> writer.accept(RecordType.GROUP_STATE, Fields.encode(each::encode)));
    Stream.concat(peers.values().stream(), memberPeers.stream())
        .forEach(each -> writer.accept(RecordType.PEER_LOG, Fields.encode(each::encode)));
    issuers.forEach(
        (id, issuer) -> {
          boolean isLocal = id.issuerId() == ownId && id.id() != CONTACT_LOG_ID;
          for (Fact fact : issuer.getIssued()) {
            writer.accept(
                RecordType.FACT, FactStore.encode(isLocal ? fact : fact.copyAsReceived()));
          }
        });
    leaves.forEach(leave -> writer.accept(RecordType.FACT, FactStore.encode(leave)));
  }

  private static Fact bind(FactIssuer issuer, long subject, DeviceData device) {
    Profile profile = new Profile(device.key(), device.zone(), device.seconds(), 0, device.name());
    return issuer.bind(subject, Device.computeId(device.key()), position -> profile);
  }

  private ContactRecord getContact(long contactId) {
    return Objects.requireNonNull(contacts.get(contactId), "the contact was not added");
  }

  private FactIssuer getContactIssuer(long issuerId) {
    return getProvisionalIssuer(new LogId(issuerId, CONTACT_LOG_ID));
  }

  private FactIssuer getProvisionalIssuer(LogId logId) {
    return issuers.computeIfAbsent(
        logId, id -> FactIssuer.createProvisional(FactLog.createEmpty(id)));
  }

  private FactIssuer getOwnIssuer(long recipientContactId) {
    ContactRecord recipient = getContact(recipientContactId);
    return issuers.computeIfAbsent(
        new LogId(ownId, recipient.deviceId != 0 ? recipient.deviceId : recipient.id),
        id -> FactIssuer.create(FactLog.createEmpty(id), 0, null));
  }
}
