package org.driftpost.core.channel.api;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The keys by which an office compares the values of a staff sheet, whatever their spelling. */
public final class StaffKeys {
  /** A spreadsheet drops the leading zeros of a number, and may add a fraction. */
  private static final Pattern INTEGER = Pattern.compile("0*(\\d+?)([.,]0{1,2})?");

  /** What other keyboard layouts type for the character at the same index of the next constant. */
  private static final String VARIANTS =
      "\u2018\u2019\u02bc`\u201c\u201d\u064a\u0649\u0643\u0219\u021b";

  private static final String STANDARD_FORMS = "''''\"\"\u06cc\u06cc\u06a9\u015f\u0163";

  private StaffKeys() {}

  /** Returns the key of a name, a village, a team or a list. */
  public static String getNameKey(String name) {
    StringBuilder folded = new StringBuilder(name.length());
    ContactNames.getKey(name)
        .toLowerCase(Locale.ROOT)
        .codePoints()
        .forEach(codePoint -> folded.appendCodePoint(foldVariant(codePoint)));
    String key = folded.toString();
    return key.length() > 1 && key.endsWith(".") ? key.substring(0, key.length() - 1) : key;
  }

  /** Returns the key of a {@link StaffEntry#id}. Workers' identities derive from it. */
  public static String getIdKey(String id) {
    String key = getNameKey(id);
    Matcher integer = INTEGER.matcher(key);
    return integer.matches() ? integer.group(1) : key;
  }

  private static int foldVariant(int codePoint) {
    if (codePoint >= 'a' && codePoint <= 'z') {
      // In upper case, most IDs are their own key. Other letters would merge, as the Turkish i's.
      return Character.toUpperCase(codePoint);
    }
    if (Character.isDigit(codePoint)) {
      return '0' + Character.digit(codePoint, 10);
    }
    if (Character.getType(codePoint) == Character.DASH_PUNCTUATION) {
      return '-';
    }
    int index = VARIANTS.indexOf(codePoint);
    return index < 0 ? codePoint : STANDARD_FORMS.charAt(index);
  }
}
