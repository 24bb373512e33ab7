package org.driftpost.core.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;

class NodeClockTest {
  private static final long HOUR_SECONDS = 3600;
  private static final long DAY_SECONDS = 24 * HOUR_SECONDS;
  private static final long START_SECONDS = SettableClock.START_MILLIS / 1000;

  private final MemoryStorage storage = new MemoryStorage();
  private SettableClock host = new SettableClock();
  private RecordStore store = RecordStore.create(storage, 100_000, 0, NodeListener.NONE);
  private NodeClock clock = new NodeClock(host, store);

  @Test
  void jumpOfOneYearConfirmsNothingAndItsCorrectionIsAccepted() {
    setWallSeconds(START_SECONDS + 365 * DAY_SECONDS);
    runForHours(20 * 24);
    assertThat(clock.getConfirmedSeconds()).isEqualTo(START_SECONDS + 20 * DAY_SECONDS);
    setWallSeconds(START_SECONDS + 20 * DAY_SECONDS);
    assertThat(clock.isTrusted()).isTrue();
    assertThat(clock.getNowSeconds()).isEqualTo(START_SECONDS + 20 * DAY_SECONDS);
  }

  @Test
  void clockIsCorrectableAfterDamageAndABootAtTheEpoch() throws IOException {
    MemoryStorage damaged = new MemoryStorage();
    RecordStore records = RecordStore.create(damaged, 100_000, 0, NodeListener.NONE);
    for (int i = 0; i < 3; i++) {
      records.insert(RecordType.CHANNEL, new byte[1000], 0, 1000, 0);
      records.commit();
    }
    String segment = damaged.listFiles().get(0);
    damaged.corruptByte(segment, (int) damaged.getSize(segment) / 2);
    assertThat(RecordStore.open(damaged.copy(), NodeListener.NONE).isRollbackPossible()).isTrue();

    for (long wallSeconds : new long[] {1, START_SECONDS + 365 * DAY_SECONDS, START_SECONDS}) {
      records = RecordStore.open(damaged, NodeListener.NONE);
      clock = new NodeClock(new SettableClock(wallSeconds * 1000), records);
      clock.update();
      records.commit();
    }

    assertThat(clock.isTrusted()).isTrue();
  }

  @Test
  void bootAfterTwoDaysOffIsTrustedAtOnceAndConfirmedAfterProbation() {
    reboot(START_SECONDS + 2 * DAY_SECONDS);
    assertThat(clock.isTrusted()).isTrue();
    assertThat(clock.getNowSeconds()).isEqualTo(START_SECONDS + 2 * DAY_SECONDS);
    runForHours(71);
    assertThat(clock.getNowSeconds() - clock.getConfirmedSeconds()).isEqualTo(2 * DAY_SECONDS);
    runForHours(1);
    assertThat(clock.getConfirmedSeconds()).isEqualTo(clock.getNowSeconds());
  }

  @Test
  void correctionIsAcceptedAfterTheWrongClockWasConfirmed() {
    setWallSeconds(START_SECONDS + DAY_SECONDS);
    runForHours(4 * 24);
    assertThat(clock.getConfirmedSeconds()).isEqualTo(START_SECONDS + 5 * DAY_SECONDS);
    reboot(START_SECONDS + 4 * DAY_SECONDS);
    assertThat(clock.isTrusted()).isTrue();
    assertThat(clock.getNowSeconds()).isEqualTo(START_SECONDS + 4 * DAY_SECONDS);
    setWallSeconds(START_SECONDS + 3 * DAY_SECONDS);
    assertThat(clock.isTrusted()).isFalse();
  }

  @Test
  void lagStaysBoundedOnDeviceThatIsOffEveryNight() {
    for (int day = 1; day <= 200; day++) {
      runForHours(8);
      reboot(START_SECONDS + day * DAY_SECONDS);
      assertThat(clock.getNowSeconds() - clock.getConfirmedSeconds())
          .isBetween(0L, 7 * DAY_SECONDS);
    }
  }

  @Test
  void weeksWithoutPowerAreConfirmedAfterThreeDaysOfUptime() {
    reboot(START_SECONDS + 35 * DAY_SECONDS);
    runForHours(71);
    assertThat(clock.getNowSeconds() - clock.getConfirmedSeconds()).isEqualTo(35 * DAY_SECONDS);
    runForHours(1);
    assertThat(clock.getConfirmedSeconds()).isEqualTo(clock.getNowSeconds());
  }

