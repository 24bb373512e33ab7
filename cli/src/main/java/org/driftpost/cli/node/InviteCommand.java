package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "invite",
    description = "Create and accept the invitations that connect two people.")
public final class InviteCommand {
  static final String NAME_HELP = "Your local name for whoever accepts it.";

  @Command(
      name = "create",
      description = "Print a single-use invitation URI. Pass it on privately.")
  void createInvitation(
      @Mixin InvitationSession node,
      @Parameters(paramLabel = "NAME", description = NAME_HELP) String name) {
    node.printUri(Route.CREATE_INVITATION, createObject().put("name", name));
  }

  @Command(name = "show", description = "Print an unanswered invitation again.")
  void showInvitation(
      @Mixin InvitationSession node,
      @Parameters(paramLabel = "NAME", description = NAME_HELP) String name) {
    node.printUri(Route.GET_INVITATION, createObject().put("name", name));
  }

  @Command(
      name = "accept",
      customSynopsis = {
        "driftpost invite accept [OPTIONS] NAME URI",
        "   or: driftpost invite accept [OPTIONS] CARD"
      },
      description =
          "Accept an invitation. You can send at once. An office's card needs no name, and also accepts that office's teams, lists and introductions.")
  void acceptInvitation(
      @Mixin NodeSession node,
      @Parameters(
              paramLabel = "NAME URI",
              arity = "1..2",
              hideParamSyntax = true,
              description =
                  "Your local name for its author, and the driftpost: URI. Words around that are ignored.")
          List<String> operands) {
    String uri = operands.get(operands.size() - 1);
    node.checkUsage(
        operands.size() == 2
            || (uri.contains(":")
                && node.execute(Route.INSPECT_CARD, createObject().put("uri", uri))
                    .hasNonNull("office")),
        "expected NAME and URI; only an office's card needs no name");
    ObjectNode parameters =
        createObject().put("name", operands.size() == 2 ? operands.get(0) : null).put("uri", uri);
    JsonNode contact = node.execute(Route.ACCEPT_INVITATION, parameters);
    if (operands.size() == 2) {
      printAccepted(node, operands.get(0), contact);
    } else {
      node.printFields(contact, "Your office is %s.", "name");
    }
  }

  private static void printAccepted(NodeSession node, String name, JsonNode contact) {
    String contactName = contact.path("name").asText();
    node.printRecord(
        contact,
        contactName.equals(ContactNames.normalize(name))
            ? "Added " + name + "."
            : "This device is your contact "
                + contactName
                + ", which becomes "
                + name
                + " once it answers.");
  }

  @Command(name = "export", description = "Create an invitation for each name in a spreadsheet.")
  int exportInvitations(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAMES.csv", description = "A CSV file with the column name.")
          Path namesFile,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "FILE",
              description =
                  "The new CSV file, with the columns uri and contact_id added. A name that the file repeats gets a number. Keep it private.")
          Path outputFile,
      @Option(
              names = "--new-people",
              description =
                  "No row is a contact yet, so one with a contact's name gets a number. Otherwise it is refused.")
          boolean newPeople)
      throws IOException {
    return new InvitationExport(node, ContactTables.readTable(namesFile, 1), newPeople)
        .writeTo(outputFile);
  }

  @Command(name = "import", description = "Accept each invitation in a spreadsheet.")
  int importInvitations(
      @Mixin NodeSession node,
      @Parameters(
              paramLabel = "INVITATIONS.csv",
              description =
                  "A CSV file with the columns name (of the invitation's author) and uri.")
          Path file) {
    Map<String, String> urisByName = new LinkedHashMap<>();
    ContactTables.readUniqueRows(file, 2).forEach(row -> urisByName.put(row.name(), row.uri()));
    return node.executeItems(
        Route.ACCEPT_INVITATION,
        urisByName.keySet(),
        name -> createObject().put("name", name).put("uri", urisByName.get(name)),
        (name, contact) -> printAccepted(node, name, contact));
  }
}
