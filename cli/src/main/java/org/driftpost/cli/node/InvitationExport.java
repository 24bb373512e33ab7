package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.PrivateFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;

/**
 * Invites the people of a spreadsheet. Until the output is written, a checkpoint file lists the
 * contacts that the export has created, and the rows of the batch in progress. A repeat can thus
 * tell the invitations of an interrupted run, which it exports, from those of other people with the
 * same names, which it must not give out.
 */
final class InvitationExport {
  /** The progress of one row. */
  private static final class Invitee {
    private final ContactTables.Row row;

    /** The number in the contact's name, or 1 if it has none. */
    private int number = 1;

    /** Whether its name was free, and its batch has been sent without a known result. */
    private boolean pending;

    private @Nullable String contactId;
    private @Nullable String uri;
    private @Nullable String refusal;

    Invitee(ContactTables.Row row) {
      this.row = row;
    }

    String getName() {
      return number == 1 ? row.name() : row.name() + " (" + number + ")";
    }

    void setInvitation(JsonNode invitation) {
      uri = invitation.path("uri").asText();
      contactId = invitation.path("contact_id").asText();
    }
  }

  private final NodeSession node;
  private final List<String> otherLabels;
  private final List<Invitee> invitees;
  private final boolean newPeople;

  /** With {@code newPeople}, a row that has a contact's name is another person. */
  InvitationExport(NodeSession node, ContactTables.Table table, boolean newPeople) {
    this.node = node;
    otherLabels = table.otherLabels();
    invitees = table.rows().stream().map(Invitee::new).toList();
    this.newPeople = newPeople;
  }

  /** Returns the exit status. {@code outputFile} appears only if it holds an invitation. */
  int writeTo(Path outputFile) throws IOException {
    ContactIndex contacts = new ContactIndex(node);
    // An unwritable output must stop the command before it creates any contact.
    PrivateFiles.createFile(outputFile, new byte[0]);
    Files.delete(outputFile);
    Path checkpointFile = getCheckpointFile();
    if (Files.exists(checkpointFile)) {
      readCheckpoint(checkpointFile);
      collectInvitations(contacts);
    }
    assignNames(contacts);
    int exitStatus = ExitCode.OK;
    for (List<Invitee> batch : NodeSession.splitIntoBatches(invitees)) {
      exitStatus = Math.max(exitStatus, inviteBatch(batch, checkpointFile));
    }
    List<ContactTables.Row> rows = new ArrayList<>();
    for (Invitee invitee : invitees) {
      if (invitee.uri != null) {
        rows.add(invitee.row.withInvitation(invitee.getName(), invitee.uri));
      }
    }
    String line = "Wrote no file.";
    if (!rows.isEmpty()) {
      PrivateFiles.createFile(outputFile, new ContactTables.Table(otherLabels, rows).format());
      line = "Wrote " + rows.size() + " invitations to " + outputFile + ".";
    }
    Files.delete(checkpointFile);
    node.printRecord(createObject().put("created", rows.size()), line);
    return exitStatus;
  }

  /** Gives each row without an invitation a free name, or refuses it. */
  private void assignNames(ContactIndex contacts) {
    Set<String> ownKeys = new HashSet<>();
    Set<String> rowKeys = new HashSet<>();
    for (Invitee invitee : invitees) {
      rowKeys.add(ContactNames.getKey(invitee.row.name()));
      if (invitee.uri != null) {
        ownKeys.add(ContactNames.getKey(invitee.getName()));
      }
    }
    Map<String, Integer> lastNumbersByKey = new HashMap<>();
    for (Invitee invitee : invitees) {
      if (invitee.uri != null) {
        continue;
      }
      List<String> namesakes = contacts.listNamesakes(invitee.row.name());
      namesakes.removeIf(name -> ownKeys.contains(ContactNames.getKey(name)));
      // The row may be that contact again, as in a staff sheet that has grown, or another person.
      if (!namesakes.isEmpty() && !newPeople) {
        invitee.refusal =
            "%s: this may be the contact %s, so %s got no invitation; if it is another person, export the row with --new-people"
                .formatted(
                    invitee.row.name(),
                    ContactIndex.formatNames(namesakes),
                    invitee.row.location());
        continue;
      }
      String key = ContactNames.getKey(invitee.row.name());
      do {
        invitee.number = lastNumbersByKey.merge(key, 1, Integer::sum);
      } while (contacts.findContact(invitee.getName()) != null
          || (invitee.number > 1 && rowKeys.contains(ContactNames.getKey(invitee.getName()))));
    }
  }

