package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.driftpost.cli.TerminalText;
import org.driftpost.daemon.bridge.MessageFields;

/** The records of {@code inbox --csv}, each with its line ending. */
final class InboxTable {
  /**
   * The index before a formula. A spreadsheet that expects semicolons ignores the quotes, and also
   * starts a cell after each semicolon and line break.
   */
  private static final Pattern FORMULA_START = Pattern.compile("(?<=\\A|[;\\n])(?=[ '\"]*[=+@-])");

  private InboxTable() {}

  /** Excel reads a file without a byte order mark in the system's legacy encoding. */
  static String formatHeader() {
    return '\uFEFF' + formatRecord(MessageFields.NAMES);
  }

  static String formatMessage(JsonNode message) {
    ObjectNode fields = MessageFields.convertMessage(message);
    fields.put("id", MessageFields.ID_PREFIX + fields.path("id").asText());
    return formatRecord(
        MessageFields.NAMES.stream().map(fields::path).map(InboxTable::formatCell).toList());
  }

  private static String formatCell(JsonNode value) {
    if (!value.isTextual()) {
      return value.asText("");
    }
    String text =
        Arrays.stream(value.textValue().split("\n", -1))
            .map(TerminalText::escape)
            .collect(Collectors.joining("\n"));
    return FORMULA_START.matcher(text).replaceAll("'");
  }

  private static String formatRecord(List<String> cells) {
    StringWriter text = new StringWriter();
    try (CsvWriter writer = CsvWriter.builder().build(text)) {
      writer.writeRecord(cells);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }
}
