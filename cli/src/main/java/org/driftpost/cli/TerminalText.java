package org.driftpost.cli;

import java.util.Locale;

/** Keeps users' text from acting as terminal commands, or from forging further lines. */
public final class TerminalText {
  private TerminalText() {}

  /** Replaces control characters, line breaks and bidirectional overrides by visible escapes. */
  public static String escape(String text) {
    StringBuilder result = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      if (character == '\n') {
        result.append("\\n");
      } else if (isControl(character)) {
        result.append(String.format(Locale.ROOT, "\\u%04x", (int) character));
      } else {
        result.append(character);
      }
    }
    return result.toString();
  }

  private static boolean isControl(char character) {
    return Character.isISOControl(character)
        || (character >= 0x2028 && character <= 0x202e)
        || (character >= 0x2066 && character <= 0x2069);
  }
}
