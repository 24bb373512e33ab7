package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.AlarmRecipient.Problem;
import org.driftpost.core.channel.contact.AlarmChoices.Choice;
import org.driftpost.core.channel.contact.AlarmChoices.Role;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.fact.Fact;
import org.jspecify.annotations.Nullable;

/**
 * Computes where alarms go from the owner's choices and the offices' facts. It stores nothing, so
 * the order in which the facts arrive does not matter.
 *
 * <p>A successor has a chosen contact's role (office, team or supervisor) at an office. It replaces
 * that contact only if a fact shows that the role has passed on; on weaker evidence both get
 * alarms.
 */
public final class AlarmRouter {
  /** A present recipient. */
  public record Target(long contactId, @Nullable Problem problem) {}

  private final Directory directory;
  private final AlarmChoices stored;
  private final OfficeRoles roles;

  /** An instance is valid until a contact, a group or a fact changes. */
  public AlarmRouter(Directory directory, AlarmChoices stored) {
    this.directory = directory;
    this.stored = stored;
    roles = new OfficeRoles(directory.rules(), directory.groups(), directory.devices());
  }

  /**
   * Returns each recipient once, in the order of the choices. Those of a former office are last, so
   * that the others take the allowance of urgent alarms first.
   */
  public List<Target> listTargets() {
    Map<Long, Target> targets = new LinkedHashMap<>();
    for (Choice choice : stored.choices()) {
      for (Target target : resolveChoice(choice)) {
        targets.merge(
            target.contactId(), target, (first, next) -> first.problem() == null ? next : first);
      }
    }
    List<Target> sorted = new ArrayList<>(targets.values());
    sorted.sort(
        Comparator.comparing(
            target ->
                target.problem() == Problem.FORMER_OFFICE
                    || target.problem() == Problem.ROW_DELETED));
    return sorted;
  }

  /**
   * Returns the present recipients that accept an alarm and have the role of {@code
   * conversationId}, which may be one of them.
   */
  public List<Long> listRoleHolderIds(long conversationId) {
    if (directory.isRemoved(conversationId)) {
      return List.of();
    }
    GroupRecord group = directory.groups().find(conversationId);
    if (group != null && group.isClosed && directory.acceptsAlarm(conversationId)) {
      // A full team's next part has the same members, who would get the alarm twice.
      return List.of(conversationId);
    }
    // A later office's successor has had its own copy, so the choice follows the latest card.
    Choice choice = new Choice(conversationId, stored.officeIds().size(), Role.UNKNOWN);
    List<Long> ids = listIds(resolveChoice(choice));
    ids.retainAll(listIds(listTargets()));
    ids.removeIf(id -> !directory.acceptsAlarm(id));
    return ids;
  }

  /**
   * Returns the choices for {@code contactIds}. A choice stays, and so do its problems, if they
   * include all its recipients. An ID that is no present recipient must be writable.
   */
  public AlarmChoices selectRecipients(List<Long> contactIds) {
    Map<Long, Choice> kept = new LinkedHashMap<>();
    for (Choice choice : stored.choices()) {
      List<Long> targetIds = listIds(resolveChoice(choice));
      if (contactIds.containsAll(targetIds)) {
        targetIds.forEach(id -> kept.putIfAbsent(id, choice));
      }
    }
    List<Long> presentIds = listIds(listTargets());
    long officeId = findLatestOfficeId();
    List<Long> officeIds = (officeId == 0 ? stored : stored.withLatestOffice(officeId)).officeIds();
    Set<Choice> choices = new LinkedHashSet<>();
    for (long id : contactIds) {
      if (!presentIds.contains(id)) {
        directory.checkWritable(id, true);
      }
      Choice choice = kept.get(id);
      choices.add(
          choice != null ? choice : new Choice(id, officeIds.size(), getRole(id, officeId)));
    }
    return new AlarmChoices(new ArrayList<>(choices), officeIds, stored.deletions());
  }

  private static List<Long> listIds(List<Target> targets) {
    return targets.stream().map(Target::contactId).collect(Collectors.toList());
  }

