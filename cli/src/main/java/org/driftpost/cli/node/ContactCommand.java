package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Console;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.cli.TerminalText;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost contact}. */
@Command(
    name = "contact",
    description = "List, rename, remove, replace and introduce contacts.",
    subcommands = {
      ContactCommand.ListContacts.class,
      ContactCommand.Rename.class,
      ContactCommand.Remove.class,
      ContactCommand.Unblock.class,
      ContactCommand.Replace.class,
      ContactCommand.ReportReplacement.class,
      ContactCommand.Introduce.class,
      ContactCommand.Accept.class,
      ContactCommand.Decline.class
    })
public final class ContactCommand {
  private ContactCommand() {}

  @Command(name = "list", description = "Print each contact's name, state and safety number.")
  static final class ListContacts extends NodeCommand {
    @Option(
        names = "--blocked",
        description = "Print the removed contacts whose phones are blocked.")
    private boolean blocked;

    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode contacts =
          client.execute(blocked ? Route.LIST_BLOCKED_CONTACTS : Route.LIST_CONTACTS);
      client.releaseNode();
      for (JsonNode contact : contacts) {
        printRecord(contact, () -> OutputLines.formatContact(contact));
      }
    }
  }

  @Command(name = "unblock", description = "Make a removed contact a contact again, and reconnect.")
  static final class Unblock extends NodeCommand {
    @Parameters(arity = "0..1", paramLabel = "NAME", description = "The removed contact.")
    private @Nullable String name;

    @Option(
        names = "--contact-id",
        paramLabel = "ID",
        description = "The same by the ID in 'contact list --blocked'.")
    private @Nullable String contactId;

    @Override
    protected void checkUsage() {
      if ((name == null) == (contactId == null)) {
        throw createUsageError("give exactly one of NAME and --contact-id");
      }
    }

    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode contact =
          client.execute(
              Route.UNBLOCK_CONTACT,
              Json.createObject().put("name", name).put("contact_id", contactId));
      printRecord(contact, "Unblocked " + contact.path("name").asText() + ".");
    }
  }

  @Command(name = "rename", description = "Change your name for a contact. Its messages follow.")
  static final class Rename extends NodeCommand {
    @Parameters(index = "0", paramLabel = "OLD", description = "The contact.")
    private String name;

    @Parameters(index = "1", paramLabel = "NEW", description = "Its new name.")
    private String newName;

    @Override
    protected void execute(NodeClient client) throws IOException {
      ObjectNode parameters = Json.createObject().put("name", name).put("new_name", newName);
      printRecord(
          client.execute(Route.RENAME_CONTACT, parameters),
          "Renamed " + name + " to " + newName + ".");
    }
  }

  @Command(
      name = "remove",
      description =
          "Remove a contact or an invitation, erase its keys, block its phone, and cancel the messages that have not left.")
  static final class Remove extends NodeCommand {
    @Parameters(paramLabel = "NAME", description = "The contact.")
    private String name;

    @Option(
        names = "--with-introduced",
        description = "Also remove the contacts that it introduced.")
    private boolean withIntroduced;

    @Option(names = "--delete-messages", description = "Also erase the messages.")
    private boolean deleteMessages;

    @Override
    protected void execute(NodeClient client) throws IOException {
      ObjectNode parameters = Json.createObject().put("name", name);
      List<String> introduced = new ArrayList<>();
      for (JsonNode contact : client.execute(Route.LIST_INTRODUCED_CONTACTS, parameters)) {
        // The removal declines a pending introduction anyway.
        if (!contact.path("state").asText().equals("introduced")) {
          introduced.add(contact.path("name").asText());
        }
      }
      String notice = name + " introduced " + String.join(", ", introduced) + ".";
      boolean removeIntroduced =
          withIntroduced || (!introduced.isEmpty() && promptForRemoval(client, notice));
      parameters.put("remove_introduced", removeIntroduced).put("delete_messages", deleteMessages);
      JsonNode result = client.execute(Route.REMOVE_CONTACT, parameters);
      String names =
          result
              .path("removed")
              .valueStream()
              .map(JsonNode::asText)
              .collect(Collectors.joining(", "));
      printRecord(
          result,
          "Removed "
              + names
              + "."
              + " 'driftpost contact unblock' undoes a contact's removal."
              + (deleteMessages
                  ? ""
                  : " Any messages stay until 'driftpost message delete --contact NAME'."));
      if (!removeIntroduced && !introduced.isEmpty()) {
        printDiagnostic(
            notice + " If you no longer trust them, run 'driftpost contact remove' for each.");
      }
    }

    @SuppressWarnings("SystemConsoleNull") // Java 17 has no Console.isTerminal.
    private boolean promptForRemoval(NodeClient client, String notice) throws IOException {
      Console console = System.console();
      if (console == null || isJson()) {
        return false;
      }
      client.releaseNode();
      String answer = console.readLine("%s Remove them too? [y/N] ", TerminalText.escape(notice));
      return answer != null && answer.strip().matches("(?i)y|yes");
    }
  }

  @Command(
      name = "replace",
      description = "Print an invitation for a contact's new phone. Pending messages follow.",
      footer = "%nIf the old phone was stolen, also run 'driftpost contact report-replacement'.")
  static final class Replace extends InvitationPrinter {
    @Override
    Route getRoute() {
      return Route.REPLACE_CONTACT;
    }
  }

  @Command(
      name = "report-replacement",
      description = {
        "Tell contacts that a phone is replaced, which stops their messages to it.",
        "Once the new phone is connected, 'contact introduce' gives it to each."
      })
  static final class ReportReplacement extends NodeCommand {
    @Parameters(
        index = "0",
        paramLabel = "REPLACED",
        description = "The contact whose phone you replaced.")
    private String replacedName;

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "RECIPIENT",
        description = "A contact to tell.")
    private List<String> recipients;

    @Override
    protected void execute(NodeClient client) throws IOException {
      executeItems(
          client,
          Route.REPORT_REPLACEMENT,
          new LinkedHashSet<>(recipients),
          name -> Json.createObject().put("replaced", replacedName).put("recipient", name),
          (name, result) ->
              printRecord(
                  Json.createObject().put("to", name), "Queued the report to " + name + "."));
    }
  }

  @Command(
      name = "introduce",
      description =
          "Offer two of your contacts a connection, under your names for them. Each must accept it.")
  static final class Introduce extends NodeCommand {
    @Parameters(index = "0", paramLabel = "A", description = "A contact.")
    private String firstName;

    @Parameters(index = "1", paramLabel = "B", description = "Another contact.")
    private String secondName;

    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode result =
          client.execute(
              Route.INTRODUCE_CONTACTS,
              Json.createObject().put("first", firstName).put("second", secondName));
      printRecord(result, "Queued the introduction of " + firstName + " and " + secondName + ".");
    }
  }

  @Command(
      name = "accept",
      aliases = "confirm",
      description = "Accept an introduction, or confirm a contact's new or restored phone.")
  static final class Accept extends NodeCommand {
    @Parameters(paramLabel = "NAME", description = "The contact, as 'contact list' shows it.")
    private String name;

    @Option(
        names = "--as",
        paramLabel = "NAME",
        description = "Your own name for an introduced contact.")
    private @Nullable String newName;

    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode contact =
          client.execute(
              Route.CONFIRM_CONTACT,
              Json.createObject().put("name", name).put("new_name", newName));
      printRecord(contact, "Accepted " + contact.path("name").asText() + ".");
    }
  }

  @Command(
      name = "decline",
      description = "Decline an introduction, or a contact's new or restored phone.")
  static final class Decline extends NodeCommand {
    @Parameters(paramLabel = "NAME", description = "The contact, as 'contact list' shows it.")
    private String name;

    @Override
    protected void execute(NodeClient client) throws IOException {
      printRecord(
          client.execute(Route.DECLINE_CONTACT, Json.createObject().put("name", name)),
          "Declined " + name + ".");
    }
  }
}
