package org.driftpost.core.channel.contact;

import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.KeyPolicy;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.RandomSource;

/** Replaces the contact records that damage has lost, by the devices that they connected. */
record LostContacts(
    ChannelStore store,
    RandomSource random,
    Carrier carrier,
    Devices devices,
    ContactStore contacts,
    KeyRules keyRules) {
  private static final String DEFAULT_NAME = "recovered";

  void recreateAll() {
    for (Device device : devices.list()) {
      if (!contacts.listUsers(device.getId()).isEmpty()) {
        continue;
      }
      PendingInvitation accepted =
          device.listInvitations().stream()
              .filter(invitation -> invitation.getState() == PendingInvitation.State.ACCEPTED)
              .filter(invitation -> contacts.find(invitation.getContactId()) == null)
              .findFirst()
              .orElse(null);
      if (accepted != null) {
        ContactRecord contact = createContact(accepted.getContactId(), device);
        contact.namesByInvitationId.put(accepted.getId(), "");
        contacts.save(contact);
      } else if (device.hasKeys() && keyRules.getNeededPolicy(device.getId()) == KeyPolicy.ERASE) {
        contacts.save(createContact(random.nextLong() | 1, device));
      }
    }
  }

  private ContactRecord createContact(long contactId, Device device) {
    store.prepareRewrite();
    String name = carrier.isRelay() ? NetworkFile.OPERATOR_CONTACT : DEFAULT_NAME;
    ContactRecord contact =
        new ContactRecord(
            contactId, ContactRecord.Status.ACCEPTED, contacts.selectUnusedName(name));
    contact.deviceId = device.getId();
    return contact;
  }
}
