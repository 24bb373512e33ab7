package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.driftpost.core.channel.MessageQuery;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.MessagePager;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code driftpost inbox} and {@code driftpost outbox}. */
public abstract class MessageListCommand extends NodeCommand {
  @Option(names = "--contact", paramLabel = "NAME", description = "Only this contact's messages.")
  private @Nullable String contactName;

  @Option(names = "--limit", paramLabel = "N", description = "Only the newest N messages.")
  private @Nullable Integer limit;

  abstract Route getRoute();

  /** Returns what stands between a message's time and its text. */
  abstract String formatParty(JsonNode message);

  @Override
  protected void execute(NodeClient client) throws IOException {
    MessagePager pager =
        new MessagePager(
            parameters -> client.execute(getRoute(), parameters),
            MessageQuery.selectNewest(contactName, limit == null ? Integer.MAX_VALUE : limit));
    do {
      List<JsonNode> pages = new ArrayList<>(List.of(pager.readPage()));
      // A reader of the output may block for any time, and must not keep the node locked meanwhile.
      while (client.isLocal() && pager.hasNextPage()) {
        pages.add(pager.readPage());
      }
      client.releaseNode();
      pages.forEach(this::printMessages);
    } while (pager.hasNextPage() && !getCommandLine().getOut().checkError());
  }

  private void printMessages(JsonNode messages) {
    for (JsonNode message : messages) {
      printRecord(
          message,
          String.join(
              "  ",
              message.path("id").asText(),
              message.path("created").asText(),
              formatParty(message) + ": " + message.path("text").asText()));
    }
  }

  /** {@code driftpost inbox}. */
  @Command(name = "inbox", description = "Print the delivered messages. Changes nothing.")
  public static final class Inbox extends MessageListCommand {
    @Override
    Route getRoute() {
      return Route.LIST_INBOX;
    }

    @Override
    String formatParty(JsonNode message) {
      return "from " + message.path("from").asText();
    }
  }

  /** {@code driftpost outbox}. */
  @Command(
      name = "outbox",
      description = "Print the sent messages and their states.",
      footer = {
        "%nStates: queued (still only here), sent (another device has a copy),",
        "delivered (a receipt came back), unconfirmed (expired without a receipt)."
      })
  public static final class Outbox extends MessageListCommand {
    @Override
    Route getRoute() {
      return Route.LIST_OUTBOX;
    }

    @Override
    String formatParty(JsonNode message) {
      return String.format(
          Locale.ROOT, "%-11s  to %s", message.path("state").asText(), message.path("to").asText());
    }
  }
}
