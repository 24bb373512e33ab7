package org.driftpost.operator.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.PrivateFiles;

/** Keeps the relays' contacts on the operator's node in the state that the health report needs. */
final class RelayContacts {
  /** A line for each relay's contact: its ID, a space, and the name that its provision gives. */
  private static final String FILE_NAME = ".relay-contacts";

  private final NetworkDirectory directory;
  private final Path file;

  RelayContacts(NetworkDirectory directory) {
    this.directory = directory;
    file = directory.getPath().resolve(FILE_NAME);
  }

  /** Undoes each renaming, since reports and revocations find a contact by its name. */
  void restoreNames() throws IOException {
    OperatorNode node = directory.getNode();
    JsonNode contacts = node.execute(Route.LIST_CONTACTS);
    Set<String> ids = new HashSet<>(contacts.findValuesAsText("contact_id"));
    Set<String> names = new HashSet<>(contacts.findValuesAsText("name"));
    for (String line : new String(PrivateFiles.readIfIntact(file), UTF_8).lines().toList()) {
      String[] fields = line.split(" ", 2);
      if (fields.length == 2 && ids.contains(fields[0]) && !names.contains(fields[1])) {
        node.execute(
            Route.RENAME_CONTACT,
            createObject().put("contact_id", fields[0]).put("new_name", fields[1]));
      }
    }
  }

  void recordIds() throws IOException {
    byte[] content =
        listContacts().stream()
            .map(each -> each.path("contact_id").asText() + " " + each.path("name").asText() + "\n")
            .sorted()
            .collect(Collectors.joining())
            .getBytes(UTF_8);
    if (!Arrays.equals(content, PrivateFiles.readIfIntact(file))) {
      PrivateFiles.replaceFile(file, content);
    }
  }

  /**
   * Accepts each relay that has used an invitation of a restored node. The node holds it because
   * the lost disk may have voided the invitation, which an up-to-date directory rules out. A
   * request for a contact that has reported may be an old copy's, and stays for the operator.
   */
  void acceptHeldRelays() throws IOException {
    OperatorNode node = directory.getNode();
    List<String> heldIds =
        listContacts().stream()
            .filter(contact -> contact.path("problem").asText().equals("reconnect_requested"))
            .map(contact -> contact.path("contact_id").asText())
            .collect(Collectors.toCollection(ArrayList::new));
    if (!heldIds.isEmpty()) {
      heldIds.removeAll(
          new HashSet<>(node.execute(Route.LIST_INBOX).findValuesAsText("contact_id")));
    }
    for (String id : heldIds) {
      node.execute(Route.CONFIRM_CONTACT, createObject().put("contact_id", id));
    }
  }

  private List<JsonNode> listContacts() throws IOException {
    Set<String> names =
        directory.getState().relays().stream()
            .filter(RelayEntry::hasProvision)
            .map(relay -> relay.provision().toContactName())
            .collect(Collectors.toSet());
    return StreamSupport.stream(
            directory.getNode().execute(Route.LIST_CONTACTS).spliterator(), false)
        .filter(contact -> names.contains(contact.path("name").asText()))
        .toList();
  }
}
