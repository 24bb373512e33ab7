package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Objects;
import java.util.stream.Stream;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "message", description = "Delete, cancel, resend and acknowledge messages.")
public final class MessageCommand {
  private static final String ID_HELP = "The message's ID, as 'inbox' and 'outbox' show it.";

  @Command(
      name = "delete",
      description =
          "Erase a message or a whole conversation from this device. Copies that have left still arrive.")
  void deleteMessages(
      @Mixin NodeSession node,
      @Parameters(arity = "0..1", paramLabel = "ID", description = ID_HELP) @Nullable String id,
      @Option(
              names = "--contact",
              paramLabel = "NAME",
              description = "Erase all messages of this contact, who may have been removed.")
          @Nullable String name,
      @Option(
              names = "--contact-id",
              paramLabel = "ID",
              description =
                  "The same by contact_id, for a removed contact whose name is in use again.")
          @Nullable String contactId) {
    long givenCount = Stream.of(id, name, contactId).filter(Objects::nonNull).count();
    node.checkUsage(givenCount == 1, "give exactly one of ID, --contact and --contact-id");
    if (id != null) {
      node.executeAndPrint(
          Route.DELETE_MESSAGE, createObject().put("id", id), "Erased the message.");
    } else {
      ObjectNode parameters = createObject().put("contact", name).put("contact_id", contactId);
      node.executeAndPrint(Route.DELETE_CONVERSATION, parameters, "Erased the conversation.");
    }
  }

  @Command(name = "recipients", description = "Print a sent message's state for each member.")
  void listRecipients(
      @Mixin NodeSession node, @Parameters(paramLabel = "ID", description = ID_HELP) String id) {
    JsonNode recipients = node.execute(Route.LIST_RECIPIENTS, createObject().put("id", id));
    for (JsonNode recipient : recipients) {
      String note = recipient.path("lost").asBoolean() ? OutputLines.LOST_NOTE : "";
      note += recipient.path("acknowledged").asBoolean() ? " (acknowledged)" : "";
      node.printFields(recipient, "%s  %s" + note, "name", "state");
    }
  }

  @Command(name = "acknowledge", description = "Tell an alarm's sender that a person has seen it.")
  void acknowledgeAlarm(
      @Mixin NodeSession node, @Parameters(paramLabel = "ID", description = ID_HELP) String id) {
    node.executeAndPrint(
        Route.ACKNOWLEDGE_ALARM, createObject().put("id", id), "Acknowledged the alarm.");
  }

  @Command(name = "cancel", description = "Withdraw a queued message, of which no copy has left.")
  void cancelMessage(
      @Mixin NodeSession node, @Parameters(paramLabel = "ID", description = ID_HELP) String id) {
    node.executeAndPrint(
        Route.CANCEL_MESSAGE, createObject().put("id", id), "Cancelled the message.");
  }

  @Command(
      name = "resend",
      description =
          "Send an unconfirmed, refused or cancelled message again, and print its new ID.")
  void resendMessages(
      @Mixin NodeSession node,
      @Parameters(arity = "0..1", paramLabel = "ID", description = ID_HELP) @Nullable String id,
      @Option(
              names = "--contact",
              paramLabel = "NAME",
              description = "Each refused message to this contact.")
          @Nullable String name,
      @Option(names = "--all", description = "Each refused message.") boolean all,
      @Option(
              names = "--include-unconfirmed",
              description =
                  "Also each unconfirmed one, such as those that were queued in a restored backup.")
          boolean includesUnconfirmed) {
    long givenCount = Stream.of(id, name).filter(Objects::nonNull).count() + (all ? 1 : 0);
    node.checkUsage(givenCount == 1, "give exactly one of ID, --contact and --all");
    ObjectNode request =
        createObject()
            .put("id", id)
            .put("contact", name)
            .put("include_unconfirmed", includesUnconfirmed);
    int resentCount = 0;
    JsonNode messages;
    // A call that has sent some messages leaves the refusal of the others to the next one.
    do {
      messages = node.execute(Route.RESEND_MESSAGES, request);
      messages.forEach(message -> node.printFields(message, "%s  %s", "id", "to"));
      resentCount += messages.size();
    } while (id == null && !messages.isEmpty());
    if (resentCount == 0) {
      node.printDiagnostic(
          "no refused message can be sent again; see 'driftpost outbox' and 'driftpost contact list'");
    }
  }
}
