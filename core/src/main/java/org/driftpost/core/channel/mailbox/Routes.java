package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.mailbox.RecipientTable.Slot;
import org.jspecify.annotations.Nullable;

/** Relates sent messages to devices. It changes nothing. */
record Routes(Directory directory) {
  /** Returns the conversations whose messages can leave for the device now. */
  List<Long> listOpenConversations(Device device) {
    List<Long> ids = new ArrayList<>(directory.listConversations(device.getId()));
    ids.removeIf(id -> !isOpen(id));
    return ids;
  }

  boolean isOpen(long conversationId) {
    return directory.getRoute(directory.resolveAlias(conversationId)) == Directory.Route.OPEN;
  }

  /** Returns the present slot of the device if the latest attempt is for it, and otherwise null. */
  @Nullable Slot findTarget(OutboxEntry entry, Device device) {
    long id = directory.resolveAlias(entry.getConversationId());
    if (!entry.isToGroup()) {
      return directory.getDeviceId(id) == device.getId()
          ? new Slot(RecipientTable.CONTACT, device.getId(), device.getPeerIncarnation())
          : null;
    }
    if (!directory.isRecipient(id, entry.getLatestHead(), device.getId())) {
      return null;
    }
    Slot slot = findSlot(entry, device, device.getPeerIncarnation());
    return slot == null
            || (entry.isRestricted()
                && !entry.getDeliveries().has(slot.subject(), Deliveries.ADDRESSED))
        ? null
        : slot;
  }

  /** Returns the present device of the slot's subject if that is another, and otherwise 0. */
  long findSuccessorId(OutboxEntry entry, Slot slot) {
    long id = directory.resolveAlias(entry.getConversationId());
    long deviceId = 0;
    if (!entry.isToGroup()) {
      deviceId = directory.getDeviceId(id);
    } else if (!directory.isRecipient(id, entry.getLatestHead(), slot.deviceId())) {
      for (Directory.Recipient member : directory.listRecipients(id, entry.getLatestHead())) {
        deviceId = member.subject() == slot.subject() ? member.deviceId() : deviceId;
      }
    }
    return deviceId == slot.deviceId() ? 0 : deviceId;
  }

  /** Returns null unless the device is, or has been, a recipient in the message's conversation. */
  @Nullable Slot findSlot(OutboxEntry entry, Device device, long incarnation) {
    long id = directory.resolveAlias(entry.getConversationId());
    long deviceId = device.getId();
    if (entry.isToGroup()) {
      long subject = directory.getSubject(id, deviceId);
      return subject == 0 ? null : new Slot(subject, deviceId, incarnation);
    }
    return directory.getDeviceId(id) == deviceId
            || entry.getDeliveries().hasReached(RecipientTable.CONTACT, deviceId)
        ? new Slot(RecipientTable.CONTACT, deviceId, incarnation)
        : null;
  }
}
