package org.driftpost.core.channel.contact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.GroupRename;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.api.StaffKeys;
import org.driftpost.core.channel.api.StaffMember;
import org.driftpost.core.channel.contact.ContactRecord.Status;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** An office's rows, as {@link Office} describes them. Every change only stages. */
public record StaffCommands(
    ChannelStore store,
    Changes changes,
    Identity identity,
    Devices devices,
    Invitations invitations,
    ContactStore contacts,
    DeviceRules rules,
    ContactBinder binder,
    ContactCommands commands,
    OfficeState state,
    StaffGroups staffGroups) {

  public Office.State getState() {
    return state.getState();
  }

  public String getName() {
    return rules.offices().getName(rules.ownId());
  }

  public List<StaffMember> listStaff() {
    List<StaffMember> staff = new ArrayList<>();
    for (ContactRecord contact : contacts.getAll()) {
      StaffEntry entry = contact.findPresentEntry();
      if (entry != null) {
        Device device = devices.find(contact.deviceId);
        Session.UsedInvitation used =
            device == null ? null : device.getSession().getUsedInvitation();
        staff.add(
            new StaffMember(
                entry,
                contact.id,
                contact.name,
                binder.findUri(contact),
                used != null && used.rejectionChain().hasUsedAddress(),
                !staffGroups.listLeftMemberships(contact).isEmpty(),
                device == null ? 0 : device.getZones().getPeerSeconds(),
                ReceiptDelays.decode(contacts.getState(contact))));
      }
    }
    return staff;
  }

  public Map<String, List<String>> listSplitLists() {
    return staffGroups.getSheetGroups().listSplitLists();
  }

  /** Returns the ID of the present worker's contact, or 0. */
  public long findContactId(String staffId) {
    ContactRecord contact = contacts.findByStaffId(staffId);
    return contact == null ? 0 : contact.id;
  }

  public @Nullable String findStaffId(String staffId) {
    ContactRecord worker = contacts.findRow(staffId);
    return worker == null ? null : Objects.requireNonNull(worker.staffEntry).id();
  }

  public void putStaff(List<StaffEntry> entries) {
    requireAuthorization();
    Map<String, Set<String>> idsByName = new HashMap<>();
    Map<String, String> idsByKey = new HashMap<>();
    for (StaffEntry entry : entries) {
      String idKey = StaffKeys.getIdKey(entry.id());
      String firstId = idsByKey.computeIfAbsent(idKey, key -> entry.id());
      String error =
          firstId.equals(entry.id())
                  || !Objects.equals(contacts.findRow(firstId), contacts.findRow(entry.id()))
              ? entry.findError()
              : "id differs from '" + firstId + "' only in its spelling";
      if (error != null) {
        throw new RefusedException(
            "staff_invalid", "the row with the id '" + entry.id() + "': " + error);
      }
      idsByName
          .computeIfAbsent(StaffKeys.getNameKey(entry.name()), key -> new HashSet<>())
          .add(idKey);
    }
    List<ContactRecord> namesakes = new ArrayList<>();
    for (ContactRecord contact : contacts.getAll()) {
      StaffEntry entry = contact.findPresentEntry();
      Set<String> ids = entry == null ? null : idsByName.get(StaffKeys.getNameKey(entry.name()));
      if (entry != null && ids != null) {
        ids.add(StaffKeys.getIdKey(entry.id()));
        namesakes.add(contact);
      }
    }
    long addedCount =
        entries.stream().filter(entry -> contacts.findRow(entry.id()) == null).count();
    if (addedCount > 0) {
      store.requireHeap(contacts.getAll().size() + (int) addedCount);
      store.messageSpace.requireStaffSpace((int) addedCount);
    }
    staffGroups.getSheetGroups().renameMovedGroups(entries);
    for (StaffEntry entry : entries) {
      store.commitIfStagingIsFull();
      putEntry(
          entry,
          Objects.requireNonNull(idsByName.get(StaffKeys.getNameKey(entry.name()))).size() > 1);
    }
    for (ContactRecord worker : namesakes) {
      StaffEntry entry = Objects.requireNonNull(worker.staffEntry);
      if (worker.name.equals(entry.name())
          && idsByName.getOrDefault(StaffKeys.getNameKey(entry.name()), Set.of()).stream()
              .map(contacts::findByStaffId)
              .anyMatch(
                  other ->
                      other != null && !other.equals(worker) && hasName(other, entry.name()))) {
        // Its name differs from the namesake's in spelling, so selectName has not found it.
        store.commitIfStagingIsFull();
        worker.name = contacts.selectUnusedName(appendId(entry));
        contacts.save(worker);
      }
    }
    staffGroups.getSheetGroups().removeAliases(false);
  }

  private static boolean hasName(ContactRecord worker, String name) {
    return StaffKeys.getNameKey(Objects.requireNonNull(worker.staffEntry).name())
        .equals(StaffKeys.getNameKey(name));
  }

  public void renameGroups(List<GroupRename> renames) {
    requireAuthorization();
    for (GroupRename rename : renames) {
      if (!StaffEntry.isGroupName(rename.newName())) {
        throw new RefusedException(
            "staff_invalid", "'" + rename.newName() + "' is no valid name of a team or a list");
      }
    }
    staffGroups.getSheetGroups().renameGroups(renames);
  }

  /**
   * The subject derives from the ID, so that a restored office recognizes its lost disk's facts.
   */
  private ContactRecord createWorker(StaffEntry entry) {
    ContactRecord worker =
        new ContactRecord(deriveSubject(StaffKeys.getIdKey(entry.id())), Status.REMOVED, "");
    long spelledSubject = deriveSubject(entry.id());
    if (!state.isActive() && spelledSubject != worker.id) {
      // The lost disk may have run release 0.5.0, which derived it from the ID as spelled.
      worker.subjects.add(spelledSubject);
    }
    return worker;
  }

  private long deriveSubject(String staffId) {
    return Fields.hash64(
            Kdf.derive(
                identity.getPrivateKey(), "driftpost staff subject", staffId.getBytes(UTF_8)))
        | 1;
  }

  private void putEntry(StaffEntry entry, boolean hasNamesake) {
    invitations.requireHandshake();
    ContactRecord known = contacts.findRow(entry.id());
    ContactRecord contact = known != null ? known : createWorker(entry);
    StaffEntry previous = contact.findPresentEntry();
    if (previous == null || !previous.name().equals(entry.name())) {
      contact.name = selectName(contact, entry, hasNamesake);
      contact.formerNames.clear();
    }
    if (contact.isBlocked()) {
      binder.unblock(contact);
      // The new card then counts as later than the block, and the former phone can use it.
      contacts.save(contact);
    }
    contact.status = Status.ACCEPTED;
    contact.staffEntry = entry;
    if (contact.deviceId == 0 && contact.namesByInvitationId.isEmpty()) {
      binder.invite(contact);
    } else if (!entry.equals(previous)) {
      contacts.save(contact);
    }
    if (state.isActive()) {
      staffGroups.removeLeftMemberships(contact);
      changes.markContact(contact.id);
    }
  }

  /** Every namesake's name has the ID, so that the bare name reaches none of them by mistake. */
  private String selectName(ContactRecord contact, StaffEntry entry, boolean hasNamesake) {
    ContactRecord holder = contacts.findByName(entry.name());
    boolean isTaken = holder != null && !holder.equals(contact);
    StaffEntry holderEntry = holder == null || !isTaken ? null : holder.findPresentEntry();
    if (holder != null && holderEntry != null) {
      holder.name = contacts.selectUnusedName(appendId(holderEntry));
      contacts.save(holder);
    }
    return hasNamesake || isTaken ? contacts.selectUnusedName(appendId(entry)) : entry.name();
  }

  private static String appendId(StaffEntry entry) {
    String name = entry.name();
    String suffix = " (" + entry.id() + ")";
    while (!ContactNames.isValid(name + suffix)) {
      name = name.substring(0, name.offsetByCodePoints(name.length(), -1));
    }
    return name + suffix;
  }

  public void removeStaff(List<String> staffIds) {
    requireAuthorization();
    for (String staffId : staffIds) {
      ContactRecord contact = contacts.findByStaffId(staffId);
      if (contact != null) {
        store.commitIfStagingIsFull();
        commands.remove(contact);
      }
    }
  }

  /** Returns whether the office had been waiting for it. */
  public boolean finishSync() {
    requireAuthorization();
    staffGroups.getSheetGroups().removeAliases(true);
    boolean wasWaiting = !state.isActive();
    if (wasWaiting) {
      state.markSynced();
    }
    return wasWaiting;
  }

  /** Single changes may exceed the limit, because a sync moves workers in several steps. */
  public void checkTeamSizes() {
    Map<String, Integer> countsByTeam = new HashMap<>();
    for (ContactRecord contact : contacts.getAll()) {
      StaffEntry entry = contact.findPresentEntry();
      if (entry != null
          && !entry.team().isEmpty()
          && countsByTeam.merge(entry.team(), 1, Integer::sum) > Office.MAX_TEAM_MEMBERS) {
        throw new RefusedException(
            "staff_invalid",
            "the team '"
                + entry.team()
                + "' has more than "
                + Office.MAX_TEAM_MEMBERS
                + " rows, and takes no further member");
      }
    }
  }

  private void requireAuthorization() {
    if (getState() == Office.State.REVOKED) {
      throw new RefusedException("office_revoked", "the operator has revoked this office");
    }
    if (getState() == Office.State.UNLISTED) {
      throw new RefusedException(
          "office_unlisted", "this node's network file does not name it as an office");
    }
  }
}
