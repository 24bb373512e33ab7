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
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.time.NodeClock;

/**
 * Waives a colleague's departure from one office while another office has that device on its staff.
 * An office sends nothing to a worker that it has removed, so its Bind facts may be stale here.
 * Only its answer to a notice after the departure proves that this node would learn of a change.
 */
record DepartureWaivers(
    ChannelStore store,
    Changes changes,
    NodeClock clock,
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
        if (!rules.isDeparture(retire) || !isOnOtherStaff(contact, retire)) {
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

  private boolean isOnOtherStaff(ContactRecord contact, Fact departure) {
    Set<Long> officeIds = new TreeSet<>();
    for (Member member : rules.facts().listMembers(departure.getDeviceId())) {
      if (member.isActiveOn(departure.getDeviceId())) {
        officeIds.add(member.getLog().issuerId());
      }
    }
    for (Fact retire : rules.facts().listRetirements(departure.getDeviceId())) {
      officeIds.remove(retire.getLog().issuerId());
    }
    long formerBindSeconds = getLatestBindSeconds(departure.getLog().issuerId(), departure);
    boolean isOnStaff = false;
    for (long officeId : officeIds) {
      Device office = rules.isOffice(officeId) ? devices.find(officeId) : null;
      if (office == null) {
        continue;
      }
      if (probeOffice(office, departure)) {
        isOnStaff = true;
      } else if (getLatestBindSeconds(officeId, departure) > formerBindSeconds
          && !office.isSilent(clock.getNowSeconds())) {
        // After the usual transfer, colleagues must not be cut off for the probe's round trip.
        isOnStaff = true;
        long sentSeconds = office.getSendingChannel().getUnansweredSinceSeconds();
        changes.markContactAt(
            contact.id,
            (sentSeconds == 0 ? clock.getNowSeconds() : sentSeconds) + Device.SILENCE_SECONDS);
      }
    }
    return isOnStaff;
  }

  /** Returns when the issuer has last bound the device of {@code departure}, or 0. */
  private long getLatestBindSeconds(long issuerId, Fact departure) {
    return rules.facts().listMembers(departure.getDeviceId()).stream()
        .filter(member -> member.getLog().issuerId() == issuerId)
        .flatMap(member -> member.getFacts().stream())
        .filter(fact -> fact.getDeviceId() == departure.getDeviceId())
        .mapToLong(fact -> fact.getProfile().seconds())
        .max()
        .orElse(0);
  }

  /**
   * Requests the header of a group that does not exist, once for each departure. Returns whether
   * {@code office} has acknowledged that request.
   */
  private boolean probeOffice(Device office, Fact departure) {
    LogId probeId = new LogId(FactSender.UNKNOWN_ISSUER_ID, departure.getId());
    if (!peers.listLogs(office.getId()).contains(probeId)) {
      inventories.request(office, probeId);
    }
    return peers.get(office, probeId).dueInventory == PeerLog.DueInventory.NONE;
  }
}
