package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.RefusedException;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.ApiRequest;
import org.driftpost.host.api.MessageListing;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The top-level commands that send and list messages. */
public final class MailboxCommands {
  private static final int RECEIVE_BATCH_SIZE = 500;

  /** Without a daemon, a listing opens the node again for each such fraction of the heap. */
  private static final int LISTING_HEAP_DIVISOR = 16;

  private MailboxCommands() {}

  @Command(
      name = "send",
      customSynopsis = {
        "driftpost send [OPTIONS] NAME TEXT",
        "   or: driftpost send [OPTIONS] (--to NAME | --to-file NAMES.csv)... TEXT"
      },
      description =
          "Store a message of at most 230 bytes (about 225 letters of one alphabet), and print its ID.")
  static int sendMessage(
      @Mixin NodeSession node,
      @Parameters(
              paramLabel = "NAME TEXT",
              hideParamSyntax = true,
              description =
                  "The contact and the text. Put -- before a text that starts with a hyphen.")
          @Nullable List<String> operands,
      @Option(names = "--to", paramLabel = "NAME", description = "One of several recipients.")
          @Nullable List<String> recipients,
      @Option(
              names = "--to-file",
              paramLabel = "NAMES.csv",
              description = "A CSV file whose column name lists recipients.")
          @Nullable List<Path> recipientFiles,
      @Option(
              names = "--ttl",
              paramLabel = "DURATION",
              defaultValue = "72h",
              description = "The time until expiry, such as 30m or 2d. Default: 72h. At most 14d.")
          Duration timeToLive,
      @Option(
              names = "--idempotency-key",
              paramLabel = "KEY",
              description =
                  "Makes a repeat of this command print the first ID and send nothing new.")
          @Nullable String key,
      @Option(names = "--urgent", description = "Also flood the message. At most 3 in 24 hours.")
          boolean urgent,
      @Option(
              names = "--alarm",
              description =
                  "An urgent message that sounds, and stays on top until a person acknowledges it.")
          boolean alarm,
      @Mixin AlarmCommand.PositionOption position) {
    node.checkUsage(alarm || !position.isSet(), "--position needs --alarm");
    boolean batch = recipients != null || recipientFiles != null;
    List<String> words = operands == null ? List.of() : operands;
    node.checkUsage(
        words.size() == (batch ? 1 : 2),
        "expected %s, but got %s arguments; put the text in quotes"
            .formatted(batch ? "TEXT" : "NAME and TEXT", words.size()));
    long ttlSeconds = timeToLive.toSeconds();
    if (ttlSeconds < 1 || ttlSeconds > Messenger.MAX_TTL_SECONDS) {
      throw new RefusedException("--ttl must be from 1s to 14d, but is " + ttlSeconds + "s");
    }
    ObjectNode request =
        createObject().put("text", words.get(batch ? 0 : 1)).put("ttl_seconds", ttlSeconds);
    // With a key, the client can safely repeat a request whose answer was lost.
    request.put("idempotency_key", key == null ? UUID.randomUUID().toString() : key);
    position.addParameters(request.put("urgent", urgent).put("alarm", alarm));
    if (!batch) {
      JsonNode result = node.execute(Route.SEND_MESSAGE, request.put("to", words.get(0)));
      printSend(node, result, result.path("id").asText());
      return ExitCode.OK;
    }
    Recipients targets =
        new Recipients(
            recipients == null ? List.of() : recipients,
            recipientFiles == null ? List.of() : recipientFiles);
    if (recipientFiles != null) {
      targets.checkRows(new ContactIndex(node));
    }
    return node.executeItems(
        Route.SEND_MESSAGE,
        targets.getNames(),
        name -> request.deepCopy().put("to", name),
        (name, result) -> printSend(node, result, result.path("id").asText() + "  " + name));
  }

  /** Prints {@code line}, or for a split list one line for each part. */
  private static void printSend(NodeSession node, JsonNode result, String line) {
    if (result.has("parts")) {
      result.path("parts").forEach(part -> node.printFields(part, "%s  %s", "id", "to"));
    } else {
      node.printRecord(result, line);
    }
  }

  @Command(
      name = "receive",
      description = "Print each new, unexpired message once. The messages stay in the inbox.")
  static void receiveMessages(
      @Mixin NodeSession node,
      @Option(
              names = "--wait",
              paramLabel = "DURATION",
              defaultValue = "0s",
              description = "If there is no message, wait this long for one, such as 30s.")
          Duration timeout,
      @Mixin DuplicateOption duplicates)
      throws IOException {
    NodeClient client = node.getClient();
    ObjectNode parameters = duplicates.createParameters().put("limit", RECEIVE_BATCH_SIZE);
    RetryTimer timer = new RetryTimer(timeout.toMillis());
    boolean isFirstBatch = true;
    JsonNode batch;
    JsonNode status;
    do {
      batch = node.execute(Route.RECEIVE_MESSAGES, parameters);
      status = client.isLocal() ? node.execute(Route.GET_INBOX_STATUS) : null;
      // A reader of the output may block for any time, and must not keep the node locked.
      client.releaseNode();
      // Polling, unlike a long request, hands nothing out after this process has been killed.
      while (batch.isEmpty() && isFirstBatch && timer.awaitRetry()) {
        // Nothing arrives without a daemon, and an open node would keep one from starting.
        JsonNode polled = client.tryExecuteRemotely(Route.RECEIVE_MESSAGES, parameters);
        batch = polled == null ? batch : polled;
      }
      isFirstBatch = false;
      printReceived(node, batch);
    } while (batch.size() == RECEIVE_BATCH_SIZE);
    status =
        status != null ? status : client.tryExecuteRemotely(Route.GET_INBOX_STATUS, createObject());
    if (status != null) {
      status.path("warnings").forEach(each -> node.printDiagnostic(each.path("message").asText()));
    }
  }

