package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Locale;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code driftpost contact}. */
@Command(
    name = "contact",
    description = "List, remove, replace and introduce contacts.",
    subcommands = {
      ContactCommand.ListContacts.class,
      ContactCommand.Remove.class,
      ContactCommand.Replace.class,
      ContactCommand.Introduce.class
    })
public final class ContactCommand {
  private ContactCommand() {}

  @Command(name = "list", description = "Print each contact's name, state and safety number.")
  static final class ListContacts extends NodeCommand {
    @Override
    protected void execute(NodeClient client) throws IOException {
      for (JsonNode contact : client.execute(Route.LIST_CONTACTS)) {
        printRecord(
            contact,
            String.format(
                    Locale.ROOT,
                    "%-20s  %-11s  %s",
                    contact.path("name").asText(),
                    contact.path("state").asText(),
                    contact.path("safety_number").asText("-"))
                + (contact.hasNonNull("introduced_by")
                    ? "  introduced by " + contact.path("introduced_by").asText()
                    : ""));
      }
    }
  }

  @Command(name = "remove", description = "Remove a contact or an invitation, and erase its keys.")
  static final class Remove extends NodeCommand {
    @Parameters(paramLabel = "NAME", description = "The contact.")
    private String name;

    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode result = client.execute(Route.REMOVE_CONTACT, Json.createObject().put("name", name));
      printRecord(result, "Removed " + name + ".");
    }
  }

  @Command(
      name = "replace",
      description = "Print an invitation for a contact's new phone. Pending messages follow.")
  static final class Replace extends InvitationPrinter {
    @Override
    Route getRoute() {
      return Route.REPLACE_CONTACT;
    }
  }

  @Command(
      name = "introduce",
      description = "Connect two of your contacts who cannot meet, under your names for them.")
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
}
