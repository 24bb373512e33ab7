package org.driftpost.cli.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.cli.compatibility.FixtureNode.formatLine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;

/** Everything that a {@link Messenger} lists, one item a line. The fixtures fix this format. */
final class MessengerListing {
  private static final int MAX_ITEM_COUNT = 100;

  private MessengerListing() {}

  static List<String> listLines(Messenger messenger) {
    List<String> lines = new ArrayList<>();
    lines.add(formatLine("settings", messenger.getRetentionDays(), messenger.getRestoreSeconds()));
    for (Contact contact : messenger.listContacts()) {
      lines.add(formatContact(messenger, contact));
      Contact.Group group = contact.group();
      if (group != null) {
        lines.add(
            formatLine(
                "group",
                contact.name(),
                group.announceOnly(),
                group.owned(),
                group.membership(),
                group.memberIds().stream().sorted().toList()));
      }
    }
    for (Contact contact : messenger.listBlockedContacts()) {
      lines.add(formatLine("block", contact.id(), contact.name()));
    }
    for (Conversation conversation : messenger.listConversations(0).conversations()) {
      lines.add(formatConversation(messenger, conversation));
    }
    for (ReceivedMessage message : messenger.listInbox(null, MAX_ITEM_COUNT)) {
      lines.add(formatReceived(message));
    }
    for (SentMessage message : messenger.listOutbox(null, MAX_ITEM_COUNT)) {
      lines.add(formatSent(message));
      for (SentMessage.Recipient recipient : messenger.listRecipients(message.id())) {
        lines.add(
            formatLine(
                "recipient",
                message.id(),
                decodeText(message.text()),
                recipient.name(),
                recipient.state(),
                recipient.lost()));
      }
    }
    Collections.sort(lines);
    return lines;
  }

  private static String formatContact(Messenger messenger, Contact contact) {
    return formatLine(
        "contact",
        contact.name(),
        contact.id(),
        messenger.listContactIds(contact.id()).stream().sorted().toList(),
        contact.state(),
        contact.safetyNumber(),
        contact.introducedBy(),
        contact.problem(),
        contact.replacementReportedBy(),
        contact.restoredSeconds(),
        contact.missingCount(),
        contact.hasReplacedDevice(),
        messenger.findInvitation(contact.id()));
  }

  private static String formatConversation(Messenger messenger, Conversation conversation) {
    return formatLine(
        "conversation",
        conversation.contact().name(),
        conversation.unreadCount(),
        conversation.refusedCount(),
        decodeText(conversation.draft()),
        messenger
            .listConversation(conversation.contact().id(), null, true, MAX_ITEM_COUNT)
            .items()
            .stream()
            .map(MessengerListing::formatItem)
            .toList());
  }

  private static String formatItem(Conversation.Item item) {
    if (item.received() != null) {
      return decodeText(item.received().text());
    }
    return item.sent() != null ? decodeText(item.sent().text()) : "gap of " + item.missingCount();
  }

  private static String formatReceived(ReceivedMessage message) {
    return formatLine(
        "inbox",
        message.sequenceNumber(),
        message.id(),
        message.from(),
        message.author(),
        decodeText(message.text()),
        message.createdSeconds(),
        message.deliveredSeconds(),
        message.expirySeconds(),
        message.missingBeforeCount(),
        message.late(),
        message.unread());
  }

  private static String formatSent(SentMessage message) {
    return formatLine(
        "outbox",
        message.sequenceNumber(),
        message.id(),
        message.to(),
        decodeText(message.text()),
        message.createdSeconds(),
        message.expirySeconds(),
        message.state(),
        message.queuedReason(),
        message.resent(),
        message.urgent(),
        message.recipientCount(),
        message.deliveredCount(),
        message.refusedCount(),
        message.missedCount(),
        message.hasLeft(),
        message.canResend());
  }

  private static String decodeText(byte[] text) {
    return new String(text, UTF_8);
  }
}
