package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.text.NetworkTable;

/** The section with the operator's text tables, the oldest first. */
final class TextTableSection {
  private TextTableSection() {}

  static List<NetworkTable> decode(Sections sections) {
    return sections
        .open(Sections.TEXT_TABLES)
        .readAll(
            reader -> {
              boolean isInFirstFile = reader.readUnsigned("first file flag", 1) == 1;
              return new NetworkTable(reader.readLengthPrefixed(), isInFirstFile);
            });
  }

  /** Writes the first table with each ID. */
  static void encode(List<NetworkTable> tables, Sections sections) {
    FieldWriter writer = new FieldWriter();
    List<Integer> ids = new ArrayList<>();
    for (NetworkTable table : tables) {
      if (!ids.contains(table.getId())) {
        ids.add(table.getId());
        writer.writeUnsigned(table.isInFirstFile() ? 1 : 0).writeLengthPrefixed(table.getEncoded());
      }
    }
    sections.put(Sections.TEXT_TABLES, writer);
  }
}
