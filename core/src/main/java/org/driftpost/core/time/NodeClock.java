package org.driftpost.core.time;

import java.nio.ByteBuffer;
import java.util.function.LongUnaryOperator;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * The node's view of time, which tolerates a wrong wall clock. Not thread-safe.
 *
 * <p>The confirmed time advances with uptime. A wall clock behind it is not trusted. A wall clock
 * ahead of it is trusted at once, since the device may have been switched off, but its lead is
 * confirmed only after it has lasted for a confirmation period of uptime.
 */
public final class NodeClock {
  /** 2025-01-01T00:00:00Z, which precedes every build. */
  public static final long EARLIEST_SECONDS = 1_735_689_600L;

  /** How far a trusted wall clock may be behind the confirmed time. */
  public static final long BACKWARD_TOLERANCE_SECONDS = 15 * 60;

  /** 2084-01-01T00:00:00Z. An expiry in the following year does not fit an envelope's header. */
  public static final long LATEST_SECONDS = 3_597_523_200L;

  private static final long HOUR_MILLIS = 3_600_000;

  private static final long STAGING_INTERVAL_MILLIS = HOUR_MILLIS;

  /** A lead this small is jitter between the two clocks, and needs no confirmation. */
  private static final long JITTER_MILLIS = 60_000;

  /** The wall clock may run slower than the monotonic clock by one part in this many. */
  private static final int DRIFT_DIVISOR = 8;

  private static final byte RECORD_VERSION = 3;
  private static final int FIXED_BYTES = 2 + 4 * Long.BYTES;
  private static final int VERSION_1_BYTES = 2 + 6 * Long.BYTES;

  private final Clock clock;
  private final RecordStore store;
  private final PendingLeads leads = new PendingLeads();
  private int recordId = -1;
  private long confirmedMillis = EARLIEST_SECONDS * 1000;
  private long stagedConfirmedMillis;
  private boolean everTrusted;
  private boolean trusted;
  private int correctionCount = 1;
  private long wallMillis;
  private long monotonicMillis;
  private long ownerConfirmedSeconds;
  private LongUnaryOperator withdrawnEvictionTimes = lifetimeSeconds -> 0;
  private long withdrawnEstimatedSeconds = Long.MAX_VALUE;

  /** The part of the confirmed time that came from a lead, which a correction may take back. */
  private long revocableMillis;

  /** The part of {@link #revocableMillis} that came from downtime. */
  private long revocableDowntimeMillis;

  /** Set only during a reload: the latest time to which a lead can be downtime. */
  private long downtimeLimitMillis = Long.MAX_VALUE;

  public NodeClock(Clock clock, RecordStore store) {
    this(clock, store, null);
  }

  /**
   * At a reload, {@code previous} is the instance that this one replaces. It has observed the
   * host's clocks, so a jump that a failed commit did not store is not classified as downtime.
   */
  public NodeClock(Clock clock, RecordStore store, @Nullable NodeClock previous) {
    this.clock = clock;
    this.store = store;
    wallMillis = clock.getWallMillis();
    monotonicMillis = clock.getMonotonicMillis();
    if (previous != null && previous.trusted) {
      long elapsedMillis = Math.max(0, monotonicMillis - previous.monotonicMillis);
      downtimeLimitMillis =
          previous.confirmedMillis + previous.leads.getDowntimeMillis() + elapsedMillis;
    }
    store.forEach(RecordType.CLOCK, this::loadRecord);
    // What a commit erases by the confirmed time must stay expired after a crash.
    store.setProtectedCommitHook(() -> stageRecordIfOlderThan(1000));
    update();
    downtimeLimitMillis = Long.MAX_VALUE;
  }

  /** Reads the host's clocks and stages the clock record if it is due. Starts each node call. */
  public void update() {
    long previousSeconds = getNowSeconds();
    readClocks();
    if (getNowSeconds() < previousSeconds) {
      correctionCount++;
    }
  }

