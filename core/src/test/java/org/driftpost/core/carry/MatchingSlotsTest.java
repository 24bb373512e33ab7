package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MatchingSlotsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final CopyIndex index = new CopyIndex(1, /* holdsVaccines= */ false);
  private int testCount;
  private final MatchingSlots matching =
      new MatchingSlots(
          index,
          slot -> {
            testCount++;
            return isPending(slot);
          });

  private boolean isPending(int slot) {
    return index.getZone(slot) == 0 && !index.isAcknowledged(slot);
  }

  private void addCopy(int zone) {
    index.add(random.nextLong(), 0, 0, zone, 100, 0);
  }

  @Test
  void equalsAFullScanAfterRandomChanges() {
    for (int round = 0; round < 400; round++) {
      // Some rounds remove more copies than the index remembers.
      for (int count = random.nextInt(round % 10 == 0 ? 2000 : 20); count > 0; count--) {
        int operation = index.getSize() == 0 ? 0 : random.nextInt(8);
        if (operation < 4) {
          addCopy(random.nextInt(3));
        } else if (operation < 7) {
          index.remove(random.nextInt(index.getSize()));
        } else {
          index.setAcknowledged(random.nextInt(index.getSize()), true);
        }
      }
      if (round % 150 == 149) {
        index.clear();
        addCopy(0);
      }

      assertThat(matching.findSlots().toArray())
          .isEqualTo(IntStream.range(0, index.getSize()).filter(this::isPending).toArray());
    }
  }

  @Test
  void laterSearchTestsOnlyWhatHasChanged() {
    IntStream.range(0, 10_000).forEach(unused -> addCopy(1));
    matching.findSlots();
    testCount = 0;

    addCopy(0);
    index.remove(17);

    assertThat(matching.findSlots().toArray()).containsExactly(17);
    assertThat(testCount).isLessThan(5);
  }
}
