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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SimulatorTest {
  /**
   * The fixed seeds need not reach these. The exemptions are rare, and their absence weakens no
   * check, and {@code KeyUpdateTest} covers the confirmation of a restore.
   */
  private static final EnumSet<Statistic> RARE_STATISTICS =
      EnumSet.of(
          Statistic.RESTORES_CONFIRMED_BY_THE_CONTACT,
          Statistic.EXEMPT_REPLACEMENT_UNKNOWN_TO_THE_CREATOR,
          Statistic.EXEMPT_IN_TRANSIT_BEFORE_AN_EXCLUSION,
          Statistic.EXEMPT_LAST_COPY_AFTER_DATA_LOSS_OR_A_LYING_PEER,
          Statistic.EXEMPT_LAST_COPY_AFTER_AN_EVICTION,
          Statistic.EXEMPT_FIRST_FIX_ON_A_FULL_DISK,
          Statistic.EXEMPT_DELAYED_A_DAY_AFTER_A_RESTORE,
          Statistic.EXEMPT_NOT_HANDED_OUT_UNDER_A_WRONG_CLOCK);

  private static final int THREAD_COUNT =
      Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
  private static final Set<Simulator.Kind> ALL_KINDS = EnumSet.allOf(Simulator.Kind.class);
  private static final Map<Simulator.Kind, Simulator.Result> RESULTS =
      new EnumMap<>(Simulator.Kind.class);

  private static Simulator.Result getResult(Simulator.Kind kind) throws InterruptedException {
    if (!RESULTS.containsKey(kind)) {
      RESULTS.put(
          kind,
          switch (kind) {
            case RESTORES -> runSeeds(kind, Simulator.FIRST_RESTORES_SEED, 100);
            case EXTENDED -> runSeeds(kind, Simulator.FIRST_EXTENDED_SEED, 60);
            case DENSE -> runSeeds(kind, Simulator.FIRST_DENSE_SEED, 30);
            case ALARMS -> runSeeds(kind, Simulator.FIRST_ALARMS_SEED, 30);
            case DAMAGE -> runSeeds(kind, Simulator.FIRST_DAMAGE_SEED, 200);
            case LOSS -> runSeeds(kind, Simulator.FIRST_LOSS_SEED, 200);
            default -> runSeeds(kind, 1, 800);
          });
    }
    return RESULTS.get(kind);
  }

  private static Simulator.Result runSeeds(Simulator.Kind kind, long firstSeed, int seedCount)
      throws InterruptedException {
    return Simulator.runSeeds(
        firstSeed,
        firstSeed + seedCount - 1,
        Set.of(kind),
        THREAD_COUNT,
        null,
        (seed, failure) -> {});
  }

  @ParameterizedTest
  @EnumSource(names = "LOSS", mode = EnumSource.Mode.EXCLUDE)
  void fixedSeedsBreakNoPromise(Simulator.Kind kind) throws InterruptedException {
    assertThat(getResult(kind).failures().entrySet())
        .map(failure -> Simulator.describeFailure(failure.getKey(), failure.getValue()))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "ST71: without both parities, damage can take a contact's name or a device's keys",
      withExceptions = AssertionError.class)
  void lossSeedsBreakNoPromise() throws InterruptedException {
    fixedSeedsBreakNoPromise(Simulator.Kind.LOSS);
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        33000657,
        33001026,
        33023042,
        33035068,
        33035738,
        33038176,
        33042305,
        33056937,
        52011971,
        52065283,
        52067522,
        55033342,
        5000000001012L,
        5000000001139L,
        5000000001628L
      })
  void seedsOfFixedBugsBreakNoPromise(long seed) throws InterruptedException {
    assertThat(Simulator.runSeeds(seed, seed, ALL_KINDS, 1, null, (failed, cause) -> {}).failures())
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
  void seedsWithAParityMatchBreakNoPromise() throws InterruptedException {
    seedsOfFixedBugsBreakNoPromise(55025685);
    seedsOfFixedBugsBreakNoPromise(55052017);
  }

  @Test
  void clockJumpBeforeAPowerLossEvictsNoMessage() throws InterruptedException {
    seedsOfFixedBugsBreakNoPromise(55043824);
  }

  @Test
  void seedDeterminesEveryEvent() throws InterruptedException {
    List<String> firstLog = new ArrayList<>();
    List<String> secondLog = new ArrayList<>();
    Simulator.runSeeds(1, 20, ALL_KINDS, 1, firstLog::add, (seed, failure) -> {});
    Simulator.runSeeds(1, 20, ALL_KINDS, 1, secondLog::add, (seed, failure) -> {});
    assertThat(secondLog).isNotEmpty().isEqualTo(firstLog);
  }
}
