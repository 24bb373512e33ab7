package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.formatId;
import static org.driftpost.host.api.JsonViews.toArray;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;

/** The operations on conversations, drafts and read marks, for one request. */
record ConversationHandlers(Messenger messenger, Parameters parameters) {
  private static final int DEFAULT_ITEM_COUNT = 100;
  private static final int MAX_ITEM_COUNT = 1000;
  private static final int ITEMS_BEFORE_UNREAD = 5;

  /** What the page's String.trim removes from a draft before it sends it. */
  private static final Pattern OUTER_SPACE =
      Pattern.compile("^S++|(?<!S)S++\\z".replace("S", "[\\t-\\r\\p{Z}\\uFEFF]"));

  JsonNode listConversations() {
    Conversation.Listing listing =
        messenger.listConversations(parameters.has("since") ? parameters.getId("since") : 0);
    ObjectNode result =
        Json.createObject()
            .put("revision", formatId(listing.revision()))
            .put("complete", listing.complete());
    List<Conversation> current = new ArrayList<>();
    ArrayNode removedIds = Json.createArray();
    for (Conversation conversation : listing.conversations()) {
      boolean isKept =
          parameters.getFlag("include_departed")
              && conversation.contact().staffId() != null
              && conversation.lastItem() != null;
      if (conversation.contact().state() == Contact.State.REMOVED && !isKept) {
        removedIds.add(formatId(conversation.contact().id()));
      } else {
        current.add(conversation);
      }
    }
    result.set("conversations", toArray(current, JsonViews::toJson));
    return result.set("removed_ids", removedIds);
  }

  JsonNode getConversation() {
    parameters.checkExclusive("before", "after");
    parameters.checkExclusive("contact", "contact_id");
    Contact known =
        parameters.has("contact_id") ? messenger.findContact(parameters.getId("contact_id")) : null;
    // A departed worker's messages stay readable.
    long id = (known != null && known.staffId() != null ? known : findContact()).id();
    int limit = parameters.getCount("limit", MAX_ITEM_COUNT, DEFAULT_ITEM_COUNT);
    boolean forward = parameters.has("after");
    String cursor = parameters.getOptionalText(forward ? "after" : "before");
    Conversation.Page page = messenger.listConversation(id, cursor, forward, limit);
    if (parameters.getFlag("from_unread") && cursor == null && page.firstUnreadCursor() != null) {
      page = listFromUnread(id, page, limit);
    }
    ObjectNode result = Json.createObject();
    result.set("items", toArray(page.items(), JsonViews::toJson));
    result.set("member_changes", toArray(messenger.listMemberChanges(id), JsonViews::toJson));
    result.put("has_earlier", page.hasEarlier()).put("has_later", page.hasLater());
    return result.set("draft", Draft.decode(messenger.getDraft(id)).toJson());
  }

  JsonNode deleteConversation() {
    parameters.checkExclusive("contact", "contact_id");
    if (parameters.has("contact_id")) {
      messenger.deleteConversation(parameters.getId("contact_id"));
      return Json.createObject();
    }
    String name = parameters.getText("contact");
    Set<Long> ids = messenger.findContact(name) == null ? listRemovedContactIds(name) : Set.of();
    if (ids.isEmpty()) {
      messenger.deleteConversation(findContact().id());
    }
    ids.forEach(messenger::deleteConversation);
    return Json.createObject();
  }

  JsonNode markRead() {
    parameters.checkExclusive("ids", "all");
    parameters.checkExclusive("contact", "contact_id");
    // A removed contact's messages stay in the inbox, so its ID is valid here.
    long contactId =
        parameters.has("contact_id") ? parameters.getId("contact_id") : findContact().id();
    messenger.markRead(contactId, parameters.getFlag("all") ? null : parameters.getIds("ids"));
    return Json.createObject();
  }

  JsonNode getUnread() {
    ReceivedMessage newest = messenger.findNewestUnread();
    return Json.createObject()
        .put("unread_count", messenger.getUnreadCount())
        .set("newest", newest == null ? null : JsonViews.toJson(newest));
  }

  JsonNode setDraft() {
    Contact contact = findContact();
    String text = parameters.getText("text");
    String key = parameters.has("idempotency_key") ? parameters.getText("idempotency_key") : "";
    // The requests that wait for a paused daemon run in any order, so the send can come first.
    if (Stream.of(text, OUTER_SPACE.matcher(text).replaceAll(""))
        .allMatch(
            sent -> MessageHandlers.findKeyedMessage(messenger, contact, key, sent) == null)) {
      messenger.setDraft(contact.id(), new Draft(text, key, parameters.getFlag("urgent")).encode());
    }
    return Json.createObject();
  }

  private Conversation.Page listFromUnread(long id, Conversation.Page lastPage, int limit) {
    int contextCount = Math.min(ITEMS_BEFORE_UNREAD, limit - 1);
    Conversation.Page before =
        messenger.listConversation(id, lastPage.firstUnreadCursor(), false, contextCount + 1);
    String start = before.items().size() > contextCount ? before.items().get(0).cursor() : null;
    Conversation.Page page = messenger.listConversation(id, start, true, limit);
    return page.hasLater() ? page : lastPage;
  }

  private Set<Long> listRemovedContactIds(String name) {
    MessageQuery query = MessageQuery.selectNewest(name, Integer.MAX_VALUE);
    Set<Long> ids = new HashSet<>();
    messenger.listInbox(query).forEach(message -> ids.add(message.contactId()));
    messenger.listOutbox(query).forEach(message -> ids.add(message.contactId()));
    return ids;
  }

  private Contact findContact() {
    return parameters.getContact(messenger, "contact", "contact_id");
  }
}
