package org.driftpost.daemon.bridge;

import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.MessageText;

/** Cuts a text into messages. The same text always gives the same parts. */
final class TextSplitter {
  private static final Pattern GRAPHEME_CLUSTER = Pattern.compile("\\X");
  private static final Pattern ASCII_PAIR = Pattern.compile("[!-~]{2}");

  /** Each takes a text and the longest prefix that fits. A later one tends to need fewer parts. */
  private static final List<ToIntBiFunction<String, Integer>> CUT_FINDERS =
      List.of(
          TextSplitter::findCutBetweenWords,
          TextSplitter::findCutInLongWord,
          TextSplitter::findCutAtLineBreak);

  private TextSplitter() {}

  /** Cuts between words where possible. Only white space at a cut can be lost. */
  static List<String> splitText(String text, int maxPartCount) {
    for (ToIntBiFunction<String, Integer> cutFinder : CUT_FINDERS) {
      List<String> parts = trySplitText(text, maxPartCount, cutFinder, MessageText::isBlank);
      if (!parts.isEmpty()) {
        return parts;
      }
    }
    throw new ApiError(
        413,
        "text_too_long",
        "the text exceeds %s messages of %s bytes"
            .formatted(maxPartCount, Messenger.MAX_MESSAGE_BYTES));
  }

  /** Returns the parts that release 0.5.0 has stored for {@code text}, or none if it refused it. */
  static List<String> splitAtLineBreaks(String text, int maxPartCount) {
    return trySplitText(text, maxPartCount, TextSplitter::findCutAtLineBreak, String::isBlank);
  }

  /** Returns no parts if {@code text} needs more than {@code maxPartCount}. */
  private static List<String> trySplitText(
      String text,
      int maxPartCount,
      ToIntBiFunction<String, Integer> cutFinder,
      Predicate<String> isBlank) {
    List<String> parts = new ArrayList<>();
    for (String rest = text; parts.isEmpty() || !isBlank.test(rest); ) {
      if (parts.size() == maxPartCount) {
        return List.of();
      }
      rest = fitsMessage(rest) ? rest : stripLeadingBlanks(rest, isBlank);
      int length =
          fitsMessage(rest) ? rest.length() : cutFinder.applyAsInt(rest, findMaxLength(rest));
      parts.add(rest.substring(0, length));
      rest = rest.substring(length);
    }
    return parts;
  }

  private static String stripLeadingBlanks(String text, Predicate<String> isBlank) {
    int start = 0;
    while (start < text.length() && isBlank.test(text.substring(start, start + 1))) {
      start++;
    }
    return text.substring(start);
  }

  private static int findMaxLength(String text) {
    int maxLength = 0;
    while (fitsMessage(text.substring(0, text.offsetByCodePoints(maxLength, 1)))) {
      maxLength = text.offsetByCodePoints(maxLength, 1);
    }
    return maxLength;
  }

  private static int findCutBetweenWords(String text, int maxLength) {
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

  /** May cut inside a token. It identifies stored parts, so it must not change. */
  private static int findCutAtLineBreak(String text, int maxLength) {
    for (BreakIterator boundaries :
        List.of(
            BreakIterator.getLineInstance(Locale.ROOT),
            BreakIterator.getCharacterInstance(Locale.ROOT))) {
      boundaries.setText(text);
      int length = boundaries.isBoundary(maxLength) ? maxLength : boundaries.preceding(maxLength);
      if (length > maxLength / 2) {
        return length;
      }
    }
    return maxLength;
  }

  private static boolean fitsMessage(String text) {
    return MessageText.encode(text).length <= Messenger.MAX_MESSAGE_BYTES;
  }
}
