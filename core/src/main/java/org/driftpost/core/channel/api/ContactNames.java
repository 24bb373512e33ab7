package org.driftpost.core.channel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;

/** The rules for the labels of contacts. */
public final class ContactNames {
  public static final int MAX_CHARACTERS = 64;

  /** What a record's length byte can hold. */
  public static final int MAX_BYTES = 255;

  private ContactNames() {}

  /** Returns the form in which a name is stored and shown. */
  public static String normalize(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }

  /** Returns a key that is equal for names that differ only in encoding or in invisible ways. */
  public static String getKey(String name) {
    if (name.chars().allMatch(character -> character > ' ' && character < 0x7f)) {
      return name;
    }
    return Normalizer.normalize(name.replaceAll("\\p{Cf}", ""), Normalizer.Form.NFKC)
        .replaceAll("\\p{Z}+", " ")
        .trim();
  }

  public static boolean isValid(String name) {
    return !getKey(name).isEmpty()
        && name.codePointCount(0, name.length()) <= MAX_CHARACTERS
        && name.getBytes(UTF_8).length <= MAX_BYTES
        && UTF_8.newEncoder().canEncode(name)
        && name.chars().noneMatch(Character::isISOControl);
  }

  /** Returns the longest prefix that has at most {@code maxBytes} in UTF-8. */
  public static String truncate(String name, int maxBytes) {
    String prefix = name;
    while (prefix.getBytes(UTF_8).length > maxBytes) {
      prefix = prefix.substring(0, prefix.offsetByCodePoints(prefix.length(), -1));
    }
    return prefix;
  }
}
