package org.driftpost.core.text;

import static org.driftpost.core.text.TextTable.ABSENT;
import static org.driftpost.core.text.TextTable.MAX_ORDER;
import static org.driftpost.core.text.TextTable.ROOT;

import java.util.Arrays;

/**
 * Predicts each byte of one text, from its earlier bytes and from a table. It uses only integers,
 * and the same code for both directions, so that every device predicts alike.
 */
final class TextModel {
  static final int SYMBOL_COUNT = 256;

  /** The symbol that precedes a text. */
  static final int START_SYMBOL = ' ';

  private static final int TOTAL_FREQUENCY = 1 << 28;

  /**
   * For each order, how many occurrences of a context in the text itself weigh as much as all that
   * follows them in the prediction. See journal/text-compression.md.
   */
  private static final int[] ESCAPE_COUNTS = {2000, 200, 32, 14, 6};

  /** A longer prefix hardly changes which table is best. */
  private static final int MAX_ESTIMATED_BYTES = 40;

  private final TextTable table;
  private final int[] frequencies = new int[SYMBOL_COUNT];
  private final LetterCase letterCase = new LetterCase();

  /** The table's node for the last n symbols, at index n. */
  private final int[] contexts;

  private final int[] symbols;

  /** For each earlier position, how many symbols before it equal the last ones. */
  private final int[] matchLengths;

  private int position;

  private TextModel(TextTable table, int length) {
    this.table = table;
    symbols = new int[length];
    matchLengths = new int[length];
    contexts = createContexts(table);
  }

  private static int[] createContexts(TextTable table) {
    int[] contexts = new int[MAX_ORDER + 1];
    Arrays.fill(contexts, ABSENT);
    contexts[0] = ROOT;
    contexts[1] = table.findChild(ROOT, START_SYMBOL);
    return contexts;
  }

  /**
   * Returns the probability of the start of {@code text} under the table alone, at a small part of
   * the cost of coding it. It stops once the result is below {@code minProbability}.
   */
  static double estimateProbability(TextTable table, byte[] text, double minProbability) {
    int[] contexts = createContexts(table);
    double product = 1;
    int length = Math.min(text.length, MAX_ESTIMATED_BYTES);
    for (int index = 0; index < length && product >= minProbability; index++) {
      int symbol = LetterCase.toSymbol(text[index]);
      double probability = 1.0 / SYMBOL_COUNT;
      int nextContext = ROOT;
      for (int order = 0; order <= MAX_ORDER; order++) {
        int node = contexts[order];
        contexts[order] = nextContext;
        // A trained table has a sequence only if it has that sequence's suffix.
        nextContext =
            node == ABSENT || nextContext == ABSENT ? ABSENT : table.findChild(node, symbol);
        if (node != ABSENT) {
          int weight = nextContext == ABSENT ? 0 : table.getWeight(nextContext);
          probability =
              (weight + table.getEscapeWeight(node) * probability) / table.getTotalWeight(node);
        }
      }
      product *= probability;
    }
    return product;
  }

  /** Passes {@code text} to an encoder, or fills it from a decoder. */
  static void codeText(TextTable table, RangeCoder coder, byte[] text) {
    TextModel model = new TextModel(table, text.length);
    for (int index = 0; index < text.length; index++) {
      text[index] = model.codeByte(coder, text[index]);
    }
  }

  private byte codeByte(RangeCoder coder, byte value) {
    // Each context, the longest first, takes a part of the total and leaves the rest to the next.
    Arrays.fill(frequencies, 0);
    int base = 1 + addTablePredictions(addRepetitions(TOTAL_FREQUENCY)) / SYMBOL_COUNT;
    int symbol =
        coder.codeSymbol(
            LetterCase.toSymbol(value), base, frequencies, TOTAL_FREQUENCY + SYMBOL_COUNT);
    byte coded = (byte) symbol;
    if (LetterCase.isLower(symbol)) {
      int share = table.getUpperCaseShare(letterCase.getContext());
      int bit =
          coder.codeSymbol(
              LetterCase.isUpper(value) ? 1 : 0, 0, new int[] {257 - share, share}, 257);
      coded = (byte) (symbol - bit * ('a' - 'A'));
    }
    letterCase.append(coded);
    for (int earlier = position; earlier > 0; earlier--) {
      boolean isMatch = symbols[earlier - 1] == symbol;
      matchLengths[earlier] = isMatch ? Math.min(MAX_ORDER, matchLengths[earlier - 1] + 1) : 0;
    }
    symbols[position++] = symbol;
    advanceContexts(symbol);
    return coded;
  }

  private void advanceContexts(int symbol) {
    for (int order = MAX_ORDER; order > 0; order--) {
      int parent = contexts[order - 1];
      contexts[order] = parent == ABSENT ? ABSENT : table.findChild(parent, symbol);
    }
  }

  private int addRepetitions(int total) {
    int[] counts = new int[MAX_ORDER + 1];
    for (int earlier = 0; earlier < position; earlier++) {
      counts[matchLengths[earlier]]++;
    }
    int[] units = new int[MAX_ORDER + 1];
    int remainder = total;
    int count = 0;
    for (int order = MAX_ORDER; order >= 0; order--) {
      count += counts[order];
      units[order] = remainder / (count + ESCAPE_COUNTS[order]);
      remainder -= count * units[order];
    }
    // A match also counts for each shorter context.
    for (int order = 1; order <= MAX_ORDER; order++) {
      units[order] += units[order - 1];
    }
    for (int earlier = 0; earlier < position; earlier++) {
      frequencies[symbols[earlier]] += units[matchLengths[earlier]];
    }
    return remainder;
  }

  private int addTablePredictions(int total) {
    int remainder = total;
    for (int order = MAX_ORDER; order >= 0; order--) {
      int node = contexts[order];
      if (node != ABSENT) {
        long unit = ((long) remainder << Short.SIZE) / table.getTotalWeight(node);
        for (int child = table.getFirstChild(node); child < table.getChildLimit(node); child++) {
          int frequency = (int) ((unit * table.getWeight(child)) >>> Short.SIZE);
          frequencies[table.getSymbol(child)] += frequency;
          remainder -= frequency;
        }
      }
    }
    return remainder;
  }
}
