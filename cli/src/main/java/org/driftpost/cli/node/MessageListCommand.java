package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.ApiRequest;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.MessageListing;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code driftpost inbox} and {@code driftpost outbox}. */
public abstract class MessageListCommand extends NodeCommand {
  @Option(names = "--contact", paramLabel = "NAME", description = "Only this contact's messages.")
  private @Nullable String contactName;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Only the newest N messages, or with --after the oldest.")
  private @Nullable Integer limit;

  @Option(
      names = "--after",
      paramLabel = "NUMBER",
      description = "Only messages with a higher sequence_number, in that order. Start with 0.")
  protected @Nullable Long cursor;

  /** Returns the request, with this command's own options added to {@code parameters}. */
  abstract ApiRequest createRequest(ObjectNode parameters);

  @Override
  protected void execute(NodeClient client) throws IOException {
    ApiRequest request =
        createRequest(
            Json.createObject()
                .put("contact", contactName)
                .put("limit", limit)
                .put("after", cursor));
    MessageListing listing =
        MessageListing.open(request, parameters -> client.execute(request.route(), parameters));
    do {
      List<JsonNode> pages = new ArrayList<>(List.of(listing.readPage()));
      // A reader of the output may block for any time, and must not keep the node locked meanwhile.
      while (client.isLocal() && listing.hasNextPage()) {
        pages.add(listing.readPage());
      }
      client.releaseNode();
      pages.forEach(this::printMessages);
    } while (listing.hasNextPage() && !getCommandLine().getOut().checkError());
  }

  private void printMessages(JsonNode messages) {
    for (JsonNode message : messages) {
      String gap = OutputLines.formatGapBefore(message);
      if (gap != null && !isJson()) {
        printLine(gap);
      }
      printRecord(message, () -> OutputLines.formatMessage(message));
    }
  }

  /** {@code driftpost inbox}. */
  @Command(
      name = "inbox",
      description =
          "Print the delivered messages, each contact's in the order of writing. Changes nothing.")
  public static final class Inbox extends MessageListCommand {
    @Override
    ApiRequest createRequest(ObjectNode parameters) {
      return new ApiRequest(
          Route.LIST_INBOX, parameters.put("order", cursor == null ? "writing" : "delivery"));
    }
  }

  /** {@code driftpost outbox}. */
  @Command(
      name = "outbox",
      description = "Print the sent messages and their states.",
      footer = {
        "%nStates: queued (still only here), sent (another device has a copy),",
        "delivered (a receipt came back), unconfirmed (expired without a receipt),",
        "refused (it will not arrive; see 'message resend'), cancelled."
      })
  public static final class Outbox extends MessageListCommand {
    @Option(names = "--id", paramLabel = "ID", description = "Only this message.")
    private @Nullable String id;

    @Option(names = "--state", paramLabel = "STATE", description = "Only messages in this state.")
    private @Nullable String state;

    @Override
    ApiRequest createRequest(ObjectNode parameters) {
      return new ApiRequest(Route.LIST_OUTBOX, parameters.put("id", id).put("state", state));
    }
  }
}
