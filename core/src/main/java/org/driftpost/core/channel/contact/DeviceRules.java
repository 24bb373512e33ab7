package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.fact.Binding;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactIndex;
import org.driftpost.core.channel.fact.Member;
import org.jspecify.annotations.Nullable;

/**
 * What the facts and the owner's decisions together say about a device: the merge rules 4 to 6 of
 * docs/protocol/groups.md. Every method is a pure function of those.
 *
 * @param ownId this node's device ID
 */
record DeviceRules(FactIndex facts, ContactStore contacts, Offices offices, long ownId) {
  /** Returns the retirements that hold the contact, and then its {@link #listOriginHolds}. */
  List<Fact> listHolds(ContactRecord contact) {
    List<Fact> holds = facts.listHolds(contact.getBinding());
    holds.removeIf(retire -> !appliesTo(contact, retire));
    holds.addAll(listOriginHolds(contact));
    return holds;
  }

  /** Returns the contact's Bind while an office's thief may be the only one to vouch for it. */
  List<Fact> listOriginHolds(ContactRecord contact) {
    Fact origin = contact.origin;
    return origin != null
            && offices.isSuspect(origin)
            && origin.getDeviceId() == contact.deviceId
            && contact.introducerId != 0
        ? List.of(origin)
        : List.of();
  }

  /**
   * Rule 10: the owner's offices speak of every introduced contact, whichever Bind has arrived
   * first, and nobody speaks of an office.
   */
  private boolean appliesTo(ContactRecord contact, Fact fact) {
    if (contact.hasAcceptedCard() && offices.isAuthorized(contact.deviceId)) {
      return false;
    }
    long issuerId = fact.getLog().issuerId();
    return issuerId == ownId
        || !claimsOfficeRole(issuerId)
        || (contact.origin != null
            && (contact.origin.getLog().issuerId() == issuerId || isOffice(issuerId)));
  }

  boolean claimsOfficeRole(long deviceId) {
    return offices.isListed(deviceId) || hasAcceptedCard(deviceId);
  }

  private boolean hasAcceptedCard(long deviceId) {
    return contacts.listByDevice(deviceId).stream().anyMatch(ContactRecord::hasAcceptedCard);
  }

  /** Returns whether the device's groups and introductions need no answer of the owner. */
  boolean isOffice(long deviceId) {
    return offices.isAuthorized(deviceId) && hasAcceptedCard(deviceId);
  }

  /** Returns whether an office has removed the contact from its staff, and no other has it. */
  boolean hasDeparted(ContactRecord contact) {
    Fact origin = contact.origin;
    return origin != null
        && listHolds(contact).stream()
            .anyMatch(hold -> isDeparture(hold) || isForwardedDeparture(hold, origin));
  }

  /** Only the workers' own team from which a contact has its device can say that it has left. */
  private boolean isForwardedDeparture(Fact hold, Fact origin) {
    return hold.getKind() == Fact.Kind.SUSPEND
        && hold.getEndSeconds() != 0
        && hold.getLog().equals(origin.getLog())
        && !claimsOfficeRole(hold.getLog().issuerId());
  }

  /** Returns whether {@code fact} retires the device of a worker whose row is removed. */
  boolean isDeparture(Fact fact) {
    return fact.isRetire()
        && !fact.isSigned()
        && claimsOfficeRole(fact.getLog().issuerId())
        && facts.getMember(fact).getStatus() == Member.Status.OUT;
  }

  /** A phone has one row for life: what one worker has written must not arrive as another's. */
  boolean isOtherWorkersDevice(ContactRecord contact, long deviceId) {
    return contact.staffEntry != null
        && !contact.listDeviceIds().contains(deviceId)
        && contacts.listUsers(deviceId).stream()
            .anyMatch(other -> !other.equals(contact) && other.staffEntry != null);
  }

  /** Returns the Bind facts that name another device for the contact, whoever has issued them. */
  List<Fact> listSuccessors(ContactRecord contact) {
    List<Fact> successors = facts.listOffers(contact.getBinding());
    // A restore has lost these facts, which name the contact itself.
    for (Member member : facts.listLostSubjects(contact.subjects)) {
      Fact bind = member.findBind();
      if (bind != null
          && !bind.isLocal()
          && !contact.getBinding().isDismissed(bind)
          && !contact.listDeviceIds().contains(bind.getDeviceId())) {
        successors.add(bind);
      }
    }
    successors.removeIf(bind -> bind.getDeviceId() == ownId || !appliesTo(contact, bind));
    return successors;
  }