  @Test
  void wrongDateDoesNotShareTheConfirmationOfAnEarlierLead() {
    reboot(START_SECONDS + DAY_SECONDS);
    runForHours(71);
    long rightSeconds = clock.getNowSeconds();
    reboot(rightSeconds + 40 * DAY_SECONDS);
    runForHours(71);
    assertThat(clock.getConfirmedSeconds()).isEqualTo(rightSeconds + 71 * HOUR_SECONDS);

    setWallSeconds(rightSeconds + 71 * HOUR_SECONDS);
    runForHours(10);
    assertThat(clock.getConfirmedSeconds()).isEqualTo(rightSeconds + 81 * HOUR_SECONDS);
  }

  @Test
  void restOfACorrectedJumpIsConfirmedAfterThreeDays() {
    setWallSeconds(START_SECONDS + 365 * DAY_SECONDS);
    reboot(START_SECONDS + DAY_SECONDS);
    runForHours(72);
    assertThat(clock.getConfirmedSeconds()).isEqualTo(clock.getNowSeconds());
  }

  @Test
  void bootWithAWrongYearConfirmsNothingForWeeks() {
    reboot(START_SECONDS + 365 * DAY_SECONDS);
    runForHours(20 * 24);
    assertThat(clock.getConfirmedSeconds()).isEqualTo(START_SECONDS + 20 * DAY_SECONDS);
  }

  @Test
  void lagOfAVersion1RecordIsNoDowntimeAndEndsAfterThreeDays() {
    long lagMillis = 100 * DAY_SECONDS * 1000;
    ByteBuffer record = ByteBuffer.allocate(50).put((byte) 1).put((byte) 1);
    record.putLong(SettableClock.START_MILLIS - lagMillis).putLong(lagMillis).putLong(0).putLong(0);
    record.putLong(host.getWallMillis()).putLong(host.getMonotonicMillis());
    store.putSingle(RecordType.CLOCK, record.array());
    store.commit();
    reopen();
    runForHours(71);
    assertThat(clock.getNowSeconds() - clock.getConfirmedSeconds()).isEqualTo(lagMillis / 1000);
    assertThat(clock.getEstimatedSeconds()).isEqualTo(clock.getConfirmedSeconds());
    runForHours(1);
    assertThat(clock.getConfirmedSeconds()).isEqualTo(clock.getNowSeconds());
  }

  @Test
  void bootAtTheEpochIsUntrustedAndCountsPersistedUptime() {
    runForHours(5);
    reboot(0);
    runForHours(2);
    assertThat(clock.isTrusted()).isFalse();
    assertThat(clock.getNowSeconds()).isEqualTo(START_SECONDS + 7 * HOUR_SECONDS);
    assertThatThrownBy(clock::confirmWallClock).isInstanceOf(RefusedException.class);
    setWallSeconds(START_SECONDS + 8 * HOUR_SECONDS);
    assertThat(clock.isTrusted()).isTrue();
  }

  @Test
  void clockBehindTheConfirmedTimeNeedsTheOwnersConfirmation() {
    setWallSeconds(START_SECONDS - DAY_SECONDS);
    assertThat(clock.isTrusted()).isFalse();
    clock.confirmWallClock();
    reboot(START_SECONDS - DAY_SECONDS);
    assertThat(clock.isTrusted()).isTrue();
    assertThat(clock.getNowSeconds()).isEqualTo(START_SECONDS - DAY_SECONDS);
  }

  @Test
  void driftOfTenPercentEitherWayStaysTrustedAndConfirmedTimeNeverDecreases() {
    for (int driftSeconds : new int[] {-360, 360}) {
      for (int hour = 0; hour < 48; hour++) {
        long confirmedSeconds = clock.getConfirmedSeconds();
        host.advanceSeconds(HOUR_SECONDS);
        setWallSeconds(host.getWallMillis() / 1000 + driftSeconds);
        assertThat(clock.isTrusted()).isTrue();
        assertThat(clock.getConfirmedSeconds()).isGreaterThan(confirmedSeconds);
      }
    }
    setWallSeconds(host.getWallMillis() / 1000 - 48 * 360);
    assertThat(clock.isTrusted()).isTrue();
  }

