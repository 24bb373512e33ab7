package org.driftpost.host.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.api.JsonViews.formatId;
import static org.driftpost.host.api.JsonViews.toArray;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** The operations on single messages, the inbox and the outbox, for one request. */
record MessageHandlers(Messenger messenger, Parameters parameters) {
  private static final int DEFAULT_RECEIVE_LIMIT = 1000;
  private static final int MAX_TEXT_COUNT = 10;

  /** The refusals of a resend that concern only its message or its recipient. */
  private static final List<String> UNSENDABLE_CODES =
      Arrays.asList("unknown_contact", "contact_blocked", "resend_too_late");

  /** A key that is reused for another contact or text must not make that message vanish. */
  static String scopeKey(long contactId, String key, String text) {
    // No name is empty, so this differs from every key that is scoped by name.
    return String.join("\0", "", formatId(contactId), key, text);
  }

  /** Finds an earlier send with {@code key}, also one to a contact that has since been merged. */
  static @Nullable SentMessage findKeyedMessage(
      Messenger messenger, Contact contact, String key, String text) {
    for (long contactId : messenger.listContactIds(contact.id())) {
      SentMessage stored = messenger.findSentMessage(scopeKey(contactId, key, text));
      if (stored != null) {
        return stored;
      }
    }
    // Stores of release 0.1.0 scope keys by the contact's name.
    SentMessage stored = messenger.findSentMessage(String.join("\0", contact.name(), key, text));
    return stored != null && stored.contactId() == contact.id() ? stored : null;
  }

  JsonNode sendMessage() {
    if (parameters.has("address")) {
      return new MessageHandlers(messenger, StaffHandlers.resolveAddress(messenger, parameters))
          .sendMessage();
    }
    List<String> texts = getTexts();
    int ttlSeconds =
        parameters.getCount(
            "ttl_seconds", Messenger.MAX_TTL_SECONDS, Messenger.DEFAULT_TTL_SECONDS);
    String key = parameters.getIdempotencyKey();
    List<String> partNames = listPartNames();
    if (partNames.isEmpty() && !parameters.has("texts") && !parameters.has("hold")) {
      return sendTo(getRecipient(), texts.get(0), ttlSeconds, key);
    }
    List<Contact> recipients = new ArrayList<>();
    partNames.forEach(name -> recipients.add(Parameters.findContactByName(messenger, name)));
    if (recipients.isEmpty()) {
      recipients.add(getRecipient());
    }
    List<String> previousTexts = key == null ? List.of() : findPreviousTexts(recipients, key);
    List<String> sentTexts = previousTexts.isEmpty() ? texts : previousTexts;
    // The key covers all texts, since another request with that key can share one of them.
    String keySuffix =
        previousTexts.isEmpty() && texts.size() > 1 ? "\0" + String.join("\0", texts) : "";
    ArrayNode parts = Json.createArray();
    messenger.runAsOneMessage(
        () -> {
          for (int index = 0; index < sentTexts.size(); index++) {
            String textKey =
                key != null && parameters.has("texts") ? getPartKey(key, index) + keySuffix : key;
            for (Contact recipient : recipients) {
              parts.add(sendTo(recipient, sentTexts.get(index), ttlSeconds, textKey));
            }
          }
          if (parameters.has("hold")) {
            parts.forEach(this::holdMessage);
          }
        });
    ObjectNode result = parts.get(0).deepCopy();
    return partNames.isEmpty() && !parameters.has("texts") ? result : result.set("parts", parts);
  }

  /** Validates each text, so that none is stored before another one is refused. */
  private List<String> getTexts() {
    if (!parameters.has("texts")) {
      return List.of(parameters.getText("text"));
    }
    parameters.checkExclusive("text", "texts");
    List<String> texts = parameters.getTexts("texts");
    boolean isUrgent = parameters.getFlag("urgent");
    if (texts.isEmpty()
        || texts.size() > (isUrgent ? 1 : MAX_TEXT_COUNT)
        || parameters.getFlag("alarm")
        || !texts.stream().allMatch(UTF_8.newEncoder()::canEncode)) {
      throw new MalformedDataException(
          "parameter 'texts' must have 1 to "
              + MAX_TEXT_COUNT
              + " strings of valid Unicode, or one with 'urgent', and excludes 'alarm'");
    }
    texts.forEach(MessageText::encodeForSending);
    return texts;
  }

