package org.driftpost.daemon.bridge;

import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.MessageText;

/** Cuts a text into messages. The same text always gives the same parts. */
final class TextSplitter {
  private TextSplitter() {}

  /** Cuts between words where possible. Only white space at a cut can be lost. */
  static List<String> splitText(String text, int maxPartCount) {
    List<String> parts = new ArrayList<>();
    for (String rest = text; parts.isEmpty() || !rest.isBlank(); ) {
      if (parts.size() == maxPartCount) {
        throw new ApiError(
            413,
            "text_too_long",
            "the text exceeds %s messages of %s bytes"
                .formatted(maxPartCount, Messenger.MAX_MESSAGE_BYTES));
      }
      rest = fitsMessage(rest) ? rest : rest.stripLeading();
      int length = findPartLength(rest);
      parts.add(rest.substring(0, length));
      rest = rest.substring(length);
    }
    return parts;
  }

  private static int findPartLength(String text) {
    if (fitsMessage(text)) {
      return text.length();
    }
    int maxLength = 0;
    while (fitsMessage(text.substring(0, text.offsetByCodePoints(maxLength, 1)))) {
      maxLength = text.offsetByCodePoints(maxLength, 1);
    }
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