  @Test
  void correctionOfGradualDriftIsAccepted() {
    for (int minute = 0; minute < 24 * 60; minute++) {
      host.advanceSeconds(60);
      setWallSeconds(host.getWallMillis() / 1000 + 6);
    }
    setWallSeconds(START_SECONDS + DAY_SECONDS);
    assertThat(clock.isTrusted()).isTrue();
    assertThat(clock.getNowSeconds()).isEqualTo(START_SECONDS + DAY_SECONDS);
  }

  @Test
  void processRestartCountsTheIntervalAsUptime() {
    store.commit();
    host.advanceSeconds(DAY_SECONDS);
    reopen();
    assertThat(clock.getConfirmedSeconds()).isEqualTo(START_SECONDS + DAY_SECONDS);
  }

  @Test
  void recordIsWrittenHourlyOrWithAProtectedChange() {
    store.commit();
    long syncCount = storage.getSyncCount();
    host.advanceSeconds(HOUR_SECONDS - 1);
    clock.update();
    store.commit();
    assertThat(storage.getSyncCount()).isEqualTo(syncCount);
    store.insert(RecordType.CHANNEL, new byte[1], 0, 1, 0);
    reboot(0);
    assertThat(clock.getConfirmedSeconds()).isEqualTo(START_SECONDS + HOUR_SECONDS - 1);
  }

  @Test
  void correctionOfADriftThatWasConfirmedInPartsIsAccepted() {
    int hourCount = 10 * 24;
    for (int hour = 0; hour < hourCount; hour++) {
      host.advanceSeconds(HOUR_SECONDS);
      setWallSeconds(host.getWallMillis() / 1000 + HOUR_SECONDS / 10);
    }
    setWallSeconds(START_SECONDS + hourCount * HOUR_SECONDS);
    assertThat(clock.isTrusted()).isTrue();
  }

  @Test
  void correctionOfAJumpAndALaterLeadAtABootIsAccepted() {
    setWallSeconds(START_SECONDS + 14 * HOUR_SECONDS);
    runForHours(2);
    reboot(START_SECONDS + (2 + 21) * HOUR_SECONDS);
    runForHours(100);
    setWallSeconds(START_SECONDS + 102 * HOUR_SECONDS);
    assertThat(clock.isTrusted()).isTrue();
    setWallSeconds(START_SECONDS + 101 * HOUR_SECONDS);
    assertThat(clock.isTrusted()).isFalse();
  }

  @Test
  void uncommittedJumpIsNotDowntimeAfterAReload() {
    store.commit();
    runForHours(2);
    setWallSeconds(START_SECONDS + 2 * DAY_SECONDS);
    reloadWithoutCommit();
    reloadWithoutCommit();
    assertThat(clock.getEstimatedSeconds()).isEqualTo(START_SECONDS + 2 * HOUR_SECONDS);
    runForHours(72);
    assertThat(clock.getEvictionSeconds(72 * HOUR_SECONDS)).isEqualTo(clock.getWallSeconds());
  }

  @Test
  void uncommittedDowntimeRemainsDowntimeAfterAReload() {
    reboot(START_SECONDS + DAY_SECONDS);
    reloadWithoutCommit();
    assertThat(clock.getEstimatedSeconds()).isEqualTo(START_SECONDS + DAY_SECONDS);
    host.setWallMillis((START_SECONDS + 3 * DAY_SECONDS) * 1000);
    reloadWithoutCommit();
    assertThat(clock.getEstimatedSeconds()).isEqualTo(START_SECONDS + DAY_SECONDS);
  }

  private void reloadWithoutCommit() {
    store = RecordStore.open(storage, NodeListener.NONE);
    clock = new NodeClock(host, store, clock);
  }

  private void setWallSeconds(long wallSeconds) {
    host.setWallMillis(wallSeconds * 1000);
    clock.update();
  }

  private void runForHours(int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      host.advanceSeconds(HOUR_SECONDS);
      clock.update();
    }
  }

  private void reboot(long wallSeconds) {
    store.commit();
    host = new SettableClock(wallSeconds * 1000);
    reopen();
  }

  private void reopen() {
    store = RecordStore.open(storage, NodeListener.NONE);
    clock = new NodeClock(host, store);
  }
}
