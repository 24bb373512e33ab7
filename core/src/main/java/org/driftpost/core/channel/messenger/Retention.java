package org.driftpost.core.channel.messenger;

import org.driftpost.core.channel.contact.ContactBook;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.mailbox.Mailbox;
import org.driftpost.core.channel.protocol.Maintenance;
import org.driftpost.core.channel.protocol.Reconcilable;

/** Removes, after the mailbox's daily tasks, what only the erased messages have needed. */
public record Retention(
    Maintenance maintenance, Devices devices, ContactBook contacts, Mailbox mailbox)
    implements Reconcilable {
  @Override
  public void runDailyTasks() {
    contacts.getCommands().forgetUnusedInParts(mailbox::hasMessages);
    devices.removeUnused(contacts::isNamed);
    maintenance.removeOldUndecodable(mailbox.getCommands().getRetentionDays());
  }
}
