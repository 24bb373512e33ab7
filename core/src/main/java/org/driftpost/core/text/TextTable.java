package org.driftpost.core.text;

import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.driftpost.core.model.MalformedDataException;

/**
 * How often each sequence of up to five symbols occurs in a language, as a trie in breadth-first
 * order. Immutable, and shared between nodes. See docs/protocol/text.md.
 */
public final class TextTable {
  /** The longest context, in symbols. */
  static final int MAX_ORDER = 4;

  static final int ROOT = 0;
  static final int ABSENT = -1;
  static final int MAX_NODE_COUNT = 0xffff;

  /** The limit of an encoded table. */
  public static final int MAX_BYTES = 128 * 1024;

  private static final byte VERSION = 1;
  private static final int CASE_OFFSET = 1;
  private static final int HEADER_BYTES = CASE_OFFSET + LetterCase.CONTEXT_COUNT;

  // The columns, each with one byte for each node.
  private static final int CHILD_COUNTS = 0;
  private static final int SYMBOLS = 1;
  private static final int WEIGHTS = 2;
  private static final int ESCAPES = 3;
  private static final int COLUMN_COUNT = 4;

  private final byte[] content;
  private final int nodeCount;

  /** One entry more than there are nodes, so that the next entry ends a node's children. */
  private final char[] firstChildren;

  /** Filled on first use. Racing threads store equal values. */
  private final int[] totalWeights;

  private TextTable(byte[] content) {
    this.content = content;
    nodeCount = (content.length - HEADER_BYTES) / COLUMN_COUNT;
    if (nodeCount < 1 || content.length != getOffset(COLUMN_COUNT, 0) || content[0] != VERSION) {
      throw createError("its length or version is unsupported");
    }
    totalWeights = new int[nodeCount];
    firstChildren = new char[nodeCount + 1];
    int firstChild = ROOT + 1;
    for (int node = 0; node < nodeCount; node++) {
      firstChildren[node] = (char) firstChild;
      firstChild += getValue(CHILD_COUNTS, node);
    }
    firstChildren[nodeCount] = (char) firstChild;
    if (firstChild != nodeCount) {
      throw createError("it has " + nodeCount + " nodes, but names " + firstChild);
    }
    for (int node = 0; node < nodeCount; node++) {
      int limit = getOffset(SYMBOLS, firstChildren[node + 1]);
      for (int index = getOffset(SYMBOLS, firstChildren[node]) + 1; index < limit; index++) {
        if (content[index - 1] >= content[index]) {
          throw createError("the children of node " + node + " do not ascend");
        }
      }
    }
  }

  /** Throws {@link MalformedDataException} for a table that is damaged or too large. */
  public static TextTable decode(byte[] encoded) {
    if (encoded.length > MAX_BYTES) {
      throw createError("it has " + encoded.length + " bytes; the limit is " + MAX_BYTES);
    }
    byte[] content = new byte[HEADER_BYTES + COLUMN_COUNT * MAX_NODE_COUNT + 1];
    Inflater inflater = new Inflater();
    try {
      inflater.setInput(encoded);
      int length = inflater.inflate(content);
      if (!inflater.finished() || inflater.getRemaining() > 0) {
        throw createError("it is truncated, or has over " + MAX_NODE_COUNT + " nodes");
      }
      return new TextTable(Arrays.copyOf(content, length));
    } catch (DataFormatException e) {
      throw createError(String.valueOf(e.getMessage()));
    } finally {
      inflater.end();
    }
  }

  private static MalformedDataException createError(String problem) {
    return new MalformedDataException("the text table is malformed: " + problem);
  }

  static byte[] encode(
      byte[] upperCaseShares, byte[] childCounts, byte[] symbols, byte[] weights, byte[] escapes) {
    byte[][] parts = {{VERSION}, upperCaseShares, childCounts, symbols, weights, escapes};
    Deflater deflater = new Deflater(Deflater.BEST_COMPRESSION);
    deflater.setStrategy(Deflater.FILTERED);
    deflater.setInput(org.bouncycastle.util.Arrays.concatenate(parts));
    deflater.finish();
    byte[] encoded = new byte[MAX_BYTES];
    int length = 0;
    while (!deflater.finished() && length < MAX_BYTES) {
      length += deflater.deflate(encoded, length, MAX_BYTES - length);
    }
    deflater.end();
    return Arrays.copyOf(encoded, length);
  }

  /** Returns how many of 257 letters in a {@link LetterCase} context are capitals: 1 to 256. */
  int getUpperCaseShare(int context) {
    return 1 + (content[CASE_OFFSET + context] & 0xff);
  }

  int getFirstChild(int node) {
    return firstChildren[node];
  }

  int getChildLimit(int node) {
    return firstChildren[node + 1];
  }

  int findChild(int node, int symbol) {
    int offset = getOffset(SYMBOLS, 0);
    int index =
        Arrays.binarySearch(
            content, offset + getFirstChild(node), offset + getChildLimit(node), (byte) symbol);
    return index < 0 ? ABSENT : index - offset;
  }

  int getSymbol(int node) {
    return getValue(SYMBOLS, node);
  }

  /** Returns the weight of the node's symbol after its parent's sequence. */
  int getWeight(int node) {
    return expandWeight(getValue(WEIGHTS, node));
  }

  /** Returns the weight with which the node leaves the prediction to the next shorter context. */
  int getEscapeWeight(int node) {
    return expandWeight(getValue(ESCAPES, node));
  }

  int getTotalWeight(int node) {
    int total = totalWeights[node];
    if (total == 0) {
      total = getEscapeWeight(node);
      for (int child = getFirstChild(node); child < getChildLimit(node); child++) {
        total += getWeight(child);
      }
      totalWeights[node] = total;
    }
    return total;
  }

  /** A square keeps the precision of small weights. No weight is 0, so no table is degenerate. */
  private static int expandWeight(int code) {
    return (code + 1) * (code + 1);
  }

  private int getValue(int column, int node) {
    return content[getOffset(column, node)] & 0xff;
  }

  private int getOffset(int column, int node) {
    return HEADER_BYTES + column * nodeCount + node;
  }
}
