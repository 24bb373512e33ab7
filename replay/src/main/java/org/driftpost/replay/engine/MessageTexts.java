package org.driftpost.replay.engine;

import java.util.List;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.host.api.MessageText;

/** Creates the text of a scenario's message, which states only its size. */
final class MessageTexts {
  private MessageTexts() {}

  /**
   * Returns random bytes if there are no {@code lines}. Otherwise it joins random lines, and cuts
   * them where the app's encoding reaches {@code sizeBytes}; spaces fill what a letter cannot.
   */
  static byte[] createText(List<String> lines, int sizeBytes, RandomSource random) {
    if (lines.isEmpty()) {
      return random.nextBytes(sizeBytes);
    }
    StringBuilder joined = new StringBuilder();
    while (joined.codePointCount(0, joined.length()) < sizeBytes) {
      lines
          .get(random.nextInt(lines.size()))
          .codePoints()
          .limit(sizeBytes)
          .forEach(joined::appendCodePoint);
      joined.append(' ');
    }
    int count = sizeBytes;
    byte[] text = encodePrefix(joined, count);
    while (text.length > sizeBytes) {
      // No letter adds more than 4 bytes.
      count -= Math.max(1, (text.length - sizeBytes) / 4);
      text = encodePrefix(joined, count);
    }
    String padded = MessageText.decode(text) + " ".repeat(sizeBytes - text.length);
    byte[] encoded = text.length == sizeBytes ? text : MessageText.encode(padded);
    return encoded.length == sizeBytes ? encoded : text;
  }

  private static byte[] encodePrefix(StringBuilder text, int codePointCount) {
    return MessageText.encode(text.substring(0, text.offsetByCodePoints(0, codePointCount)));
  }
}
