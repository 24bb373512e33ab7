package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.operator.table.RowErrors;

/** The contacts that a command's arguments and spreadsheets name. */
final class Recipients {
  private final Set<String> names;
  private final Map<Path, List<ContactTables.Row>> rowsByFile = new LinkedHashMap<>();

  Recipients(Collection<String> argumentNames, List<Path> files) {
    names = new LinkedHashSet<>(argumentNames);
    for (Path file : files) {
      List<ContactTables.Row> rows = ContactTables.readUniqueRows(file, 1);
      rows.forEach(row -> names.add(row.name()));
      rowsByFile.put(file, rows);
    }
  }

  Set<String> getNames() {
    return names;
  }

  /**
   * Refuses each exported row whose name now belongs to another contact, and each other row whose
   * name also fits a contact that is not among the recipients.
   */
  void checkRows(ContactIndex contacts) {
    Set<String> keys = names.stream().map(ContactNames::getKey).collect(Collectors.toSet());
    rowsByFile.forEach(
        (file, rows) -> {
          RowErrors errors = new RowErrors(file);
          rows.forEach(row -> errors.tryRow(() -> checkRow(row, contacts, keys)));
          errors.throwIfAny();
        });
  }

  private static void checkRow(ContactTables.Row row, ContactIndex contacts, Set<String> keys) {
    String contactId = row.contactId();
    if (contactId != null) {
      JsonNode contact = contacts.resolveName(row.name());
      if (contact != null && !contacts.hasId(contact, contactId)) {
        throw new MalformedDataException(
            "%s: '%s' is now another contact than the one that this row was exported for; delete the row, or give it that person's present name"
                .formatted(row.location(), row.name()));
      }
      return;
    }
    // Release 0.4.0 exported an invitation without the contact's ID.
    if (!row.uri().isEmpty() && !contacts.isInvitationOf(row.uri(), row.name())) {
      throw new MalformedDataException(
          "%s: '%s' may now be another contact than the one that this used invitation was for; empty the row's uri if it means the present contact, or delete the row"
              .formatted(row.location(), row.name()));
    }
    List<String> namesakes = contacts.listNamesakes(row.name());
    if (namesakes.size() > 1
        && !namesakes.stream().map(ContactNames::getKey).allMatch(keys::contains)) {
      throw new MalformedDataException(
          "%s: '%s' can mean the contacts %s; use this person's row from the output of 'invite export', or give each of them a new name"
              .formatted(row.location(), row.name(), ContactIndex.formatNames(namesakes)));
    }
  }
}
