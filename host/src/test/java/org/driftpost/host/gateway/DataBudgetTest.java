package org.driftpost.host.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.loop.DaemonLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DataBudgetTest implements Clock {
  private static final int WINDOW_BYTES = 24 * 1024;
  private static final long CAP_BYTES = 10_000_000;
  private static final long HOUR_MILLIS = 3_600_000;

  @TempDir Path directory;
  private long wallMillis = 20_000 * 24 * HOUR_MILLIS;
  private long stepMillis;

  @Override
  public long getWallMillis() {
    return wallMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return wallMillis - stepMillis;
  }

  @Test
  void everyHourGetsAShareAndCrashesDoNotRaiseTheDailyTotal() throws IOException {
    long totalBytes = 0;
    for (int hour = 0; hour < 24; hour++) {
      DataBudget budget = openBudget();
      assertThat(budget.isExhausted()).isFalse();
      for (; !budget.isExhausted(); totalBytes += 4000) {
        budget.addTransfer(4000);
      }
      assertThat(openBudget().isExhausted()).isTrue();
      assertThat(budget.getUsedBytes()).isLessThan(CAP_BYTES);
      wallMillis += budget.getMillisUntilRelease();
    }
    assertThat(totalBytes).isBetween(CAP_BYTES * 2 / 3, CAP_BYTES);
    assertThat(openBudget().getUsedBytes()).isZero();
  }

  @Test
  void lastHourHasAShareDespiteTheReserveForSeveralPeers() throws IOException {
    DataBudget budget = openBudget();
    budget.recordConnectionCount(8);
    for (int hour = 0; hour < 24; hour++) {
      assertThat(budget.isExhausted()).as("paused in hour %d", hour).isFalse();
      while (!budget.isExhausted()) {
        budget.addTransfer(4000);
      }
      assertThat(budget.getUsedBytes()).isLessThan(CAP_BYTES - 7 * 6 * WINDOW_BYTES);
      wallMillis += HOUR_MILLIS;
    }
  }

  @Test
  void cleanStopStoresTheExactUsage() throws IOException {
    DataBudget budget = openBudget();
    budget.addTransfer(1000);
    budget.close();
    assertThat(openBudget().getUsedBytes()).isEqualTo(1104);
  }

  @Test
  void damagedFileCostsOnlyTheCurrentHour() throws IOException {
    Files.writeString(directory.resolve("usage"), "1 x");
    DataBudget budget = openBudget();
    assertThat(budget.isExhausted()).isTrue();
    wallMillis += HOUR_MILLIS;
    assertThat(budget.isExhausted()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {-400, -1, 1, 400})
  void wrongDateRefundsNothingAndCostsNoLaterDay(int errorDays) throws IOException {
    wallMillis += 23 * HOUR_MILLIS;
    DataBudget budget = openBudget();
    budget.addTransfer(5_000_000);
    budget.close();

    stepClock(errorDays);
    budget = openBudget();
    assertThat(budget.getUsedBytes() > 5_000_000).isEqualTo(errorDays < 0);
    budget.addTransfer(400);
    stepClock(-errorDays);
    assertThat(budget.getUsedBytes()).isGreaterThan(5_000_000);
    budget.addTransfer(400);
    assertThat(openBudget().getUsedBytes()).isGreaterThan(5_000_000);

    wallMillis += HOUR_MILLIS;
    assertThat(budget.isExhausted()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleDateChargesTodayOnlyWhatWasUsedUnderIt(boolean restarted) throws IOException {
    DataBudget budget = openBudget();
    budget.addTransfer(5_000_000);
    wallMillis += 25 * HOUR_MILLIS;
    budget.addTransfer(1000);
    budget.close();
    for (int i = 0; i < 2; i++) {
      stepClock(-1);
      budget = openBudget();
      budget.addTransfer(1000);
      budget.close();
    }

    stepClock(2);

    assertThat((restarted ? openBudget() : budget).getUsedBytes()).isEqualTo(3 * 1104);
  }

  @Test
  void correctedBootDateChargesTodayWhatWasUsedSinceTheStart() throws IOException {
    DataBudget budget = openBudget();
    budget.addTransfer(5_000_000);
    budget.close();
    budget = openBudget();
    budget.addTransfer(1000);

    stepClock(1);

    assertThat(budget.getUsedBytes()).isEqualTo(1104);
  }

  @Test
  void clockStepOverMidnightChargesTheNextDayOnlyTheBytesSinceItsMidnight() throws IOException {
    wallMillis += 20 * HOUR_MILLIS;
    DataBudget budget = openBudget();
    budget.addTransfer(5_000_000);
    wallMillis += 2 * HOUR_MILLIS;
    budget.addTransfer(1000);

    stepClockHours(3);

    assertThat(budget.getUsedBytes()).isEqualTo(1104);
    assertThat(budget.isExhausted()).isFalse();
  }

  @Test
  void revertedClockStepOverMidnightChargesTheNextDayNothing() throws IOException {
    wallMillis += 22 * HOUR_MILLIS;
    DataBudget budget = openBudget();
    budget.addTransfer(5_000_000);

    stepClockHours(3);
    assertThat(budget.getUsedBytes()).isGreaterThan(5_000_000);
    stepClockHours(-3);
    assertThat(budget.getUsedBytes()).isGreaterThan(5_000_000);
    wallMillis += 5 * HOUR_MILLIS;

    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void gatewayPausesWhileItCannotStoreItsUsage() throws IOException {
    Path subdirectory = directory.resolve("missing");
    DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
    DataBudget budget =
        new DataBudget(subdirectory.resolve("usage"), CAP_BYTES, WINDOW_BYTES, this, log);
    assertThat(budget.isExhausted()).isTrue();

    Files.createDirectory(subdirectory);
    wallMillis += budget.getMillisUntilRelease();

    assertThat(budget.isExhausted()).isFalse();
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/CL62.md", withExceptions = AssertionError.class)
  void restartBeforeTheCorrectionOfTheBootDateKeepsTodaysUsage() throws IOException {
    wallMillis += 12 * HOUR_MILLIS;
    stepClock(-1);
    DataBudget budget = openBudget();
    budget.addTransfer(5_000_000);
    budget.close();
    budget = openBudget();

    stepClock(1);

    assertThat(budget.getUsedBytes()).isGreaterThanOrEqualTo(5_000_000);
  }

  private void stepClock(int days) {
    stepClockHours(days * 24);
  }

  private void stepClockHours(int hours) {
    wallMillis += hours * HOUR_MILLIS;
    stepMillis += hours * HOUR_MILLIS;
  }

  private DataBudget openBudget() throws IOException {
    DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
    return new DataBudget(directory.resolve("usage"), CAP_BYTES, WINDOW_BYTES, this, log);
  }
}
