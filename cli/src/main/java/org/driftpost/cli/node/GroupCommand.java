package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost group}. */
@Command(
    name = "group",
    description = "Create teams and announcement lists. Other commands treat them as contacts.",
    subcommands = {
      GroupCommand.Create.class,
      GroupCommand.SetMembers.class,
      GroupCommand.ListMembers.class,
      GroupCommand.Leave.class
    })
public final class GroupCommand {
  private GroupCommand() {}

  /** A command that takes a group's name and its members. */
  abstract static class MemberCommand extends NodeCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The group.")
    String name;

    @Parameters(index = "1..*", paramLabel = "CONTACT", description = "A member.")
    private final List<String> members = new ArrayList<>();

    @Option(
        names = "--members-file",
        paramLabel = "NAMES.csv",
        description = "A CSV file whose column name lists members.")
    private @Nullable Path membersFile;

    @Override
    protected void checkUsage() {
      if (members.isEmpty() && membersFile == null) {
        throw createUsageError("give at least one CONTACT, or --members-file");
      }
    }

    ObjectNode createParameters() {
      Set<String> names = new LinkedHashSet<>(members);
      if (membersFile != null) {
        names.addAll(ContactTables.readNames(membersFile));
      }
      ObjectNode parameters = Json.createObject().put("name", name);
      names.forEach(parameters.putArray("members")::add);
      return parameters;
    }
  }

  @Command(
      name = "create",
      description = "Create a group. Each member joins with 'contact accept'.")
  static final class Create extends MemberCommand {
    @Option(
        names = "--announce-only",
        description = "Only you write to it, and it can have 4,000 members instead of 64.")
    private boolean announceOnly;

    @Override
    protected void execute(NodeClient client) throws IOException {
      ObjectNode parameters = createParameters().put("announce_only", announceOnly);
      printRecord(client.execute(Route.CREATE_GROUP, parameters), "Created " + name + ".");
    }
  }

  @Command(name = "set-members", description = "Replace the members of a group that you created.")
  static final class SetMembers extends MemberCommand {
    @Override
    protected void execute(NodeClient client) throws IOException {
      printRecord(
          client.execute(Route.SET_GROUP_MEMBERS, createParameters()),
          "Changed the members of " + name + ".");
    }
  }

  @Command(name = "leave", description = "Leave a team or a list. Its messages stay.")
  static final class Leave extends NodeCommand {
    @Parameters(paramLabel = "NAME", description = "The group.")
    private String name;

    @Override
    protected void execute(NodeClient client) throws IOException {
      printRecord(
          client.execute(Route.LEAVE_GROUP, Json.createObject().put("name", name)),
          "Left " + name + ".");
    }
  }

  @Command(
      name = "members",
      description = "Print the contacts that a message to the group goes to.")
  static final class ListMembers extends NodeCommand {
    @Parameters(paramLabel = "NAME", description = "The group.")
    private String name;

    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode members =
          client.execute(Route.LIST_GROUP_MEMBERS, Json.createObject().put("name", name));
      client.releaseNode();
      for (JsonNode member : members) {
        printRecord(member, () -> OutputLines.formatContact(member));
      }
    }
  }
}
