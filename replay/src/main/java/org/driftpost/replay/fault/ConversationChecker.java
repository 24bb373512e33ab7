package org.driftpost.replay.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.replay.fault.Violation.failIf;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;

/** What must hold at every moment of a {@link ConversationRun}: who is shown what, and where. */
record ConversationChecker(
    SimulationContext context, List<Phone> phones, Map<String, Post> postsByText) {
  void checkChangedPhones() {
    List<Phone> changed = phones.stream().filter(phone -> phone.changed).toList();
    changed.forEach(this::checkInbox);
    for (Phone phone : changed) {
      checkOutbox(phone);
      checkContacts(phone);
      phone.changed = false;
    }
  }

  /** Returns the inbox, after checking the conversation, the author and the order of each entry. */
  Map<Post, ReceivedMessage> readInbox(Phone phone) {
    Map<Post, ReceivedMessage> inbox = new LinkedHashMap<>();
    Map<List<Object>, Post> latestPosts = new HashMap<>();
    for (ReceivedMessage message : phone.getMessenger().listInbox(null, Integer.MAX_VALUE)) {
      Post post = postsByText.get(new String(message.text(), UTF_8));
      if (post == null) {
        throw new Violation("P3", "%s shows message %s, never sent", phone, message.id());
      }
      String conversation = post.group == null ? post.author.owner : post.target;
      if (!phone.inbox.contains(post)
          && !(Phone.getBaseName(message.from()).equals(conversation)
              && Phone.getBaseName(message.author()).equals(post.author.owner)
              && (post.group != null || post.target.equals(phone.owner)))) {
        throw new Violation("conversation", "%s shows %s under %s", phone, post, message.from());
      }
      failIf(inbox.put(post, message) != null, "P3", "%s lists %s twice", phone, post);
      Post previous = latestPosts.put(List.of(post.author, message.contactId()), post);
      if (previous != null && previous.index > post.index) {
        throw new Violation("order", "%s shows %s after %s", phone, post, previous.text);
      }
    }
    return inbox;
  }

  private void checkInbox(Phone phone) {
    Map<Post, ReceivedMessage> inbox = readInbox(phone);
    for (Post post : inbox.keySet()) {
      if (phone.inbox.contains(post)) {
        continue;
      }
      context.log("%s shows %s", phone, post);
      ReceivedMessage message = Objects.requireNonNull(inbox.get(post));
      boolean isNewToDisk = phone.shownPosts.add(post);
      if (!post.readers.add(phone) && !(isNewToDisk && message.possibleDuplicate())) {
        throw new Violation("P3", "%s shows %s a second time", phone, post);
      }
      if (context.countIf(message.possibleDuplicate(), Statistic.POSSIBLE_DUPLICATES)) {
        failIf(
            phone.restoreMillis == 0 && !post.precedesRestore,
            "P3",
            "%s marks %s without a restore",
            phone,
            post);
      }
      failIf(post.cancelled, "cancellation", "%s shows %s, which was cancelled", phone, post);
      if (post.isForbidden(phone, message.expirySeconds())) {
        throw new Violation("removal", "%s reads %s, who knew of its removal", phone, post);
      }
      if (phone.distrusted.contains(post.author)) {
        throw new Violation("block", "%s shows %s after cutting that device off", phone, post);
      }
      boolean isList = post.group != null && post.group.announceOnly;
      Statistic shown = isList ? Statistic.LIST_MESSAGES_SHOWN : Statistic.TEAM_MESSAGES_SHOWN;
      context.count(post.group == null ? Statistic.DELIVERIES : shown);
    }
    phone.inbox = inbox.keySet();
  }

  private void checkOutbox(Phone phone) {
    Set<Post> outbox = new HashSet<>();
    for (SentMessage sent : phone.getMessenger().listOutbox(null, Integer.MAX_VALUE)) {
      Post post = Objects.requireNonNull(postsByText.get(new String(sent.text(), UTF_8)));
      outbox.add(post);
      for (SentMessage.Recipient recipient : phone.getMessenger().listRecipients(sent.id())) {
        String owner = Phone.getBaseName(recipient.name());
        if (recipient.state() == SentMessage.State.DELIVERED
            && !owner.isEmpty()
            && !post.wasReadBy(owner)) {
          throw new Violation("receipt", "%s shows as delivered to %s, but is not", post, owner);
        }
      }
      if (sent.state() == SentMessage.State.DELIVERED && post.readers.isEmpty()) {
        throw new Violation("receipt", "%s shows as delivered, but has no reader", post);
      }
    }
    for (Post post : postsByText.values()) {
      if (post.author == phone && post.inOutbox && !outbox.contains(post)) {
        throw new Violation("P1", "%s was acknowledged, but is not in the outbox", post);
      }
    }
  }

  private void checkContacts(Phone phone) {
    for (Phone other : phones) {
      List<Contact> contacts = phone.listContacts(other.owner);
      boolean reported = contacts.stream().anyMatch(ConversationChecker::isReplaced);
      // No run replaces a worker's device twice, so a report is about the old one.
      if (other.replaced && reported && phone.distrusted.add(other)) {
        context.log("%s knows that %s is replaced", phone, other);
      }
      if (phones.stream().anyMatch(old -> old.replaced && old.owner.equals(other.owner))) {
        continue;
      }
      if (phone.distrusted.contains(other) && !contacts.isEmpty()) {
        throw new Violation("block", "%s has %s as a contact again", phone, other);
      }
      failIf(reported, "block", "%s reports a new device of %s, who has none", phone, other);
    }
  }

  private static boolean isReplaced(Contact contact) {
    return contact.problem() == Contact.Problem.REPLACEMENT_REPORTED
        || contact.problem() == Contact.Problem.REPLACEMENT_OFFERED;
  }
}
