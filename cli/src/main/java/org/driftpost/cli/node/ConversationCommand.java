package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Locale;
import java.util.UUID;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost conversation}. */
@Command(
    name = "conversation",
    description = "Show conversations as the chat page does, with read marks and drafts.",
    subcommands = {
      ConversationCommand.ListConversations.class,
      ConversationCommand.Show.class,
      ConversationCommand.MarkRead.class,
      ConversationCommand.EditDraft.class
    })
public final class ConversationCommand {
  private ConversationCommand() {}

  @Command(
      name = "list",
      description = "Print each contact's unread count and last message, the latest first.")
  static final class ListConversations extends NodeCommand {
    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode listing = client.execute(Route.LIST_CONVERSATIONS);
      client.releaseNode();
      for (JsonNode conversation : listing.path("conversations")) {
        printRecord(
            conversation,
            () ->
                String.format(
                        Locale.ROOT,
                        "%-20s  %4d unread  %s  %s",
                        conversation.path("name").asText(),
                        conversation.path("unread_count").asInt(),
                        conversation.at("/last_message/time").asText(),
                        conversation.at("/last_message/text").asText())
                    .stripTrailing());
      }
    }
  }

  @Command(
      name = "show",
      description = "Print the latest messages in both directions, with gaps. Changes nothing.")
  static final class Show extends NodeCommand {
    @Parameters(paramLabel = "NAME", description = "The contact.")
    private String name;

    @Option(names = "--limit", paramLabel = "N", description = "At most 1000. Default: 100.")
    private @Nullable Integer limit;

    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode page =
          client.execute(
              Route.GET_CONVERSATION, Json.createObject().put("contact", name).put("limit", limit));
      client.releaseNode();
      for (JsonNode item : page.path("items")) {
        printRecord(
            item,
            item.has("missing_count")
                ? OutputLines.formatGap(item.path("missing_count").asLong(), name)
                : (item.path("unread").asBoolean() ? "* " : "  ")
                    + OutputLines.formatMessage(item));
      }
    }
  }

  @Command(name = "mark-read", description = "Mark all of a contact's messages as read.")
  static final class MarkRead extends NodeCommand {
    @Parameters(paramLabel = "NAME", description = "The contact.")
    private String name;

    @Override
    protected void execute(NodeClient client) throws IOException {
      printRecord(
          client.execute(
              Route.MARK_READ, Json.createObject().put("contact", name).put("all", true)),
          "Marked the messages as read.");
    }
  }

  @Command(name = "draft", description = "Print or save the unsent text for a contact.")
  static final class EditDraft extends NodeCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The contact.")
    private String name;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "TEXT",
        description = "The new draft. An empty text deletes it.")
    private @Nullable String text;

    @Override
    protected void execute(NodeClient client) throws IOException {
      ObjectNode parameters = Json.createObject().put("contact", name);
      if (text == null) {
        JsonNode draft =
            client.execute(Route.GET_CONVERSATION, parameters.put("limit", 1)).path("draft");
        printRecord(draft, draft.path("text").asText());
      } else {
        parameters.put("text", text).put("idempotency_key", UUID.randomUUID().toString());
        printRecord(
            client.execute(Route.SET_DRAFT, parameters),
            text.isEmpty() ? "Deleted the draft." : "Saved the draft.");
      }
    }
  }
}
