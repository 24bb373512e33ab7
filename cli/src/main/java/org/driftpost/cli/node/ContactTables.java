package org.driftpost.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.driftpost.cli.CsvTables;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.operator.table.RowErrors;
import org.driftpost.operator.table.TableReader;
import org.jspecify.annotations.Nullable;

/** Spreadsheets of contact names, and of invitations. */
final class ContactTables {
  private static final String NAME_COLUMN = "name|worker|full name|contact";
  private static final String URI_COLUMN = "uri|invitation|url";
  private static final int MAX_ROW_COUNT = 100_000;

  /** A name can be repeated, changed or used again, so an export also identifies each contact. */
  static final String ID_LABEL = "contact_id";

  // Without a prefix, a spreadsheet would round an ID that looks like a number.
  private static final String ID_PREFIX = "id:";
  private static final Pattern CONTACT_ID = Pattern.compile(ID_PREFIX + "[0-9a-f]{16}");

  private ContactTables() {}

  /**
   * @param location the row's file and line
   * @param uri empty if it has none
   * @param contactId of the contact that an export has created for this row
   */
  record Row(
      String location,
      String name,
      String uri,
      @Nullable String contactId,
      List<String> otherCells) {
    /** Adds the cell of the column {@link #ID_LABEL}. */
    Row withInvitation(String contactName, String newUri, String newId) {
      List<String> cells = new ArrayList<>(otherCells);
      cells.add(ID_PREFIX + newId);
      return new Row(location, contactName, newUri, newId, cells);
    }
  }

  /** {@code otherLabels} names the columns besides the name and the URI. */
  record Table(List<String> otherLabels, List<Row> rows) {
    byte[] format() throws IOException {
      List<List<String>> cells = new ArrayList<>(List.of(joinCells("name", "uri", otherLabels)));
      rows.forEach(row -> cells.add(joinCells(row.name(), row.uri(), row.otherCells())));
      return CsvTables.format(cells);
    }
  }

  /** Reads rows that each name another contact. A {@code requiredCount} of 2 demands the URI. */
  static List<Row> readUniqueRows(Path file, int requiredCount) {
    List<Row> rows = readTable(file, requiredCount).rows();
    Set<String> keys = new HashSet<>();
    RowErrors errors = new RowErrors(file);
    for (Row row : rows) {
      errors.tryRow(
          () -> {
            if (!keys.add(ContactNames.getKey(row.name()))) {
              throw new MalformedDataException(
                  "%s: the name %s is repeated; give each row its contact's name, as in the output of 'invite export'"
                      .formatted(row.location(), TableReader.quote(row.name())));
            }
          });
    }
    errors.throwIfAny();
    return rows;
  }

  private static List<String> joinCells(String name, String uri, List<String> otherCells) {
    return Stream.concat(Stream.of(name, uri), otherCells.stream()).toList();
  }

  /** Reads the whole file, so that a bad row stops a command before it changes anything. */
  static Table readTable(Path file, int requiredCount) {
    try (TableReader reader = new TableReader(file, requiredCount, NAME_COLUMN, URI_COLUMN)) {
      Map<Integer, String> otherFields = reader.getOtherFields();
      List<Row> rows = new ArrayList<>();
      reader.forEachRow(
          () -> {
            String name = readName(reader);
            // Text pasted from a chat brings code fences.
            if (name.equals("```")) {
              return;
            }
            List<String> cells = otherFields.keySet().stream().map(reader::getFieldText).toList();
            rows.add(
                new Row(
                    reader.getLocation(),
                    name,
                    reader.getText(1),
                    findContactId(reader, otherFields),
                    cells));
            if (rows.size() > MAX_ROW_COUNT) {
              // This is no row's error, so it ends the reading.
              throw new RefusedException("the file exceeds " + MAX_ROW_COUNT + " rows");
            }
          });
      if (rows.isEmpty()) {
        throw new MalformedDataException(file + " has no rows below its header");
      }
      return new Table(List.copyOf(otherFields.values()), rows);
    }
  }

  private static String readName(TableReader table) {
    String name = CsvTables.unescapeCell(table.getName(0));
    if (table.hasFieldsBeyondHeader()) {
      throw table.createError("the row has more values than the header; put the name in quotes");
    }

    if (name.isEmpty()) {
      throw table.createError("the name is empty");
    }
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }

  /** An export of an export has the column twice, and another system's has other values. */
  private static @Nullable String findContactId(TableReader reader, Map<Integer, String> labels) {
    return labels.entrySet().stream()
        .filter(field -> field.getValue().replaceAll("\\P{Alpha}", "_").equalsIgnoreCase(ID_LABEL))
        .map(field -> reader.getFieldText(field.getKey()))
        .filter(cell -> CONTACT_ID.matcher(cell).matches())
        .reduce((earlier, later) -> later)
        .map(cell -> cell.substring(ID_PREFIX.length()))
        .orElse(null);
  }
}
