package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.contact.ContactRecord.Status;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/**
 * Gives each device that a team or an introduction names a contact, if it has none. Such a contact
 * follows the facts until the owner accepts it or its team.
 */
record MemberContacts(
    ChannelStore store,
    Changes changes,
    Identity identity,
    RandomSource random,
    ZoneResolver zones,
    Devices devices,
    ContactStore contacts,
    GroupStore groups,
    DeviceRules rules,
    ContactBinder binder,
    ChangedMembers changedMembers) {
  /** A Bind, and the status that it gives its device's contact. */
  private record Claim(Fact bind, Status status, @Nullable Roster team) {}

  void reconcileTeam(Roster team) {
    for (Member member : team.log().getMembers()) {
      Fact bind = member.findBind();
      if (bind != null
          && bind.getDeviceId() != rules.ownId()
          && devices.find(bind.getDeviceId()) == null
          && KeyRules.needsKeys(team, member)
          && isConnectable(bind)) {
        store.commitIfStagingIsFull();
        addDevice(bind, team);
      }
    }
    reconcileMembers(rules.facts().getLog(team.group().logId).getMembers());
  }

  /** Follows the introductions that the device has made. */
  void reconcileIntroductions(long issuerId) {
    for (LogId id : new ArrayList<>(rules.facts().listIssuedLogs(issuerId))) {
      if (groups.find(id) == null) {
        changedMembers.drain(
            id, selector -> reconcileMembers(selector.apply(rules.facts().getLog(id))));
      }
    }
  }

  /** A member's earlier device comes first, and frees its name for the next one. */
  private void reconcileMembers(List<Member> members) {
    for (Member member : members) {
      member.getFacts().stream()
          .filter(fact -> fact.getKind() == Fact.Kind.BIND)
          .map(Fact::getDeviceId)
          .distinct()
          .forEach(
              deviceId -> {
                store.commitIfStagingIsFull();
                reconcileDevice(deviceId);
              });
    }
  }

  void reconcileDevice(long deviceId) {
    if (deviceId == rules.ownId()) {
      return;
    }
    ContactRecord pending = null;
    for (ContactRecord contact : contacts.listByDevice(deviceId)) {
      pending = contact.isPending() ? contact : pending;
      PendingInvitation rejected = binder.findRejectedInvitation(contact);
      if (rejected != null && listClaims(deviceId).stream().anyMatch(MemberContacts::connects)) {
        binder.removeInvitations(contact);
        contacts.save(contact);
      }
    }
    if (pending == null
        && contacts.listByDevice(deviceId).stream()
            .anyMatch(contact -> contact.isAccepted() && rules.listHolds(contact).isEmpty())) {
      // No claim can add a contact, and listing them costs a pass over each of its teams.
      return;
    }
    Claim best = null;
    for (Claim claim : listClaims(deviceId)) {
      boolean isDeclined =
          !connects(claim) && pending != null && pending.getBinding().isDismissed(claim.bind());
      Claim effective = isDeclined ? new Claim(claim.bind(), Status.UNLISTED, claim.team()) : claim;
      if ((best == null || effective.status().compareTo(best.status()) > 0)
          && rules.needsContact(claim.bind())) {
        best = effective;
      }
    }
    if (best == null && pending != null) {
      contacts.delete(pending);
    } else if (best != null
        && (pending == null
            || pending.status != best.status()
            || !Objects.equals(best.bind(), pending.origin))) {
      apply(best, pending);
    }
  }

  /** Returns the Bind facts that can give the device a contact. */
  List<Fact> listBinds(long deviceId) {
    List<Fact> binds = new ArrayList<>();
    listClaims(deviceId).forEach(claim -> binds.add(claim.bind()));
    return binds;
  }

  /** Returns an introduction of the contact's device that the owner has not declined, or null. */
  @Nullable Fact findIntroduction(ContactRecord contact) {
    return listClaims(contact.deviceId).stream()
        .filter(claim -> claim.status() == Status.INTRODUCED)
        .map(Claim::bind)
        .filter(bind -> !contact.getBinding().isDismissed(bind))
        .findFirst()
        .orElse(null);
  }

  /** Returns the device of a Bind that the owner accepts, which is stored if it is new. */
  Device addAcceptedDevice(Fact bind) {
    GroupRecord group = groups.find(bind.getLog());
    Device device = addDevice(bind, group == null ? null : Roster.of(group, rules));
    Device introducer = group == null ? devices.find(bind.getLog().issuerId()) : null;
    if (introducer != null
        && (Zones.getHome(introducer.getZones().getAnnounced())
                != Zones.getHome(zones.getOwnZones())
            || introducer
                .getZones()
                .hasFormerHomeAfter(Epochs.getEpoch(bind.getProfile().seconds()) - 1))) {
      // The other half of the introduction may name a zone that this node has left.
      devices.requestSearch(device);
    }
    return device;
  }

  private Device addDevice(Fact bind, @Nullable Roster team) {
    store.requireSpace(0);
    Device device = devices.getOrCreate(bind.getProfile().key(), bind.getProfile().zone());
    if (team != null) {
      searchIfMoved(device, team);
    }
    return device;
  }

  /** The member may have left the zone of its Bind. Searches unless its handshake can arrive. */
  private void searchIfMoved(Device device, Roster team) {
    Fact own = team.findLatestOwnBind();
    if (own != null
        && (own.getProfile().zone() != Zones.getHome(zones.getOwnZones())
            // A member that has a channel to the lost disk starts no handshake.
            || identity.getRestoreSeconds() > own.getProfile().seconds())) {
      devices.requestSearch(device);
    }
  }

  private List<Claim> listClaims(long deviceId) {
    List<Claim> claims = new ArrayList<>(0);
    for (Member member : rules.facts().listMembers(deviceId)) {
      Fact bind = member.findBind();
      if (bind == null || !member.isActiveOn(deviceId)) {
        continue;
      }
      GroupRecord group = groups.find(member.getLog());
      Roster team = group == null || group.isList ? null : Roster.of(group, rules);
      if (group == null && rules.findUsableContact(member.getLog().issuerId()) != null) {
        boolean isAccepted = rules.isOffice(member.getLog().issuerId()) && !rules.isContested(bind);
        claims.add(new Claim(bind, isAccepted ? Status.ACCEPTED : Status.INTRODUCED, null));
      } else if (team != null
          && !team.isOwnStaffGroup()
          && team.getMembership() == Membership.ACTIVE
          && team.isPeer(member)) {
        // A missing parent may show that the device is only another contact's next one.
        Status status =
            !team.isAccepted() || team.awaitsParent(member)
                ? Status.UNLISTED
                : team.isTrusted(deviceId) && !rules.isContested(bind)
                    ? Status.ACCEPTED
                    : Status.INTRODUCED;
        claims.add(new Claim(bind, status, team));
      }
    }
    return claims;
  }

  static boolean isConnectable(Fact bind) {
    return bind.getProfile().zone() != Zones.NONE && Invitation.isValidKey(bind.getProfile().key());
  }

  private static boolean connects(Claim claim) {
    return claim.status() == Status.ACCEPTED;
  }

  private void apply(Claim claim, @Nullable ContactRecord pending) {
    Fact bind = claim.bind();
    Roster team = claim.team();
    if (pending == null && !isConnectable(bind)) {
      return;
    }
    if (connects(claim)) {
      addAcceptedDevice(bind);
    } else {
      addDevice(bind, null);
    }
    ContactRecord contact =
        pending != null ? pending : new ContactRecord(random.nextLong() | 1, Status.UNLISTED, "");
    if (!contact.isListed()) {
      // The creator's own Bind has no name.
      String name = bind.getProfile().name();
      name =
          HeaderReceiver.toValidName(
              name.isEmpty() && team != null ? team.group().creatorName : name,
              team == null ? "contact" : "creator");
      contact.name = claim.status() == Status.UNLISTED ? name : contacts.selectUnusedName(name);
    }
    ContactRecord source =
        team == null ? rules.findContact(bind.getLog().issuerId()) : contacts.find(team.group().id);
    contact.introducerId = source == null ? 0 : team == null ? source.id : source.introducerId;
    contact.status = claim.status();
    contact.deviceId = bind.getDeviceId();
    contact.origin = bind;
    if (team != null
        && bind.getPosition() <= team.group().unknownBlockPosition
        && !bind.isProvisional()) {
      binder.block(contact);
    }
    contacts.save(contact);
    if (!contact.isListed() && pending != null) {
      changes.markConversationRemoved(contact.id);
    }
  }
}
