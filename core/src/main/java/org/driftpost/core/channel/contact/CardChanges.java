package org.driftpost.core.channel.contact;

import java.util.Objects;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Device.CardChange;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a phone that has scanned two workers' cards from connecting as the wrong one: the office
 * states the row in each handshake, and the phone requires that of its present card.
 */
record CardChanges(
    ChannelStore store,
    Changes changes,
    Devices devices,
    ContactStore contacts,
    DeviceRules rules,
    ContactBinder binder) {

  /** At an office, returns the tag of the row that the peer has after this handshake, or 0. */
  int findWorkerTag(Channel channel) {
    long deviceId = Objects.requireNonNull(channel.findDevice()).getId();
    ContactRecord worker;
    if (channel instanceof PendingInvitation invitation) {
      worker = contacts.find(invitation.getContactId());
      if (worker != null && binder.isOtherWorkersUse(worker, invitation, deviceId)) {
        return 0;
      }
    } else {
      worker = rules.findContact(deviceId);
    }
    return worker == null || worker.findPresentEntry() == null ? 0 : (int) worker.getSubject() | 1;
  }

  /** Returns what the acceptance of a card with {@code tag} makes of the office's state. */
  @Nullable CardChange computeChange(@Nullable Device office, int tag) {
    if (office == null) {
      return null;
    }
    CardChange earlier = office.getCardChange();
    if (earlier != null) {
      return new CardChange(earlier.firstTag(), tag);
    }
    for (ContactRecord user : contacts.listUsers(office.getId())) {
      if (user.officeDeviceId == office.getId()
          && user.workerTag != tag
          && (!office.hasKeys() || office.hasAcceptedInvitation())
          && binder.findRejectedInvitation(user) == null) {
        return new CardChange(user.workerTag, tag);
      }
    }
    return null;
  }

  /** Ends the change once the office has connected. */
  void reconcileContact(ContactRecord contact) {
    Device office = contact.hasAcceptedCard() ? devices.find(contact.deviceId) : null;
    if (office != null && office.getCardChange() != null && office.isConnected()) {
      store.reserveSpace(0);
      office.setCardChange(null);
      devices.save(office);
      changes.markDevice(office.getId());
      contact.isCardPending = false;
      contacts.save(contact);
    }
  }
}
