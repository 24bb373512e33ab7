package org.driftpost.core.channel.contact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.driftpost.core.channel.api.Card;
import org.driftpost.core.channel.contact.ContactRecord.Status;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.protocol.Connections;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/**
 * The owner's changes to contacts and groups, as {@code Messenger} describes them. Every method
 * only stages, and a refusal precedes every change.
 */
public record ContactCommands(
    ChannelStore store,
    Changes changes,
    Devices devices,
    Invitations invitations,
    Connections connections,
    ContactStore contacts,
    FactStore facts,
    DeviceRules rules,
    GroupSigner signer,
    ContactBinder binder,
    CardChanges cardChanges,
    MemberContacts memberContacts,
    Directory directory,
    GroupCommands groupCommands,
    TeamFreezes freezes,
    OfficeState office) {

  /** A repeated {@code idempotencyKey} returns the same URI while that invitation is open. */
  public String createInvitation(String name, @Nullable String idempotencyKey) {
    long keyHash = idempotencyKey == null ? 0 : Fields.hash64(idempotencyKey.getBytes(UTF_8)) | 1;
    ContactRecord earlier = contacts.findByName(name);
    String uri =
        earlier == null || keyHash == 0 || earlier.idempotencyKeyHash != keyHash
            ? null
            : binder.findUri(earlier);
    if (uri != null) {
      return uri;
    }
    invitations.requireHandshake();
    ContactRecord contact = groupCommands.createContact(name);
    contact.idempotencyKeyHash = keyHash;
    return binder.invite(contact);
  }

  /** Returns null unless {@code uri} is a card. Refuses a revoked office's, or another worker's. */
  public @Nullable Card inspectCard(String uri) {
    long deviceId = Device.computeId(Invitation.parse(uri).staticKey());
    CardSuffix suffix = CardSuffix.parse(uri);
    Offices offices = rules.offices();
    if (offices.isRevoked(deviceId)) {
      throw new RefusedException(
          "office_revoked",
          "the operator has revoked the office '"
              + offices.getName(deviceId)
              + "'; ask for a new card");
    }
    if (suffix != null
        && listConnectedCards(deviceId).stream()
            .anyMatch(office -> office.workerTag != suffix.workerTag())) {
      throw new RefusedException(
          "card_other_worker",
          "this phone has used another worker's card, and has that person's messages and colleagues; wipe it before it passes to someone else");
    }
    if (suffix != null) {
      // The owner is not asked about a card that the acceptance would refuse.
      invitations.checkContent(Invitation.parse(uri));
      checkUnused(Invitation.parse(uri), rules.findContact(deviceId));
    }
    return suffix == null
        ? null
        : new Card(
            offices.isListed(deviceId)
                ? offices.getName(deviceId)
                : HeaderReceiver.toValidName(suffix.officeName(), "office"),
            offices.isAuthorized(deviceId));
  }

  private void checkUnused(Invitation invitation, @Nullable ContactRecord holder) {
    if (holder != null && invitations.wasAccepted(invitation)) {
      throw new RefusedException(
          "invitation_used", "the invitation was already accepted as '" + holder.name + "'");
    }
  }

  /** Returns the contacts, removed ones too, whose card that office has answered. */
  private List<ContactRecord> listConnectedCards(long officeDeviceId) {
    Device device = devices.find(officeDeviceId);
    List<ContactRecord> users = contacts.listUsers(officeDeviceId);
    // Release 0.5.0 stored no card as pending.
    users.removeIf(
        user ->
            user.officeDeviceId != officeDeviceId
                || user.isCardPending
                || device == null
                || !device.mayHaveOtherSession());
    return users;
  }

  /** A card names its contact, unless the owner has. */
  private String selectInviterName(String typedName, @Nullable Card card, long deviceId) {
    if (card == null || !typedName.isEmpty()) {
      return typedName;
    }
    ContactRecord known = rules.findContact(deviceId);
    return known != null && known.isListed() && known.deviceId == deviceId
        ? known.name
        : contacts.selectUnusedName(card.officeName());
  }

  /** Returns the ID of the new contact, or of the one that has the inviter's device. */
  public long acceptInvitation(String optionalName, String uri) {
    Invitation invitation = Invitation.parse(uri);
    invitations.check(invitation);
    long deviceId = Device.computeId(invitation.staticKey());
    Card card = inspectCard(uri);
    String typedName = selectInviterName(optionalName, card, deviceId);
    ContactRecord known = findInviter(typedName, deviceId);
    Device device = devices.find(deviceId);
    ContactRecord holder = known != null ? known : rules.findContact(deviceId);
    checkUnused(invitation, holder);
    // An office issues a new card only after it has voided the earlier one.
    if (card == null
        && holder != null
        && device != null
        && device.hasAcceptedInvitation()
        && !device.hasKeys()) {
      throw new RefusedException(
          "contact_connecting",
          "another invitation of this device was accepted as '"
              + holder.name
              + "', which is still connecting; remove that contact to use this one instead");
    }
    String name = contacts.checkName(typedName, known);
    CardSuffix suffix = CardSuffix.parse(uri);
    Device.CardChange cardChange =
        suffix == null ? null : cardChanges.computeChange(device, suffix.workerTag());
    ContactRecord contact = known != null ? known : groupCommands.createContact(name);
    if (device != null && cardChange != null) {
      if (device.getCardChange() == null && device.hasKeys()) {
        // A channel from before the cards would reconnect without the office's word on the row.
        devices.eraseKeys(device);
      }
      device.setCardChange(cardChange);
      devices.save(device);
    }
    // Anyone can forge an invitation, so the name must lead to no other channel before the answer.
    boolean takesEffectAtOnce = known == null || device == null || !device.hasKeys();
    if (takesEffectAtOnce && (known == null || known.deviceId == deviceId)) {
      binder.removeInvitations(contact);
      binder.renameKeepingName(contact, name);
      contact.status = Status.ACCEPTED;
      contact.deviceId = deviceId;
      contact.introducerId = 0;
    }
    if (suffix != null) {
      forgetPendingCards(deviceId, contact);
    }
    contact.namesByInvitationId.put(
        invitations.accept(contact.id, invitation).getId(), name.equals(contact.name) ? "" : name);
    if (suffix != null) {
      contact.isCardPending = listConnectedCards(deviceId).isEmpty();
      contact.officeDeviceId = deviceId;
      contact.workerTag = suffix.workerTag();
    }
    contacts.releaseFormerName(name, contact);
    contacts.save(contact);
    return contact.id;
  }

  /** A card that the office has not answered must neither connect nor count after the next one. */
  private void forgetPendingCards(long officeDeviceId, ContactRecord successor) {
    List<ContactRecord> connected = listConnectedCards(officeDeviceId);
    for (ContactRecord user : contacts.listUsers(officeDeviceId)) {
      if (user.officeDeviceId == officeDeviceId && !connected.contains(user)) {
        binder.removeInvitations(user);
        user.officeDeviceId = 0;
        if (!user.equals(successor)) {
          contacts.save(user);
        }
      }
    }
  }

  /**
   * A held contact's device may be another person's by now, unless the owner names that contact.
   */
  private @Nullable ContactRecord findInviter(String name, long deviceId) {
    ContactRecord named = contacts.find(name);
    Fact offer = named == null ? null : rules.findOffer(named);
    if (named != null
        && (named.deviceId == deviceId || (offer != null && offer.getDeviceId() == deviceId))) {
      return named;
    }
    ContactRecord usable = rules.findUsableContact(deviceId);
    return usable != null
        ? usable
        : contacts.listByDevice(deviceId).stream()
            .filter(ContactRecord::isPending)
            .findFirst()
            .orElse(null);
  }

  public void importChannel(
      String name, byte[] secret, boolean isInitiator, int peerZone, long agreedSeconds) {
    store.requireSpace(0);
    ContactRecord contact = groupCommands.createContact(name);
    binder.bind(
        contact, devices.importDevice(secret, isInitiator, peerZone, agreedSeconds).getId(), null);
    contacts.save(contact);
  }

  public void renameContact(long contactId, String newName) {
    ContactRecord contact = contacts.get(contactId);
    groupCommands.checkRename(contact, newName);
    store.requireSpace(0);
    contact.name = contacts.checkName(newName, contact);
    contact.formerNames.clear();
    contacts.save(contact);
  }

  public void removeContact(String name) {
    ContactRecord contact = contacts.get(name);
    if (!groupCommands.tryRemove(contact)) {
      block(contact);
    }
  }

  private void block(ContactRecord contact) {
    remove(contact);
    if (contact.isBlocked() && contact.staffEntry == null) {
      binder.decisions().append(Decision.Kind.BLOCK, contact, contact.deviceId);
    }
  }

  void remove(ContactRecord contact) {
    markRemoved(contact);
    groupCommands.removeFromOwnGroups(contact);
  }

  /** As {@link #remove}, but leaves the own groups to the reconciler. */
  void markRemoved(ContactRecord contact) {
    store.reserveSpaceForDeletion();
    binder.voidUnconfirmedUses(contact);
    if (contact.staffEntry != null) {
      // The facts of a departure retire the phone.
      binder.voidDevice(contact);
    }
    // The holder of a used invitation has never had a channel to the inviter's device.
    if (binder.findRejectedInvitation(contact) != null) {
      contact.deviceId = 0;
    }
    if (isUnknownClaimant(contact) && contact.staffEntry == null) {
      // The invitation stays, so that the device is still unconfirmed after an unblock.
      contact.claimantId = rules.getClaimantId(contact);
      contact.deviceId = contact.claimantId;
    } else {
      binder.removeInvitations(contact);
    }
    contact.status = Status.REMOVED;
    contact.formerNames.clear();
    if (contact.hasDevices() || !contact.misboundDeviceIds.isEmpty()) {
      binder.block(contact);
    }
    contacts.save(contact);
  }

  public void unblockContact(long contactId) {
    ContactRecord contact = contacts.getIncludingRemoved(contactId);
    if (!rules.isBlockInForce(contact)) {
      throw Refusals.create("nothing_pending", contact, "is not blocked");
    }
    if (contact.staffEntry != null) {
      // An accepted contact with a row is on the staff.
      throw Refusals.create(
          "contact_blocked",
          contact,
          "has left the staff; add the row again, or create an invitation for an ordinary contact");
    }
    long deviceId = contact.deviceId;
    unblock(contact);
    binder.decisions().append(Decision.Kind.UNBLOCK, contact, deviceId);
  }

  void unblock(ContactRecord contact) {
    invitations.requireHandshake();
    contact.name = contacts.selectUnusedName(contact.name.isEmpty() ? "contact" : contact.name);
    binder.unblock(contact);
    Device device = devices.find(contact.deviceId);
    if (device == null || device.isImported() || device.getHomeZone() == Zones.NONE) {
      binder.inviteAgain(contact);
    } else {
      if (contact.claimantId != 0) {
        // The device that has used its invitation stays cut off until the owner confirms it.
        contact.formerDeviceIds.add(0, contact.deviceId);
        contact.deviceId = 0;
      }
      // Its zone updates belong to the channel that this node has erased.
      devices.requestSearch(device);
      contacts.save(contact);
    }
  }

  public String replaceContact(String name) {
    ContactRecord contact = contacts.get(name);
    if (groupCommands.isGroup(contact)) {
      throw new RefusedException(
          "contact_blocked", "'" + contact.name + "' is a group, and has no device");
    }
    invitations.requireReplacement();
    // The owner knows better than whoever has named another device so far.
    contact.dismiss(rules.listSuccessors(contact));
    long deviceId = contact.deviceId;
    binder.voidUnconfirmedUses(contact);
    binder.revokeCard(contact);
    binder.voidDevice(contact);
    contact.status = Status.ACCEPTED;
    String uri = binder.invite(contact);
    if (deviceId != 0) {
      binder.decisions().append(Decision.Kind.REPLACE, contact, deviceId);
    }
    return uri;
  }

  public void reportReplacement(long replacedId, long recipientId) {
    ContactRecord replaced = contacts.get(replacedId);
    ContactRecord recipient = contacts.get(recipientId);
    if (replaced.formerDeviceIds.isEmpty() || replaced.equals(recipient)) {
      throw Refusals.create(
          "nothing_pending",
          replaced,
          "has no replaced device to report to '" + recipient.name + "'");
    }
    FactIssuer issuer = createIssuer(recipient);
    long subject = replaced.getSubject();
    Member member = issuer.findMember(subject);
    if (member != null && member.isActiveOn(replaced.deviceId)) {
      // A Retire alone would supersede the introduction of the new device.
      signer.bind(issuer, null, subject, replaced);
    } else {
      GroupSigner.listFormerDevices(replaced)
          .forEach(deviceId -> signer.retire(issuer, subject, replaced, deviceId));
    }
    facts.add(issuer.getIssued());
  }

  /** The two run their own handshake, so the introducer cannot read the new channel. */
  public void introduceContacts(String firstName, String secondName) {
    ContactRecord first = contacts.get(firstName);
    ContactRecord second = contacts.get(secondName);
    if (first.equals(second)) {
      throw new RefusedException("contact '" + first.name + "' cannot be introduced to itself");
    }
    for (ContactRecord contact : List.of(second, first)) {
      if (!signer.canName(contact)) {
        throw Refusals.create(
            "contact_blocked", contact, "cannot be introduced: its static key is not known");
      }
    }
    FactIssuer toFirst = createIssuer(first);
    FactIssuer toSecond = createIssuer(second);
    signer.bind(toFirst, null, second.getSubject(), second);
    signer.bind(toSecond, null, first.getSubject(), first);
    facts.add(toFirst.getIssued());
    facts.add(toSecond.getIssued());
  }

  private FactIssuer createIssuer(ContactRecord recipient) {
    directory.checkPrivate(recipient);
    if (recipient.staffEntry != null && !office.isActive()) {
      throw Refusals.createNotWritable(
          recipient, "this office issues nothing before the next staff sync");
    }
    if (directory.getRoute(recipient.id) == Directory.Route.HELD) {
      throw Refusals.createNotWritable(recipient, "its replacement awaits a decision");
    }
    store.requireSpace(2 * (1 + GroupSigner.MAX_NAMED_FORMER_DEVICES) * FactStore.RECORD_BYTES);
    FactIssuer issuer =
        signer.createIssuer(recipient.deviceId != 0 ? recipient.deviceId : recipient.id);
    if (issuer.getFactCount() >= FactReceiver.MAX_UNREQUESTED_FACTS) {
      throw Refusals.createNotWritable(recipient, "it takes no further introduction or report");
    }
    return issuer;
  }

  public void confirmContact(long contactId) {
    ContactRecord contact = contacts.get(contactId);
    if (groupCommands.tryAccept(contact)) {
      return;
    }
    invitations.requireHandshake();

    Fact bind = findAcceptableBind(contact);
    Device device = devices.find(contact.deviceId);
    if (rules.isOtherWorkersDevice(
        contact,
        bind == null || contact.claimantId != 0 ? contact.claimantId : bind.getDeviceId())) {
      throw Refusals.create(
          "contact_blocked",
          contact,
          "cannot have a phone that is or was another worker's; decline it, and have the phone wiped");
    } else if (contact.claimantId != 0) {
      binder.confirmClaimant(contact);
    } else if (bind != null) {
      acceptBind(contact, bind);
    } else if (isHeldByRevocationOnly(contact)) {
      contact.introducerId = 0;
      contacts.save(contact);
    } else if (rules.offices().isRevoked(contact.deviceId)) {
      throw createRevokedRefusal(contact);
    } else if (rules.isHeld(contact)) {
      throw new RefusedException(
          "nothing_pending",
          "the device of '"
              + contact.name
              + "' is reported as replaced, and no new one is offered for this contact");
    } else if (device != null && device.getProblem() != null) {
      connections.confirm(device);
    } else {
      throw Refusals.createNothingPending(contact);
    }
  }

  private @Nullable Fact findAcceptableBind(ContactRecord contact) {
    Fact bind =
        contact.isPending()
            ? contact.origin
            : binder.findRejectedInvitation(contact) != null
                ? memberContacts.findIntroduction(contact)
                : rules.findOffer(contact);
    return bind != null && MemberContacts.isConnectable(bind) ? bind : null;
  }

  private boolean isHeldByRevocationOnly(ContactRecord contact) {
    List<Fact> holds = rules.listHolds(contact);
    return !holds.isEmpty() && holds.equals(rules.listOriginHolds(contact));
  }

  private static RefusedException createRevokedRefusal(ContactRecord contact) {
    return Refusals.create(
        "office_revoked",
        contact,
        "is, or comes from, an office that the operator has revoked; remove the contact if it is not needed");
  }

  /** As the owner's acceptance of an offer, for the reconciler. */
  void acceptIfConnectable(ContactRecord contact, Fact offer) {
    if (MemberContacts.isConnectable(offer)) {
      store.commitIfStagingIsFull();
      acceptBind(contact, offer);
    }
  }

  private void acceptBind(ContactRecord contact, Fact bind) {
    Device device = memberContacts.addAcceptedDevice(bind);
    if (!contact.isListed()) {
      contact.name = contacts.selectUnusedName(contact.name);
    }
    ContactRecord holder = rules.findUsableContact(device.getId());
    binder.removeInvitations(contact);
    binder.bind(contact, device.getId(), bind);
    if (holder != null && holder.origin == null && contact.aliasIds.contains(holder.id)) {
      // The owner has chosen that name for this device.
      binder.renameKeepingName(contact, holder.name);
    }
    contacts.save(contact);
    groupCommands.trustDevice(device.getId());
    freezes.trustDevice(device.getId());
    connections.handleAcceptance(device);
  }

  public void declineContact(long contactId) {
    ContactRecord contact = contacts.get(contactId);
    if (freezes.tryDecline(contact.id) || groupCommands.tryDecline(contact)) {
      return;
    }
    store.requireSpace(0);

    Device device = devices.find(contact.deviceId);
    if (isHeldByRevocationOnly(contact) || rules.offices().isRevoked(contact.deviceId)) {
      throw createRevokedRefusal(contact);
    } else if (isUnknownClaimant(contact) && contact.staffEntry == null) {
      block(contact);
    } else if (contact.claimantId != 0) {
      // That device is another contact's or is blocked, or this is a worker, who needs a new card.
      binder.inviteAgain(contact);
    } else if (contact.isPending()
        || (binder.findRejectedInvitation(contact) != null
            && findAcceptableBind(contact) != null)) {
      contact.dismiss(memberContacts.listBinds(contact.deviceId));
      contacts.save(contact);
    } else if (rules.isHeld(contact)) {
      declineReplacement(contact);
    } else if (device != null
        && device.getProblem() != null
        && device.getProblem() != Device.Problem.SUPERSEDED) {
      connections.decline(device);
    } else {
      throw Refusals.createNothingPending(contact);
    }
  }

  private boolean isUnknownClaimant(ContactRecord contact) {
    long claimantId = rules.getClaimantId(contact);
    return claimantId != 0 && rules.findContact(claimantId) == null;
  }

  private void declineReplacement(ContactRecord contact) {
    ContactRecord nextUser = rules.findUsableContact(contact.deviceId);
    if (nextUser != null) {
      invitations.requireHandshake();
    }
    List<Fact> answered = new ArrayList<>(rules.listHolds(contact));
    answered.addAll(rules.listSuccessors(contact));
    contact.dismiss(answered);
    // A dismissed Retire can uncover an offer that a later one had hidden.
    contact.dismiss(rules.listSuccessors(contact));
    if (nextUser == null) {
      contacts.save(contact);
    } else {
      // Its device is another contact's by now, so it awaits its next one.
      binder.inviteAgain(contact);
    }
  }

  /** Erases the name of a removed contact, whose block or group outlives its history. */
  public void eraseName(long contactId) {
    ContactRecord contact = contacts.getIncludingRemoved(contactId);
    if (contact.status == Status.REMOVED && store.reserveSpaceForDeletion()) {
      contact.name = "";
      contacts.save(contact);
    }
  }

  /** Deletes each removed contact that labels no message, blocks no device and is no group. */
  public void forgetUnused(LongPredicate hasMessages) {
    contacts.listRemoved().forEach(contact -> forgetIfUnused(contact, hasMessages));
  }

  /** As {@link #forgetUnused}, for the daily task. It may commit in between. */
  public void forgetUnusedInParts(LongPredicate hasMessages) {
    store.removeInParts(contacts.listRemoved(), contact -> forgetIfUnused(contact, hasMessages));
  }

  private void forgetIfUnused(ContactRecord contact, LongPredicate hasMessages) {
    if (hasMessages.test(contact.id)) {
      return;
    }
    // Without the row, its ID would find another worker who has a spelling of it.
    boolean reservesId =
        contact.staffEntry != null && contacts.listRows(contact.staffEntry.id()).size() > 1;
    if (contact.blockSerial == 0 && !reservesId && !groupCommands.isGroup(contact)) {
      contacts.delete(contact);
    } else if (changes.getRevision(contact.id) != 0) {
      changes.markConversationRemoved(contact.id);
    }
  }
}
