package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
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

  public List<ReceivedMessage> listOpen(int maxCount) {
    return inbox.listOpenAlarms().stream()
        .limit(maxCount)
        .map(views::describe)
        .collect(Collectors.toList());
  }

  public List<SentMessage> listSent() {
    List<SentMessage> sent = new ArrayList<>();
    for (OutboxEntry entry : outbox.listAlarms()) {
      if (entry.getLatest().expirySeconds() > clock.getWallSeconds() && views.isShown(entry)) {
        sent.add(views.describe(Outbox.Row.create(entry, entry.getLatest())));
      }
    }
    return sent;
  }

  public List<Long> listRecipientIds() {
    return Arrays.stream(state.getAlarmRecipientIds())
        .mapToObj(directory::resolveAlias)
        .filter(id -> !directory.isRemoved(id))
        .distinct()
        .collect(Collectors.toList());
  }

  public void setRecipientIds(List<Long> ids) {
    long[] distinctIds = ids.stream().mapToLong(Long::longValue).distinct().toArray();
    if (distinctIds.length > Messenger.MAX_ALARM_RECIPIENT_COUNT) {
      throw new RefusedException(
          "too_many_alarm_recipients",
          "an alarm has at most "
              + Messenger.MAX_ALARM_RECIPIENT_COUNT
              + " recipients, but "
              + distinctIds.length
              + " were given; a team counts as one");
    }
    ids.forEach(directory::checkWritable);
    state.setAlarmRecipientIds(distinctIds);
  }
}
