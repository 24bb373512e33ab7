package org.driftpost.daemon.bridge;

import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.MessageText;

/** Cuts a text into messages. The same text always gives the same parts. */
final class TextSplitter {
  private static final Pattern GRAPHEME_CLUSTER = Pattern.compile("\\X");
  private static final Pattern ASCII_PAIR = Pattern.compile("[!-~]{2}");

  private TextSplitter() {}

  /** Cuts between words where possible. Only white space at a cut can be lost. */
  static List<String> splitText(String text, int maxPartCount) {
    List<String> parts = new ArrayList<>();
    for (String rest = text; parts.isEmpty() || !MessageText.isBlank(rest); ) {
      if (parts.size() == maxPartCount) {
        throw new ApiError(
            413,
            "text_too_long",
            "the text exceeds %s messages of %s bytes"
                .formatted(maxPartCount, Messenger.MAX_MESSAGE_BYTES));
      }
      rest = fitsMessage(rest) ? rest : stripLeadingBlanks(rest);
      int length = findPartLength(rest);
      parts.add(rest.substring(0, length));
      rest = rest.substring(length);
    }
    return parts;
  }

  private static String stripLeadingBlanks(String text) {
    int start = 0;
    while (start < text.length() && MessageText.isBlank(text.substring(start, start + 1))) {
      start++;
    }
    return text.substring(start);
  }

  private static int findPartLength(String text) {
    if (fitsMessage(text)) {
      return text.length();
    }
    int maxLength = 0;
    while (fitsMessage(text.substring(0, text.offsetByCodePoints(maxLength, 1)))) {
      maxLength = text.offsetByCodePoints(maxLength, 1);
    }
    int wordStart = maxLength;
    int wordEnd = maxLength;
    while (wordStart > 0 && !Character.isWhitespace(text.charAt(wordStart - 1))) {
      wordStart--;
    }
    while (wordEnd < text.length() && !Character.isWhitespace(text.charAt(wordEnd))) {
      wordEnd++;
    }
    if (wordStart == 0 && wordEnd == maxLength) {
      return maxLength;
    }
    return wordStart > 0 && fitsMessage(text.substring(wordStart, wordEnd))
        ? wordStart
        : findCutInLongWord(text, maxLength);
  }

  /**
   * For a script without spaces. Prefers a line break outside a run of ASCII, such as a dose, and
   * then the end of a grapheme cluster.
   */
  private static int findCutInLongWord(String text, int maxLength) {
    BreakIterator lineBreaks = BreakIterator.getLineInstance(Locale.ROOT);
    lineBreaks.setText(text);
    int clusterEnd = maxLength;
    int lineEnd = 0;
    for (Matcher cluster = GRAPHEME_CLUSTER.matcher(text);
        cluster.find() && cluster.end() <= maxLength; ) {
      clusterEnd = cluster.end();
      if (lineBreaks.isBoundary(clusterEnd)
          && !ASCII_PAIR.matcher(text).region(clusterEnd - 1, clusterEnd + 1).matches()) {
        lineEnd = clusterEnd;
      }
    }
    return lineEnd > maxLength / 2 ? lineEnd : clusterEnd > maxLength / 2 ? clusterEnd : maxLength;
  }

  private static boolean fitsMessage(String text) {
    return MessageText.encode(text).length <= Messenger.MAX_MESSAGE_BYTES;
  }
}
