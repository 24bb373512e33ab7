package org.driftpost.core.gateway;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.gateway.Credentials.Member;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/**
 * The copies for one other gateway: those to send, and those in flight. Nothing is sent twice on a
 * timeout alone, since the peer may be off for hours. A silence starts a probe through every hub,
 * and the reply shows which packets are lost. Not stored: losing it only repeats copies.
 */
final class PeerQueue {
  /** The silence after which the next nearest gateway also gets this one's copies. */
  private static final long OFF_MILLIS = 6 * 3_600_000;

  /** An unanswered probe waits at the hubs, so the next one only covers its loss. */
  private static final int PROBE_BACKOFF_FACTOR = 4;

  private static final long MAX_PROBE_DELAY_MILLIS = 6 * 3_600_000;
  private static final int MAX_DOUBLING_COUNT = 8;

  /** A packet after this long without one shows that the peer has returned. */
  private static final long ABSENCE_MILLIS = 600_000;

  private static final long REJECTED_RETRY_MILLIS = 3_600_000;

  /** A reset costs its sender one packet and this gateway a backlog, so they are rationed. */
  private static final long RESET_INTERVAL_MILLIS = 3_600_000;

  private static final long RESET_BURST_MILLIS = 3 * RESET_INTERVAL_MILLIS;

  // The values of retryMillisByAddress that are no times.
  private static final long IN_FLIGHT = Long.MAX_VALUE - 1;
  private static final long ACKNOWLEDGED = Long.MAX_VALUE;

  private record SentPacket(
      long hubId, long[] addresses, int length, boolean refused, long sentMillis) {}

  final Member member;
  final long id;

  /** The hub that last worked for this peer, or null. */
  @Nullable Long hubId;

  private final Clock clock;
  private final Credentials credentials;
  private @Nullable PacketCipher cipher;

  /**
   * The copies that the peer has not refused. They do not wait for its space, since one that is for
   * its own inbox needs none.
   */
  private final CopyQueue newCopies = new CopyQueue();

  private final CopyQueue refusedCopies = new CopyQueue();
  private final LongHashSet refusedAddresses = new LongHashSet(0);

  /** Counts every packet, and holds back all but the urgent ones. */
  private final SendWindow hubWindow;

  /** Counts and holds back the packets of {@link #refusedCopies}. */
  private final SendWindow exitWindow;

  /** The copies that must not be queued, until the given monotonic time. */
  private final LongLongHashMap retryMillisByAddress = new LongLongHashMap();

  /** By packet number. */
  private final TreeMap<Long, SentPacket> packetsInFlight = new TreeMap<>();

  /** Random, so that no reply to an earlier run matches. Probes count as packets. */
  private long lastNumber;

  /** Since when a hub has had a packet for the peer, and the peer has sent none; or the maximum. */
  private long silenceStartMillis = Long.MAX_VALUE;

  private long lastPacketMillis = Long.MIN_VALUE;
  private long probeTimerStartMillis = Long.MIN_VALUE;
  private long probeDelayFactor = 1;
  private long probeNumber;
  private long probeSentMillis;
  private boolean probeAnswered;

  /** The probes that were answered since the oldest packet last was. */
  private int answeredProbeCount;

  /** The hubs that have dropped a packet for this peer since the last answered probe. */
  private final Set<Long> droppingHubIds = new HashSet<>();

  private boolean resetPending;

  /** Set while a gateway of this zone gets every copy, whatever its acknowledgment flag. */
  private boolean repeatingAll;

  private long nextResetMillis = Long.MIN_VALUE;

  PeerQueue(Member member, Credentials credentials, Clock clock, RandomSource random) {
    this.member = member;
    this.credentials = credentials;
    this.clock = clock;
    id = member.getId();
    hubWindow = new SendWindow(clock);
    exitWindow = new SendWindow(clock);
    lastNumber = random.nextLong() >>> 2;
  }

  PacketCipher getCipher() {
    if (cipher == null) {
      cipher = new PacketCipher(credentials, member.publicKey());
    }
    return cipher;
  }

  /** Empties the queue, and forgets the copies that are no longer {@code isPending}. */
  void startScan(LongPredicate isPending) {
    long nowMillis = clock.getMonotonicMillis();
    newCopies.clear();
    refusedCopies.clear();
    if (!refusedAddresses.isEmpty()) {
      refusedAddresses.removeAll((long address) -> !isPending.test(address));
    }
    while (!packetsInFlight.isEmpty()
        && nowMillis - getOldestSentMillis() > Envelope.MAX_REMAINING_SECONDS * 1000L) {
      removePacket(packetsInFlight.firstKey());
    }
    if (!retryMillisByAddress.isEmpty()) {
      retryMillisByAddress.removeAll(
          (long address, long retryMillis) -> retryMillis <= nowMillis || !isPending.test(address));
    }
  }

  boolean needsCopy(long address) {
    return !retryMillisByAddress.containsKey(address);
  }

