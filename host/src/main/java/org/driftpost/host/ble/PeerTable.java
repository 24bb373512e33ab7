package org.driftpost.host.ble;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.host.ble.BleRadio.ScanReport;
import org.jspecify.annotations.Nullable;

/** The tokens heard since this device last changed its own, and the choice of the next to dial. */
final class PeerTable {
  private static final int CAPACITY = 256;

  /** Some Android stacks fail a connect that follows its scan result at once. */
  private static final long CONNECT_DELAY_MILLIS = 150;

  /** Longer than a low-power scan's period. Dialing an absent peer costs a whole timeout. */
  private static final long MAX_REPORT_AGE_MILLIS = 12_000;

  /** Doubles with each visit to a token. */
  private static final long FIRST_REVISIT_MILLIS = 30_000;

  private static final long FIRST_RETRY_MILLIS = 250;
  private static final int RETRY_BACKOFF_FACTOR = 4;
  private static final long MAX_RETRY_MILLIS = 120_000;

  /** Unvisited peers first, then the least recently tried. */
  private static final Comparator<Entry> DIAL_ORDER =
      Comparator.<Entry, Boolean>comparing(entry -> entry.visited)
          .thenComparingLong(entry -> entry.lastAttemptMillis);

  /** One token. A device that has changed its token is a new peer. */
  static final class Entry {
    private final long randomRank;
    private ScanReport report;
    private long reportMillis;
    private long readyMillis;
    private long retryMillis = FIRST_RETRY_MILLIS;
    private long revisitMillis = FIRST_REVISIT_MILLIS;
    private long lastAttemptMillis = Long.MIN_VALUE;
    private boolean visited;

    private Entry(ScanReport report, long randomRank, long nowMillis) {
      this.report = report;
      this.randomRank = randomRank;
      readyMillis = nowMillis + CONNECT_DELAY_MILLIS;
    }

    boolean isVisited() {
      return visited;
    }

    long getToken() {
      return report.advertisement().token();
    }

    /** Is true for one in {@code count} entries, independently of the token. */
    boolean isSampled(int count) {
      return randomRank % count == 0;
    }

    /** Returns the report to connect to, and excludes the peer until its session ends. */
    ScanReport startAttempt(long nowMillis) {
      lastAttemptMillis = nowMillis;
      readyMillis = Long.MAX_VALUE;
      return report;
    }

    void handleSessionEnd(boolean established, long nowMillis) {
      visited |= established;
      readyMillis = nowMillis + (established ? revisitMillis : retryMillis);
      revisitMillis *= established ? 2 : 1;
      retryMillis =
          established
              ? FIRST_RETRY_MILLIS
              : Math.min(MAX_RETRY_MILLIS, retryMillis * RETRY_BACKOFF_FACTOR);
    }
  }

  /** In access order, so the first entry is the one that was heard least recently. */
  private final Map<Long, Entry> entriesByToken = new LinkedHashMap<>(16, 0.75f, true);

  private final RandomSource random;

  PeerTable(RandomSource random) {
    this.random = random;
  }

  void addReport(ScanReport report, long nowMillis) {
    Entry entry =
        entriesByToken.computeIfAbsent(
            report.advertisement().token(),
            token -> new Entry(report, random.nextLong(), nowMillis));
    entry.report = report;
    entry.reportMillis = nowMillis;
    if (entriesByToken.size() > CAPACITY) {
      entriesByToken.remove(entriesByToken.keySet().iterator().next());
    }
  }

  /** Forgets every peer but those with an open session, which must not be dialed twice. */
  void clear() {
    entriesByToken.values().removeIf(entry -> entry.readyMillis != Long.MAX_VALUE);
  }

  /** Selects a peer that passes {@code filter}. Ties differ from device to device. */
  @Nullable Entry selectPeer(Predicate<Entry> filter, long nowMillis) {
    return findReadyPeers(nowMillis)
        .filter(filter)
        .min(DIAL_ORDER.thenComparingLong(entry -> entry.randomRank))
        .orElse(null);
  }

  /** Selects among all peers, and breaks ties by the strongest signal. */
  @Nullable Entry selectNearestPeer(long nowMillis) {
    return findReadyPeers(nowMillis)
        .min(DIAL_ORDER.thenComparingInt(entry -> -entry.report.rssiDbm()))
        .orElse(null);
  }

  /** Counts the active peers in range that wait for a visit, or were dialed just now. */
  int countActivePeers(long nowMillis) {
    return (int)
        entriesByToken.values().stream()
            .filter(entry -> isInRange(entry, nowMillis))
            .filter(
                entry ->
                    !entry.visited || entry.lastAttemptMillis > nowMillis - FIRST_REVISIT_MILLIS)
            .filter(entry -> Advertisement.isActive(entry.getToken()))
            .count();
  }

  /** Returns the next time at which a peer in range becomes ready, or {@link Long#MAX_VALUE}. */
  long getNextReadyMillis(long nowMillis) {
    return entriesByToken.values().stream()
        .filter(entry -> entry.readyMillis > nowMillis && isInRange(entry, nowMillis))
        .mapToLong(entry -> entry.readyMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private Stream<Entry> findReadyPeers(long nowMillis) {
    return entriesByToken.values().stream()
        .filter(entry -> entry.readyMillis <= nowMillis && isInRange(entry, nowMillis));
  }

  private static boolean isInRange(Entry entry, long nowMillis) {
    return nowMillis - entry.reportMillis <= MAX_REPORT_AGE_MILLIS;
  }
}
