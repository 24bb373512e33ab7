package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.PrivateFiles;

/**
 * Invites the people of a spreadsheet. Until the output is written, a checkpoint file lists the
 * contacts from before the export. A repeat can thus tell the invitations of an interrupted run,
 * which it exports, from those of other people with the same names, which it must not give out.
 */
final class InvitationExport {
  private final NodeSession node;
  private final ContactTables.Table invitees;
  private final Map<String, String> urisByName = new HashMap<>();

  InvitationExport(NodeSession node, ContactTables.Table invitees) {
    this.node = node;
    this.invitees = invitees;
  }

  /** Returns the exit status. {@code outputFile} appears only if it holds an invitation. */
  int writeTo(Path outputFile) throws IOException {
    JsonNode contacts = node.execute(Route.LIST_CONTACTS);
    // An unwritable output must stop the command before it creates any contact.
    PrivateFiles.createFile(outputFile, new byte[0]);
    Files.delete(outputFile);
    Path checkpointFile = getCheckpointFile();
    if (!Files.exists(checkpointFile)) {
      String ids =
          contacts.valueStream().map(InvitationExport::getId).collect(Collectors.joining("\n"));
      PrivateFiles.replaceFile(checkpointFile, ids.getBytes(UTF_8));
    }
    Set<String> earlierIds = Set.copyOf(Files.readAllLines(checkpointFile));
    collectInvitations(contacts, earlierIds);
    List<String> names =
        invitees.rows().keySet().stream().filter(name -> !urisByName.containsKey(name)).toList();
    int exitStatus =
        node.executeItems(
            Route.CREATE_INVITATION,
            names,
            name -> createObject().put("name", name),
            (name, invitation) -> urisByName.put(name, invitation.path("uri").asText()));
    // A request that met a disk error may have taken effect.
    collectInvitations(node.execute(Route.LIST_CONTACTS), earlierIds);
    String line = "Wrote no file.";
    if (!urisByName.isEmpty()) {
      PrivateFiles.createFile(outputFile, ContactTables.formatInvitations(invitees, urisByName));
      line = "Wrote " + urisByName.size() + " invitations to " + outputFile + ".";
    }
    Files.delete(checkpointFile);
    node.printRecord(createObject().put("created", urisByName.size()), line);
    return exitStatus;
  }

  private Path getCheckpointFile() throws IOException {
    byte[] hash = Sha256.hash(String.join("\n", invitees.rows().keySet()).getBytes(UTF_8));
    String name = "invite-export-" + HexFormat.of().formatHex(hash, 0, 8);
    return node.getClient().getDirectory().getPath().resolve(name);
  }

  private void collectInvitations(JsonNode contacts, Set<String> earlierIds) {
    for (JsonNode contact : contacts) {
      String name = contact.path("name").asText();
      if (contact.path("state").asText().equals("invited")
          && !earlierIds.contains(getId(contact))
          && invitees.rows().containsKey(name)
          && !urisByName.containsKey(name)) {
        JsonNode invitation = node.execute(Route.GET_INVITATION, createObject().put("name", name));
        urisByName.put(name, invitation.path("uri").asText());
      }
    }
  }

  private static String getId(JsonNode contact) {
    return contact.required("contact_id").asText();
  }
}