  boolean hasAcknowledged(long address) {
    return retryMillisByAddress.get(address) == ACKNOWLEDGED;
  }

  void markAcknowledged(long address) {
    retryMillisByAddress.put(address, ACKNOWLEDGED);
  }

  /** Notes that the peer has lost copies that it acknowledged. */
  void requestReset() {
    resetPending = true;
  }

  boolean isResetPending() {
    return resetPending;
  }

  /** Returns whether no copy awaits a reset, its turn or its outcome. Valid only after a scan. */
  boolean isIdle() {
    return !resetPending && !hasQueuedCopies() && packetsInFlight.isEmpty();
  }

  boolean isResetDue() {
    return resetPending && clock.getMonotonicMillis() >= nextResetMillis;
  }

  /** Forgets the peer's acknowledgments. A reset that {@code repeatsCopies} uses the ration. */
  void applyReset(boolean repeatsCopies) {
    resetPending = false;
    int removedCount =
        retryMillisByAddress.removeAll((long address, long state) -> state == ACKNOWLEDGED);
    if (repeatsCopies || removedCount > 0) {
      long earliestMillis = clock.getMonotonicMillis() - RESET_BURST_MILLIS;
      nextResetMillis = Math.max(nextResetMillis, earliestMillis) + RESET_INTERVAL_MILLIS;
    }
  }

  boolean isRepeatingAll() {
    return repeatingAll;
  }

  void setRepeatingAll(boolean value) {
    repeatingAll = value;
  }

  /** Call it in the order of rank. */
  void addCopy(long address, int rank) {
    (refusedAddresses.contains(address) ? refusedCopies : newCopies).addCopy(address, rank);
  }

  boolean hasQueuedCopies() {
    return !newCopies.isEmpty() || !refusedCopies.isEmpty();
  }

  /** Returns the queue from which the next packet may leave now, or null. */
  @Nullable CopyQueue selectQueue() {
    if (newCopies.startsWithUrgentCopy()) {
      return newCopies;
    }
    if (!hubWindow.isOpen()) {
      return null;
    }
    if (!refusedCopies.isEmpty()
        && exitWindow.isOpen()
        && (newCopies.isEmpty() || refusedCopies.getFirstRank() <= newCopies.getFirstRank())) {
      return refusedCopies;
    }
    return newCopies.isEmpty() ? null : newCopies;
  }

  /** Returns when the next pause ends, or the maximum. */
  long getPauseEndMillis() {
    return Math.min(hubWindow.getDeadlineMillis(), exitWindow.getDeadlineMillis());
  }

  void markInFlight(long address) {
    retryMillisByAddress.put(address, IN_FLIGHT);
  }

  /** Returns the number of the packet, whose {@code addresses} are from {@code queue}. */
  long addPacket(long viaHubId, CopyQueue queue, long[] addresses, int length) {
    boolean refused = queue == refusedCopies;
    packetsInFlight.put(
        ++lastNumber,
        new SentPacket(viaHubId, addresses, length, refused, clock.getMonotonicMillis()));
    hubWindow.addBytes(length);
    exitWindow.addBytes(refused ? length : 0);
    return lastNumber;
  }

  boolean isInFlight(long number) {
    return packetsInFlight.containsKey(number);
  }

  /** Ends the flight of a packet. The next scan queues those of its copies that have no outcome. */
  void removePacket(long number) {
    SentPacket packet = packetsInFlight.remove(number);
    if (packet != null) {
      hubWindow.removeBytes(packet.length());
      exitWindow.removeBytes(packet.refused() ? packet.length() : 0);
      for (long address : packet.addresses()) {
        if (retryMillisByAddress.get(address) == IN_FLIGHT) {
          retryMillisByAddress.remove(address);
        }
      }
    }
  }

  void handleStoredAtHub() {
    silenceStartMillis = Math.min(silenceStartMillis, clock.getMonotonicMillis());
  }

  /** Notes that the connection has ended before the hub confirmed the packet. */
  void handleUnconfirmedPacket(long number) {
    removePacket(number);
    silenceStartMillis = packetsInFlight.isEmpty() ? Long.MAX_VALUE : silenceStartMillis;
  }

  void handleDroppedAtHub(long droppingHubId) {
    droppingHubIds.add(droppingHubId);
    hubWindow.handleRefusal();
  }

  /** Ends the delays that have grown while packets did not reach the peer. */
  void handleReturn() {
    if (!droppingHubIds.isEmpty()) {
      resetProbeTimer();
    } else if (probeDelayFactor > 1) {
      // No packet is known to be lost, so the peer gets a timeout to reach its other hubs.
      restartProbeTimer(1);
    }
    hubWindow.endPause();
  }