  private int inviteBatch(List<Invitee> batch, Path checkpointFile) throws IOException {
    Map<String, Invitee> dueInvitees = new LinkedHashMap<>();
    for (Invitee invitee : batch) {
      if (invitee.uri == null && invitee.refusal == null) {
        invitee.pending = ContactNames.isValid(invitee.getName());
        dueInvitees.put(invitee.getName(), invitee);
      }
    }
    writeCheckpoint(checkpointFile);
    int exitStatus =
        node.executeItems(
            Route.CREATE_INVITATION,
            dueInvitees.keySet(),
            name -> createObject().put("name", name),
            (name, invitation) -> requireNonNull(dueInvitees.get(name)).setInvitation(invitation));
    List<Invitee> pending = batch.stream().filter(invitee -> invitee.pending).toList();
    if (!pending.isEmpty() && pending.stream().allMatch(invitee -> invitee.uri == null)) {
      // A request that met a disk error may have taken effect.
      collectInvitations(new ContactIndex(node));
    }
    for (Invitee invitee : batch) {
      invitee.pending = false;
      if (invitee.refusal != null) {
        node.printDiagnostic(invitee.refusal);
        exitStatus = ExitCode.SOFTWARE;
      }
    }
    return exitStatus;
  }

  private Path getCheckpointFile() throws IOException {
    String names = invitees.stream().map(each -> each.row.name()).collect(Collectors.joining("\n"));
    String hash = HexFormat.of().formatHex(Sha256.hash(names.getBytes(UTF_8)), 0, 8);
    return node.getClient().getDirectory().getPath().resolve("invite-export-" + hash);
  }

  /**
   * Writes lines of "INDEX[#NUMBER][ CONTACT_ID]". The file is not encrypted, so it has no name.
   */
  private void writeCheckpoint(Path file) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < invitees.size(); index++) {
      Invitee invitee = invitees.get(index);
      if (invitee.contactId != null || invitee.pending) {
        text.append(index).append(invitee.number == 1 ? "" : "#" + invitee.number);
        text.append(invitee.contactId == null ? "" : " " + invitee.contactId).append('\n');
      }
    }
    PrivateFiles.replaceFile(file, text.toString().getBytes(UTF_8));
  }

  private void readCheckpoint(Path file) throws IOException {
    for (String line : Files.readAllLines(file)) {
      String[] fields = line.split(" ", 2);
      String[] indexAndNumber = fields[0].split("#", 2);
      Invitee invitee = invitees.get(Integer.parseInt(indexAndNumber[0]));
      invitee.number = indexAndNumber.length == 2 ? Integer.parseInt(indexAndNumber[1]) : 1;
      invitee.contactId = fields.length == 2 ? fields[1] : null;
      invitee.pending = fields.length == 1;
    }
  }

  /** Reads the invitations whose results were lost, and that are still unanswered. */
  private void collectInvitations(ContactIndex contacts) {
    // A batch takes effect whole, so if one contact is missing, the others are another command's.
    boolean batchApplied =
        invitees.stream()
            .filter(invitee -> invitee.pending)
            .allMatch(invitee -> contacts.findContact(invitee.getName()) != null);
    for (Invitee invitee : invitees) {
      String name = invitee.getName();
      JsonNode contact = contacts.findContact(name);
      if (invitee.uri == null
          && contact != null
          && (contact.path("contact_id").asText().equals(invitee.contactId)
              || (batchApplied && invitee.pending))
          && contact.path("name").asText().equals(name)
          && contact.path("state").asText().equals("invited")) {
        invitee.setInvitation(node.execute(Route.GET_INVITATION, createObject().put("name", name)));
      } else if (invitee.uri == null) {
        invitee.contactId = null;
      }
      invitee.pending = false;
    }
  }
}
