package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.PrivateFiles;
import picocli.CommandLine.ExitCode;

/**
 * Invites the people of a spreadsheet. Until the output is written, a checkpoint file lists the
 * rows whose names other contacts had. A repeat can thus tell the invitations of an interrupted
 * run, which it exports, from those of other people with the same names, which it must not give
 * out.
 */
final class InvitationExport {
  private final NodeSession node;
  private final ContactTables.Table invitees;
  private final List<List<String>> batches;
  private final Map<String, String> urisByName = new HashMap<>();

  InvitationExport(NodeSession node, ContactTables.Table invitees) {
    this.node = node;
    this.invitees = invitees;
    batches = NodeSession.splitIntoBatches(invitees.rows().keySet());
  }

  /** Returns the exit status. {@code outputFile} appears only if it holds an invitation. */
  int writeTo(Path outputFile) throws IOException {
    Map<String, JsonNode> contacts = listContactsByKey();
    // An unwritable output must stop the command before it creates any contact.
    PrivateFiles.createFile(outputFile, new byte[0]);
    Files.delete(outputFile);
    Path checkpointFile = getCheckpointFile();
    // The checkpoint holds row indexes, since it is not encrypted.
    List<String> allNames = List.copyOf(invitees.rows().keySet());
    if (Files.exists(checkpointFile)) {
      collectInvitations(
          contacts,
          Files.readAllLines(checkpointFile).stream()
              .map(line -> allNames.get(Integer.parseInt(line)))
              .collect(Collectors.toSet()));
    }
    Set<String> takenNames = new HashSet<>();
    StringBuilder checkpoint = new StringBuilder();
    for (int index = 0; index < allNames.size(); index++) {
      String name = allNames.get(index);
      if (contacts.containsKey(ContactNames.getKey(name)) && !urisByName.containsKey(name)) {
        takenNames.add(name);
        checkpoint.append(index).append('\n');
      }
    }
    PrivateFiles.replaceFile(checkpointFile, checkpoint.toString().getBytes(UTF_8));
    int exitStatus = ExitCode.OK;
    for (List<String> batch : batches) {
      int batchStatus =
          node.executeItems(
              Route.CREATE_INVITATION,
              batch.stream().filter(name -> !urisByName.containsKey(name)).toList(),
              name -> createObject().put("name", name),
              (name, invitation) -> urisByName.put(name, invitation.path("uri").asText()));
      exitStatus = Math.max(exitStatus, batchStatus);
    }
    // A request that met a disk error may have taken effect.
    collectInvitations(listContactsByKey(), takenNames);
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

  /**
   * Reads the invitations of the batches whose results were lost. Batches take effect whole and in
   * order, so after one with a missing contact, every new contact is another command's.
   */
  private void collectInvitations(Map<String, JsonNode> contactsByKey, Set<String> takenNames) {
    for (List<String> batch : batches) {
      if (batch.stream().anyMatch(urisByName::containsKey)) {
        continue;
      }
      List<String> names =
          batch.stream()
              .filter(name -> ContactNames.isValid(name) && !takenNames.contains(name))
              .toList();
      if (!names.stream().map(ContactNames::getKey).allMatch(contactsByKey::containsKey)) {
        return;
      }
      for (String name : names) {
        JsonNode contact = requireNonNull(contactsByKey.get(ContactNames.getKey(name)));
        if (contact.path("name").asText().equals(name)
            && contact.path("state").asText().equals("invited")) {
          JsonNode invitation =
              node.execute(Route.GET_INVITATION, createObject().put("name", name));
          urisByName.put(name, invitation.path("uri").asText());
        }
      }
    }
  }

  private Map<String, JsonNode> listContactsByKey() {
    Map<String, JsonNode> contacts = new HashMap<>();
    for (JsonNode contact : node.execute(Route.LIST_CONTACTS)) {
      contacts.put(ContactNames.getKey(contact.path("name").asText()), contact);
    }
    return contacts;
  }
}
