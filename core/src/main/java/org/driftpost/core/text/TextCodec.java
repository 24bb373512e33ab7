package org.driftpost.core.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a packet's body as its length and its bytes, or compressed if that is shorter, and reads
 * both forms. See docs/protocol/text.md. Immutable, and shared between nodes.
 */
public final class TextCodec {
  /** A first byte above this is no length, and selects a table. */
  public static final int MAX_PLAIN_BYTES = 230;

  public static final TextCodec BUILT_IN = new TextCodec(List.of());

  private static final int FIRST_BUILT_IN_SELECTOR = MAX_PLAIN_BYTES + 1;
  private static final int FIRST_FILE_SELECTOR = 254;
  private static final int ID_SELECTOR = 255;
  private static final byte SCSU_MARKER = (byte) 0xff;

  /** An estimate is rough, so the second table is also tried if it is within 12 bits. */
  private static final double RUNNER_UP_RATIO = 0x1p-12;

  private record Candidate(byte[] selector, TextTable table) {}

  private final List<NetworkTable> networkTables;

  /** {@code networkTables} are in the order of their addition. */
  public TextCodec(List<NetworkTable> networkTables) {
    this.networkTables = List.copyOf(networkTables);
  }

  public List<NetworkTable> getNetworkTables() {
    return networkTables;
  }

  /** Returns the ID by which a node tells others that it has these tables, or else NO_ID. */
  public int getStatedId() {
    for (int index = networkTables.size() - 1; index >= 0; index--) {
      NetworkTable table = networkTables.get(index);
      if (!table.isInFirstFile() && table.findTable() != null) {
        return table.getId();
      }
    }
    return NetworkTable.NO_ID;
  }

  public static byte[] encodePlain(byte[] text) {
    assert text.length <= MAX_PLAIN_BYTES : "text has " + text.length + " bytes";
    return org.bouncycastle.util.Arrays.prepend(text, (byte) text.length);
  }

  /**
   * Returns a short form of {@code text} that a recipient can read whose {@link #getStatedId} is
   * {@code recipientId}. It is never longer than {@link #encodePlain}.
   */
  public byte[] encode(byte[] text, int recipientId) {
    if (!isText(text)) {
      return encodePlain(text);
    }
    Candidate[] best = new Candidate[2];
    double[] probabilities = new double[2];
    for (Candidate candidate : listCandidates(text, recipientId)) {
      double minProbability = Math.max(probabilities[1], probabilities[0] * RUNNER_UP_RATIO);
      double probability = TextModel.estimateProbability(candidate.table, text, minProbability);
      if (probability > minProbability) {
        int rank = probability > probabilities[0] ? 0 : 1;
        best[1] = probabilities[0] > probability * RUNNER_UP_RATIO ? best[0] : null;
        probabilities[1] = probabilities[0];
        best[rank] = candidate;
        probabilities[rank] = probability;
      }
    }
    byte[] shortest = encodePlain(text);
    for (Candidate candidate : best) {
      byte[] compressed = candidate == null ? shortest : compress(text, candidate);
      shortest = compressed.length < shortest.length ? compressed : shortest;
    }
    return shortest;
  }

  /** No table predicts bytes that are neither UTF-8 nor the app's SCSU, so none is tried. */
  private static boolean isText(byte[] bytes) {
    return (bytes.length > 0 && bytes[0] == SCSU_MARKER)
        || Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes);
  }

  private List<Candidate> listCandidates(byte[] text, int recipientId) {
    List<Candidate> candidates = new ArrayList<>();
    boolean isKnown = false;
    for (int index = networkTables.size() - 1; index >= 0; index--) {
      NetworkTable entry = networkTables.get(index);
      isKnown |= entry.getId() == recipientId || entry.isInFirstFile();
      TextTable table = isKnown ? entry.findTable() : null;
      if (table != null) {
        byte[] selector =
            entry.isInFirstFile()
                ? new byte[] {(byte) FIRST_FILE_SELECTOR}
                : ByteBuffer.allocate(Integer.BYTES)
                    .putInt(ID_SELECTOR << 24 | entry.getId())
                    .array();
        candidates.add(new Candidate(selector, table));
      }
    }
    int builtInCount = BuiltInTables.countApplicable(text);
    for (int number = 0; number < builtInCount; number++) {
      byte[] selector = {(byte) (FIRST_BUILT_IN_SELECTOR + number)};
      candidates.add(new Candidate(selector, BuiltInTables.getTable(number)));
    }
    return candidates;
  }

  private static byte[] compress(byte[] text, Candidate candidate) {
    RangeCoder.Encoder encoder = new RangeCoder.Encoder();
    TextModel.codeText(candidate.table, encoder, text.clone());
    return org.bouncycastle.util.Arrays.concatenate(
        candidate.selector, new byte[] {(byte) text.length}, encoder.finishCode());
  }

  /**
   * Reads either form. Throws {@link BufferUnderflowException} if it is malformed, or if this codec
   * lacks its table.
   */
  public byte[] decode(ByteBuffer input) {
    int selector = input.get() & 0xff;
    if (selector <= MAX_PLAIN_BYTES) {
      byte[] text = new byte[selector];
      input.get(text);
      return text;
    }
    TextTable table = readTable(selector, input);
    if (table == null) {
      throw new BufferUnderflowException();
    }
    byte[] text = new byte[input.get() & 0xff];
    RangeCoder.Decoder decoder = new RangeCoder.Decoder(input);
    TextModel.codeText(table, decoder, text);
    decoder.finishCode();
    return text;
  }

  private @Nullable TextTable readTable(int selector, ByteBuffer input) {
    if (selector < FIRST_FILE_SELECTOR) {
      int number = selector - FIRST_BUILT_IN_SELECTOR;
      return number < BuiltInTables.NAMES.size() ? BuiltInTables.getTable(number) : null;
    }
    boolean hasId = selector == ID_SELECTOR;
    int id = hasId ? (input.get() & 0xff) << Short.SIZE | input.getChar() : NetworkTable.NO_ID;
    for (NetworkTable entry : networkTables) {
      if (hasId ? entry.getId() == id : entry.isInFirstFile()) {
        return entry.findTable();
      }
    }
    return null;
  }
}
