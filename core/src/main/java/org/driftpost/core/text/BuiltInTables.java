package org.driftpost.core.text;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The tables that every device has. Each is a constant of the protocol, loaded on first use. */
final class BuiltInTables {
  /** In the order of their numbers. scripts/train-text-tables has their sources. */
  static final List<String> NAMES =
      List.of(
          "english",
          "haitian",
          "general",
          "spanish",
          "french-portuguese",
          "east-african",
          "west-african",
          "austronesian",
          "vietnamese",
          "cyrillic",
          "arabic",
          "persian-urdu",
          "devanagari",
          "bengali",
          "gujarati-punjabi",
          "tamil-sinhala",
          "telugu-kannada-malayalam",
          "thai-lao",
          "khmer",
          "burmese",
          "ethiopic",
          "chinese-japanese-korean");

  private static final int ASCII_TABLE_COUNT = NAMES.indexOf("vietnamese");

  private static final AtomicReferenceArray<TextTable> TABLES =
      new AtomicReferenceArray<>(NAMES.size());

  private BuiltInTables() {}

  /** Returns how many of the first tables are worth loading for {@code text}. */
  static int countApplicable(byte[] text) {
    for (byte value : text) {
      if (value < 0) {
        return NAMES.size();
      }
    }
    return ASCII_TABLE_COUNT;
  }

  static TextTable getTable(int number) {
    if (TABLES.get(number) == null) {
      TABLES.compareAndSet(number, null, TextTable.decode(readEncoded(NAMES.get(number))));
    }
    return TABLES.get(number);
  }

  static byte[] readEncoded(String name) {
    try (InputStream input = BuiltInTables.class.getResourceAsStream(name + ".table")) {
      Objects.requireNonNull(input, "the class path lacks a built-in text table");
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      byte[] buffer = new byte[8192];
      for (int length; (length = input.read(buffer)) >= 0; ) {
        output.write(buffer, 0, length);
      }
      return output.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
