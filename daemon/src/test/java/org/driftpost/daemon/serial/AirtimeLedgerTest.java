package org.driftpost.daemon.serial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AirtimeLedgerTest {
  private static final int LIMIT_MILLIS = 36_000;
  private static final int HOUR_MILLIS = 3_600_000;
  private static final String BOOT_ID = "first-boot";

  private byte[] savedState;

  @Property(tries = 20, seed = "1")
  void noHourExceedsTheLimitDespiteCrashesStopsAndReboots(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    NavigableMap<Long, Integer> airtimes = new TreeMap<>();
    savedState = null;
    AirtimeLedger ledger = openLedger(0);
    String bootId = BOOT_ID;
    long clockOffsetMillis = 0;
    for (long nowMillis = 0; nowMillis < 10L * HOUR_MILLIS; ) {
      int airtimeMillis = random.nextInt(50, 400);
      long monotonicMillis = nowMillis + clockOffsetMillis + random.nextInt(20_000);
      monotonicMillis = ledger.getAvailableMillis(airtimeMillis, monotonicMillis);
      ledger.recordAirtime(airtimeMillis, monotonicMillis);
      nowMillis = monotonicMillis - clockOffsetMillis;
      airtimes.put(nowMillis, airtimeMillis);
      assertThat(sumValues(airtimes.tailMap(nowMillis - HOUR_MILLIS, true)))
          .isLessThanOrEqualTo(LIMIT_MILLIS);
      nowMillis += airtimeMillis;
      if (random.nextInt(100) == 0) {
        if (random.nextBoolean()) {
          ledger.saveExactState(nowMillis + clockOffsetMillis);
          nowMillis += random.nextInt(120_000);
        }
        if (random.nextBoolean()) {
          bootId = "boot-" + nowMillis;
          clockOffsetMillis = random.nextInt(-5 * HOUR_MILLIS, 5 * HOUR_MILLIS);
        }
        ledger = openLedger(bootId, nowMillis + clockOffsetMillis);
      }
    }
    assertThat(sumValues(airtimes)).isGreaterThan(8 * LIMIT_MILLIS);
  }

  @Test
  void restartKeepsTheUsageAndTheWaitOnAnotherClock() throws IOException {
    AirtimeLedger ledger = openLedger(0);
    ledger.recordAirtime(LIMIT_MILLIS, 0);
    ledger.saveExactState(600_000);
    AirtimeLedger restarted = openLedger(-5_000_000);
    assertThat(restarted.getUsedMillis(-5_000_000)).isEqualTo(LIMIT_MILLIS);
    assertThat(restarted.getAvailableMillis(400, -5_000_000)).isEqualTo(-5_000_000 + 52 * 60_000);
  }

  @Test
  void airtimeAgesAfterANormalStopInTheSameBoot() throws IOException {
    saveExhaustedLedger(BOOT_ID);

    assertThat(openLedger(HOUR_MILLIS).getAvailableMillis(400, HOUR_MILLIS)).isEqualTo(62 * 60_000);
    assertThat(openLedger(2 * HOUR_MILLIS).getUsedMillis(2 * HOUR_MILLIS)).isZero();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void airtimeAgesWhileTheMachineIsOffOvernight() throws IOException {
    saveExhaustedLedger(BOOT_ID);

    assertThat(openLedger("next-morning", 30_000).getUsedMillis(30_000)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"first-boot, other-boot", "first-boot, ''", "'', ''"})
  void airtimeDoesNotAgeByAClockOfAnotherOrUnknownBoot(String savedBootId, String currentBootId)
      throws IOException {
    saveExhaustedLedger(savedBootId);

    AirtimeLedger restarted = openLedger(currentBootId, 2 * HOUR_MILLIS);

    assertThat(restarted.wasDamaged()).isFalse();
    assertThat(restarted.getUsedMillis(2 * HOUR_MILLIS)).isEqualTo(LIMIT_MILLIS);
  }

  @Test
  void creditThatIsSpentLongAfterItsSaveCountsAfterACrash() throws IOException {
    openLedger(0).saveExactState(0);
    AirtimeLedger ledger = openLedger(0);
    ledger.recordAirtime(100, 0);
    ledger.recordAirtime(400, 2 * HOUR_MILLIS);

    assertThat(openLedger(2 * HOUR_MILLIS).getUsedMillis(2 * HOUR_MILLIS)).isGreaterThan(400);
  }

  @Test
  void damagedStateCountsAsAnExhaustedLimit() throws IOException {
    openLedger(0).saveExactState(0);
    assertThat(openLedger(0).wasDamaged()).isFalse();
    savedState[9] ^= 1;
    assertThat(openLedger(0).getAvailableMillis(1, 0)).isGreaterThan(HOUR_MILLIS);
    savedState = new byte[0];
    assertThat(openLedger(0).wasDamaged()).isTrue();
  }

  @Test
  void failedSaveForbidsEveryTransmission() {
    AirtimeLedger ledger =
        new AirtimeLedger(
            LIMIT_MILLIS,
            null,
            state -> {
              throw new IOException("disk full");
            },
            BOOT_ID,
            0);
    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> ledger.recordAirtime(100, 0)).hasMessage("disk full");
    }
  }

  private AirtimeLedger openLedger(long nowMillis) {
    return openLedger(BOOT_ID, nowMillis);
  }

  private AirtimeLedger openLedger(String bootId, long nowMillis) {
    return new AirtimeLedger(
        LIMIT_MILLIS, savedState, state -> savedState = state, bootId, nowMillis);
  }

  private void saveExhaustedLedger(String bootId) throws IOException {
    AirtimeLedger ledger = openLedger(bootId, 0);
    ledger.recordAirtime(LIMIT_MILLIS, 0);
    ledger.saveExactState(0);
  }

  private static int sumValues(NavigableMap<Long, Integer> airtimes) {
    return airtimes.values().stream().mapToInt(Integer::intValue).sum();
  }
}
