package org.driftpost.cli.node;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.operator.table.TableReader;

/** Spreadsheets of contact names, and of invitations. */
final class ContactTables {
  private static final String NAME_COLUMN = "name|worker|full name|contact";
  private static final String URI_COLUMN = "uri|invitation|url";
  private static final int MAX_ROW_COUNT = 100_000;
  // A spreadsheet would evaluate a cell that starts like this. A leading apostrophe prevents it.
  private static final Pattern FORMULA_START = Pattern.compile("'*[=+@-]");

  private ContactTables() {}

  /** The rows by name, in file order, each with its values in the columns {@code labels}. */
  record Table(List<String> labels, Map<String, List<String>> rows) {}

  static List<String> readNames(Path file) {
    return List.copyOf(readTable(file, 1, false).rows().keySet());
  }

  /** Returns the URIs by name, in file order. */
  static Map<String, String> readInvitations(Path file) {
    Map<String, String> urisByName = new LinkedHashMap<>();
    readTable(file, 2, false).rows().forEach((name, row) -> urisByName.put(name, row.get(0)));
    return urisByName;
  }

  /** Reads people to invite. A name's second row is named "NAME (2)", and so on. */
  static Table readInvitees(Path file) {
    return readTable(file, 1, true);
  }

  /** Returns the rows of {@code invitees} that have a URI. */
  static byte[] formatInvitations(Table invitees, Map<String, String> urisByName)
      throws IOException {
    // Excel reads a file without a byte order mark in the system's legacy encoding.
    StringWriter text = new StringWriter().append('\uFEFF');
    try (CsvWriter writer = CsvWriter.builder().build(text)) {
      writeRow(writer, "name", "uri", invitees.labels());
      invitees
          .rows()
          .forEach(
              (name, row) -> {
                String uri = urisByName.get(name);
                if (uri != null) {
                  writeRow(writer, name, uri, row);
                }
              });
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** {@code row} starts with the input's own URI, which {@code uri} replaces. */
  private static void writeRow(CsvWriter writer, String name, String uri, List<String> row) {
    writer.writeRecord(
        Stream.concat(Stream.of(name, uri), row.stream().skip(1))
            .map(cell -> FORMULA_START.matcher(cell).lookingAt() ? "'" + cell : cell)
            .toList());
  }

  /** Reads the whole file, so that a bad row stops a command before it changes anything. */
  private static Table readTable(Path file, int requiredCount, boolean numberRepeats) {
    try (TableReader reader = new TableReader(file, requiredCount, NAME_COLUMN, URI_COLUMN)) {
      Map<Integer, String> otherFields = reader.getOtherFields();
      Table table = new Table(new ArrayList<>(List.of("uri")), new LinkedHashMap<>());
      table.labels().addAll(otherFields.values());
      Map<String, Integer> rowCounts = new HashMap<>();
      reader.forEachRow(
          () -> {
            String name = readName(reader);
            // Text pasted from a chat brings code fences.
            if (name.equals("```")) {
              return;
            }
            String uniqueName = name;
            while (rowCounts.merge(uniqueName, 1, Integer::sum) > 1) {
              if (!numberRepeats) {
                throw reader.createError(
                    "the name "
                        + TableReader.quote(name)
                        + " is repeated; give each row its contact's name, as in the output of 'invite export'");
              }
              uniqueName = uniqueName + " (" + rowCounts.get(uniqueName) + ")";
            }
            List<String> row = new ArrayList<>(List.of(reader.getText(1)));
            otherFields.keySet().forEach(field -> row.add(reader.getFieldText(field)));
            table.rows().put(uniqueName, row);
            if (table.rows().size() > MAX_ROW_COUNT) {
              // This is no row's error, so it ends the reading.
              throw new RefusedException("the file exceeds " + MAX_ROW_COUNT + " rows");
            }
          });
      if (table.rows().isEmpty()) {
        throw new MalformedDataException(file + " has no rows below its header");
      }
      return table;
    }
  }

  private static String readName(TableReader table) {
    String name = table.getName(0);
    if (table.hasFieldsBeyondHeader()) {
      throw table.createError("the row has more values than the header; put the name in quotes");
    }
    if (name.startsWith("'") && FORMULA_START.matcher(name).lookingAt()) {
      name = name.substring(1);
    }
    if (name.isEmpty()) {
      throw table.createError("the name is empty");
    }
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }
}
