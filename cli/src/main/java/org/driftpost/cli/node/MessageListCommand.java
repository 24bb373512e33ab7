package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.ApiRequest;
import org.driftpost.host.api.MessageListing;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code driftpost inbox} and {@code driftpost outbox}. */
public abstract class MessageListCommand implements Callable<Integer> {
  @Mixin private NodeSession node;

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

  /** {@code parameters} holds the subcommand's own options. */
  final int listMessages(Route route, ObjectNode parameters) throws IOException {
    parameters.put("contact", contactName).put("limit", limit).put("after", cursor);
    NodeClient client = node.getClient();
    MessageListing listing =
        MessageListing.open(new ApiRequest(route, parameters), page -> client.execute(route, page));
    do {
      List<JsonNode> pages = new ArrayList<>(List.of(listing.readPage()));
      // A reader of the output may block for any time, and must not keep the node locked meanwhile.
      while (client.isLocal() && listing.hasNextPage()) {
        pages.add(listing.readPage());
      }
      client.releaseNode();
      pages.forEach(page -> page.forEach(this::printMessage));
    } while (listing.hasNextPage() && !node.getCommandLine().getOut().checkError());
    return ExitCode.OK;
  }

  private void printMessage(JsonNode message) {
    String gap = OutputLines.formatGapBefore(message);
    if (gap != null && !node.json) {
      node.printLine(gap);
    }
    node.printLine(node.json ? message.toString() : OutputLines.formatMessage(message));
  }

  @Command(
      name = "inbox",
      description =
          "Print the delivered messages, each contact's in the order of writing. Changes nothing.")
  public static final class Inbox extends MessageListCommand {
    @Override
    public Integer call() throws IOException {
      String order = cursor == null ? "writing" : "delivery";
      return listMessages(Route.LIST_INBOX, createObject().put("order", order));
    }
  }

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
    public Integer call() throws IOException {
      return listMessages(Route.LIST_OUTBOX, createObject().put("id", id).put("state", state));
    }
  }
}
