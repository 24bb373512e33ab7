package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.PrivateFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;

/**
 * Invites the people of a spreadsheet. Until the output is written, a checkpoint file holds the
 * random prefix of the rows' idempotency keys. A repeat can thus tell the invitations of an
 * interrupted run, which it exports, from those of other people with the same names, which it must
 * not give out.
 */
final class InvitationExport {
  /** The progress of one row. */
  private static final class Invitee {
    private final ContactTables.Row row;
    private final String idempotencyKey;

    /** The number in the contact's name, or 1 if it has none. */
    private int number = 1;

    private @Nullable String uri;
    private String contactId = "";
    private @Nullable String refusal;

    Invitee(ContactTables.Row row, String idempotencyKey) {
      this.row = row;
      this.idempotencyKey = idempotencyKey;
    }

    String getName() {
      return number == 1 ? row.name() : row.name() + " (" + number + ")";
    }

    void setInvitation(JsonNode invitation) {
      uri = invitation.path("uri").asText();
      contactId = invitation.path("contact_id").asText();
    }

    ObjectNode createRequest(String name) {
      return createObject().put("name", name).put("idempotency_key", idempotencyKey);
    }
  }

  private static final Pattern NUMBER_SUFFIX = Pattern.compile("(?: \\((\\d{1,9})\\))?");

  private final NodeSession node;
  private final ContactTables.Table table;
  private final List<Invitee> invitees = new ArrayList<>();
  private final boolean newPeople;

  /** With {@code newPeople}, a row that has a contact's name is another person. */
  InvitationExport(NodeSession node, ContactTables.Table table, boolean newPeople) {
    this.node = node;
    this.table = table;
    this.newPeople = newPeople;
  }

  /** Returns the exit status. {@code outputFile} appears only if it holds an invitation. */
  int writeTo(Path outputFile) throws IOException {
    ContactIndex contacts = new ContactIndex(node);
    // An unwritable output must stop the command before it creates any contact.
    PrivateFiles.createFile(outputFile, new byte[0]);
    Files.delete(outputFile);
    Path checkpointFile = getCheckpointFile();
    boolean isRepeat = Files.exists(checkpointFile);
    if (!isRepeat) {
      PrivateFiles.replaceFile(checkpointFile, UUID.randomUUID().toString().getBytes(UTF_8));
    }
    String keyPrefix = Files.readString(checkpointFile);
    table.rows().forEach(row -> invitees.add(new Invitee(row, keyPrefix + " " + invitees.size())));
    if (isRepeat) {
      collectInvitations(invitees, contacts);
    }
    assignNames(contacts);
    int exitStatus = ExitCode.OK;
    for (List<Invitee> batch : NodeSession.splitIntoBatches(invitees)) {
      exitStatus = Math.max(exitStatus, inviteBatch(batch));
    }
    List<ContactTables.Row> rows = new ArrayList<>();
    for (Invitee invitee : invitees) {
      if (invitee.uri != null) {
        rows.add(invitee.row.withInvitation(invitee.getName(), invitee.uri, invitee.contactId));
      }
    }
    String line = "Wrote no file.";
    if (!rows.isEmpty()) {
      List<String> labels = new ArrayList<>(table.otherLabels());
      labels.add(ContactTables.ID_LABEL);
      PrivateFiles.createFile(outputFile, new ContactTables.Table(labels, rows).format());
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

  private int inviteBatch(List<Invitee> batch) {
    Map<String, Invitee> dueInvitees = new LinkedHashMap<>();
    for (Invitee invitee : batch) {
      if (invitee.uri == null && invitee.refusal == null) {
        dueInvitees.put(invitee.getName(), invitee);
      }
    }
    int exitStatus =
        node.executeItems(
            Route.CREATE_INVITATION,
            dueInvitees.keySet(),
            name -> requireNonNull(dueInvitees.get(name)).createRequest(name),
            (name, invitation) -> requireNonNull(dueInvitees.get(name)).setInvitation(invitation));
    if (!dueInvitees.isEmpty()
        && dueInvitees.values().stream().allMatch(each -> each.uri == null)) {
      // A request that met a disk error may have taken effect.
      collectInvitations(dueInvitees.values(), new ContactIndex(node));
    }
    for (Invitee invitee : batch) {
      if (invitee.refusal != null) {
        node.printDiagnostic(invitee.refusal);
        exitStatus = ExitCode.SOFTWARE;
      }
    }
    return exitStatus;
  }

  private Path getCheckpointFile() throws IOException {
    String names =
        table.rows().stream().map(ContactTables.Row::name).collect(Collectors.joining("\n"));
    String hash = HexFormat.of().formatHex(Sha256.hash(names.getBytes(UTF_8)), 0, 8);
    return node.getClient().getDirectory().getPath().resolve("invite-export-" + hash);
  }

  /** Asks again under each name that is in use, which returns only the row's own invitation. */
  private void collectInvitations(Collection<Invitee> candidates, ContactIndex contacts) {
    for (Invitee invitee : candidates) {
      String rowName = invitee.row.name();
      for (String name : contacts.listNamesakes(rowName)) {
        Matcher suffix = NUMBER_SUFFIX.matcher(name);
        if (invitee.uri != null
            || !name.startsWith(rowName)
            || !suffix.region(rowName.length(), name.length()).matches()) {
          continue;
        }
        JsonNode result = node.tryExecute(Route.CREATE_INVITATION, invitee.createRequest(name));
        if (!result.has("error")) {
          invitee.number = suffix.group(1) == null ? 1 : Integer.parseInt(suffix.group(1));
          invitee.setInvitation(result);
        }
      }
    }
  }
}
