package org.driftpost.replay.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.replay.fault.Violation.failIf;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;

/** Acknowledges the alarms of a {@link ConversationRun}, and checks what both ends show of them. */
record AlarmChecker(SimulationContext context, Owners owners) {
  /** Acknowledges about half of the phone's open alarms. */
  void acknowledgeAlarms(Phone phone) {
    if (!owners.sendsAlarms) {
      return;
    }
    for (ReceivedMessage alarm : phone.getMessenger().listOpenAlarms(Integer.MAX_VALUE)) {
      if (context.random.nextBoolean()) {
        Post post = getPost(alarm.text());
        context.recordEvent(Statistic.ACKNOWLEDGED_ALARMS, "%s acknowledges %s", phone, post);
        post.acknowledgingDisks.put(phone, phone.device.storage);
        boolean isAccepted = phone.change(messenger -> messenger.acknowledgeAlarm(alarm.id()));
        failIf(!isAccepted, "alarm", "%s cannot acknowledge %s", phone, post);
      }
    }
  }

  /** Checks what must hold at every moment. */
  void checkPhone(Phone phone) {
    List<ReceivedMessage> open = phone.getMessenger().listOpenAlarms(Integer.MAX_VALUE);
    for (ReceivedMessage message : phone.getMessenger().listInbox(null, Integer.MAX_VALUE)) {
      Post post = getPost(message.text());
      failIf(!Objects.equals(message.alarm(), post.alarm), "alarm", "%s alters %s", phone, post);
      FaultyStorage disk = post.acknowledgingDisks.get(phone);
      failIf(
          message.acknowledged() ? disk == null : disk == phone.device.storage,
          "alarm",
          "%s shows the wrong acknowledgment of %s",
          phone,
          post);
      Contact contact = phone.getMessenger().findContact(message.contactId());
      boolean mustBeOpen =
          post.alarm != null
              && !message.acknowledged()
              && contact != null
              && contact.state() != Contact.State.REMOVED;
      boolean isOpen = open.stream().anyMatch(alarm -> alarm.id() == message.id());
      failIf(isOpen != mustBeOpen, "alarm", "%s pins %s: %s", phone, post, isOpen);
    }
    for (SentMessage sent : phone.getMessenger().listSentAlarms()) {
      Post post = getPost(sent.text());
      for (SentMessage.Recipient recipient : phone.getMessenger().listRecipients(sent.id())) {
        String owner = Phone.getBaseName(recipient.name());
        if (context.countIf(recipient.acknowledged(), Statistic.ACKNOWLEDGMENTS_SHOWN)
            && !owner.isEmpty()
            && post.acknowledgingDisks.keySet().stream().noneMatch(by -> by.owner.equals(owner))) {
          throw new Violation("alarm", "%s shows as acknowledged by %s, but is not", post, owner);
        }
      }
    }
  }

  /** Returns the acknowledgments that a connected author does not show yet. */
  List<Violation> listPending() {
    List<Violation> pending = new ArrayList<>();
    for (Phone phone : owners.phones) {
      for (ReceivedMessage message : phone.getMessenger().listInbox(null, Integer.MAX_VALUE)) {
        Post post = getPost(message.text());
        if (message.acknowledged()
            && phone.peers.contains(post.author)
            && lacksAcknowledgment(post, phone)) {
          pending.add(new Violation("alarm", "%s lacks the acknowledgment of %s", post, phone));
        }
      }
    }
    return pending;
  }

  private static boolean lacksAcknowledgment(Post post, Phone reader) {
    if (post.author.getMessenger().findSentMessage(post.id) == null) {
      return false;
    }
    List<SentMessage.Recipient> recipients =
        post.author.getMessenger().listRecipients(post.id).stream()
            .filter(
                each -> post.group == null || Phone.getBaseName(each.name()).equals(reader.owner))
            .toList();
    return !recipients.isEmpty()
        && recipients.stream().noneMatch(SentMessage.Recipient::acknowledged);
  }

  private Post getPost(byte[] text) {
    return Objects.requireNonNull(owners.postsByText.get(new String(text, UTF_8)));
  }
}
