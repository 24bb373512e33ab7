package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.PrivateFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost invite}. */
@Command(
    name = "invite",
    description = "Create and accept the invitations that connect two people.",
    subcommands = {
      InviteCommand.Create.class,
      InviteCommand.Show.class,
      InviteCommand.Accept.class,
      InviteCommand.Export.class,
      InviteCommand.Import.class
    })
public final class InviteCommand {
  private InviteCommand() {}

  @Command(
      name = "create",
      description = "Print a single-use invitation URI. Pass it on privately.")
  static final class Create extends InvitationPrinter {
    @Override
    Route getRoute() {
      return Route.CREATE_INVITATION;
    }
  }

  @Command(name = "show", description = "Print an unanswered invitation again.")
  static final class Show extends InvitationPrinter {
    @Override
    Route getRoute() {
      return Route.GET_INVITATION;
    }
  }

  @Command(name = "accept", description = "Accept an invitation. You can send at once.")
  static final class Accept extends NodeCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "Your local name for its author.")
    private String name;

    @Parameters(
        index = "1",
        paramLabel = "URI",
        description = "The driftpost: URI. Words around it are ignored.")
    private String uri;

    @Override
    protected void execute(NodeClient client) throws IOException {
      ObjectNode parameters = Json.createObject().put("name", name).put("uri", uri);
      printRecord(client.execute(Route.ACCEPT_INVITATION, parameters), "Added " + name + ".");
    }
  }

  @Command(name = "export", description = "Create an invitation for each name in a spreadsheet.")
  static final class Export extends NodeCommand {
    @Parameters(paramLabel = "NAMES.csv", description = "A CSV file with the column name.")
    private Path namesFile;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "FILE",
        description =
            "The new CSV file, with the column uri added. A repeated name gets a number. Keep it private.")
    private Path outputFile;

    @Override
    protected void execute(NodeClient client) throws IOException {
      ContactTables.Table invitees = ContactTables.readInvitees(namesFile);
      // An unwritable output must stop the command before it creates any contact.
      PrivateFiles.createFile(outputFile, new byte[0]);
      Map<String, String> urisByName = new LinkedHashMap<>();
      try {
        executeItems(
            client,
            Route.CREATE_INVITATION,
            invitees.rows().keySet(),
            name -> Json.createObject().put("name", name),
            (name, invitation) -> urisByName.put(name, invitation.path("uri").asText()));
      } finally {
        Files.delete(outputFile);
        PrivateFiles.createFile(outputFile, ContactTables.formatInvitations(invitees, urisByName));
      }
      printRecord(
          Json.createObject().put("created", urisByName.size()),
          "Wrote " + urisByName.size() + " invitations to " + outputFile + ".");
    }
  }

  @Command(name = "import", description = "Accept each invitation in a spreadsheet.")
  static final class Import extends NodeCommand {
    @Parameters(
        paramLabel = "INVITATIONS.csv",
        description = "A CSV file with the columns name (of the invitation's author) and uri.")
    private Path file;

    @Override
    protected void execute(NodeClient client) throws IOException {
      Map<String, String> urisByName = ContactTables.readInvitations(file);
      executeItems(
          client,
          Route.ACCEPT_INVITATION,
          urisByName.keySet(),
          name -> Json.createObject().put("name", name).put("uri", urisByName.get(name)),
          (name, contact) -> printRecord(contact, "Added " + name + "."));
    }
  }
}