  /**
   * Returns a number that grows whenever {@link #getNowSeconds} goes back, after which stored times
   * may lie in the future. It starts at 1, since the clock may have been set back before the start.
   */
  public int getCorrectionCount() {
    return correctionCount;
  }

  /**
   * Returns {@link #getEvictionSeconds} as it was before the wall clock's latest step back since
   * the last run, or 0 without such a step.
   */
  public long getWithdrawnEvictionSeconds(long lifetimeSeconds) {
    return withdrawnEvictionTimes.applyAsLong(lifetimeSeconds);
  }

  /**
   * Returns whether the wall clock had reached {@code seconds} only by a jump while the node ran,
   * before its latest step back since the last run.
   */
  public boolean isWithdrawnJump(long seconds) {
    return seconds - BACKWARD_TOLERANCE_SECONDS > withdrawnEstimatedSeconds;
  }

  /** Precedes the changes that follow from the new reading. */
  private void recordBackwardStep(long previousWallMillis) {
    if (wallMillis < previousWallMillis - BACKWARD_TOLERANCE_SECONDS * 1000) {
      PendingLeads previousLeads = leads.copy();
      long previousConfirmedMillis = confirmedMillis;
      withdrawnEstimatedSeconds = (confirmedMillis + leads.getDowntimeMillis()) / 1000;
      withdrawnEvictionTimes =
          lifetimeSeconds ->
              Math.min(
                      previousWallMillis,
                      previousConfirmedMillis
                          + previousLeads.getOffsetMillis(lifetimeSeconds * 1000))
                  / 1000;
    }
  }

  private void readClocks() {
    long previousMonotonicMillis = monotonicMillis;
    monotonicMillis = clock.getMonotonicMillis();
    long previousWallMillis = wallMillis;
    wallMillis = clock.getWallMillis();
    recordBackwardStep(previousWallMillis);
    long elapsedMillis = Math.max(0, monotonicMillis - previousMonotonicMillis);
    if (!everTrusted && store.isRollbackPossible()) {
      // A time that replaces a damaged record is unverified, so any correction is accepted. The
      // record keeps this, because the first plausible time may come after the store's report ends.
      revocableMillis = LATEST_SECONDS * 1000;
    }
    if (!everTrusted && isWallClockInRange()) {
      acceptWallClock(Math.min(revocableMillis, wallMillis));
      return;
    }
    long estimatedMillis = confirmedMillis + elapsedMillis;
    long toleranceMillis = BACKWARD_TOLERANCE_SECONDS * 1000 + elapsedMillis / DRIFT_DIVISOR;
    // Before the first reading, and while the clock was implausible, any time may have passed.
    boolean afterGap = !trusted;
    trusted =
        isWallClockInRange() && wallMillis >= estimatedMillis - toleranceMillis - revocableMillis;
    if (trusted && wallMillis < estimatedMillis - toleranceMillis) {
      acceptWallClock(Math.max(0, revocableMillis - (estimatedMillis - wallMillis)));
      return;
    }
    long previousLeadMillis = leads.getTotalMillis();
    if (trusted && wallMillis <= estimatedMillis + JITTER_MILLIS) {
      // Slows down to meet a wall clock that is behind, and never passes one that is ahead.
      confirmedMillis = Math.max(estimatedMillis - elapsedMillis / DRIFT_DIVISOR, wallMillis);
      setRevocableMillis(Math.max(0, revocableMillis + confirmedMillis - estimatedMillis));
      leads.limitTo(0);
      leads.addUptime(elapsedMillis);
    } else {
      confirmedMillis = estimatedMillis;
      if (trusted) {
        updateConfirmation(elapsedMillis, afterGap);
      }
    }
    // After a restart, an unstored jump or correction would pass for downtime.
    boolean leadChanged = Math.abs(leads.getTotalMillis() - previousLeadMillis) > JITTER_MILLIS;
    stageRecordIfOlderThan(leadChanged ? 0 : STAGING_INTERVAL_MILLIS);
  }

  /** Returns whether the wall clock is plausible. If not, the node neither sends nor delivers. */
  public boolean isTrusted() {
    return trusted;
  }

