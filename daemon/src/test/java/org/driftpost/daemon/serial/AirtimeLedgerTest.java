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

class AirtimeLedgerTest {
  private static final int LIMIT_MILLIS = 36_000;
  private static final int HOUR_MILLIS = 3_600_000;

  private byte[] savedState;

  @Property(tries = 20, seed = "1")
  void noHourExceedsTheLimitDespiteCrashes(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    NavigableMap<Long, Integer> airtimes = new TreeMap<>();
    savedState = null;
    AirtimeLedger ledger = openLedger(0);
    for (long nowMillis = 0; nowMillis < 10L * HOUR_MILLIS; ) {
      int airtimeMillis = random.nextInt(50, 400);
      nowMillis = ledger.getAvailableMillis(airtimeMillis, nowMillis + random.nextInt(20_000));
      ledger.recordAirtime(airtimeMillis, nowMillis);
      airtimes.put(nowMillis, airtimeMillis);
      assertThat(sumValues(airtimes.tailMap(nowMillis - HOUR_MILLIS, true)))
          .isLessThanOrEqualTo(LIMIT_MILLIS);
      nowMillis += airtimeMillis;
      if (random.nextInt(100) == 0) {
        ledger = openLedger(nowMillis);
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
            0);
    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> ledger.recordAirtime(100, 0)).hasMessage("disk full");
    }
  }

  private AirtimeLedger openLedger(long nowMillis) {
    return new AirtimeLedger(LIMIT_MILLIS, savedState, state -> savedState = state, nowMillis);
  }

  private static int sumValues(NavigableMap<Long, Integer> airtimes) {
    return airtimes.values().stream().mapToInt(Integer::intValue).sum();
  }
}
