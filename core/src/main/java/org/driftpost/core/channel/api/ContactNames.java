package org.driftpost.core.channel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.regex.Pattern;
import org.driftpost.core.model.RefusedException;

/** The rules for the labels of contacts. */
public final class ContactNames {
  public static final int MAX_CHARACTERS = 64;

  /** What a record's length byte can hold. */
  public static final int MAX_BYTES = 255;

  private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");
  private static final Pattern SPACES = Pattern.compile("\\p{Z}+");

  private ContactNames() {}

  /** Returns the form in which a name is stored and shown. */
  public static String normalize(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }

  /** Returns a key that is equal for names that differ only in encoding or in invisible ways. */
  public static String getKey(String name) {
    if (isPlain(name)) {
      return name;
    }
    return SPACES
        .matcher(Normalizer.normalize(INVISIBLE.matcher(name).replaceAll(""), Normalizer.Form.NFKC))
        .replaceAll(" ")
        .trim();
  }

  /** Returns whether the name is printable ASCII with only single, inner spaces. */
  private static boolean isPlain(String name) {
    char previous = ' ';
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (character < ' ' || character >= 0x7f || (character == ' ' && previous == ' ')) {
        return false;
      }
      previous = character;
    }
    return previous != ' ';
  }

  public static RefusedException createUnknownRefusal(String name) {
    return new RefusedException(
        "unknown_contact", "there is no contact named '" + name + "' (letter case counts)");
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