  /**
   * Returns Unix time: the wall clock if trusted, else an estimate from persisted uptime. Never
   * less than {@link #getConfirmedSeconds}.
   */
  public long getNowSeconds() {
    return (trusted ? Math.max(wallMillis, confirmedMillis) : confirmedMillis) / 1000;
  }

  /**
   * Returns the wall clock if trusted, else the confirmed time. After a small backward correction
   * it is behind {@link #getNowSeconds}. Date own messages by it: one dated too late would outlive
   * its TTL, and a restored recipient could take it for a new one.
   */
  public long getWallSeconds() {
    return (trusted ? wallMillis : confirmedMillis) / 1000;
  }

  /** Returns the latest Unix time that uptime confirms. Erase things by this time only. */
  public long getConfirmedSeconds() {
    return confirmedMillis / 1000;
  }

  /** Returns the confirmed time without the lead that a correction may take back. */
  public long getIrrevocableSeconds() {
    return Math.max(0, confirmedMillis - revocableMillis) / 1000;
  }

  /**
   * Returns the confirmed time and the unconfirmed downtime, but no jump of the clock while the
   * node ran. Use it to judge silence.
   */
  public long getEstimatedSeconds() {
    return Math.min((confirmedMillis + leads.getDowntimeMillis()) / 1000, getWallSeconds());
  }

  /**
   * Returns the time by which a pending or an unread message with {@code lifetimeSeconds} may be
   * erased. It has only the leads that have lasted that long, or for 33 days, in uptime. So even a
   * wrong one ends no message early: an earlier message is past its lifetime, and a later one has
   * the lead in its dates. Downtime counts as any lead, because a wrong date at a start looks the
   * same.
   */
  public long getEvictionSeconds(long lifetimeSeconds) {
    long millis = confirmedMillis + leads.getOffsetMillis(lifetimeSeconds * 1000);
    return Math.min(millis / 1000, getWallSeconds());
  }

  /**
   * As {@link #getEvictionSeconds}, with the confirmed leads below half of {@code
   * retentionSeconds}. Otherwise a device that is off at night would keep messages for three times
   * their retention.
   */
  public long getRetentionSeconds(long retentionSeconds) {
    long leadMillis = leads.sumShortLeadMillis(retentionSeconds * 1000, retentionSeconds * 500);
    return Math.min(getEvictionSeconds(retentionSeconds) + leadMillis / 1000, getWallSeconds());
  }

  /** Returns the latest time that both uptime and the wall clock have reached. */
  public long getConfirmedWallSeconds() {
    return Math.min(getConfirmedSeconds(), getWallSeconds());
  }

  /**
   * Accepts a wall clock that is behind the confirmed time, because the owner says that it is
   * right. One that is ahead still waits for its confirmation period: a mistyped date would
   * otherwise erase unexpired messages.
   */
  public void confirmWallClock() {
    update();
    if (!isWallClockInRange()) {
      throw new RefusedException(
          "The wall clock shows Unix time " + wallMillis / 1000 + ", outside the years 2025-2083");
    }
    if (wallMillis < confirmedMillis) {
      correctionCount++;
      acceptWallClock(0);
    }
    ownerConfirmedSeconds = wallMillis / 1000;
  }

  /** Returns the time of the latest {@link #confirmWallClock} since the start, or 0. */
  public long getOwnerConfirmedSeconds() {
    return ownerConfirmedSeconds;
  }

  private boolean isWallClockInRange() {
    return wallMillis >= EARLIEST_SECONDS * 1000 && wallMillis < LATEST_SECONDS * 1000;
  }

  private void acceptWallClock(long newRevocableMillis) {
    leads.withdrawConfirmed(confirmedMillis - wallMillis);
    confirmedMillis = wallMillis;
    leads.limitTo(0);
    setRevocableMillis(newRevocableMillis);
    trusted = true;
    everTrusted = true;
    stageRecordIfOlderThan(0);
  }