  /** Returns the device that the owner can accept for the contact, or null unless there is one. */
  @Nullable Fact findOffer(ContactRecord contact) {
    List<Fact> offers = contact.isAccepted() ? listSuccessors(contact) : new ArrayList<>(0);
    offers.removeIf(
        bind ->
            isRetired(bind.getLog().issuerId())
                || offices.isRevoked(bind.getLog().issuerId())
                || isBlockedItself(bind.getDeviceId()));
    return offers.isEmpty()
            || offers.stream().anyMatch(bind -> bind.getDeviceId() != offers.get(0).getDeviceId())
        ? null
        : offers.get(0);
  }

  /**
   * Returns the device that asks to become the contact's, or 0. A lost disk's Bind replaces nothing
   * for a contact that has had no device: it shows who has used the invitation.
   */
  long getClaimantId(ContactRecord contact) {
    Fact offer = contact.listDeviceIds().isEmpty() ? findOffer(contact) : null;
    return contact.claimantId != 0 || offer == null ? contact.claimantId : offer.getDeviceId();
  }

  /** Returns whether its private messages wait for the owner's decision. */
  boolean isHeld(ContactRecord contact) {
    return !listHolds(contact).isEmpty()
        || findOffer(contact) != null
        || offices.isRevoked(contact.deviceId);
  }

  /**
   * Returns whether its device must be cut off from the owner's groups. Another issuer's Suspend is
   * no reason, because two creators would then keep each other's in force.
   */
  boolean isDisputed(ContactRecord contact) {
    return findOffer(contact) != null
        || listHolds(contact).stream()
            .filter(hold -> !isLostDecision(hold))
            .anyMatch(
                hold -> hold.getKind() == Fact.Kind.RETIRE || hold.getLog().issuerId() == ownId);
  }

  /**
   * Returns whether {@link LostDecisions} has issued {@code retire}, in a log without a recipient.
   */
  boolean isLostDecision(Fact retire) {
    return retire.getLog().issuerId() == ownId && retire.getLog().id() == ownId;
  }

  /** Returns the accepted contact that has the device and is not held, a row first; or null. */
  @Nullable ContactRecord findUsableContact(long deviceId) {
    ContactRecord usable = null;
    for (ContactRecord contact : contacts.listByDevice(deviceId)) {
      if ((usable == null || (usable.staffEntry == null && contact.staffEntry != null))
          && contact.isAccepted()
          && !isHeld(contact)) {
        usable = contact;
      }
    }
    return usable;
  }

  /** Returns the contact by which the owner knows the device best, of any status; or null. */
  @Nullable ContactRecord findContact(long deviceId) {
    return selectBest(contacts.listUsers(deviceId), deviceId);
  }

  /** Returns the contact of a group's member, which may be held, pending or blocked; or null. */
  @Nullable ContactRecord findContact(Member member) {
    ContactRecord named =
        member.getLog().issuerId() == ownId ? contacts.findBySubject(member.getSubject()) : null;
    if (named != null) {
      return named;
    }
    Fact bind = member.findLatestBind();
    ContactRecord user = bind == null ? null : selectBest(listUsers(bind), bind.getDeviceId());
    if (user != null) {
      return user;
    }
    List<Fact> retirements = member.getRetirements();
    for (int index = retirements.size() - 1; index >= 0 && user == null; index--) {
      Fact retire = retirements.get(index);
      List<ContactRecord> users = contacts.listUsers(retire.getDeviceId());
      users.removeIf(contact -> facts.isExempt(contact.getBinding(), retire));
      user = selectBest(users, retire.getDeviceId());
    }
    return user;
  }

  /** Returns whether {@code bind} names a device that no decision of the owner accounts for. */
  boolean needsContact(Fact bind) {
    if (bind.getDeviceId() == ownId
        || isBlocked(bind)
        || listUsers(bind).stream().anyMatch(user -> user.isAccepted() || user.isBlocked())) {
      return false;
    }
    List<ContactRecord> candidates = new ArrayList<>();
    for (long deviceId : facts.listRelatedDevices(bind.getDeviceId())) {
      candidates.addAll(contacts.listUsers(deviceId));
    }
    ContactRecord named = contacts.findBySubject(bind.getSubject());
    if (named != null) {
      candidates.add(named);
    }
    return candidates.stream()
        .noneMatch(
            contact ->
                contact.isAccepted() && isHeld(contact) && listSuccessors(contact).contains(bind));
  }

  /** Rule 5: returns whether a group's traffic may pass to and from the device of {@code bind}. */
  boolean allowsTraffic(Fact bind) {
    ContactRecord user = selectBest(listUsers(bind), bind.getDeviceId());
    if (isBlocked(bind)
        || offices.isSuspect(bind)
        || isContested(bind)
        || (user != null && user.deviceId != bind.getDeviceId())) {
      return false;
    }
    List<Fact> holds = facts.listHolds(Binding.of(bind));
    return user == null ? holds.isEmpty() : listHolds(user).stream().noneMatch(holds::contains);
  }

