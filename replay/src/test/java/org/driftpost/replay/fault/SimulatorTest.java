package org.driftpost.replay.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatorTest {
  @Test
  void fixedSeedsReachEveryFaultAndBreakNoPromise() throws InterruptedException {
    Simulator.Result result = Simulator.runSeeds(1, 600, 2, null);
    List<String> failures = new ArrayList<>();
    result
        .failures()
        .forEach((seed, cause) -> failures.add(Simulator.describeFailure(seed, cause)));
    assertThat(failures).isEmpty();
    assertThat(result.statistics())
        .allSatisfy((statistic, count) -> assertThat(count).as(statistic.name()).isPositive());
  }

  @Test
  void clockIsCorrectableAfterDamageAndABootAtTheEpoch() throws InterruptedException {
    assertThat(Simulator.runSeeds(429_325, 429_325, 1, null).failures()).isEmpty();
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
