package org.driftpost.core.channel.messenger;

import org.driftpost.core.channel.contact.ContactCommands;
import org.driftpost.core.channel.mailbox.Mailbox;
import org.driftpost.core.channel.protocol.Maintenance;
import org.driftpost.core.channel.protocol.Reconcilable;

/** Removes, after the mailbox's daily tasks, what only the erased messages have needed. */
public record Retention(Maintenance maintenance, ContactCommands contacts, Mailbox mailbox)
    implements Reconcilable {
  @Override
  public void runDailyTasks() {
    contacts.forgetUnused(mailbox::hasMessages);
    maintenance.removeOldUndecodable(mailbox.getCommands().getRetentionDays());
  }
}
