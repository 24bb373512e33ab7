package org.driftpost.daemon.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BootClockTest {
  private static final long BOOT_WALL_MILLIS = 1_800_000_000_000L;

  private long uptimeMillis = 50_000;
  private long suspendedMillis;
  private int readsBeforePause = -1;

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 60000", "2, 60000", "3, 60000"})
  void pauseBetweenTwoReadsIsNotASuspend(int readCount, long suspendMillis) {
    BootClock clock =
        new BootClock(
            () -> readUptime() - suspendedMillis,
            () -> BOOT_WALL_MILLIS + readUptime(),
            this::readUptime);
    assertThat(clock.getMillis()).isEqualTo(uptimeMillis);
    uptimeMillis += suspendMillis;
    suspendedMillis += suspendMillis;

    readsBeforePause = readCount;
    assertThat(clock.getMillis()).isLessThanOrEqualTo(uptimeMillis);

    assertThat(readsBeforePause).isNegative();
    assertThat(clock.getMillis()).isEqualTo(uptimeMillis);
  }

  private long readUptime() {
    uptimeMillis += readsBeforePause-- == 0 ? 5000 : 0;
    return uptimeMillis;
  }
}
