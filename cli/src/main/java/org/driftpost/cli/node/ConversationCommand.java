package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.UUID;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "conversation",
    description = "Show conversations as the chat page does, with read marks and drafts.")
public final class ConversationCommand {
  @Command(
      name = "list",
      description = "Print each contact's unread count and last message, the latest first.")
  void listConversations(@Mixin NodeSession node) throws IOException {
    String[] fields = {"name", "unread_count", "last_message/time", "last_message/text"};
    node.printList(
        node.execute(Route.LIST_CONVERSATIONS).path("conversations"),
        row -> OutputLines.formatFields(row, "%-20s  %4s unread  %s  %s", fields).stripTrailing());
  }

  @Command(
      name = "show",
      description = "Print the latest messages in both directions, with gaps. Changes nothing.")
  void showConversation(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAME", description = "The contact.") String name,
      @Option(names = "--limit", paramLabel = "N", description = "At most 1000. Default: 100.")
          @Nullable Integer limit)
      throws IOException {
    node.checkUsage(limit == null || limit > 0, "--limit must be at least 1");
    ObjectNode parameters = createObject().put("contact", name).put("limit", limit);
    node.printList(
        node.execute(Route.GET_CONVERSATION, parameters).path("items"),
        item ->
            item.has("missing_count")
                ? OutputLines.formatGap(item.path("missing_count").asLong(), name)
                : (item.path("unread").asBoolean() ? "* " : "  ")
                    + OutputLines.formatMessage(item));
  }

  @Command(name = "mark-read", description = "Mark all of a contact's messages as read.")
  void markRead(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAME", description = "The contact.") String name) {
    ObjectNode parameters = createObject().put("contact", name).put("all", true);
    node.executeAndPrint(Route.MARK_READ, parameters, "Marked the messages as read.");
  }

  @Command(name = "draft", description = "Print or save the unsent text for a contact.")
  void editDraft(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAME", description = "The contact.") String name,
      @Parameters(
              arity = "0..1",
              paramLabel = "TEXT",
              description = "The new draft. An empty text deletes it.")
          @Nullable String text) {
    ObjectNode parameters = createObject().put("contact", name);
    if (text == null) {
      JsonNode conversation = node.execute(Route.GET_CONVERSATION, parameters.put("limit", 1));
      node.printFields(conversation.path("draft"), "%s", "text");
    } else {
      parameters.put("text", text).put("idempotency_key", UUID.randomUUID().toString());
      node.executeAndPrint(
          Route.SET_DRAFT, parameters, text.isEmpty() ? "Deleted the draft." : "Saved the draft.");
    }
  }
}
