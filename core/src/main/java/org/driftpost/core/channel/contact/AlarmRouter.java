package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.api.AlarmRecipient.Problem;
import org.driftpost.core.channel.contact.AlarmChoices.Choice;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.fact.Fact;
import org.jspecify.annotations.Nullable;

/**
 * Computes where alarms go from the owner's choices and the offices' facts. It stores nothing, so
 * the order in which the facts arrive does not matter.
 */
public final class AlarmRouter {
  /** The present recipient for a choice. */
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

  /** Returns each recipient once, in the order of the choices. */
  public List<Target> listTargets() {
    Map<Long, Target> targets = new LinkedHashMap<>();
    for (Choice choice : stored.choices()) {
      Target target = resolveChoice(choice);
      targets.putIfAbsent(target.contactId(), target);
    }
    return new ArrayList<>(targets.values());
  }

  /**
   * Returns the choices for {@code contactIds}. A present recipient keeps its choice, and so its
   * problem; any other must be writable.
   */
  public AlarmChoices selectRecipients(List<Long> contactIds) {
    Map<Long, Choice> previous = new LinkedHashMap<>();
    stored.choices().forEach(each -> previous.putIfAbsent(resolveChoice(each).contactId(), each));
    long officeId = roles.findLatestOfficeId(stored.officeIds());
    List<Long> officeIds = (officeId == 0 ? stored : stored.withLatestOffice(officeId)).officeIds();
    List<Choice> choices = new ArrayList<>();
    for (long id : contactIds) {
      Choice kept = previous.get(id);
      if (kept == null) {
        directory.checkWritable(id, true);
      }
      choices.add(kept != null ? kept : new Choice(id, officeIds.size(), isPersonal(id, officeId)));
    }
    return new AlarmChoices(choices, officeIds);
  }

  private boolean isPersonal(long contactId, long latestOfficeId) {
    ContactRecord contact = directory.contacts().get(contactId);
    ContactRecord supervisor = roles.findSupervisor(roles.findOfficeId(contact, latestOfficeId));
    return supervisor != null && !supervisor.equals(contact);
  }

  private Target resolveChoice(Choice choice) {
    ContactRecord contact = directory.contacts().find(choice.contactId());
    if (contact == null) {
      return new Target(choice.contactId(), Problem.REFUSED);
    }
    long latestId = roles.findLatestOfficeId(stored.officeIds());
    long officeId = roles.findOfficeId(contact, latestId);
    // No office tells a phone that its row is gone, so a later card is the only sign of a transfer.
    int officeCount = stored.officeIds().size();
    boolean isFormer =
        officeId != 0
            && latestId != 0
            && (choice.officeCount() == 0 || choice.officeCount() != officeCount)
            && (officeId != latestId || (officeCount > 1 && !roles.belongsTo(contact, latestId)));
    Target chosen = new Target(contact.id, findProblem(contact.id, officeId, isFormer));
    boolean isReplaced = isFormer || directory.rules().offices().isRevoked(officeId);
    long presentId = isReplaced ? latestId : officeId;
    ContactRecord successor = findSuccessor(choice, contact, presentId, chosen.problem() != null);
    if (successor == null) {
      return chosen;
    }
    // A new channel can take days, and a void card never connects.
    Problem problem = findProblem(successor.id, presentId, false);
    return problem == null || chosen.problem() == Problem.REFUSED
        ? new Target(successor.id, problem)
        : chosen;
  }

  /** Returns who has the chosen contact's role at the office now, or null. */
  private @Nullable ContactRecord findSuccessor(
      Choice choice, ContactRecord contact, long officeId, boolean hasProblem) {
    if (!directory.rules().isOffice(officeId)) {
      return null;
    }
    GroupRecord group = directory.groups().find(contact.id);
    if (group != null) {
      return group.isManaged && !group.isList ? roles.findTeam(officeId) : null;
    }
    if (contact.officeDeviceId != 0) {
      return directory.rules().findContact(officeId);
    }
    // Before release 0.6.0 no Bind marked a supervisor, but few other people had such a Bind.
    boolean mayBeUnmarked = choice.officeCount() == 0 && hasProblem;
    List<Fact> introductions = roles.listIntroductions(contact);
    boolean wasSupervisor =
        introductions.stream().anyMatch(bind -> mayBeUnmarked || OfficeRoles.isSupervisor(bind));
    return wasSupervisor && !choice.isPersonal() ? roles.findSupervisor(officeId) : null;
  }

  private @Nullable Problem findProblem(long contactId, long officeId, boolean isOfFormerOffice) {
    if (!directory.acceptsAlarm(contactId)) {
      return Problem.REFUSED;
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

  private boolean isAnswering(Device device) {
    return device.isConnected()
        && device.getProblem() == null
        && !device.isSilent(directory.clock().getEstimatedSeconds());
  }
}
