package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.cli.CommandSupport;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "group",
    description = "Create teams and announcement lists. Other commands treat them as contacts.")
public final class GroupCommand {
  private static final int MAX_MEMBER_COUNT = 4000;

  /** A group's name and its members. */
  static final class Roster extends CommandSupport {
    @Parameters(index = "0", paramLabel = "NAME", description = "The group.")
    String name;

    @Parameters(index = "1..*", paramLabel = "CONTACT", description = "A member.")
    private final Set<String> members = new LinkedHashSet<>();

    @Option(
        names = "--members-file",
        paramLabel = "NAMES.csv",
        description = "A CSV file whose column name lists members.")
    private @Nullable Path membersFile;

    ObjectNode toParameters(NodeSession node) {
      checkUsage(
          !members.isEmpty() || membersFile != null,
          "give at least one CONTACT, or --members-file");
      Recipients recipients =
          new Recipients(members, membersFile == null ? List.of() : List.of(membersFile));
      int memberCount = recipients.getNames().size();
      if (memberCount > MAX_MEMBER_COUNT) {
        throw new RefusedException(
            "a list has 1 to %s members and a team 1 to 64, not %s; divide them into several groups"
                .formatted(MAX_MEMBER_COUNT, memberCount));
      }
      ContactIndex contacts = new ContactIndex(node);
      recipients.checkRows(contacts);
      // The names of a full list could exceed the size of a request.
      ObjectNode parameters = createObject().put("name", name);
      ArrayNode memberIds = parameters.putArray("member_ids");
      recipients.getNames().forEach(member -> memberIds.add(contacts.getContactId(member)));
      return parameters;
    }
  }

  @Command(
      name = "create",
      description = "Create a group. Each member joins with 'contact accept'.")
  void createGroup(
      @Mixin NodeSession node,
      @Mixin Roster roster,
      @Option(
              names = "--announce-only",
              description = "Only you write to it, and it can have 4,000 members instead of 64.")
          boolean announceOnly) {
    ObjectNode parameters = roster.toParameters(node).put("announce_only", announceOnly);
    node.executeAndPrint(Route.CREATE_GROUP, parameters, "Created " + roster.name + ".");
  }

  @Command(name = "set-members", description = "Replace the members of a group that you created.")
  void setMembers(@Mixin NodeSession node, @Mixin Roster roster) {
    String line = "Changed the members of " + roster.name + ".";
    node.executeAndPrint(Route.SET_GROUP_MEMBERS, roster.toParameters(node), line);
  }

  @Command(name = "leave", description = "Leave a team or a list. Its messages stay.")
  void leaveGroup(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAME", description = "The group.") String name) {
    node.executeAndPrint(Route.LEAVE_GROUP, createObject().put("name", name), "Left " + name + ".");
  }

  @Command(
      name = "members",
      description = "Print the contacts that a message to the group goes to.")
  void listMembers(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAME", description = "The group.") String name)
      throws IOException {
    ObjectNode parameters = createObject().put("name", name);
    node.printList(node.execute(Route.LIST_GROUP_MEMBERS, parameters), OutputLines::formatContact);
  }
}
