package org.driftpost.core.gateway;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Which peers are due this gateway's epoch packet through one hub. A peer gets it until it confirms
 * it, since a hub may drop or lose any packet.
 */
final class EpochAnnouncements {
  /** Paces the packets that each gateway sends to each other one after a hub's or its own start. */
  private static final long INTERVAL_MILLIS = 2000;

  private static final long BURST_MILLIS = 4 * INTERVAL_MILLIS;

  /** The packet usually waits at the hub, and a gateway of release 0.5.0 never confirms it. */
  private static final long FIRST_REPEAT_MILLIS = 600_000;

  private static final int REPEAT_BACKOFF_FACTOR = 8;

  private record SentPacket(long repeatMillis, long delayMillis) {}

  private final Clock clock;
  private final Set<PeerQueue> duePeers = new LinkedHashSet<>();

  /** The latest packet for each peer that has not confirmed the epoch. */
  private final Map<PeerQueue, SentPacket> unconfirmedPackets = new LinkedHashMap<>();

  /** The peers for which the hub has dropped a packet since they were last reachable. */
  private final Set<PeerQueue> droppedPeers = new LinkedHashSet<>();

  /** When the copies of earlier epochs have expired. From then on, only a reply needs the epoch. */
  private long endMillis;

  private long nextSendMillis = Long.MIN_VALUE;
  private long nextRepeatMillis = Long.MAX_VALUE;

  EpochAnnouncements(Clock clock, long epochStartMillis) {
    this.clock = clock;
    startEpoch(epochStartMillis, Set.of());
  }

  void startEpoch(long startMillis, Collection<PeerQueue> peers) {
    endMillis = startMillis + Envelope.MAX_REMAINING_SECONDS * 1000L;
    peers.forEach(this::addPeer);
  }

  void addPeer(PeerQueue peer) {
    duePeers.add(peer);
    unconfirmedPackets.remove(peer);
  }

  void retainPeers(Predicate<PeerQueue> isCurrent) {
    duePeers.removeIf(isCurrent.negate());
    droppedPeers.removeIf(isCurrent.negate());
    unconfirmedPackets.keySet().removeIf(isCurrent.negate());
  }

  boolean isDue(PeerQueue peer) {
    return duePeers.contains(peer);
  }

  void repeatIfUnconfirmed(PeerQueue peer) {
    if (unconfirmedPackets.containsKey(peer)) {
      duePeers.add(peer);
    }
  }

  void handleDrop(PeerQueue peer) {
    droppedPeers.add(peer);
  }

  /** Call it when the peer is reachable through this hub. */
  void repeatIfDropped(PeerQueue peer) {
    if (droppedPeers.remove(peer)) {
      repeatIfUnconfirmed(peer);
    }
  }

  void handleSent(PeerQueue peer) {
    duePeers.remove(peer);
    SentPacket previous = unconfirmedPackets.get(peer);
    long nowMillis = clock.getMonotonicMillis();
    if (previous == null || nowMillis >= previous.repeatMillis()) {
      long delayMillis =
          previous == null ? FIRST_REPEAT_MILLIS : REPEAT_BACKOFF_FACTOR * previous.delayMillis();
      unconfirmedPackets.put(peer, new SentPacket(nowMillis + delayMillis, delayMillis));
      nextRepeatMillis = Math.min(nextRepeatMillis, nowMillis + delayMillis);
    }
  }

  void handleConfirmation(PeerQueue peer) {
    duePeers.remove(peer);
    unconfirmedPackets.remove(peer);
  }

  /** Returns a peer that is told the epoch now without a reply, or null. */
  @Nullable PeerQueue pollPeer() {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis >= nextRepeatMillis) {
      queueRepeats(nowMillis);
    }
    if (duePeers.isEmpty() || nowMillis < nextSendMillis || nowMillis >= endMillis) {
      return null;
    }
    nextSendMillis = Math.max(nextSendMillis, nowMillis - BURST_MILLIS) + INTERVAL_MILLIS;
    return duePeers.iterator().next();
  }

  /** Returns when {@link #pollPeer} may next return a peer, or the maximum. */
  long getDeadlineMillis() {
    if (clock.getMonotonicMillis() >= endMillis) {
      return Long.MAX_VALUE;
    }
    return duePeers.isEmpty() ? nextRepeatMillis : nextSendMillis;
  }

  private void queueRepeats(long nowMillis) {
    nextRepeatMillis = Long.MAX_VALUE;
    unconfirmedPackets.forEach(
        (peer, packet) -> {
          if (packet.repeatMillis() <= nowMillis) {
            duePeers.add(peer);
          } else {
            nextRepeatMillis = Math.min(nextRepeatMillis, packet.repeatMillis());
          }
        });
  }
}
