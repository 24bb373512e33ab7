package org.driftpost.core.channel.device;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.testing.SeededRandom;
import org.junit.jupiter.api.Test;

class SendStreamTest {
  private static final long NOW_SECONDS = 1_800_000_000;

  private final SeededRandom random = new SeededRandom(1);

  @Test
  void keysGrowAcrossStreamsAndAClockThatIsSetBack() {
    SendStream first = new SendStream(1, 500, 0);
    SendStream second = SendStream.create(random);

    long firstKey = first.takeOrderKey(0, NOW_SECONDS);
    long secondKey = second.takeOrderKey(firstKey, NOW_SECONDS);
    long thirdKey = second.takeOrderKey(0, NOW_SECONDS - 3600);

    assertThat(new long[] {firstKey, secondKey, thirdKey}).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void keysGrowWhenTheLowBitsOfTheSequenceWrap() {
    SendStream stream = new SendStream(1, (1 << 21) - 2, 0);

    long lastKey = stream.takeOrderKey(0, NOW_SECONDS);

    assertThat(stream.takeOrderKey(0, NOW_SECONDS)).isGreaterThan(lastKey);
  }

  @Test
  void restoredStreamFollowsWhatTheLostDiskWroteInTheSameSecond() {
    SendStream lost = new SendStream(1, 500, 0);
    SendStream restored = new SendStream(1, 0, 0);

    restored.restart(random, NOW_SECONDS);

    assertThat(restored.takeOrderKey(0, NOW_SECONDS))
        .isGreaterThan(lost.takeOrderKey(0, NOW_SECONDS));
    assertThat(restored.getId()).isNotEqualTo(lost.getId());
  }
}