  private long findLatestOfficeId() {
    return roles.findLatestOfficeId(stored.officeIds());
  }

  private Role getRole(long contactId, long latestOfficeId) {
    ContactRecord contact = directory.contacts().get(contactId);
    if (hasDeparted(contact, latestOfficeId)) {
      return Role.DEPARTED;
    }
    ContactRecord supervisor = roles.findSupervisor(roles.findOfficeId(contact, latestOfficeId));
    return supervisor == null
        ? Role.UNKNOWN
        : supervisor.equals(contact) ? Role.SUPERVISOR : Role.PERSONAL;
  }

  private boolean hasDeparted(ContactRecord contact, long latestOfficeId) {
    return roles.hasLeftOffice(contact) && !roles.belongsTo(contact, latestOfficeId);
  }

  /** Returns the successors, followed by the chosen contact unless they replace it. */
  private List<Target> resolveChoice(Choice choice) {
    ContactRecord contact = directory.contacts().find(choice.contactId());
    if (contact == null) {
      return List.of(new Target(choice.contactId(), Problem.REFUSED));
    }
    long latestId = findLatestOfficeId();
    long officeId = roles.findOfficeId(contact, latestId);
    Problem problem = findChosenProblem(choice, contact, officeId, latestId);

    List<Fact> introductions = roles.listIntroductions(contact);
    boolean isPerson = directory.groups().find(contact.id) == null && contact.officeDeviceId == 0;
    boolean hadRole = !isPerson || introductions.stream().anyMatch(OfficeRoles::isSupervisor);
    // Before release 0.6.0 no Bind marked a supervisor, but few other people had such a Bind.
    boolean mayHaveHadRole =
        hadRole || (choice.officeCount() == 0 && problem != null && !introductions.isEmpty());
    List<Target> targets = new ArrayList<>();
    boolean hasRole = false;
    boolean isReplaced = false;
    if (officeId != 0 && mayHaveHadRole && (!isPerson || choice.role().hasSuccessors())) {
      for (long id : listRoleOfficeIds(choice, officeId, latestId, introductions)) {
        ContactRecord successor = findSuccessor(contact, id);
        if (successor == null || successor.equals(contact)) {
          hasRole |= successor != null;
          continue;
        }
        Problem successorProblem = findProblem(successor.id, id, isFormerOffice(id, latestId));
        // A new channel can take days, which is no reason for a warning while the former one works.
        if (id != officeId || successorProblem == null || problem != null) {
          targets.add(new Target(successor.id, successorProblem));
        }
        isReplaced |=
            problem == Problem.REFUSED
                ? hadRole
                : id == officeId
                    && successorProblem == null
                    && (!isPerson || choice.role() == Role.SUPERVISOR);
      }
    }
    if (hasRole || !isReplaced) {
      targets.add(new Target(contact.id, problem));
    }
    return targets;
  }

  private @Nullable Problem findChosenProblem(
      Choice choice, ContactRecord contact, long officeId, long latestId) {
    // After a return to an office, only its present facts show who still accepts this phone.
    boolean isOfEarlierRow =
        officeId != 0
            && officeId == latestId
            && stored.officeIds().size() > 1
            && precedesLatestCard(choice)
            && !roles.belongsTo(contact, latestId);
    Problem problem =
        findProblem(contact.id, officeId, isOfEarlierRow || isFormerOffice(officeId, latestId));
    return problem == null && choice.role() != Role.DEPARTED && hasDeparted(contact, latestId)
        ? Problem.DEPARTED
        : problem;
  }

  private boolean precedesLatestCard(Choice choice) {
    return choice.officeCount() == 0 || choice.officeCount() != stored.officeIds().size();
  }