  /**
   * Call it after each authentic packet from the peer. That may have waited at a hub since before
   * the peer's end, so the silence starts again if an outcome is still missing.
   */
  void handlePacket(long viaHubId, boolean isAnswer) {
    long nowMillis = clock.getMonotonicMillis();
    if (!isAnswer && lastPacketMillis < nowMillis - ABSENCE_MILLIS) {
      handleReturn();
    }
    lastPacketMillis = nowMillis;
    silenceStartMillis = packetsInFlight.isEmpty() ? Long.MAX_VALUE : nowMillis;
    hubId = hubId == null ? Long.valueOf(viaHubId) : hubId;
  }

  /**
   * Returns whether the peer has long been silent, which only a gateway that is online can tell.
   */
  boolean isOff() {
    return silenceStartMillis <= clock.getMonotonicMillis() - OFF_MILLIS;
  }

  /** Returns for how long the peer has been silent, up to the time that makes it off. */
  long getSilenceMillis() {
    long nowMillis = clock.getMonotonicMillis();
    return Math.min(OFF_MILLIS, nowMillis - Math.min(nowMillis, silenceStartMillis));
  }

  /** Continues a silence of an earlier run. */
  void restoreSilence(long silenceMillis) {
    if (silenceMillis > 0) {
      silenceStartMillis = clock.getMonotonicMillis() - silenceMillis;
    }
  }

  void handleOutcomes(long number, Map<Long, Outcome> outcomes) {
    long nowMillis = clock.getMonotonicMillis();
    outcomes.forEach(
        (address, outcome) -> {
          if (outcome == Outcome.REJECTED) {
            retryMillisByAddress.put(address, nowMillis + REJECTED_RETRY_MILLIS);
          } else if (outcome == Outcome.FULL) {
            refusedAddresses.add(address);
          } else {
            refusedAddresses.remove(address);
            markAcknowledged(address);
          }
        });
    SentPacket packet = packetsInFlight.get(number);
    if (packet == null) {
      return;
    }
    if (number == packetsInFlight.firstKey()) {
      // A later packet's outcome may have come through another hub, and proves nothing of this one.
      answeredProbeCount = 0;
      restartProbeTimer(1);
    }
    removePacket(number);
    hubWindow.handleAcceptance(packet.length());
    if (outcomes.containsValue(Outcome.FULL)) {
      exitWindow.handleRefusal();
    } else if (packet.refused()) {
      exitWindow.handleAcceptance(packet.length());
    }
  }

  /** Returns when a probe is due on a link with {@code timeoutMillis}, or the maximum. */
  long getProbeMillis(long timeoutMillis) {
    return packetsInFlight.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(probeTimerStartMillis, getOldestSentMillis())
            + Math.min(MAX_PROBE_DELAY_MILLIS, probeDelayFactor * timeoutMillis);
  }

  /** Makes the next probe due as soon as a packet has timed out. */
  void resetProbeTimer() {
    probeTimerStartMillis = Long.MIN_VALUE;
    probeDelayFactor = 1;
  }

  /** Returns the number of a new probe. */
  long startProbe() {
    restartProbeTimer(Math.min(MAX_PROBE_DELAY_MILLIS, PROBE_BACKOFF_FACTOR * probeDelayFactor));
    probeSentMillis = clock.getMonotonicMillis();
    probeAnswered = false;
    probeNumber = ++lastNumber;
    return probeNumber;
  }

  /**
   * Removes the packets that the reply shows to be lost, and returns whether there were any. A hub
   * keeps one sender's packets in order, so that holds for those that preceded the probe through
   * the same hub. It holds for those at a hub that is not {@code isDelivering}, unless the reply is
   * so late that one end may only just have come online.
   */
  boolean handleProbeReply(
      long number, long viaHubId, LongPredicate isDelivering, long timeoutMillis) {
    if (number > lastNumber || packetsInFlight.headMap(number).isEmpty()) {
      return false;
    }
    boolean prompt = clock.getMonotonicMillis() - probeSentMillis <= 2 * timeoutMillis;
    boolean isLatest = number == probeNumber;
    if (isLatest && !probeAnswered) {
      probeAnswered = true;
      answeredProbeCount++;
    }
    boolean coversOtherHubs = isLatest && (prompt || answeredProbeCount > 1);
    restartProbeTimer(1L << Math.min(MAX_DOUBLING_COUNT, Math.max(0, answeredProbeCount - 1)));
    int previousCount = packetsInFlight.size();
    for (long packetNumber : new ArrayList<>(packetsInFlight.headMap(number).keySet())) {
      long usedHubId = Objects.requireNonNull(packetsInFlight.get(packetNumber)).hubId();
      if (usedHubId == viaHubId
          || droppingHubIds.contains(usedHubId)
          || (coversOtherHubs && !isDelivering.test(usedHubId))) {
        removePacket(packetNumber);
        hubId = viaHubId;
      }
    }
    droppingHubIds.clear();
    return packetsInFlight.size() < previousCount;
  }

  private void restartProbeTimer(long delayFactor) {
    probeTimerStartMillis = clock.getMonotonicMillis();
    probeDelayFactor = delayFactor;
  }

  private long getOldestSentMillis() {
    return packetsInFlight.firstEntry().getValue().sentMillis();
  }
}
