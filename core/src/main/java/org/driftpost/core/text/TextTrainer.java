package org.driftpost.core.text;

import static org.driftpost.core.text.TextTable.MAX_ORDER;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@link TextTable} from sample texts, by interpolated Kneser-Ney smoothing. Every
 * device gets the table, so it has no sequence of over two symbols that only one text holds.
 */
public final class TextTrainer {
  private static final int MIN_TEXT_COUNT = 2;
  private static final int MAX_UNIQUE_LENGTH = 2;

  /** What a count of 1, 2, and more yields to the shorter context. */
  private static final double[] DISCOUNTS = {0.8, 1.15, 1.4};

  private static final double BASE_ESCAPE_COUNT = 0.3;

  /** One sequence of symbols. */
  private static final class Node {
    final byte symbol;
    final int length;

    /** The sequence without its first symbol. */
    final @Nullable Node suffix;

    /** In the order of signed bytes, as a table has them. */
    final Map<Byte, Node> children = new TreeMap<>();

    int occurrenceCount;
    int textCount;
    int lastTextIndex = -1;

    /** The occurrences that a longer sequence of the table predicts. */
    int coveredCount;

    Node(byte symbol, @Nullable Node suffix) {
      this.symbol = symbol;
      this.suffix = suffix;
      length = suffix == null ? 0 : suffix.length + 1;
    }

    boolean isKept(int minTextCount) {
      return textCount >= (length <= MAX_UNIQUE_LENGTH ? minTextCount - 1 : minTextCount);
    }
  }

  private final Node root = new Node((byte) 0, null);
  private final int[] letterCounts = new int[LetterCase.CONTEXT_COUNT];
  private final int[] capitalCounts = new int[LetterCase.CONTEXT_COUNT];

  private TextTrainer() {}

  /** Returns the encoded table of the most common sequences, at most {@code maxNodeCount}. */
  public static byte[] trainTable(List<byte[]> texts, int maxNodeCount) {
    TextTrainer trainer = new TextTrainer();
    for (int index = 0; index < texts.size(); index++) {
      trainer.countText(texts.get(index), index);
    }
    int minTextCount = MIN_TEXT_COUNT;
    while (trainer.listKeptNodes(minTextCount).size() > maxNodeCount) {
      minTextCount += 1 + minTextCount / 16;
    }
    return trainer.encodeTable(minTextCount);
  }

  private void countText(byte[] text, int textIndex) {
    LetterCase letterCase = new LetterCase();
    List<Node> contexts = countSymbol(List.of(root), TextModel.START_SYMBOL, textIndex);
    for (byte value : text) {
      int symbol = LetterCase.toSymbol(value);
      letterCounts[letterCase.getContext()] += LetterCase.isLower(symbol) ? 1 : 0;
      capitalCounts[letterCase.getContext()] += LetterCase.isUpper(value) ? 1 : 0;
      letterCase.append(value);
      contexts = countSymbol(contexts, symbol, textIndex);
    }
  }

  /** Returns the contexts of the next symbol, the shortest first. */
  private List<Node> countSymbol(List<Node> contexts, int symbol, int textIndex) {
    List<Node> next = new ArrayList<>(List.of(root));
    for (Node context : contexts) {
      Node suffix = next.get(next.size() - 1);
      Node node = context.children.computeIfAbsent((byte) symbol, key -> new Node(key, suffix));
      node.occurrenceCount++;
      node.textCount += node.lastTextIndex == textIndex ? 0 : 1;
      node.lastTextIndex = textIndex;
      next.add(node);
    }
    return next.subList(0, Math.min(next.size(), MAX_ORDER + 1));
  }

  /** Returns them in breadth-first order. */
  private List<Node> listKeptNodes(int minTextCount) {
    List<Node> nodes = new ArrayList<>(List.of(root));
    for (int index = 0; index < nodes.size(); index++) {
      for (Node child : nodes.get(index).children.values()) {
        if (child.isKept(minTextCount)) {
          nodes.add(child);
        }
      }
    }
    return nodes;
  }

  private byte[] encodeTable(int minTextCount) {
    List<Node> nodes = listKeptNodes(minTextCount);
    for (Node node : nodes) {
      if (node.suffix != null) {
        node.suffix.coveredCount += node.occurrenceCount - 1;
      }
    }
    byte[] childCounts = new byte[nodes.size()];
    byte[] symbols = new byte[nodes.size()];
    byte[] weights = new byte[nodes.size()];
    byte[] escapes = new byte[nodes.size()];
    int childIndex = 1;
    for (int index = 0; index < nodes.size(); index++) {
      Collection<Node> children = nodes.get(index).children.values();
      double escape = BASE_ESCAPE_COUNT;
      double largest = 0;
      for (Node child : children) {
        double weight = child.isKept(minTextCount) ? computeWeight(child) : 0;
        escape += child.occurrenceCount - child.coveredCount - weight;
        largest = Math.max(largest, weight);
      }
      // Small counts keep their scale, so that equal ones have equal codes and deflate well.
      double scale = Math.min(16, 256 * 256 / Math.max(largest, escape));
      escapes[index] = largest == 0 ? 0 : encodeWeight(escape * scale);
      for (Node child : children) {
        if (child.isKept(minTextCount)) {
          childCounts[index]++;
          symbols[childIndex] = child.symbol;
          weights[childIndex++] = encodeWeight(computeWeight(child) * scale);
        }
      }
    }
    return TextTable.encode(computeUpperCaseShares(), childCounts, symbols, weights, escapes);
  }

  private static double computeWeight(Node node) {
    int count = node.occurrenceCount - node.coveredCount;
    return count - DISCOUNTS[Math.min(count, DISCOUNTS.length) - 1];
  }

  private static byte encodeWeight(double weight) {
    return (byte) (Math.max(1, Math.round(Math.sqrt(weight))) - 1);
  }

  private byte[] computeUpperCaseShares() {
    byte[] shares = new byte[LetterCase.CONTEXT_COUNT];
    for (int context = 0; context < shares.length; context++) {
      shares[context] = (byte) (256 * (capitalCounts[context] + 0.5) / (letterCounts[context] + 1));
    }
    return shares;
  }
}
