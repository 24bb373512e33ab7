package org.driftpost.core.text;

/**
 * The context in which an ASCII letter's case is coded. Tables count letters in lower case, so that
 * a text in capitals shares their statistics.
 */
final class LetterCase {
  private static final int HISTORY_COUNT = 1 << 3;

  // What precedes a letter.
  private static final int SENTENCE_START = 0;
  private static final int WORD_START = 1;
  private static final int LETTER = 2;

  static final int CONTEXT_COUNT = (LETTER + 1) * HISTORY_COUNT;

  private int predecessor = SENTENCE_START;

  /** A bit for each of the last three letters, which is set for a capital. */
  private int history;

  static boolean isUpper(int value) {
    return value >= 'A' && value <= 'Z';
  }

  static boolean isLower(int value) {
    return value >= 'a' && value <= 'z';
  }

  /** Returns the symbol of a text's byte. */
  static int toSymbol(byte value) {
    return isUpper(value) ? value - 'A' + 'a' : value & 0xff;
  }

  int getContext() {
    return predecessor * HISTORY_COUNT + history;
  }

  void append(byte value) {
    if (isUpper(value) || isLower(value)) {
      history = (2 * history + (isUpper(value) ? 1 : 0)) % HISTORY_COUNT;
      predecessor = LETTER;
    } else if (value == '.' || value == '?' || value == '!') {
      predecessor = SENTENCE_START;
    } else if (predecessor == LETTER) {
      predecessor = WORD_START;
    }
  }
}