  /**
   * An office's report of a deleted row can be lost, so a later card is a sign of a transfer too.
   * An owner who has chosen the earlier office itself since that card works for both.
   */
  private boolean isFormerOffice(long officeId, long latestId) {
    if (officeId == 0 || latestId == 0 || officeId == latestId) {
      return false;
    }
    Choice choice = findOfficeChoice(officeId);
    Choice latestChoice = findOfficeChoice(latestId);
    // Release 0.5.0 stored all choices at once, so those without a count follow both cards.
    return choice == null
        || (precedesLatestCard(choice)
            && !(choice.officeCount() == 0
                && latestChoice != null
                && latestChoice.officeCount() == 0));
  }

  private @Nullable Choice findOfficeChoice(long officeId) {
    for (Choice choice : stored.choices()) {
      ContactRecord contact = directory.contacts().find(choice.contactId());
      if (contact != null && contact.officeDeviceId == officeId) {
        return choice;
      }
    }
    return null;
  }

  /**
   * Returns the offices at which the choice has successors: each whose card may be later than the
   * choice, the contact's own {@code officeId}, and each that has marked it as the supervisor.
   */
  private Set<Long> listRoleOfficeIds(
      Choice choice, long officeId, long latestId, List<Fact> introductions) {
    List<Long> cardIds = stored.officeIds();
    Set<Long> ids = new LinkedHashSet<>(cardIds.subList(0, cardIds.size() - choice.officeCount()));
    if (directory.rules().offices().isRevoked(officeId)) {
      ids.add(latestId);
    }
    if (choice.officeCount() == 0 && officeId != latestId) {
      ids.addAll(roles.listOfficeIds());
    }
    ids.add(officeId);
    if (precedesLatestCard(choice)) {
      introductions.stream()
          .filter(OfficeRoles::isSupervisor)
          .forEach(bind -> ids.add(bind.getLog().issuerId()));
    }
    return ids;
  }

  /** Returns who has the contact's role at the office now, which may be that contact; or null. */
  private @Nullable ContactRecord findSuccessor(ContactRecord contact, long officeId) {
    if (!directory.rules().isOffice(officeId)) {
      return null;
    }
    GroupRecord group = directory.groups().find(contact.id);
    if (group != null) {
      return group.isManaged && !group.isList ? roles.findTeam(officeId) : null;
    }
    return contact.officeDeviceId != 0
        ? directory.rules().findContact(officeId)
        : roles.findSupervisor(officeId);
  }

  private @Nullable Problem findProblem(long contactId, long officeId, boolean isOfFormerOffice) {
    if (!directory.acceptsAlarm(contactId)) {
      return Problem.REFUSED;
    }
    if (!isOfFormerOffice && hasDeletedRow(officeId)) {
      // A colleague accepts this phone for as long as any office has both rows.
      for (long id : roles.listEmployerIds(directory.contacts().get(contactId))) {
        if (!hasDeletedRow(id)) {
          return findProblem(contactId, id, isFormerOffice(id, findLatestOfficeId()));
        }
      }
      return Problem.ROW_DELETED;
    }
    List<Device> devices = directory.listReachableDevices(contactId);
    if (devices.isEmpty()) {
      return Problem.WAITING;
    }
    if (isOfFormerOffice) {
      return Problem.FORMER_OFFICE;
    }
    // Until the office answers a restored phone, a colleague's departure may be unknown here.
    ContactRecord office = directory.rules().findUsableContact(officeId);
    Device officeDevice = office == null ? null : directory.devices().find(officeId);
    return devices.stream().anyMatch(this::isAnswering)
            && (officeDevice == null || officeDevice.isConnected())
        ? null
        : Problem.UNANSWERED;
  }

  /** An office that is heard after its report has taken the worker back, or was restored. */
  private boolean hasDeletedRow(long officeId) {
    Device office = directory.devices().find(officeId);
    return office != null
        && stored.deletions().stream()
            .anyMatch(
                deletion ->
                    deletion.officeId() == officeId
                        && office.getZones().getPeerSeconds() <= deletion.seconds());
  }

  private boolean isAnswering(Device device) {
    return device.isConnected()
        && device.getProblem() == null
        && !device.isSilent(directory.clock().getEstimatedSeconds());
  }
}
