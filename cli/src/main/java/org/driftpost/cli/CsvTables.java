package org.driftpost.cli;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes tables that a spreadsheet opens as text. */
public final class CsvTables {
  /** Excel reads a file without it in the system's legacy encoding. */
  public static final String BYTE_ORDER_MARK = "\uFEFF";

  // A spreadsheet that expects semicolons ignores the quotes, and also starts a cell after each
  // semicolon and line break. An apostrophe before a formula makes it text.
  private static final String CELL_START = "(?<=\\A|[;\\n])";
  private static final String FORMULA = "(?=[ '\"]*[=+@-])";
  private static final Pattern FORMULA_START = Pattern.compile(CELL_START + FORMULA);
  private static final Pattern ESCAPE = Pattern.compile(CELL_START + "'" + FORMULA);

  private CsvTables() {}

  public static byte[] format(List<List<String>> rows) {
    List<List<String>> escaped =
        rows.stream().map(row -> row.stream().map(CsvTables::escapeCell).toList()).toList();
    return (BYTE_ORDER_MARK + formatRecords(escaped)).getBytes(StandardCharsets.UTF_8);
  }

  /** Quotes the cells, which must have passed {@link #escapeCell} unless they are numbers. */
  public static String formatRecords(List<List<String>> rows) {
    StringWriter text = new StringWriter();
    try (CsvWriter writer = CsvWriter.builder().build(text)) {
      rows.forEach(writer::writeRecord);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  public static String escapeCell(String cell) {
    Matcher matcher = FORMULA_START.matcher(cell);
    // A search tries the pattern at every index, which takes a second for 40,000 cards.
    boolean hasOneStart = cell.indexOf(';') < 0 && cell.indexOf('\n') < 0;
    return hasOneStart && !matcher.lookingAt() ? cell : matcher.replaceAll("'");
  }

  /** Reverses {@link #escapeCell}. */
  public static String unescapeCell(String cell) {
    return ESCAPE.matcher(cell).replaceAll("");
  }
}
