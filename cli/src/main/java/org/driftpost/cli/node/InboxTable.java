package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.cli.CsvTables;
import org.driftpost.cli.TerminalText;
import org.driftpost.daemon.bridge.MessageFields;

/** The records of {@code inbox --csv}, each with its line ending. */
final class InboxTable {
  private InboxTable() {}

  static String formatHeader() {
    return CsvTables.BYTE_ORDER_MARK + CsvTables.formatRecords(List.of(MessageFields.NAMES));
  }

  static String formatMessage(JsonNode message) {
    ObjectNode fields = MessageFields.convertMessage(message);
    fields.put("id", MessageFields.ID_PREFIX + fields.path("id").asText());
    return CsvTables.formatRecords(
        List.of(
            MessageFields.NAMES.stream().map(fields::path).map(InboxTable::formatCell).toList()));
  }

  private static String formatCell(JsonNode value) {
    if (!value.isTextual()) {
      return value.asText("");
    }
    String text =
        Arrays.stream(value.textValue().split("\n", -1))
            .map(TerminalText::escape)
            .collect(Collectors.joining("\n"));
    return CsvTables.escapeCell(text);
  }
}
