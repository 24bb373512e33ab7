package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.contact.AlarmChoices;
import org.driftpost.core.channel.contact.AlarmRouter;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.time.NodeClock;

/** The owner's commands and queries about alarms, as {@link Messenger} documents them. */
public record AlarmCommands(
    NodeClock clock,
    Directory directory,
    MailboxState state,
    Inbox inbox,
    Outbox outbox,
    MessageViews views) {
  public void acknowledge(long messageId) {
    List<InboxEntry> entries =
        inbox.getMessages().select(entry -> entry.getHeader().id() == messageId);
    if (entries.isEmpty() && outbox.findRow(messageId) == null) {
      throw MessageCommands.createUnknownMessage(messageId);
    }
    entries.removeIf(entry -> !entry.isAlarm());
    if (entries.isEmpty()) {
      throw new RefusedException(
          "not_an_alarm", "the message is not a received alarm, so it needs no acknowledgment");
    }
    entries.forEach(inbox::acknowledgeAlarm);
  }

  public List<ReceivedMessage> listOpen(long beforeNumber, int maxCount) {
    List<InboxEntry> open = inbox.listOpenAlarms();
    open.removeIf(entry -> entry.getListNumber() >= beforeNumber);
    return open.stream()
        .skip(Math.max(0, open.size() - maxCount))
        .map(views::describe)
        .collect(Collectors.toList());
  }

  public List<SentMessage> listSent(boolean isExpired) {
    List<SentMessage> sent = new ArrayList<>();
    for (OutboxEntry entry : outbox.listAlarms()) {
      if ((entry.getLatest().expirySeconds() <= clock.getWallSeconds()) == isExpired
          && views.isShown(entry)) {
        sent.add(views.describe(Outbox.Row.create(entry, entry.getLatest())));
      }
    }
    return sent;
  }

  public List<AlarmRouter.Target> listTargets() {
    return new AlarmRouter(directory, state.getAlarmChoices()).listTargets();
  }

  public void setRecipientIds(List<Long> ids) {
    List<Long> distinctIds =
        ids.stream().map(directory::resolveAlias).distinct().collect(Collectors.toList());
    AlarmChoices choices =
        new AlarmRouter(directory, state.getAlarmChoices()).selectRecipients(distinctIds);
    if (choices.choices().size() > Messenger.MAX_ALARM_RECIPIENT_COUNT) {
      throw new RefusedException(
          "too_many_alarm_recipients",
          "an alarm has at most "
              + Messenger.MAX_ALARM_RECIPIENT_COUNT
              + " recipients, but "
              + choices.choices().size()
              + " were given; a team counts as one");
    }
    state.setAlarmChoices(choices);
  }

  /** Stages that the owner has just accepted a card of the contact. */
  public void recordCard(long contactId) {
    state.setLatestOffice(directory.getDeviceId(contactId));
  }
}
