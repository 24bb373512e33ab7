package org.driftpost.core.extension;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.driftpost.core.network.NetworkFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FountainCodeTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 208, 209, 4000, NetworkFile.MAX_BYTES})
  void fileDecodesFromFewMoreSymbolsThanBlocks(int fileLength) {
    Random random = new Random(fileLength);
    byte[] file = new byte[fileLength];
    random.nextBytes(file);
    BitSet[] blocks = FountainCode.splitBlocks(file);
    FountainCode.Decoder decoder = new FountainCode.Decoder(fileLength);
    byte[] decoded = null;
    for (int i = 0; decoded == null && i < FountainCode.getBlockCount(fileLength) + 20; i++) {
      int seed = random.nextInt();
      decoded = decoder.addSymbol(seed, FountainCode.encodeSymbol(blocks, seed));
    }
    assertThat(decoded).isEqualTo(file);
  }
}