  /**
   * Returns {@code previous_texts} if the outbox has each of them from a request of its own, as the
   * bridge of release 0.5.0 made them, and otherwise none.
   */
  private List<String> findPreviousTexts(List<Contact> recipients, String key) {
    if (!parameters.has("texts") || !parameters.has("previous_texts")) {
      return List.of();
    }
    List<String> texts = parameters.getTexts("previous_texts");
    for (int index = 0; index < texts.size(); index++) {
      for (Contact contact : recipients) {
        if (findKeyedMessage(messenger, contact, getPartKey(key, index), texts.get(index))
            == null) {
          return List.of();
        }
      }
    }
    return texts;
  }

  private static String getPartKey(String key, int index) {
    return key + "\n" + index;
  }

  private Contact getRecipient() {
    return parameters.has("staff_id")
        ? StaffHandlers.getWorker(messenger, parameters)
        : parameters.getContact(messenger, "to", "contact_id");
  }

  private void holdMessage(JsonNode sent) {
    long id = new Parameters((ObjectNode) sent).getId("id");
    messenger.holdMessage(
        parameters.getText("hold"),
        Objects.requireNonNull(messenger.findSentMessage(id)).sequenceNumber());
  }

  /** Returns the parts of the office's split list that {@code to} names, or none. */
  private List<String> listPartNames() {
    if (!parameters.has("to") || parameters.has("staff_id") || parameters.has("contact_id")) {
      return List.of();
    }
    String name = ContactNames.normalize(parameters.getText("to"));
    // A known name is the usual case, and its lookup does not visit all of an office's groups.
    return messenger.findContact(name) != null
        ? List.of()
        : messenger.getOffice().listSplitLists().getOrDefault(name, List.of());
  }

  private ObjectNode sendTo(Contact contact, String text, int ttlSeconds, @Nullable String key) {
    boolean urgent = parameters.getFlag("urgent");
    if (parameters.getFlag("alarm")) {
      return new AlarmHandlers(messenger, parameters).sendAlarm(contact, ttlSeconds);
    }
    if (parameters.has("latitude") || parameters.has("longitude")) {
      throw new MalformedDataException("parameters 'latitude' and 'longitude' need 'alarm'");
    }
    byte[] bytes = MessageText.encodeForSending(text);
    if (key == null) {
      return describeSend(
          messenger.send(contact.name(), bytes, ttlSeconds, null, urgent), contact.name());
    }
    SentMessage stored = findKeyedMessage(messenger, contact, key, text);
    ObjectNode result = Json.createObject();
    // One commit: after a crash between two, the draft would give its used key to a later message.
    messenger.runBatch(
        () -> {
          long id =
              stored != null
                  ? stored.id()
                  : messenger.send(
                      contact.name(), bytes, ttlSeconds, scopeKey(contact.id(), key, text), urgent);
          if (Draft.decode(messenger.getDraft(contact.id())).idempotencyKey().equals(key)) {
            messenger.setDraft(contact.id(), new byte[0]);
          }
          result.setAll(describeSend(id, contact.name()));
        });
    return result;
  }

  JsonNode measureText() {
    return Json.createObject()
        .put("size_bytes", MessageText.encode(parameters.getText("text")).length)
        .put("max_bytes", Messenger.MAX_MESSAGE_BYTES);
  }

  JsonNode resendMessages() {
    parameters.checkExclusive("id", "contact");
    parameters.checkExclusive("id", "contact_id");
    ArrayNode results = Json.createArray();
    if (parameters.has("id")) {
      return results.add(resendMessage(findSentMessage()));
    }
    boolean all = !parameters.has("contact") && !parameters.has("contact_id");
    String name = all ? null : parameters.getContact(messenger, "contact", "contact_id").name();
    List<SentMessage> originals = messenger.listOutbox(name, Integer.MAX_VALUE);
    boolean includesUnconfirmed = parameters.getFlag("include_unconfirmed");
    List<RefusedException> refusals = new ArrayList<>();
    messenger.runBatch(
        () -> {
          for (SentMessage original : originals) {
            try {
              if (needsResend(original, includesUnconfirmed)) {
                results.add(resendMessage(original));
              }
            } catch (RefusedException refusal) {
              refusals.add(refusal);
            }
          }
        });
    refusals.removeIf(refusal -> all && UNSENDABLE_CODES.contains(refusal.getCode()));
    // A refusal must change nothing, so it is reported by the call that has nothing else to send.
    if (results.isEmpty() && !refusals.isEmpty()) {
      throw refusals.get(0);
    }
    return results;
  }

