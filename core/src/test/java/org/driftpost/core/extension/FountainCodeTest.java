package org.driftpost.core.extension;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.driftpost.core.network.NetworkFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FountainCodeTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 208, 209, 4000, 1024 * 208, 1024 * 208 + 1, NetworkFile.MAX_BYTES})
  void fileDecodesFromFewMoreSymbolsThanBlocks(int fileLength) {
    Random random = new Random(fileLength);
    byte[] file = new byte[fileLength];
    random.nextBytes(file);
    BitSet[] blocks = FountainCode.splitBlocks(file);
    FountainCode.Decoder decoder = new FountainCode.Decoder(fileLength);
    int symbolCount = FountainCode.getSymbolCount(fileLength);
    assertThat(symbolCount).isLessThanOrEqualTo(blocks.length + Math.max(20, blocks.length / 60));
    byte[] decoded = null;
    for (int i = 0; decoded == null && i < symbolCount; i++) {
      int seed = FountainCode.createSeed(random.nextInt(), blocks.length, i);
      decoded = decoder.addSymbol(seed, FountainCode.encodeSymbol(blocks, seed));
    }
    assertThat(decoded).isEqualTo(file);
  }
}
