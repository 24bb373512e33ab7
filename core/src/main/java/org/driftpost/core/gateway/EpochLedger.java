package org.driftpost.core.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.driftpost.core.carry.CacheManifest;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;

/**
 * Detects that a gateway no longer has copies that it acknowledged. An <i>epoch</i> lasts from a
 * start or a loss to the next. A gateway states its cache's position with each acknowledgment, and
 * at the start of an epoch how far the previous ones are intact. A peer that has seen a later
 * position sends its copies again. journal/gateway-hubs.md has the alternatives.
 */
final class EpochLedger {
  /** A peer that has missed the start of this many epochs sends its copies again. */
  private static final int MAX_HISTORY_COUNT = 4;

  private static final long SAVE_INTERVAL_MILLIS = 60_000;

  /** Above this, the checkpoints of unknown peers are deleted. */
  private static final int MAX_PEER_COUNT = 2 * Hub.MAX_UNLISTED_COUNT;

  /** A position of an epoch's cache. Position 0 precedes every acknowledgment. */
  private record Checkpoint(long epochId, long position) {
    static Checkpoint read(FieldReader reader) {
      return new Checkpoint(reader.readLong(), reader.readLong());
    }

    FieldWriter write(FieldWriter writer) {
      return writer.writeUnsigned(epochId).writeUnsigned(position);
    }
  }

  private static final Checkpoint UNKNOWN = new Checkpoint(0, 0);

  /** In the stored form, an entry with this hub ID has a peer's zone in place of an epoch. */
  private static final long ZONE_ENTRY_ID = 0;

  /** An entry with this hub ID has the steps for which the peer has been silent. */
  private static final long SILENCE_ENTRY_ID = 1;

  private static final long SILENCE_STEP_MILLIS = 600_000;

  private final Gateway gateway;
  private final Map<Long, Long> silenceStepsByPeer = new HashMap<>();

  /** The gateways, and their zones, for which the copies' acknowledgment flags hold. */
  private final Map<Long, Integer> zonesByPeer = new HashMap<>();

  /** The ends of this gateway's previous epochs, newest first. */
  private final List<Checkpoint> history = new ArrayList<>();

  /** The last acknowledgment by peer, and by hub, since only one hub keeps packets in order. */
  private final Map<Long, Map<Long, Checkpoint>> checkpointsByPeer = new HashMap<>();

  /**
   * The peers that have lost copies, and have not acknowledged them all again. The ration may defer
   * a repeat, and a crash may undo the change of the copies' acknowledgment flags.
   */
  private final Set<Long> repeatPeerIds = new HashSet<>();

  private long epochId;
  private long reportedPosition;

  /** Whether the cache has had this epoch's metadata, so that its absence means a loss. */
  private boolean stored;

  private boolean lossPending;
  private boolean changed;
  private long nextSaveMillis;

  /** Starts an epoch. */
  EpochLedger(Gateway gateway) {
    this.gateway = gateway;
    epochId = gateway.random.nextLong();
    FieldReader reader = new FieldReader("gateway epochs", getManifest().getMetadata());
    if (reader.hasRemaining()) {
      history.add(new Checkpoint(reader.readLong(), getManifest().getPosition()));
      List<Checkpoint> earlier =
          new FieldReader("epoch history", reader.readLengthPrefixed()).readAll(Checkpoint::read);
      history.addAll(earlier.subList(0, Math.min(earlier.size(), MAX_HISTORY_COUNT - 1)));
      repeatPeerIds.addAll(
          new FieldReader("pending repeats", reader.readLengthPrefixed())
              .readAll(FieldReader::readLong));
    }
    while (reader.hasRemaining()) {
      long peerId = reader.readLong();
      long hubId = reader.readLong();
      Checkpoint checkpoint = Checkpoint.read(reader);
      if (hubId == ZONE_ENTRY_ID) {
        zonesByPeer.put(peerId, (int) checkpoint.epochId());
      } else if (hubId == SILENCE_ENTRY_ID) {
        silenceStepsByPeer.put(peerId, checkpoint.epochId());
      } else {
        getCheckpoints(peerId).put(hubId, checkpoint);
      }
    }
  }

