package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.Fact.Profile;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Derives this node's keys for groups, and words its facts. It stores nothing. */
record GroupSigner(
    Identity identity, NodeClock clock, ZoneResolver zones, Devices devices, DeviceRules rules) {
  /** How many of a contact's replaced devices an addition, an introduction or a report names. */
  static final int MAX_NAMED_FORMER_DEVICES = 3;

  /** Nobody else can offer a group with this ID and other keys. */
  static long computeGroupId(byte[] signatureKey, byte[] creatorKey) {
    return Fields.hash64(Kdf.derive(signatureKey, "driftpost team id", creatorKey));
  }

  /** Every backup of the creator has it, also one from before the group. */
  static byte[] derivePrivateKey(byte[] staticPrivateKey, int tag) {
    return Kdf.derive(staticPrivateKey, "driftpost team signature", Pack.intToBigEndian(tag));
  }

  byte[] derivePublicKey(int tag) {
    return Ed25519.generatePublicKey(derivePrivateKey(identity.getPrivateKey(), tag));
  }

  /** Returns a group of this node, which exists once it is saved. */
  GroupRecord createGroup(long id, int tag, boolean isList) {
    byte[] signatureKey = derivePublicKey(tag);
    LogId logId = new LogId(rules.ownId(), computeGroupId(signatureKey, identity.getPublicKey()));
    GroupRecord group = new GroupRecord(id, logId, isList);
    group.tag = tag;
    group.signatureKey = signatureKey;
    group.creatorKey = isList ? new byte[0] : identity.getPublicKey();
    return group;
  }

  byte[] getPrivateKey(GroupRecord group) {
    return group.importedPrivateKey.length > 0
        ? group.importedPrivateKey
        : derivePrivateKey(identity.getPrivateKey(), group.tag);
  }

  FactIssuer createIssuer(GroupRecord group) {
    return createIssuer(group, rules.facts().getLog(group.logId));
  }

  FactIssuer createIssuer(GroupRecord group, FactLog log) {
    return FactIssuer.create(log, identity.getIncarnation(), getPrivateKey(group))
        .setEndSeconds(group.isManaged && !group.isList ? clock.getNowSeconds() : 0);
  }

  /** Returns the issuer of the log that only one recipient gets. */
  FactIssuer createIssuer(long recipientId) {
    LogId id = new LogId(rules.ownId(), recipientId);
    return FactIssuer.create(rules.facts().getLog(id), identity.getIncarnation(), null);
  }

  /** Returns whether a fact can name the contact's device for others to connect to. */
  boolean canName(ContactRecord contact) {
    Device device = devices.find(contact.deviceId);
    return device != null && !device.isImported() && device.getHomeZone() != Zones.NONE;
  }

  /**
   * Adds the contact's device to {@code group}, or introduces it if that is null. Others may know
   * the contact by a replaced device, or the device by an earlier user, so a team's or a contact's
   * log first retires those.
   */
  void bind(FactIssuer issuer, @Nullable GroupRecord group, long subject, ContactRecord contact) {
    bind(issuer, group, subject, contact, 0);
  }

  /** The same, with the token hash {@code mark} in a Bind that is not a team's. */
  void bind(
      FactIssuer issuer,
      @Nullable GroupRecord group,
      long subject,
      ContactRecord contact,
      long mark) {
    boolean isList = group != null && group.isList;
    Member member = issuer.findMember(subject);
    for (long formerId : isList ? List.<Long>of() : listFormerDevices(contact)) {
      if (group == null || member == null || !member.isRetired(formerId)) {
        retire(issuer, subject, contact, formerId);
      }
    }
    long[] earlierUsers = isList ? Fields.NO_LONGS : listEarlierUsers(contact, contact.deviceId);
    for (long user : earlierUsers) {
      retireEarlierUser(issuer, group != null, user, contact.deviceId);
    }
    Device device = Objects.requireNonNull(devices.find(contact.deviceId), "no device record");
    bind(
        issuer,
        group,
        subject,
        new Profile(
            device.getKey(),
            device.getHomeZone(),
            0,
            mark,
            isList ? "" : getPublishedName(contact)),
        earlierUsers);
  }

  /**
   * A worker's label reaches colleagues only if the row gives it: with a namesake, it has the ID.
   */
  private static String getPublishedName(ContactRecord contact) {
    StaffEntry entry = contact.staffEntry;
    if (entry == null) {
      return contact.name;
    }
    String suffix = " (" + entry.id() + ")";
    int index = contact.name.lastIndexOf(suffix);
    return index >= 0 && entry.name().startsWith(contact.name.substring(0, index))
        ? contact.name.substring(0, index) + suffix
        : entry.name();
  }

  /** A Retire alone would add an absent subject to a team, as one that awaits a device. */
  private void retireEarlierUser(FactIssuer issuer, boolean isTeam, long subject, long deviceId) {
    Member user = issuer.findMember(subject);
    if (user == null || !(user.isPresent() || user.isRetired(deviceId))) {
      ContactRecord contact = rules.contacts().findBySubject(subject);
      issuer.addRetire(
          Fact.Kind.RETIRE, subject, deviceId, contact != null && isMisbound(contact, deviceId));
      if (isTeam) {
        issuer.remove(subject);
      }
    }
  }

  void bindSelf(FactIssuer issuer, GroupRecord team, long subject) {
    int zone = Zones.getHome(zones.getOwnZones());
    bind(issuer, team, subject, new Profile(identity.getPublicKey(), zone, 0, 0, ""));
  }

  /** Signs {@code profile} with the present time, and in a team with its own token hash. */
  void bind(
      FactIssuer issuer,
      @Nullable GroupRecord group,
      long subject,
      Profile profile,
      long... earlierUsers) {
    issuer.bind(
        subject,
        Device.computeId(profile.key()),
        position ->
            new Profile(
                profile.key(),
                profile.zone(),
                clock.getNowSeconds(),
                group == null || group.isList
                    ? profile.tokenHash()
                    : Fields.hash64(deriveLeaveToken(group, profile.key(), position)),
                profile.name()),
        earlierUsers);
  }

  void retire(FactIssuer issuer, long subject, ContactRecord contact, long deviceId) {
    addRetire(issuer, Fact.Kind.RETIRE, subject, contact, deviceId);
  }

  void suspend(FactIssuer issuer, long subject, ContactRecord contact) {
    addRetire(issuer, Fact.Kind.SUSPEND, subject, contact, contact.deviceId);
  }

  private void addRetire(
      FactIssuer issuer, Fact.Kind kind, long subject, ContactRecord contact, long deviceId) {
    boolean isMisbound = isMisbound(contact, deviceId);
    long[] earlierUsers = isMisbound ? Fields.NO_LONGS : listEarlierUsers(contact, deviceId);
    issuer.addRetire(kind, subject, deviceId, isMisbound, earlierUsers);
  }

  private boolean isMisbound(ContactRecord contact, long deviceId) {
    return contact.misboundDeviceIds.contains(deviceId)
        || (contact.origin != null && rules.facts().isMisbound(contact.origin, deviceId));
  }

  /** Returns the replaced devices that facts name, the oldest first. */
  static List<Long> listFormerDevices(ContactRecord contact) {
    List<Long> deviceIds = new ArrayList<>();
    contact.formerDeviceIds.stream()
        .limit(MAX_NAMED_FORMER_DEVICES)
        .forEach(deviceId -> deviceIds.add(0, deviceId));
    return deviceIds;
  }

  Fact createLeave(GroupRecord group, Fact ownBind) {
    return ownBind.createLeave(
        ownBind.getProfile().tokenHash() == 0
            ? new byte[0]
            : deriveLeaveToken(group, group.creatorKey, ownBind.getPosition()));
  }

  /**
   * Returns the subjects of the other contacts for which the owner has replaced the device. Release
   * 0.5.0 ignores {@link Fact#isMisbound}, and so needs those subjects too.
   */
  private long[] listEarlierUsers(ContactRecord contact, long deviceId) {
    return Stream.concat(
            rules.contacts().listByFormerDevice(deviceId).stream(),
            rules.contacts().listByMisboundDevice(deviceId).stream())
        .filter(other -> !other.equals(contact))
        .flatMap(other -> other.subjects.stream())
        .mapToLong(Long::longValue)
        .toArray();
  }

  /** Only the creator and that member can derive it. Revealing it is a one-time signature. */
  private byte[] deriveLeaveToken(GroupRecord team, byte[] otherKey, long position) {
    return Arrays.copyOf(
        Kdf.derive(
            X25519.agree(identity.getPrivateKey(), otherKey),
            "driftpost leave",
            Pack.longToBigEndian(new long[] {team.logId.id(), position})),
        Fact.LEAVE_TOKEN_BYTES);
  }
}
