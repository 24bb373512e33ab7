package org.driftpost.cli.node;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.operator.table.TableReader;

/** Spreadsheets of contact names, and of invitations. */
final class ContactTables {
  private static final String NAME_COLUMN = "name|contact|worker|full name";
  private static final String URI_COLUMN = "uri|invitation|url";
  private static final int MAX_ROW_COUNT = 100_000;
  // A spreadsheet would evaluate a cell that starts like this. A leading apostrophe prevents it.
  private static final Pattern FORMULA_START = Pattern.compile("'*[=+@-]");

  private ContactTables() {}

  static List<String> readNames(Path file) {
    return List.copyOf(readRows(file, NAME_COLUMN).keySet());
  }

  /** Returns the URIs by name, in file order. */
  static Map<String, String> readInvitations(Path file) {
    return readRows(file, NAME_COLUMN, URI_COLUMN);
  }

  static byte[] formatInvitations(Map<String, String> urisByName) throws IOException {
    // Excel reads a file without a byte order mark in the system's legacy encoding.
    StringWriter text = new StringWriter().append('\uFEFF');
    try (CsvWriter writer = CsvWriter.builder().build(text)) {
      writer.writeRecord("name", "uri");
      urisByName.forEach(
          (name, uri) ->
              writer.writeRecord(FORMULA_START.matcher(name).lookingAt() ? "'" + name : name, uri));
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** Reads the whole file, so that a bad row stops a command before it changes anything. */
  private static Map<String, String> readRows(Path file, String... columns) {
    Map<String, String> rows = new LinkedHashMap<>();
    try (TableReader table = new TableReader(file, columns.length, columns)) {
      table.forEachRow(() -> readRow(table, columns.length, rows));
    }
    if (rows.isEmpty()) {
      throw new MalformedDataException(file + " has no rows below its header");
    }
    return rows;
  }

  private static void readRow(TableReader table, int columnCount, Map<String, String> rows) {
    String name = table.getName(0);
    // Text pasted from a chat brings code fences.
    if (name.equals("```")) {
      return;
    }
    if (table.hasFieldsBeyondHeader()) {
      throw table.createError("the row has more values than the header; put the name in quotes");
    }
    if (name.startsWith("'") && FORMULA_START.matcher(name).lookingAt()) {
      name = name.substring(1);
    }
    if (name.isEmpty()) {
      throw table.createError("the name is empty");
    }
    if (rows.put(Normalizer.normalize(name, Normalizer.Form.NFC), table.getText(columnCount - 1))
        != null) {
      throw table.createError("the name " + TableReader.quote(name) + " is repeated");
    }
    if (rows.size() > MAX_ROW_COUNT) {
      // This is no row's error, so it ends the reading.
      throw new RefusedException("the file exceeds " + MAX_ROW_COUNT + " rows");
    }
  }
}
