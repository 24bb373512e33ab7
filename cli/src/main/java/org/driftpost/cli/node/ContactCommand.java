package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "contact", description = "List, rename, remove, replace and introduce contacts.")
public final class ContactCommand {
  private static final String NAME_HELP = "The contact, as 'contact list' shows it.";

  @Command(name = "list", description = "Print each contact's name, state and safety number.")
  void listContacts(
      @Mixin NodeSession node,
      @Option(
              names = "--blocked",
              description = "Print the removed contacts whose phones are blocked.")
          boolean blocked)
      throws IOException {
    JsonNode contacts = node.execute(blocked ? Route.LIST_BLOCKED_CONTACTS : Route.LIST_CONTACTS);
    node.printList(contacts, OutputLines::formatContact);
  }

  @Command(name = "unblock", description = "Make a removed contact a contact again, and reconnect.")
  void unblockContact(
      @Mixin NodeSession node,
      @Parameters(arity = "0..1", paramLabel = "NAME", description = "The removed contact.")
          @Nullable String name,
      @Option(
              names = "--contact-id",
              paramLabel = "ID",
              description = "The same by the ID in 'contact list --blocked'.")
          @Nullable String id) {
    node.checkUsage((name == null) != (id == null), "give exactly one of NAME and --contact-id");
    ObjectNode parameters = createObject().put("name", name).put("contact_id", id);
    node.printFields(node.execute(Route.UNBLOCK_CONTACT, parameters), "Unblocked %s.", "name");
  }

  @Command(name = "rename", description = "Change your name for a contact. Its messages follow.")
  void renameContact(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "OLD", description = "The contact.") String name,
      @Parameters(paramLabel = "NEW", description = "Its new name.") String newName) {
    ObjectNode request = createObject().put("name", name).put("new_name", newName);
    node.executeAndPrint(Route.RENAME_CONTACT, request, "Renamed " + name + " to " + newName + ".");
  }

  @Command(
      name = "remove",
      description =
          "Remove a contact or an invitation, erase its keys, block its phone, and cancel the messages that have not left.")
  void removeContact(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAME", description = "The contact.") String name,
      @Option(
              names = "--with-introduced",
              description = "Also remove the contacts that it introduced.")
          boolean withIntroduced,
      @Option(names = "--delete-messages", description = "Also erase the messages.")
          boolean deleteMessages)
      throws IOException {
    ObjectNode parameters = createObject().put("name", name);
    List<String> introduced = new ArrayList<>();
    for (JsonNode contact : node.execute(Route.LIST_INTRODUCED_CONTACTS, parameters)) {
      // The removal declines a pending introduction anyway.
      if (!contact.path("state").asText().equals("introduced")) {
        introduced.add(contact.path("name").asText());
      }
    }
    String notice = name + " introduced " + String.join(", ", introduced) + ".";
    if (!withIntroduced && !introduced.isEmpty() && !node.json && NodeSession.isInteractive()) {
      node.getClient().releaseNode();
      withIntroduced = node.askForConfirmation(notice + " Remove them too?");
    }
    parameters.put("remove_introduced", withIntroduced).put("delete_messages", deleteMessages);
    JsonNode result = node.execute(Route.REMOVE_CONTACT, parameters);
    List<String> names = result.path("removed").valueStream().map(JsonNode::asText).toList();
    String advice = "'driftpost contact unblock' undoes a contact's removal.";
    if (!deleteMessages) {
      advice += " Any messages stay until 'driftpost message delete --contact NAME'.";
    }
    node.printRecord(result, "Removed " + String.join(", ", names) + ". " + advice);
    if (!withIntroduced && !introduced.isEmpty()) {
      node.printDiagnostic(
          notice + " If you no longer trust them, run 'driftpost contact remove' for each.");
    }
  }

  @Command(
      name = "replace",
      description = "Print an invitation for a contact's new phone. Pending messages follow.",
      footer = "%nIf the old phone was stolen, also run 'driftpost contact report-replacement'.")
  void replaceContact(
      @Mixin InvitationSession node,
      @Parameters(paramLabel = "NAME", description = InviteCommand.NAME_HELP) String name) {
    node.printUri(Route.REPLACE_CONTACT, createObject().put("name", name));
  }

  @Command(
      name = "report-replacement",
      description = {
        "Tell contacts that a phone is replaced, which stops their messages to it.",
        "Once the new phone is connected, 'contact introduce' gives it to each."
      })
  int reportReplacement(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "REPLACED", description = "The contact whose phone you replaced.")
          String replacedName,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "RECIPIENT",
              description = "A contact to tell.")
          Set<String> recipients) {
    return node.executeItems(
        Route.REPORT_REPLACEMENT,
        recipients,
        name -> createObject().put("replaced", replacedName).put("recipient", name),
        (name, result) ->
            node.printFields(createObject().put("to", name), "Queued the report to %s.", "to"));
  }

  @Command(
      name = "introduce",
      description =
          "Offer two of your contacts a connection, under your names for them. Each must accept it.")
  void introduceContacts(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "A", description = "A contact.") String first,
      @Parameters(paramLabel = "B", description = "Another contact.") String second) {
    ObjectNode parameters = createObject().put("first", first).put("second", second);
    String line = "Queued the introduction of " + first + " and " + second + ".";
    node.executeAndPrint(Route.INTRODUCE_CONTACTS, parameters, line);
  }

  @Command(
      name = "accept",
      aliases = "confirm",
      description = "Accept an introduction, or confirm a contact's new or restored phone.")
  void acceptContact(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
      @Option(
              names = "--as",
              paramLabel = "NAME",
              description = "Your own name for an introduced contact.")
          @Nullable String newName) {
    ObjectNode parameters = createObject().put("name", name).put("new_name", newName);
    node.printFields(node.execute(Route.CONFIRM_CONTACT, parameters), "Accepted %s.", "name");
  }

  @Command(
      name = "decline",
      description = "Decline an introduction, or a contact's new or restored phone.")
  void declineContact(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAME", description = NAME_HELP) String name) {
    node.executeAndPrint(
        Route.DECLINE_CONTACT, createObject().put("name", name), "Declined " + name + ".");
  }
}
