package org.driftpost.operator.plan;

import java.util.Locale;
import java.util.OptionalDouble;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses decimal degrees, or degrees, minutes and seconds, with a sign or a hemisphere letter. */
enum Axis {
  LATITUDE(90, "N", "S"),
  LONGITUDE(180, "E", "W");

  /** No coordinate has thousands, so a comma is always the decimal separator. */
  private static final String NUMBER = "((?:\\d+(?:[.,]\\d*)?|[.,]\\d+)(?:E[-+]\\d{1,2})?)";

  private static final Pattern DEGREES =
      Pattern.compile(
          "([-+\u2212\u2013NSEW]?) ?"
              + NUMBER
              + "(?:[ °º]+"
              + NUMBER
              + "(?:[ '\u2019\u2032]+"
              + NUMBER
              + ")?)?[ °º'\"\u2019\u201d\u2032\u2033]*([NSEW]?)");
  private static final Pattern DIGIT = Pattern.compile("\\p{Nd}");
  private static final int MAX_TEXT_LENGTH = 60;

  private final int maxDegrees;
  private final String positiveLetter;
  private final String negativeLetter;

  Axis(int maxDegrees, String positiveLetter, String negativeLetter) {
    this.maxDegrees = maxDegrees;
    this.positiveLetter = positiveLetter;
    this.negativeLetter = negativeLetter;
  }

  /** Returns the signed degrees, or nothing if {@code text} is malformed or out of range. */
  OptionalDouble parseDegrees(String text) {
    Matcher matcher = DEGREES.matcher(normalizeText(text));
    if (text.length() > MAX_TEXT_LENGTH || !matcher.matches()) {
      return OptionalDouble.empty();
    }
    double minutes = parseNumber(matcher.group(3));
    double seconds = parseNumber(matcher.group(4));
    double wholeDegrees = parseNumber(matcher.group(2));
    double degrees = wholeDegrees + minutes / 60 + seconds / 3600;
    // Only the last part may have a fraction: "27.5 30" is two numbers and not one coordinate.
    boolean hasInnerFraction =
        (matcher.group(3) != null && wholeDegrees % 1 != 0)
            || (matcher.group(4) != null && minutes % 1 != 0);
    if (minutes >= 60 || seconds >= 60 || degrees > maxDegrees || hasInnerFraction) {
      return OptionalDouble.empty();
    }
    String sign = matcher.group(1) + matcher.group(5);
    if (sign.isEmpty() || sign.equals("+") || sign.equals(positiveLetter)) {
      return OptionalDouble.of(degrees);
    }
    return sign.matches("[-\u2212\u2013" + negativeLetter + "]")
        ? OptionalDouble.of(-degrees)
        : OptionalDouble.empty();
  }

  /** Returns {@code text} in upper case, with plain spaces and the ASCII form of any digit. */
  private static String normalizeText(String text) {
    String upperCase = text.toUpperCase(Locale.ROOT).replace('\u00a0', ' ').strip();
    return DIGIT
        .matcher(upperCase)
        .replaceAll(digit -> "" + Character.digit(digit.group().codePointAt(0), 10));
  }

  String describeFormat() {
    return String.format(
        "degrees from -%1$s to %1$s, such as -27.7 or 27°42'%2$s", maxDegrees, negativeLetter);
  }

  private static double parseNumber(@Nullable String text) {
    return text == null ? 0 : Double.parseDouble(text.replace(',', '.'));
  }
}