  long getEpochId() {
    return epochId;
  }

  byte[] encodeHistory() {
    FieldWriter writer = new FieldWriter();
    history.forEach(checkpoint -> checkpoint.write(writer));
    return writer.toByteArray();
  }

  /** Returns the position for an acknowledgment of what has been synced. It is positive. */
  long reportPosition() {
    reportedPosition = getManifest().getPosition();
    return reportedPosition + 1;
  }

  /** Notes that this gateway may lack copies that its peers count as acknowledged. */
  void recordLoss() {
    lossPending = true;
  }

  /** Call it after each reload of the node, which must be followed by {@link #save}. */
  void handleReload() {
    lossPending |= getManifest().getPosition() < reportedPosition;
  }

  /** Returns when {@link #save} is due, or the maximum. */
  long getSaveMillis() {
    return changed || hasLoss() ? nextSaveMillis : Long.MAX_VALUE;
  }

  /** Stores the ledger, and returns whether a loss has started a new epoch. */
  boolean save(LongPredicate isKnownPeer) {
    boolean lost = hasLoss();
    if (lost) {
      epochId = gateway.random.nextLong();
      history.clear();
    }
    if (Math.max(checkpointsByPeer.size(), zonesByPeer.size()) > MAX_PEER_COUNT) {
      List.of(
              checkpointsByPeer.keySet(),
              zonesByPeer.keySet(),
              silenceStepsByPeer.keySet(),
              repeatPeerIds)
          .forEach(peerIds -> peerIds.removeIf(peerId -> !isKnownPeer.test(peerId)));
    }
    FieldWriter repeats = new FieldWriter();
    repeatPeerIds.forEach(repeats::writeUnsigned);
    FieldWriter writer =
        new FieldWriter()
            .writeUnsigned(epochId)
            .writeLengthPrefixed(encodeHistory())
            .writeLengthPrefixed(repeats.toByteArray());
    checkpointsByPeer.forEach(
        (peerId, checkpoints) ->
            checkpoints.forEach(
                (hubId, checkpoint) ->
                    checkpoint.write(writer.writeUnsigned(peerId).writeUnsigned(hubId))));
    zonesByPeer.forEach((peerId, zone) -> writeEntry(writer, peerId, ZONE_ENTRY_ID, zone));
    silenceStepsByPeer.forEach(
        (peerId, steps) -> writeEntry(writer, peerId, SILENCE_ENTRY_ID, steps));
    getManifest().setMetadata(writer.toByteArray());
    stored = true;
    changed = false;
    lossPending = false;
    reportedPosition = 0;
    nextSaveMillis = gateway.getNowMillis() + SAVE_INTERVAL_MILLIS;
    return lost;
  }

  /**
   * Records the peer's zone, and returns whether the peer is new there, so that it has had none of
   * the acknowledged copies. A ledger of release 0.5.0 has only the peer's checkpoints.
   */
  boolean addPeer(long peerId, int zone) {
    Integer previous = zonesByPeer.put(peerId, zone);
    boolean unchanged = previous != null && previous == zone;
    changed |= !unchanged;
    return !unchanged && (previous != null || !checkpointsByPeer.containsKey(peerId));
  }

  /** Forgets the peers that {@code members} omits or has in another zone; returns their zones. */
  Set<Integer> removeFormerPeers(Map<Long, Credentials.Member> members) {
    Set<Integer> formerZones = new HashSet<>();
    new HashMap<>(zonesByPeer)
        .forEach(
            (peerId, zone) -> {
              Credentials.Member member = members.get(peerId);
              if (member == null || member.zone() != zone) {
                formerZones.add(zone);
                zonesByPeer.remove(peerId);
                checkpointsByPeer.remove(peerId);
                repeatPeerIds.remove(peerId);
                silenceStepsByPeer.remove(peerId);
                changed = true;
              }
            });
    return formerZones;
  }

