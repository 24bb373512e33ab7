package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.PrivateFiles;
import picocli.CommandLine.ExitCode;

/**
 * Invites the people of a spreadsheet. Until the output is written, a checkpoint file lists the
 * contacts that the export has created, and the rows of the batch in progress. A repeat can thus
 * tell the invitations of an interrupted run, which it exports, from those of other people with the
 * same names, which it must not give out.
 */
final class InvitationExport {
  private final NodeSession node;
  private final ContactTables.Table invitees;
  private final List<String> allNames;
  private final Map<String, String> urisByName = new HashMap<>();
  private final Map<String, String> contactIdsByName = new HashMap<>();

  /** The names that were free, and whose batch has been sent without a known result. */
  private List<String> pendingNames = new ArrayList<>();

  InvitationExport(NodeSession node, ContactTables.Table invitees) {
    this.node = node;
    this.invitees = invitees;
    allNames = List.copyOf(invitees.rows().keySet());
  }

  /** Returns the exit status. {@code outputFile} appears only if it holds an invitation. */
  int writeTo(Path outputFile) throws IOException {
    Map<String, JsonNode> contacts = listContactsByKey();
    // An unwritable output must stop the command before it creates any contact.
    PrivateFiles.createFile(outputFile, new byte[0]);
    Files.delete(outputFile);
    Path checkpointFile = getCheckpointFile();
    if (Files.exists(checkpointFile)) {
      readCheckpoint(checkpointFile);
      collectInvitations(contacts);
    }
    int exitStatus = ExitCode.OK;
    for (List<String> batch : NodeSession.splitIntoBatches(allNames)) {
      List<String> names = batch.stream().filter(name -> !urisByName.containsKey(name)).toList();
      pendingNames =
          names.stream()
              .filter(
                  name ->
                      ContactNames.isValid(name)
                          && !contacts.containsKey(ContactNames.getKey(name)))
              .toList();
      writeCheckpoint(checkpointFile);
      int batchStatus =
          node.executeItems(
              Route.CREATE_INVITATION,
              names,
              name -> createObject().put("name", name),
              this::addInvitation);
      exitStatus = Math.max(exitStatus, batchStatus);
      if (!pendingNames.isEmpty() && pendingNames.stream().noneMatch(urisByName::containsKey)) {
        // A request that met a disk error may have taken effect.
        collectInvitations(listContactsByKey());
      }
    }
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

  /** Writes row indexes and contact IDs, and no names, since the file is not encrypted. */
  private void writeCheckpoint(Path file) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < allNames.size(); index++) {
      String name = allNames.get(index);
      if (contactIdsByName.containsKey(name)) {
        text.append(index).append(' ').append(contactIdsByName.get(name)).append('\n');
      } else if (pendingNames.contains(name)) {
        text.append(index).append('\n');
      }
    }
    PrivateFiles.replaceFile(file, text.toString().getBytes(UTF_8));
  }

  private void readCheckpoint(Path file) throws IOException {
    for (String line : Files.readAllLines(file)) {
      String[] fields = line.split(" ", 2);
      String name = allNames.get(Integer.parseInt(fields[0]));
      if (fields.length == 2) {
        contactIdsByName.put(name, fields[1]);
      } else {
        pendingNames.add(name);
      }
    }
  }

  /** Reads the invitations whose results were lost, and that are still unanswered. */
  private void collectInvitations(Map<String, JsonNode> contactsByKey) {
    // A batch takes effect whole, so if one contact is missing, the others are another command's.
    boolean batchApplied =
        pendingNames.stream().map(ContactNames::getKey).allMatch(contactsByKey::containsKey);
    for (String name : allNames) {
      JsonNode contact = contactsByKey.get(ContactNames.getKey(name));
      if (contact == null || urisByName.containsKey(name)) {
        continue;
      }
      boolean created =
          contact.path("contact_id").asText().equals(contactIdsByName.get(name))
              || (batchApplied && pendingNames.contains(name));
      if (created
          && contact.path("name").asText().equals(name)
          && contact.path("state").asText().equals("invited")) {
        addInvitation(name, node.execute(Route.GET_INVITATION, createObject().put("name", name)));
      }
    }
  }

  private void addInvitation(String name, JsonNode invitation) {
    urisByName.put(name, invitation.path("uri").asText());
    contactIdsByName.put(name, invitation.path("contact_id").asText());
  }

  private Map<String, JsonNode> listContactsByKey() {
    Map<String, JsonNode> contacts = new HashMap<>();
    for (JsonNode contact : node.execute(Route.LIST_CONTACTS)) {
      contacts.put(ContactNames.getKey(contact.path("name").asText()), contact);
    }
    return contacts;
  }
}
