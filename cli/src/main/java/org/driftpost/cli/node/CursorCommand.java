package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "cursor",
    description = "Store how far a program has processed the inbox, which keeps later messages.")
public final class CursorCommand {
  @Command(name = "list", description = "Print each cursor's name and sequence number.")
  void listCursors(@Mixin NodeSession node) {
    node.execute(Route.LIST_CURSORS)
        .forEach(cursor -> node.printFields(cursor, "%s  %s", "name", "sequence_number"));
  }

  @Command(name = "set", description = "Create or move a cursor.")
  void setCursor(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAME", description = "The program's name.") String name,
      @Parameters(
              paramLabel = "NUMBER",
              description = "The sequence_number of the last processed message, or 0.")
          long sequenceNumber) {
    node.executeAndPrint(
        Route.SET_CURSOR,
        createObject().put("name", name).put("sequence_number", sequenceNumber),
        "Stored the cursor.");
  }

  @Command(name = "delete", description = "Delete a cursor, so that it keeps no messages.")
  void deleteCursor(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAME", description = "The program's name.") String name) {
    node.executeAndPrint(
        Route.DELETE_CURSOR, createObject().put("name", name), "Deleted the cursor.");
  }
}
