package org.driftpost.replay.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulatorTest {
  /**
   * The fixed seeds need not reach these. Three are exemptions, whose absence weakens no check, and
   * {@code KeyUpdateTest} covers the confirmation of a restore.
   */
  private static final EnumSet<Statistic> RARE_STATISTICS =
      EnumSet.of(
          Statistic.RESTORES_CONFIRMED_BY_THE_CONTACT,
          Statistic.EXEMPT_REPEAT_AFTER_DATA_LOSS_AND_A_CLOCK_SET_BACK,
          Statistic.EXEMPT_DELAYED_A_DAY_AFTER_A_RESTORE,
          Statistic.EXEMPT_NOT_HANDED_OUT_UNDER_A_WRONG_CLOCK);

  private static final Set<Simulator.Kind> ALL_KINDS = EnumSet.allOf(Simulator.Kind.class);
  private static final Map<Simulator.Kind, Simulator.Result> RESULTS =
      new EnumMap<>(Simulator.Kind.class);

  private static Simulator.Result getResult(Simulator.Kind kind) throws InterruptedException {
    if (!RESULTS.containsKey(kind)) {
      long firstSeed = kind == Simulator.Kind.RESTORES ? Simulator.FIRST_RESTORES_SEED : 1;
      int seedCount = kind == Simulator.Kind.RESTORES ? 100 : 800;
      RESULTS.put(
          kind, Simulator.runSeeds(firstSeed, firstSeed + seedCount - 1, Set.of(kind), 2, null));
    }
    return RESULTS.get(kind);
  }

  @ParameterizedTest
  @EnumSource
  void fixedSeedsBreakNoPromise(Simulator.Kind kind) throws InterruptedException {
    assertThat(getResult(kind).failures().entrySet())
        .map(failure -> Simulator.describeFailure(failure.getKey(), failure.getValue()))
        .isEmpty();
  }

  @Test
  void fixedSeedsReachEveryFault() throws InterruptedException {
    Set<Statistic> unreached = EnumSet.complementOf(RARE_STATISTICS);
    for (Simulator.Kind kind : ALL_KINDS) {
      Map<Statistic, Long> statistics = getResult(kind).statistics();
      unreached.removeIf(statistic -> statistics.get(statistic) > 0);
    }
    assertThat(unreached).isEmpty();
  }

  @Test
  void seedDeterminesEveryEvent() throws InterruptedException {
    List<String> firstLog = new ArrayList<>();
    List<String> secondLog = new ArrayList<>();
    Simulator.runSeeds(1, 20, ALL_KINDS, 1, firstLog::add);
    Simulator.runSeeds(1, 20, ALL_KINDS, 1, secondLog::add);
    assertThat(secondLog).isNotEmpty().isEqualTo(firstLog);
  }
}
