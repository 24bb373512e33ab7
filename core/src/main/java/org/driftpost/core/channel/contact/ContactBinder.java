package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.api.StaffKeys;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.device.PendingInvitation.State;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.Fact.Profile;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Zones;
import org.jspecify.annotations.Nullable;

/**
 * Changes the device of a contact. Only the owner's commands and invitations lead here, and no fact
 * does. The caller has reserved space, and saves unless a method says otherwise.
 */
record ContactBinder(
    ChannelStore store,
    Changes changes,
    Identity identity,
    Devices devices,
    Invitations invitations,
    ContactStore contacts,
    FactStore facts,
    DeviceRules rules,
    GroupSigner signer,
    DecisionLog decisions) {
  /** Bounds the record. A device beyond it is no longer known as replaced. */
  private static final int MAX_FORMER_DEVICES = 32;

  List<PendingInvitation> listInvitations(ContactRecord contact) {
    List<PendingInvitation> pending = new ArrayList<>(0);
    for (long id : contact.namesByInvitationId.keySet()) {
      PendingInvitation invitation = invitations.find(id);
      if (invitation != null) {
        pending.add(invitation);
      }
    }
    return pending;
  }

  private @Nullable PendingInvitation findInvitation(ContactRecord contact, State state) {
    for (PendingInvitation invitation : listInvitations(contact)) {
      if (invitation.getState() == state) {
        return invitation;
      }
    }
    return null;
  }

  /** Returns the invitation that someone else has used, if it is the contact's only connection. */
  @Nullable PendingInvitation findRejectedInvitation(ContactRecord contact) {
    PendingInvitation invitation = findInvitation(contact, State.REJECTED);
    Device device = invitation == null ? null : invitation.findDevice();
    return device == null
            || (device.hasKeys() && device.getCardChange() == null)
            || device.hasAcceptedInvitation()
        ? null
        : invitation;
  }

  /** Follows the contact's invitations that have ended, and saves. */
  void reconcileInvitations(ContactRecord contact) {
    if (!contact.isListed()) {
      return;
    }
    if (contact.claimantId != 0) {
      if (listInvitations(contact).stream()
          .anyMatch(invitation -> isOverruled(invitation, contact.claimantId))) {
        inviteAgain(contact);
      }
      return;
    }
    for (PendingInvitation invitation : listInvitations(contact)) {
      Device device = invitation.findDevice();
      if (device != null
          && (invitation.getState() == State.SUCCEEDED || isUseStated(invitation, device))) {
        stateCrossedAcceptance(contact, invitation, device);
        if (contact.deviceId == 0
            && (invitation.isFromBackup()
                || rules.isExcludedSince(contact, device.getId())
                || isOtherWorkersUse(contact, invitation, device.getId()))) {
          askAboutClaimant(contact, invitation, device.getId());
        } else {
          releaseFromOtherRows(contact, device.getId());
          finishInvitation(contact, invitation.getId(), device.getId());
        }
        return;
      }
      if (invitation.getState() == State.TIMED_OUT
          || (invitation.getState() == State.REJECTED && findRejectedInvitation(contact) == null)) {
        contact.namesByInvitationId.remove(invitation.getId());
        invitations.remove(invitation);
        contacts.save(contact);
      }
    }
  }

  /** Returns whether the device that has used the worker's card stays another worker's. */
  boolean isOtherWorkersUse(ContactRecord worker, PendingInvitation card, long deviceId) {
    return !card.replacesUnconfirmedUse() && rules.isOtherWorkersDevice(worker, deviceId);
  }

  /**
   * A phone that has given up one card for another has read nothing of the first card's worker, who
   * gets a new card.
   */
  private void releaseFromOtherRows(ContactRecord worker, long deviceId) {
    if (worker.staffEntry == null || worker.deviceId != 0) {
      return;
    }
    for (ContactRecord other : contacts.listByDevice(deviceId)) {
      if (other.findPresentEntry() != null) {
        invitations.requireHandshake();
        voidDevice(other);
        markMisbound(other, deviceId);
        invite(other);
      }
    }
  }

  /**
   * Tells an inviter that this node holds its invitation, if the channel has come from another
   * handshake. The inviter may never get this one's message 1.
   */
  private void stateCrossedAcceptance(
      ContactRecord contact, PendingInvitation invitation, Device inviter) {
    if (invitation.getState() == State.SUCCEEDED && invitation.getAbandonedSecretHash() != 0) {
      stateUse(contact, inviter, invitation.getAbandonedSecretHash());
    }
  }

  /** Ends each open invitation that the contact's device has stated that it holds. */
  void applyStatedAcceptances(ContactRecord contact) {
    Device device = devices.find(contact.deviceId);
    if (device == null || !contact.isAccepted()) {
      return;
    }
    for (Fact fact : rules.facts().getLog(new LogId(device.getId(), rules.ownId())).getFacts()) {
      if (fact.getDeviceId() == rules.ownId() && fact.getProfile().tokenHash() != 0) {
        invitations.finishIfOpen(fact.getProfile().tokenHash(), device);
      }
    }
  }

  /** Returns whether the inviter has stated by a fact that this node has used the invitation. */
  private boolean isUseStated(PendingInvitation invitation, Device inviter) {
    PendingHandshake initiation =
        invitation.getSession().findHandshake(ReceiveChain.Kind.INVITATION);
    return initiation != null
        && rules.facts().getLog(new LogId(inviter.getId(), rules.ownId())).getFacts().stream()
            .anyMatch(fact -> fact.getProfile().tokenHash() == initiation.sessionId);
  }

  /**
   * A pair handshake that replaces an invitation's session may have lost its reply. The use is then
   * stated by a fact, which arrives on any session. Saves.
   */
  void stateAbandonedUse(ContactRecord contact) {
    Device device = contact.usedHandshakeId == 0 ? null : devices.find(contact.deviceId);
    if (device != null
        && contact.isAccepted()
        && device.hasAbandonedSession(contact.usedHandshakeId)) {
      stateUse(contact, device, contact.usedHandshakeId);
      contact.usedHandshakeId = 0;
      contacts.save(contact);
    }
  }

  private void stateUse(ContactRecord contact, Device device, long tokenHash) {
    store.requireSpace(FactStore.RECORD_BYTES);
    FactIssuer issuer = signer.createIssuer(device.getId());
    Profile profile = new Profile(device.getKey(), Zones.NONE, 0, tokenHash, "");
    issuer.bind(contact.getSubject(), device.getId(), position -> profile);
    facts.add(issuer.getIssued());
  }

  /**
   * Release 0.5.0 gave a worker who returned under another spelling of the ID a second row, whose
   * card the phone refuses. That row continues the first one, and so gets another card. Saves.
   */
  void mergeDepartedRow(ContactRecord worker) {
    StaffEntry entry = worker.findPresentEntry();
    if (entry == null || worker.hasDevices()) {
      return;
    }
    for (ContactRecord departed : contacts.listRows(entry.id())) {
      // A program may have given two people IDs that differ only in spelling.
      if (departed.isBlocked()
          && StaffKeys.getNameKey(Objects.requireNonNull(departed.staffEntry).name())
              .equals(StaffKeys.getNameKey(entry.name()))) {
        invitations.requireHandshake();
        long subject = departed.getSubject();
        merge(departed, worker);
        worker.preferSubject(subject);
        worker.blockSerial = departed.blockSerial;
        unblock(worker);
        // The printed card stays valid, and counts as later than the block.
        worker.invitationSerial = worker.unblockSerial;
        contacts.save(worker);
        return;
      }
    }
  }

  /** Unlike a block in the backup, a backup's invitation cannot have overridden a later block. */
  private boolean isOverruled(PendingInvitation invitation, long deviceId) {
    ContactRecord holder = rules.findContact(deviceId);
    return invitation.isFromBackup()
        && holder != null
        && holder.isBlocked()
        && holder.blockIncarnation == identity.getIncarnation();
  }

  private void askAboutClaimant(
      ContactRecord contact, PendingInvitation invitation, long deviceId) {
    if (isOverruled(invitation, deviceId)) {
      inviteAgain(contact);
    } else {
      store.reserveSpace(0);
      contact.claimantId = deviceId;
      contacts.save(contact);
    }
  }

  /** Binds the device that has used the contact's outdated invitation, and saves. */
  void confirmClaimant(ContactRecord contact) {
    finishInvitation(
        contact, contact.namesByInvitationId.keySet().iterator().next(), contact.claimantId);
  }

  /** Binds the device that has used or answered the invitation, and saves. */
  private void finishInvitation(ContactRecord contact, long invitationId, long deviceId) {
    String name = contact.namesByInvitationId.remove(invitationId);
    removeInvitation(invitationId);
    contact.idempotencyKeyHash = 0;
    contact.claimantId = 0;
    store.reserveSpace(0);
    ContactRecord holder = rules.findUsableContact(deviceId);
    connectDevice(
        contact,
        holder != null && contact.deviceId == 0 && !awaitsConfirmation(contact, holder)
            ? holder
            : null,
        name == null || name.isEmpty() ? contact.name : name,
        deviceId);
  }

  /**
   * Returns whether the row stays apart from an earlier contact of its device, since the phone can
   * still give the card up as a neighbour's. A contact that has the row's name is that worker.
   */
  private boolean awaitsConfirmation(ContactRecord worker, ContactRecord earlier) {
    Device device = devices.find(earlier.deviceId);
    return worker.staffEntry != null
        && earlier.staffEntry == null
        && earlier.isAccepted()
        && !earlier.name.equals(worker.staffEntry.name())
        && device != null
        && device.getSession().getState() != Session.State.ESTABLISHED;
  }

  /** Call it before {@code contact} loses its device, which would otherwise stay the other's. */
  void voidUnconfirmedUses(ContactRecord contact) {
    if (contact.deviceId == 0) {
      return;
    }
    for (ContactRecord other : contacts.listByDevice(contact.deviceId)) {
      if (other.isAccepted()
          && (awaitsConfirmation(contact, other) || awaitsConfirmation(other, contact))) {
        invitations.requireHandshake();
        voidDevice(other);
        invite(other);
      }
    }
  }

  /** Merges a row and the earlier contact of its device once the card has connected, and saves. */
  void mergeConfirmedRow(ContactRecord worker) {
    if (worker.findPresentEntry() == null) {
      return;
    }
    for (ContactRecord earlier : contacts.listByDevice(worker.deviceId)) {
      if (earlier.staffEntry == null
          && earlier.isAccepted()
          && !rules.isHeld(earlier)
          && !rules.isHeld(worker)
          && !awaitsConfirmation(worker, earlier)) {
        store.reserveSpace(0);
        connectDevice(worker, earlier, worker.name, worker.deviceId);
        return;
      }
    }
  }

  /** The older contact {@code holder} stays, unless this one has had an earlier device. Saves. */
  private void connectDevice(
      ContactRecord contact, @Nullable ContactRecord holder, String name, long deviceId) {
    ContactRecord primary = holder != null && contact.formerDeviceIds.isEmpty() ? holder : contact;
    String nextName = name;
    if (contact.staffEntry != null && primary.name.equals(contact.staffEntry.name())) {
      // The row's namesake was the worker's own earlier contact.
      nextName = primary.name;
    }
    if (!primary.equals(contact)) {
      merge(contact, primary);
    }
    bind(primary, deviceId, null);
    primary.isCardPending = false;
    ContactRecord namesake = contacts.findByName(nextName);
    if (namesake == null || namesake.equals(primary) || primary.aliasIds.contains(namesake.id)) {
      renameKeepingName(primary, nextName);
    }
    Device device = devices.find(deviceId);
    Session.UsedInvitation used = device == null ? null : device.getSession().getUsedInvitation();
    primary.usedHandshakeId = used == null ? 0 : used.sessionId();
    contacts.save(primary);
  }

  /**
   * Gives the contact a device, and merges into it the other contacts of that device that are not
   * held. What the owner knew of the contact's other devices is thereby answered.
   *
   * @param origin null if the owner has the key from the device itself
   */
  void bind(ContactRecord contact, long deviceId, @Nullable Fact origin) {
    if (contact.deviceId != deviceId) {
      contact.dismiss(rules.listHolds(contact));
      contact.dismiss(rules.listSuccessors(contact));
      appendDecisions(contact, deviceId, origin);
      retireDevice(contact);
      contact.deviceId = deviceId;
      contact.formerDeviceIds.remove((Long) deviceId);
      contact.misboundDeviceIds.remove((Long) deviceId);
      // Others' reports also hold a device that an invitation has connected: a thief can use one.
      List<Fact> retirements = rules.facts().listRetirements(deviceId);
      retirements.removeIf(retire -> retire.getLog().issuerId() != rules.ownId());
      contact.dismiss(retirements);
    }
    for (ContactRecord other : contacts.listByDevice(deviceId)) {
      if (other.equals(contact) || awaitsConfirmation(contact, other)) {
        continue;
      }
      if (other.isBlocked() && origin == null) {
        endBlock(other, contact);
      } else if (other.isPending() || (other.isAccepted() && !rules.isHeld(other))) {
        merge(other, contact);
      }
    }
    contact.status = ContactRecord.Status.ACCEPTED;
    if (origin != null && contact.staffEntry != null) {
      // The phone knows its worker by the subject of the lost disk's card.
      contact.preferSubject(origin.getSubject());
    }
    if (origin != null || contact.origin == null || !contact.origin.hasEarlierUser()) {
      contact.origin = origin;
    }
    ContactRecord issuer = origin == null ? null : rules.findContact(origin.getLog().issuerId());
    contact.introducerId = issuer == null ? 0 : issuer.id;
  }

  /** An office repeats its own replacements after a restore. */
  private void appendDecisions(ContactRecord contact, long nextDeviceId, @Nullable Fact origin) {
    if (contact.deviceId != 0 && (origin == null || !rules.isOffice(origin.getLog().issuerId()))) {
      decisions.append(Decision.Kind.REPLACE, contact, contact.deviceId);
    }
    if (contact.formerDeviceIds.contains(nextDeviceId)) {
      decisions.append(Decision.Kind.REBIND, contact, nextDeviceId);
    }
  }

  /** The owner's own name for the same device says that both are one person, and one subject. */
  private void endBlock(ContactRecord blocked, ContactRecord invited) {
    blocked.unblockSerial = contacts.getBlockSerial() + 1;
    if (ContactNames.getKey(blocked.name).equals(ContactNames.getKey(invited.name))) {
      invited.subjects.addAll(blocked.subjects);
      invited.blockIncarnation = blocked.blockIncarnation;
      blocked.subjects.clear();
    }
    decisions.append(Decision.Kind.UNBLOCK, blocked, blocked.deviceId);
    contacts.save(blocked);
  }

  /** Lets the office answer a worker's unused card, which would otherwise fail without a cause. */
  void revokeCard(ContactRecord worker) {
    PendingInvitation card = findInvitation(worker, State.OPEN);
    if (card != null && worker.staffEntry != null && store.reserveSpace(0)) {
      worker.namesByInvitationId.remove(card.getId());
      invitations.revoke(card);
    }
  }

  /** As {@link #retireDevice}, on the owner's word that the device or the invitation is void. */
  void voidDevice(ContactRecord contact) {
    retireDevice(contact);
    contact.replacementIncarnation = identity.getIncarnation();
  }

  /** Records the contact's device as replaced, and withdraws its invitations. */
  void retireDevice(ContactRecord contact) {
    removeInvitations(contact);
    if (contact.deviceId != 0) {
      addFormerDevice(contact, contact.deviceId);
      markMisboundDevices(contact);
      contact.invitationSerial = contacts.getBlockSerial() + 1;
    }
    contact.deviceId = 0;
    contact.introducerId = 0;
  }

  /** Unlinks the former devices that the origin's issuer has misbound. Returns whether any was. */
  boolean markMisboundDevices(ContactRecord contact) {
    Fact origin = contact.origin;
    List<Long> deviceIds = new ArrayList<>(contact.formerDeviceIds);
    deviceIds.removeIf(id -> origin == null || !rules.facts().isMisbound(origin, id));
    deviceIds.forEach(id -> markMisbound(contact, id));
    return !deviceIds.isEmpty();
  }

  private static void markMisbound(ContactRecord contact, long deviceId) {
    contact.formerDeviceIds.remove((Long) deviceId);
    addBounded(contact.misboundDeviceIds, deviceId);
  }

  void block(ContactRecord contact) {
    contact.status = ContactRecord.Status.REMOVED;
    contact.startBlock(contacts.getBlockSerial() + 1);
    contact.blockIncarnation = identity.getIncarnation();
  }

  /** A block from a backup still ends the lost disk's additions, whenever they become known. */
  void unblock(ContactRecord contact) {
    contact.status = ContactRecord.Status.ACCEPTED;
    contact.unblockSerial = contacts.getBlockSerial() + 1;
    contact.blockIncarnation = identity.getIncarnation();
  }

  /** Opens an invitation for a contact that has no device, saves, and returns its URI. */
  String invite(ContactRecord contact) {
    PendingInvitation invitation = invitations.create(contact.id);
    contact.namesByInvitationId.put(invitation.getId(), "");
    contact.invitationSerial = Math.max(contact.invitationSerial, contacts.getBlockSerial());
    contacts.save(contact);
    return Objects.requireNonNull(findUri(contact, invitation));
  }

  /** Replaces the contact's invitations by an open one, and saves. */
  void inviteAgain(ContactRecord contact) {
    invitations.requireHandshake();
    removeInvitations(contact);
    contact.deviceId = 0;
    invite(contact);
  }

  void removeInvitations(ContactRecord contact) {
    contact.namesByInvitationId.keySet().forEach(this::removeInvitation);
    contact.namesByInvitationId.clear();
    contact.idempotencyKeyHash = 0;
    contact.claimantId = 0;
  }

  private void removeInvitation(long invitationId) {
    PendingInvitation invitation = invitations.find(invitationId);
    if (invitation != null) {
      Device device = invitation.findDevice();
      changes.markDevice(device == null ? 0 : device.getId());
      invitations.remove(invitation);
    }
  }

  /** Returns the URI of the contact's open invitation, or null. */
  @Nullable String findUri(ContactRecord contact) {
    PendingInvitation open = findInvitation(contact, State.OPEN);
    return open == null ? null : findUri(contact, open);
  }

  /** A worker's invitation is a card. */
  private @Nullable String findUri(ContactRecord contact, PendingInvitation open) {
    return invitations.findUri(
        open,
        contact.staffEntry == null
            ? new byte[0]
            : new CardSuffix((int) contact.getSubject(), rules.offices().getName(rules.ownId()))
                .encode());
  }

  /** The names that programs may still use go on finding the contact. */
  void renameKeepingName(ContactRecord contact, String name) {
    if (contact.isListed() && !contact.name.equals(name)) {
      contact.formerNames.add(contact.name);
    }
    contact.name = name;
  }

  private static void addFormerDevice(ContactRecord contact, long deviceId) {
    addBounded(contact.formerDeviceIds, deviceId);
  }

  private static void addBounded(List<Long> deviceIds, long deviceId) {
    deviceIds.remove((Long) deviceId);
    deviceIds.add(0, deviceId);
    if (deviceIds.size() > MAX_FORMER_DEVICES) {
      deviceIds.remove(MAX_FORMER_DEVICES);
    }
  }

  /** No message moves: the ID of {@code duplicate} becomes an alias. */
  private void merge(ContactRecord duplicate, ContactRecord primary) {
    // An accepted invitation goes on, because its inviter may have switched to it.
    primary.namesByInvitationId.putAll(duplicate.namesByInvitationId);
    primary.invitationSerial = Math.max(primary.invitationSerial, duplicate.invitationSerial);
    primary.aliasIds.add(duplicate.id);
    primary.aliasIds.addAll(duplicate.aliasIds);
    boolean takesRow = primary.staffEntry == null && duplicate.staffEntry != null;
    primary.staffEntry = takesRow ? duplicate.staffEntry : primary.staffEntry;
    primary.subjects.addAll(takesRow ? 0 : primary.subjects.size(), duplicate.subjects);
    if (primary.officeDeviceId == 0) {
      primary.officeDeviceId = duplicate.officeDeviceId;
      primary.workerTag = duplicate.workerTag;
      primary.isCardPending = duplicate.isCardPending;
    }
    primary.dismissedFactIds.addAll(duplicate.dismissedFactIds);
    primary.formerNames.addAll(duplicate.formerNames);
    if (duplicate.isListed()) {
      primary.formerNames.add(duplicate.name);
    }
    for (long formerId : duplicate.formerDeviceIds) {
      if (!primary.listDeviceIds().contains(formerId)) {
        addFormerDevice(primary, formerId);
      }
    }
    duplicate.misboundDeviceIds.stream()
        .filter(id -> !primary.listDeviceIds().contains(id))
        .forEach(id -> markMisbound(primary, id));
    contacts.delete(duplicate);
  }
}