  private static boolean needsResend(SentMessage message, boolean includesUnconfirmed) {
    return (message.refusedCount() > 0 && !message.resent())
        || (includesUnconfirmed && message.state() == State.UNCONFIRMED && message.canResend());
  }

  JsonNode cancelMessage() {
    messenger.cancelMessage(parameters.getId("id"));
    return Json.createObject();
  }

  JsonNode deleteMessage() {
    messenger.deleteMessage(parameters.getId("id"));
    return Json.createObject();
  }

  JsonNode receiveMessages() {
    int limit = parameters.getCount("limit", Integer.MAX_VALUE, DEFAULT_RECEIVE_LIMIT);
    return toArray(
        messenger.receive(limit, parameters.includesPossibleDuplicates()), JsonViews::toJson);
  }

  JsonNode listInbox() {
    MessageQuery query = parameters.getMessageQuery();
    List<ReceivedMessage> messages = messenger.listInbox(query);
    if (parameters.isWritingOrder()) {
      boolean truncated = !parameters.hasCursor() && messages.size() == query.maxCount();
      messages = truncated ? listLastWritten(messages) : ReceivedMessage.sortByWriting(messages);
    }
    return toArray(messages, JsonViews::toJson);
  }

  JsonNode listOutbox() {
    if (parameters.has("id")) {
      for (String other : List.of("contact", "before", "after", "state")) {
        parameters.checkExclusive("id", other);
      }
      return toArray(List.of(findSentMessage()), JsonViews::toJson);
    }
    Set<State> states =
        parameters.has("state")
            ? EnumSet.of(parameters.getEnum("state", State.values()))
            : EnumSet.allOf(State.class);
    return toArray(messenger.listOutbox(parameters.getMessageQuery(), states), JsonViews::toJson);
  }

  /** Replaces each contact's messages by as many of its last written, whenever they arrived. */
  private List<ReceivedMessage> listLastWritten(List<ReceivedMessage> lastDelivered) {
    Map<Long, Integer> countsByContactId = new HashMap<>();
    lastDelivered.forEach(message -> countsByContactId.merge(message.contactId(), 1, Integer::sum));
    Map<Long, Deque<ReceivedMessage>> queuesByContactId = new HashMap<>();
    countsByContactId.forEach((id, count) -> queuesByContactId.put(id, readLastWritten(id, count)));
    List<ReceivedMessage> messages = new ArrayList<>();
    for (ReceivedMessage message : lastDelivered) {
      messages.add(Objects.requireNonNull(queuesByContactId.get(message.contactId())).remove());
    }
    return messages;
  }

  private Deque<ReceivedMessage> readLastWritten(long contactId, int count) {
    Deque<ReceivedMessage> messages = new ArrayDeque<>();
    for (int itemCount = count; messages.size() < count; itemCount *= 2) {
      Conversation.Page page = messenger.listConversation(contactId, null, false, itemCount);
      messages.clear();
      page.items().stream()
          .map(Conversation.Item::received)
          .filter(Objects::nonNull)
          .forEach(messages::add);
      if (!page.hasEarlier()) {
        break;
      }
    }
    while (messages.size() > count) {
      messages.remove();
    }
    return messages;
  }

  private ObjectNode resendMessage(SentMessage original) {
    int ttlSeconds = parameters.getCount("ttl_seconds", Messenger.MAX_TTL_SECONDS, 0);
    return describeSend(messenger.resendMessage(original.id(), ttlSeconds), original.to());
  }

  private SentMessage findSentMessage() {
    long id = parameters.getId("id");
    SentMessage message = messenger.findSentMessage(id);
    if (message == null) {
      throw new RefusedException("unknown_message", "the outbox has no message " + formatId(id));
    }
    return message;
  }

  static ObjectNode describeSend(long id, String name) {
    return Json.createObject().put("id", formatId(id)).put("to", name);
  }
}
