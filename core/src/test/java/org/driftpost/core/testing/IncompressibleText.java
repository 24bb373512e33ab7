package org.driftpost.core.testing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Random;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.text.TextCodec;

/** Texts that take their whole length in a packet, for tests of sizes and limits. */
public final class IncompressibleText {
  private IncompressibleText() {}

  /** Returns the same printable ASCII for the same {@code length}. */
  public static String createString(int length) {
    return new String(createBytes(length), US_ASCII);
  }

  public static byte[] createBytes(int length) {
    Random random = new Random(length);
    byte[] text = new byte[length];
    for (int index = 0; index < length; index++) {
      text[index] = (byte) ('!' + random.nextInt('~' - '!'));
    }
    if (TextCodec.BUILT_IN.encode(text, NetworkTable.NO_ID).length <= length) {
      throw new AssertionError("the text of length " + length + " is compressible");
    }
    return text;
  }
}