  /**
   * Returns whether the owner and the issuer of {@code bind} have each replaced the subject's
   * device without the other's result. The owner's replacement may then have meant the bound
   * device.
   */
  boolean isContested(Fact bind) {
    Member member = facts.getMember(bind);
    for (Fact retire : member.getRetirements()) {
      for (ContactRecord user : contacts.listByFormerDevice(retire.getDeviceId())) {
        if (user.isAccepted()
            && !retire.hasEarlierUser()
            && !facts.isExempt(user.getBinding(), retire)
            && (user.deviceId == 0 || !member.isRetired(user.deviceId))) {
          return contacts.listByDevice(bind.getDeviceId()).stream()
              .noneMatch(ContactRecord::isAccepted);
        }
      }
    }
    return false;
  }

  /** Rule 6: returns whether a block covers the device of {@code bind}. */
  boolean isBlocked(Fact bind) {
    if (listUsers(bind).stream()
        .anyMatch(user -> user.isAccepted() && user.deviceId == bind.getDeviceId())) {
      return false;
    }
    for (long deviceId : facts.listRelatedDevices(bind.getDeviceId())) {
      for (ContactRecord user : contacts.listUsers(deviceId)) {
        if (isBlockInForce(user) && !isOtherPerson(user, deviceId, bind)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether the owner has replaced or blocked the device since inviting {@code invited}.
   */
  boolean isExcludedSince(ContactRecord invited, long deviceId) {
    return findUsableContact(deviceId) == null
        && contacts.listUsers(deviceId).stream()
            .filter(user -> user.isBlocked() || user.deviceId != deviceId)
            .anyMatch(user -> user.getLatestSerial() > invited.invitationSerial);
  }

  /** Returns false unless it is blocked, and the owner has not invited its device again. */
  boolean isBlockInForce(ContactRecord contact) {
    return contact.isBlocked()
        && contacts.listByDevice(contact.deviceId).stream()
            .noneMatch(other -> other.isAccepted() && other.origin == null && !isHeld(other));
  }

  /** Returns whether a thief may have the device: it is reported, or the owner has replaced it. */
  boolean isRetired(long deviceId) {
    ContactRecord contact = deviceId == ownId ? null : findContact(deviceId);
    return contact == null
        ? deviceId != ownId && !facts.listUserRetirements(deviceId).isEmpty()
        : contact.deviceId != deviceId || !listHolds(contact).isEmpty();
  }

  boolean isBlockedItself(long deviceId) {
    ContactRecord contact = findContact(deviceId);
    return contact != null && contact.deviceId == deviceId && contact.isBlocked();
  }

  /** Returns the contacts that have or had the device of {@code bind}, and may be its subject. */
  List<ContactRecord> listUsers(Fact bind) {
    List<ContactRecord> users = contacts.listUsers(bind.getDeviceId());
    users.removeIf(user -> isEarlierUser(user, bind));
    return users;
  }

  /** Returns whether one of the two is an earlier user of a device that they have both had. */
  private boolean isOtherPerson(ContactRecord contact, long sharedDeviceId, Fact bind) {
    if (sharedDeviceId == bind.getDeviceId()) {
      return isEarlierUser(contact, bind);
    }
    return facts.getMember(bind).getRetirements().stream()
        .anyMatch(
            retire ->
                retire.getDeviceId() == sharedDeviceId
                    && facts.isExempt(contact.getBinding(), retire));
  }

  /**
   * Returns whether the issuer of {@code bind} knows the contact as another subject, from which the
   * device has passed to this one, or a misbound device links them. An issuer that does not may
   * name a stolen device.
   */
  private boolean isEarlierUser(ContactRecord contact, Fact bind) {
    if (facts.isLinkedByMistake(contact.getBinding(), bind)) {
      return true;
    }
    if (!bind.hasEarlierUser()) {
      return false;
    }
    for (Fact retire : facts.listRetirements(bind.getDeviceId())) {
      if (bind.followsUser(retire)
          && (contact.deviceId == bind.getDeviceId()
              ? listHolds(contact).contains(retire)
              : facts.getMember(retire).findFirstBind(contact.deviceId) != null
                  || (contact.origin != null
                      && contact.origin.getSubject() == retire.getSubject()))) {
        return true;
      }
    }
    return false;
  }

  private @Nullable ContactRecord selectBest(List<ContactRecord> users, long deviceId) {
    ContactRecord best = null;
    for (ContactRecord user : users) {
      if (best == null || getRank(user, deviceId) > getRank(best, deviceId)) {
        best = user;
      }
    }
    return best;
  }

  private int getRank(ContactRecord contact, long deviceId) {
    if (contact.deviceId != deviceId) {
      return contact.isAccepted() ? 1 : 0;
    }
    if (!contact.isAccepted()) {
      return contact.isBlocked() ? 3 : 2;
    }
    return isHeld(contact) ? 4 : contact.staffEntry == null ? 5 : 6;
  }
}
