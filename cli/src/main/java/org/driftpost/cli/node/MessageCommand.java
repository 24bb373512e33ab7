package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost message}. */
@Command(
    name = "message",
    description = "Delete, cancel and resend messages.",
    subcommands = {
      MessageCommand.Delete.class,
      MessageCommand.Cancel.class,
      MessageCommand.Resend.class,
      MessageCommand.ListRecipients.class
    })
public final class MessageCommand {
  private static final String ID_HELP = "The message's ID, as 'inbox' and 'outbox' show it.";

  private MessageCommand() {}

  @Command(
      name = "delete",
      description =
          "Erase a message or a whole conversation from this device. Copies that have left still arrive.")
  static final class Delete extends NodeCommand {
    @Parameters(arity = "0..1", paramLabel = "ID", description = ID_HELP)
    private @Nullable String id;

    @Option(
        names = "--contact",
        paramLabel = "NAME",
        description = "Erase all messages of this contact, who may have been removed.")
    private @Nullable String contactName;

    @Option(
        names = "--contact-id",
        paramLabel = "ID",
        description = "The same by contact_id, for a removed contact whose name is in use again.")
    private @Nullable String contactId;

    @Override
    protected void checkUsage() {
      if (Stream.of(id, contactName, contactId).filter(Objects::nonNull).count() != 1) {
        throw createUsageError("give exactly one of ID, --contact and --contact-id");
      }
    }

    @Override
    protected void execute(NodeClient client) throws IOException {
      if (id != null) {
        printRecord(
            client.execute(Route.DELETE_MESSAGE, Json.createObject().put("id", id)),
            "Erased the message.");
      } else {
        ObjectNode parameters =
            Json.createObject().put("contact", contactName).put("contact_id", contactId);
        printRecord(
            client.execute(Route.DELETE_CONVERSATION, parameters), "Erased the conversation.");
      }
    }
  }

  @Command(name = "recipients", description = "Print a sent message's state for each member.")
  static final class ListRecipients extends NodeCommand {
    @Parameters(paramLabel = "ID", description = ID_HELP)
    private String id;

    @Override
    protected void execute(NodeClient client) throws IOException {
      for (JsonNode recipient :
          client.execute(Route.LIST_RECIPIENTS, Json.createObject().put("id", id))) {
        printRecord(
            recipient, recipient.path("name").asText() + "  " + recipient.path("state").asText());
      }
    }
  }

  @Command(name = "cancel", description = "Withdraw a queued message, of which no copy has left.")
  static final class Cancel extends NodeCommand {
    @Parameters(paramLabel = "ID", description = ID_HELP)
    private String id;

    @Override
    protected void execute(NodeClient client) throws IOException {
      printRecord(
          client.execute(Route.CANCEL_MESSAGE, Json.createObject().put("id", id)),
          "Cancelled the message.");
    }
  }

  @Command(
      name = "resend",
      description =
          "Send an unconfirmed, refused or cancelled message again, and print its new ID.")
  static final class Resend extends NodeCommand {
    @Parameters(arity = "0..1", paramLabel = "ID", description = ID_HELP)
    private @Nullable String id;

    @Option(
        names = "--contact",
        paramLabel = "NAME",
        description = "Each refused message to this contact.")
    private @Nullable String contactName;

    @Option(names = "--all", description = "Each refused message.")
    private boolean all;

    @Override
    protected void checkUsage() {
      if (Stream.of(id, contactName).filter(Objects::nonNull).count() != (all ? 0 : 1)) {
        throw createUsageError("give exactly one of ID, --contact and --all");
      }
    }

    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode messages =
          client.execute(
              Route.RESEND_MESSAGES, Json.createObject().put("id", id).put("contact", contactName));
      for (JsonNode message : messages) {
        printRecord(message, message.path("id").asText() + "  " + message.path("to").asText());
      }
      if (messages.isEmpty()) {
        printDiagnostic(
            "no refused message can be sent again; see 'driftpost outbox' and 'driftpost contact list'");
      }
    }
  }
}