  /** Records the {@link #reportPosition} of a peer's acknowledgment. */
  void handleAcknowledgment(long peerId, long hubId, long position) {
    Checkpoint last = getCheckpoints(peerId).getOrDefault(hubId, UNKNOWN);
    if (position > last.position()) {
      getCheckpoints(peerId).put(hubId, new Checkpoint(last.epochId(), position));
      changed = true;
    }
  }

  /** Records the start of a peer's epoch, and returns whether its acknowledgments are void. */
  boolean handleEpoch(long peerId, long hubId, long peerEpochId, FieldReader encodedHistory) {
    List<Checkpoint> ends = encodedHistory.readAll(Checkpoint::read);
    Map<Long, Checkpoint> checkpoints = getCheckpoints(peerId);
    // This gateway may have lost its checkpoints, or not have saved them, and kept the copies.
    boolean lost =
        ends.isEmpty() && checkpoints.values().stream().noneMatch(c -> c.epochId() == peerEpochId);
    boolean acknowledged = checkpoints.isEmpty();
    // The hub that brought an acknowledgment may have failed since, so all are compared.
    for (Checkpoint last : checkpoints.values()) {
      acknowledged |= last.position() > 0;
      lost |= last.position() > 0 && last.epochId() != peerEpochId && !isIntact(last, ends);
    }
    for (Map.Entry<Long, Checkpoint> entry : checkpoints.entrySet()) {
      if (lost || entry.getValue().epochId() != peerEpochId) {
        entry.setValue(new Checkpoint(entry.getValue().epochId(), 0));
      }
    }
    // The earlier acknowledgments hold for as long as the peer's history has the new epoch.
    long position = checkpoints.getOrDefault(hubId, UNKNOWN).position();
    checkpoints.put(
        hubId, new Checkpoint(peerEpochId, Math.max(position, acknowledged && !lost ? 1 : 0)));
    changed = true;
    return lost;
  }

  /** Records that the peer needs a repeat, and returns whether that is new. */
  boolean addRepeat(long peerId) {
    return repeatPeerIds.add(peerId);
  }

  boolean hasRepeat(long peerId) {
    return repeatPeerIds.contains(peerId);
  }

  void removeRepeat(long peerId) {
    changed |= repeatPeerIds.remove(peerId);
  }

  /** Lets a gateway that restarts often still find that a peer is off. */
  void recordSilence(long peerId, long silenceMillis) {
    long steps = silenceMillis / SILENCE_STEP_MILLIS;
    Long previous =
        steps == 0 ? silenceStepsByPeer.remove(peerId) : silenceStepsByPeer.put(peerId, steps);
    changed |= steps != (previous == null ? 0 : previous);
  }

  long getSilenceMillis(long peerId) {
    return SILENCE_STEP_MILLIS * silenceStepsByPeer.getOrDefault(peerId, 0L);
  }

  /** Release 0.5.0 reads the entry as a checkpoint without an acknowledgment. */
  private static void writeEntry(FieldWriter writer, long peerId, long entryId, long value) {
    new Checkpoint(value, 0).write(writer.writeUnsigned(peerId).writeUnsigned(entryId));
  }

  private static boolean isIntact(Checkpoint checkpoint, List<Checkpoint> ends) {
    return ends.stream()
        .anyMatch(
            end ->
                end.epochId() == checkpoint.epochId()
                    && end.position() + 1 >= checkpoint.position());
  }

  private boolean hasLoss() {
    return lossPending || (stored && getManifest().getMetadata().length == 0);
  }

  private Map<Long, Checkpoint> getCheckpoints(long peerId) {
    return checkpointsByPeer.computeIfAbsent(peerId, id -> new HashMap<>());
  }

  private CacheManifest getManifest() {
    return gateway.node.copies().getManifest();
  }
}
