package org.driftpost.cli.staff;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.driftpost.cli.CommandSupport;
import org.driftpost.cli.CsvTables;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.network.KeyGrant;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.operator.table.TableReader;

/** The two tables that an office and the operator exchange. Neither has a name or a secret. */
public final class GrantFiles {
  private static final String KEY_COLUMN = "device_key";

  // Without a prefix, a spreadsheet would take some values for formulas.
  private static final String PREFIX = "b64:";

  public record DeviceRow(byte[] deviceKey, int holderNumber) {}

  public record GrantRow(byte[] deviceKey, byte[] sealed) {}

  private GrantFiles() {}

  static void writeDevices(Path file, List<DeviceRow> rows) throws IOException {
    writeTable(
        file,
        "holder",
        rows.stream()
            .map(row -> List.of(formatBytes(row.deviceKey()), "" + row.holderNumber()))
            .toList());
  }

  public static List<DeviceRow> readDevices(Path file) {
    List<DeviceRow> rows = new ArrayList<>();
    try (TableReader table = new TableReader(file, 2, KEY_COLUMN, "holder")) {
      table.forEachRow(
          () -> rows.add(new DeviceRow(readKey(table), table.getInt(1, 0, Integer.MAX_VALUE))));
    }
    return rows;
  }

  public static void writeGrants(Path file, List<GrantRow> rows) throws IOException {
    writeTable(
        file,
        "grant",
        rows.stream()
            .map(row -> List.of(formatBytes(row.deviceKey()), formatBytes(row.sealed())))
            .toList());
  }

  static List<GrantRow> readGrants(Path file) {
    List<GrantRow> rows = new ArrayList<>();
    try (TableReader table = new TableReader(file, 2, KEY_COLUMN, "grant")) {
      table.forEachRow(
          () ->
              rows.add(
                  new GrantRow(readKey(table), readBytes(table, 1, 1, KeyGrant.MAX_SEALED_BYTES))));
    }
    return rows;
  }

  /** Replaces only an earlier table of the same kind, so that a mistyped name costs no sheet. */
  private static void writeTable(Path file, String column, List<List<String>> rows)
      throws IOException {
    List<List<String>> table = new ArrayList<>(List.of(List.of(KEY_COLUMN, column)));
    CommandSupport.checkReplaceable(file, CsvTables.format(table));
    table.addAll(rows);
    PrivateFiles.replaceFile(file, CsvTables.format(table));
  }

  private static String formatBytes(byte[] bytes) {
    return PREFIX + Base64.getEncoder().encodeToString(bytes);
  }

  private static byte[] readKey(TableReader table) {
    return readBytes(table, 0, X25519.KEY_BYTES, X25519.KEY_BYTES);
  }

  private static byte[] readBytes(TableReader table, int column, int minLength, int maxLength) {
    byte[] bytes;
    try {
      bytes = Base64.getDecoder().decode(table.getText(column).replace(PREFIX, ""));
    } catch (IllegalArgumentException e) {
      bytes = new byte[0];
    }
    if (bytes.length < minLength || bytes.length > maxLength) {
      throw table.createError(column, "the unchanged value that Driftpost wrote");
    }
    return bytes;
  }
}
