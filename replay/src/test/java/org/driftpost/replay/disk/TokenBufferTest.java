package org.driftpost.replay.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TokenBufferTest {
  /** Only a large replay has references of more than 23 bits. */
  @Test
  void decodesReferencesOfEveryWidthBetweenLiterals() {
    byte[] literal = new byte[TokenBuffer.MAX_LITERAL_BYTES];
    new Random(1).nextBytes(literal);
    for (int bitCount = 0; bitCount < SharedItems.REFERENCE_BITS; bitCount++) {
      int lowest = 1 << bitCount;
      int length = Math.min(lowest, literal.length);
      TokenBuffer buffer = TokenBuffer.getEmpty();
      buffer.addItem(lowest - 1);
      buffer.addItem(lowest);
      buffer.addLiteral(literal, 0, length);
      buffer.addItem(2 * lowest - 1);

      assertThat(decodeTokens(buffer))
          .containsExactly(
              lowest - 1,
              lowest,
              HexFormat.of().formatHex(Arrays.copyOf(literal, length)),
              2 * lowest - 1);
    }
  }

  private static List<Object> decodeTokens(TokenBuffer buffer) {
    List<Object> tokens = new ArrayList<>();
    ContentSink sink =
        new ContentSink() {
          @Override
          public void putLiteral(byte[] source, int offset, int length) {
            tokens.add(HexFormat.of().formatHex(source, offset, offset + length));
          }

          @Override
          public void putItem(int reference) {
            tokens.add(reference);
          }
        };
    while (buffer.hasNext()) {
      buffer.decodeNext(sink);
    }
    return tokens;
  }
}
