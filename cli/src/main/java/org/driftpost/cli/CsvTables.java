package org.driftpost.cli;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;

/** Writes tables that a spreadsheet opens as text. */
public final class CsvTables {
  // A spreadsheet would evaluate a cell that starts like this. A leading apostrophe prevents it.
  private static final Pattern FORMULA_START = Pattern.compile("'*[=+@-]");

  private CsvTables() {}

  public static byte[] format(List<List<String>> rows) throws IOException {
    // Excel reads a file without a byte order mark in the system's legacy encoding.
    StringWriter text = new StringWriter().append('\uFEFF');
    try (CsvWriter writer = CsvWriter.builder().build(text)) {
      rows.forEach(row -> writer.writeRecord(row.stream().map(CsvTables::escapeCell).toList()));
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static String escapeCell(String cell) {
    return FORMULA_START.matcher(cell).lookingAt() ? "'" + cell : cell;
  }

  /** Reverses the escape of a cell that {@link #format} has written. */
  public static String unescapeCell(String cell) {
    return cell.startsWith("'") && FORMULA_START.matcher(cell).lookingAt()
        ? cell.substring(1)
        : cell;
  }
}
