package org.driftpost.replay.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatorTest {
  /**
   * Seeds 1 to 3,000 reach none of these. Two are exemptions, whose absence weakens no check, and
   * {@code KeyUpdateTest} covers the confirmation of a restore.
   */
  private static final EnumSet<Statistic> RARE_STATISTICS =
      EnumSet.of(
          Statistic.RESTORES_CONFIRMED_BY_THE_CONTACT,
          Statistic.EXEMPT_REPEAT_AFTER_DATA_LOSS_AND_A_CLOCK_SET_BACK,
          Statistic.EXEMPT_NOT_HANDED_OUT_UNDER_A_WRONG_CLOCK);

  @Test
  void fixedSeedsReachEveryFaultAndBreakNoPromise() throws InterruptedException {
    Simulator.Result result = Simulator.runSeeds(1, 600, 2, null);
    List<String> failures = new ArrayList<>();
    result
        .failures()
        .forEach((seed, cause) -> failures.add(Simulator.describeFailure(seed, cause)));
    assertThat(failures).isEmpty();
    for (Statistic statistic : EnumSet.complementOf(RARE_STATISTICS)) {
      assertThat(result.statistics().get(statistic)).as(statistic.name()).isPositive();
    }
  }

  @Test
  void seedDeterminesEveryEvent() throws InterruptedException {
    List<String> firstLog = new ArrayList<>();
    List<String> secondLog = new ArrayList<>();
    Simulator.runSeeds(1, 20, 1, firstLog::add);
    Simulator.runSeeds(1, 20, 1, secondLog::add);
    assertThat(secondLog).isNotEmpty().isEqualTo(firstLog);
  }
}
