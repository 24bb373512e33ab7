package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.fact.Binding;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.time.NodeClock;

/**
 * Waives a colleague's departure from one office while another office has that device on its staff.
 * An office sends nothing to a worker that it has removed, so its Bind facts may be stale here.
 * Only its answer to a notice after the departure proves that this node would learn of a change. It
 * also waives a report that the return of the device to an office has outdated.
 */
record DepartureWaivers(
    ChannelStore store,
    NodeClock clock,
    FactStore facts,
    Devices devices,
    PeerLogStore peers,
    DeviceRules rules,
    InventoryReceiver inventories) {

  /** An offer can lead to a departed device, so this covers each one of the contact's subjects. */
  void reconcileContact(ContactRecord contact) {
    List<Long> dismissedIds = new ArrayList<>(contact.dismissedFactIds);
    for (long deviceId : rules.facts().listRelatedDevices(contact.deviceId)) {
      for (Fact retire : rules.facts().listRetirements(deviceId)) {
        Long waiverId = Binding.getWaiverId(retire);
        if (rules.facts().isMisbound(retire)
            || (!isTransfer(contact, retire) && !isOutdatedReport(retire))) {
          dismissedIds.remove(waiverId);
        } else if (!dismissedIds.contains(waiverId)) {
          dismissedIds.add(waiverId);
        }
      }
    }
    if (!dismissedIds.equals(contact.dismissedFactIds)) {
      store.requireSpace(0);
      contact.dismissedFactIds.clear();
      contact.dismissedFactIds.addAll(dismissedIds);
      rules.contacts().save(contact);
    }
  }

  /** A Retire with a time reports a replaced device, which a later departure does not clear. */
  private boolean isTransfer(ContactRecord contact, Fact retire) {
    return retire.getEndSeconds() == 0
        && rules.isDeparture(retire)
        && isOnOtherStaff(contact, retire);
  }

  /**
   * Returns whether an office has taken the device back since {@code retire} arrived from a
   * workers' own team, whose creator is retired and so can never undo it.
   */
  private boolean isOutdatedReport(Fact retire) {
    long issuerId = retire.getLog().issuerId();
    long deviceId = retire.getDeviceId();
    if (!retire.isSigned() || rules.claimsOfficeRole(issuerId) || !rules.isRetired(issuerId)) {
      return false;
    }
    for (Member member : rules.facts().listMembers(deviceId)) {
      Fact bind = member.findBind();
      if (bind != null
          && member.isActiveOn(deviceId)
          && rules.isOffice(member.getLog().issuerId())
          && facts.getArrivalSeconds(bind) >= facts.getArrivalSeconds(retire)
          && member.getFacts().stream()
              .anyMatch(fact -> fact.isRetire() && fact.getDeviceId() == deviceId)) {
        return true;
      }
    }
    return false;
  }

  private boolean isOnOtherStaff(ContactRecord contact, Fact departure) {
    Set<Long> officeIds = new TreeSet<>();
    for (Member member : rules.facts().listMembers(departure.getDeviceId())) {
      if (member.isActiveOn(departure.getDeviceId())) {
        officeIds.add(member.getLog().issuerId());
      }
    }
    for (Fact retire : rules.facts().listUserRetirements(departure.getDeviceId())) {
      officeIds.remove(retire.getLog().issuerId());
    }
    boolean isOnStaff = false;
    for (long officeId : officeIds) {
      Device office = rules.isOffice(officeId) ? devices.find(officeId) : null;
      isOnStaff |=
          office != null
              && (probeOffice(office, departure)
                  || isWaivedUntilSilence(contact, office, departure));
    }
    return isOnStaff;
  }

  /**
   * Release 0.5.0 let the contact's own office decide. An upgrade must not cut off such a contact
   * for a round trip, so that release's departure takes effect only once the probe has timed out.
   */
  private boolean isWaivedUntilSilence(ContactRecord contact, Device office, Fact departure) {
    return contact.origin != null
        && contact.origin.getLog().issuerId() == office.getId()
        && rules.facts().getMember(departure).getHeads().stream().anyMatch(Fact::isUntimedRemove)
        && !office.isSilent(clock.getEstimatedSeconds());
  }

  /**
   * Returns whether {@code office} has written to this node since {@code departure} has arrived. If
   * not, this requests the header of a group that does not exist, and the receipt decides.
   */
  private boolean probeOffice(Device office, Fact departure) {
    LogId probeId = new LogId(FactSender.UNKNOWN_ISSUER_ID, departure.getId());
    if (!peers.listLogs(office.getId()).contains(probeId)) {
      PeerLog probe = peers.get(office, probeId);
      if (office.getZones().getPeerSeconds() > facts.getArrivalSeconds(departure)) {
        peers.save(probe);
      } else {
        inventories.request(office, probeId);
      }
    }
    return peers.get(office, probeId).dueInventory == PeerLog.DueInventory.NONE;
  }
}