  private static void printReceived(NodeSession node, JsonNode batch) throws IOException {
    for (JsonNode message : batch) {
      String gap = OutputLines.formatGapBefore(message);
      if (gap != null && !node.json) {
        node.printDiagnostic(gap);
      }
      node.printRecord(
          message,
          OutputLines.formatSender(message)
              + OutputLines.formatUrgency(message)
              + OutputLines.formatDuplicateMark(message)
              + ": "
              + message.path("text").asText());
    }
    if (node.getCommandLine().getOut().checkError()) {
      throw new IOException("cannot write to standard output; 'inbox' shows the messages");
    }
  }

  @Command(
      name = "inbox",
      description =
          "Print the delivered messages, each contact's in the order of writing. Changes nothing.")
  static void showInbox(
      @Mixin ListingSession node,
      @Mixin DuplicateOption duplicates,
      @Option(names = "--csv", description = "Print a table for a spreadsheet.") boolean csv)
      throws IOException {
    node.checkUsage(!(csv && node.json), "give --csv or --json, not both");
    node.csv = csv;
    String order = node.cursor == null ? "writing" : "delivery";
    node.listMessages(Route.LIST_INBOX, duplicates.createParameters().put("order", order));
  }

  @Command(
      name = "outbox",
      description = "Print the sent messages and their states.",
      footer = {
        "%nStates: queued (still only here), sent (another device has a copy),",
        "delivered (a receipt came back), unconfirmed (expired without a receipt, or",
        "was queued in a restored backup), refused (their device will not show it),",
        "cancelled. 'message resend' sends the last three again."
      })
  static void showOutbox(
      @Mixin ListingSession node,
      @Option(names = "--id", paramLabel = "ID", description = "Only this message.")
          @Nullable String id,
      @Option(names = "--state", paramLabel = "STATE", description = "Only messages in this state.")
          SentMessage.@Nullable State state)
      throws IOException {
    node.listMessages(
        Route.LIST_OUTBOX,
        createObject().put("id", id).put("state", state == null ? null : state.name()));
  }

  static final class DuplicateOption {
    @Option(
        names = "--include-possible-duplicates",
        description =
            "Also the messages that this node may have had before a restore. Compare their first_id.")
    private boolean includesPossibleDuplicates;

    ObjectNode createParameters() {
      return createObject().put("include_possible_duplicates", includesPossibleDuplicates);
    }
  }

  static final class ListingSession extends NodeSession {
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
    private @Nullable Long cursor;

    private boolean csv;

    void listMessages(Route route, ObjectNode parameters) throws IOException {
      checkUsage(limit == null || limit > 0, "--limit must be at least 1");
      checkUsage(cursor == null || cursor >= 0, "--after must not be negative");
      if (contactName != null) {
        checkContactName(contactName);
      }
      parameters.put("contact", contactName).put("limit", limit).put("after", cursor);
      MessageListing listing =
          MessageListing.open(new ApiRequest(route, parameters), page -> execute(route, page));
      // A line takes a small part of the memory of its parsed message.
      List<String> lines = new ArrayList<>(csv ? List.of(InboxTable.formatHeader()) : List.of());
      do {
        // A reader of the output may block for any time, and must not keep the node locked.
        long characterCount = 0;
        do {
          int firstIndex = lines.size();
          listing.readPage().forEach(message -> addLines(message, lines));
          characterCount +=
              lines.subList(firstIndex, lines.size()).stream().mapToInt(String::length).sum();
        } while (getClient().isLocal()
            && listing.hasNextPage()
            && characterCount < Runtime.getRuntime().maxMemory() / LISTING_HEAP_DIVISOR);
        getClient().releaseNode();
        lines.forEach(csv ? getCommandLine().getOut()::print : this::printLine);
        lines.clear();
      } while (listing.hasNextPage() && !getCommandLine().getOut().checkError());
    }

    /** A program, which asks for JSON, may poll a contact that is not yet added or is erased. */
    private void checkContactName(String name) {
      try {
        execute(Route.LIST_CONTACTS, createObject().put("name", name));
      } catch (ApiError | RefusedException error) {
        if (!ApiError.convertException(error).getCode().equals("unknown_contact")) {
          throw error;
        }
        // A removed contact's messages keep its name.
        ObjectNode query = createObject().put("contact", name).put("limit", 1);
        if (Stream.of(Route.LIST_INBOX, Route.LIST_OUTBOX)
            .allMatch(route -> execute(route, query.deepCopy()).isEmpty())) {
          if (!json) {
            throw error;
          }
          printDiagnostic(String.valueOf(error.getMessage()));
        }
      }
    }

    private void addLines(JsonNode message, List<String> lines) {
      if (csv) {
        lines.add(InboxTable.formatMessage(message));
        return;
      }
      String gap = OutputLines.formatGapBefore(message);
      if (gap != null && !json) {
        lines.add(gap);
      }
      lines.add(json ? message.toString() : OutputLines.formatMessage(message));
    }
  }
}
