package org.driftpost.core.channel.messenger;

import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.GroupRename;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.api.StaffMember;
import org.driftpost.core.channel.contact.StaffCommands;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** Passes an office's requests on, then reconciles and commits. */
record StoredOffice(StoredMessenger messenger, StaffCommands staff) implements Office {
  @Override
  public State getState() {
    return staff.getState();
  }

  @Override
  public String getName() {
    return staff.getName();
  }

  @Override
  public byte[] getPublicKey() {
    return messenger.identity().getPublicKey().clone();
  }

  @Override
  public List<StaffMember> listStaff() {
    return staff.listStaff();
  }

  @Override
  public Map<String, List<String>> listSplitLists() {
    return staff.listSplitLists();
  }

  @Override
  public @Nullable Contact findWorker(String staffId) {
    return messenger.findContact(staff.findContactId(staffId));
  }

  @Override
  public @Nullable String findStaffId(String staffId) {
    return staff.findStaffId(staffId);
  }

  @Override
  public void putStaff(List<StaffEntry> entries) {
    messenger.run(() -> staff.putStaff(entries));
  }

  @Override
  public void renameGroups(List<GroupRename> renames) {
    messenger.run(() -> staff.renameGroups(renames));
  }

  @Override
  public void removeStaff(List<String> staffIds) {
    messenger.requireReady();
    messenger.runDeletion(() -> staff.removeStaff(staffIds));
  }

  @Override
  public List<StaffDevice> listDevices() {
    requireActive();
    return messenger.grants().listDevices();
  }

  @Override
  public int forwardGrants(List<SealedGrant> grants) {
    requireActive();
    int[] fittingCount = {0};
    messenger.run(() -> fittingCount[0] = messenger.grants().forwardGrants(grants));
    return fittingCount[0];
  }

  /** A restored office may list a worker who has since been dismissed. */
  private void requireActive() {
    if (getState() != State.ACTIVE) {
      throw new RefusedException(
          "office_inactive",
          getState() == State.AWAITING_SYNC
              ? "this office has restored a backup; run 'staff sync' with the current sheet first"
              : "the network file does not name this node as an office, or revokes it");
    }
  }

  @Override
  public void finishSync() {
    messenger.run(
        () -> {
          staff.checkTeamSizes();
          if (staff.finishSync()) {
            messenger.reconciler().markAll();
          }
        });
  }
}
