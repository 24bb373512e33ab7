package org.driftpost.core.channel.messenger;

/** Removes, after the mailbox's daily tasks, what only the erased messages have needed. */
public record Retention(Maintenance maintenance, ContactCommands contacts, Mailbox mailbox)
    implements Reconcilable {
  @Override
  public void runDailyTasks() {
    contacts.forgetUnused(mailbox::hasMessages);
    maintenance.removeOldUndecodable(mailbox.getCommands().getRetentionDays());
  }
}