  /** A correction counts against the downtime first. */
  private void setRevocableMillis(long millis) {
    long correctedMillis = Math.max(0, revocableMillis - millis);
    revocableDowntimeMillis = Math.max(0, revocableDowntimeMillis - correctedMillis);
    revocableMillis = millis;
  }

  private void updateConfirmation(long elapsedMillis, boolean afterGap) {
    leads.limitTo(wallMillis - confirmedMillis);
    long downtimeMillis = leads.getDowntimeMillis();
    long newlyConfirmedMillis = leads.takeConfirmedMillis(elapsedMillis);
    confirmedMillis += newlyConfirmedMillis;
    // Each jump while the node ran is an error, and errors add up. Downtime is mostly real, but a
    // wrong date that was set over several starts is confirmed in as many steps.
    long confirmedDowntimeMillis = downtimeMillis - leads.getDowntimeMillis();
    revocableMillis += newlyConfirmedMillis - confirmedDowntimeMillis;
    if (confirmedDowntimeMillis > 0 && downtimeMillis > revocableDowntimeMillis) {
      revocableMillis += downtimeMillis - revocableDowntimeMillis;
      revocableDowntimeMillis = downtimeMillis;
    }
    long addedMillis = wallMillis - confirmedMillis - leads.getTotalMillis();
    long excessMillis =
        confirmedMillis + leads.getDowntimeMillis() + addedMillis - downtimeLimitMillis;
    long jumpMillis = Math.min(addedMillis, excessMillis);
    if (jumpMillis > JITTER_MILLIS) {
      leads.addLead(jumpMillis, false);
      addedMillis -= jumpMillis;
    }
    if (addedMillis > JITTER_MILLIS) {
      leads.addLead(addedMillis, afterGap);
    }
  }

  private void loadRecord(int id, byte[] buffer, int offset, int length) {
    recordId = id;
    ByteBuffer record = ByteBuffer.wrap(buffer, offset, length);
    int version = length >= FIXED_BYTES + Long.BYTES ? record.get() : 0;
    if (version == 1 ? length != VERSION_1_BYTES : version < 2 || version > RECORD_VERSION) {
      return;
    }
    everTrusted = record.get() != 0;
    confirmedMillis = record.getLong();
    stagedConfirmedMillis = confirmedMillis;
    if (version == 1) {
      // The confirmation of its one lead starts again.
      long leadMillis = record.getLong();
      record.getLong();
      if (leadMillis > 0) {
        leads.addUnclassifiedLead(leadMillis);
      }
    }
    revocableMillis = record.getLong();
    long wallElapsedMillis = wallMillis - record.getLong();
    long elapsedMillis = monotonicMillis - record.getLong();
    if (version > 1) {
      revocableDowntimeMillis = version > 2 ? record.getLong() : revocableMillis;
      leads.decode(record);
    }
    recordBackwardStep(wallMillis - wallElapsedMillis);
    // If both clocks advanced alike, only the process restarted, and the interval was uptime.
    if (elapsedMillis > 0 && Math.abs(wallElapsedMillis - elapsedMillis) <= JITTER_MILLIS) {
      monotonicMillis -= elapsedMillis;
    }
  }

  private void stageRecordIfOlderThan(long ageMillis) {
    if (recordId >= 0 && Math.abs(confirmedMillis - stagedConfirmedMillis) < ageMillis) {
      return;
    }
    ByteBuffer record =
        ByteBuffer.allocate(FIXED_BYTES + Long.BYTES + leads.getEncodedBytes())
            .put(RECORD_VERSION)
            .put((byte) (everTrusted ? 1 : 0))
            .putLong(confirmedMillis)
            .putLong(revocableMillis)
            .putLong(wallMillis)
            .putLong(monotonicMillis)
            .putLong(revocableDowntimeMillis);
    leads.encode(record);
    try {
      recordId = store.put(recordId, RecordType.CLOCK, record.array());
      stagedConfirmedMillis = confirmedMillis;
    } catch (RefusedException e) {
      // The staged changes fill the store. The record stays due, so the next update stages it.
    }
  }
}
