package org.driftpost.core.gateway;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.MatchingSlots;
import org.driftpost.core.gateway.Credentials.Member;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.policy.GatewayExits;
import org.jspecify.annotations.Nullable;

/** The other gateways, and which of them gets each copy of the store. */
final class PeerTable {
  /**
   * The gateways that get one destination's copies.
   *
   * @param exitPeers those of the nearest zone with a gateway that is on. Their acknowledgments end
   *     the custody
   * @param offPeers those of the nearest zone that are off. A hub keeps their copies, in case they
   *     return
   */
  private record Targets(List<PeerQueue> exitPeers, List<PeerQueue> offPeers) {
    boolean isEmpty() {
      return exitPeers.isEmpty() && offPeers.isEmpty();
    }

    boolean includesPeer(PeerQueue peer) {
      return exitPeers.contains(peer) || offPeers.contains(peer);
    }
  }

  private final Gateway gateway;
  private final Map<Long, PeerQueue> peersById = new LinkedHashMap<>();
  private Set<Long> offIds = new HashSet<>();

  /** By destination; null after a change. */
  private Targets @Nullable [] targets;

  /**
   * The copies that a peer may need, since a visit causes ten scans a second. Cleared whenever an
   * old copy may become one of them, and by a reload.
   */
  private final Map<Label, MatchingSlots> scannedSlots = new EnumMap<>(Label.class);

  private boolean includesAcknowledged;
  private int pendingCount;

  PeerTable(Gateway gateway) {
    this.gateway = gateway;
  }

  Collection<PeerQueue> getPeers() {
    return peersById.values();
  }

  @Nullable PeerQueue findPeer(long id) {
    return peersById.get(id);
  }

  /** Returns the copies that lacked an acknowledgment at the last scan. */
  int getPendingCount() {
    return pendingCount;
  }

  int getOffCount() {
    return offIds.size();
  }

  /** Follows a change of the network file or of this gateway's zone, and returns the new peers. */
  List<PeerQueue> applyCredentials() {
    List<PeerQueue> added = new ArrayList<>();
    Credentials credentials = gateway.credentials;
    if (!credentials.usesSharedKey()) {
      peersById.keySet().retainAll(credentials.getListedGateways().keySet());
      for (Member member : credentials.getListedGateways().values()) {
        Optional.ofNullable(addMember(member)).ifPresent(added::add);
      }
    }
    discardTargets();
    return added;
  }

  /** Returns the new peer, or null if {@code member} is known or is this gateway. */
  @Nullable PeerQueue addMember(Member member) {
    PeerQueue known = peersById.get(member.getId());
    if (member.getId() == gateway.credentials.id
        || (known != null && known.member.zone() == member.zone())) {
      return null;
    }
    PeerQueue added = new PeerQueue(member, gateway.credentials, gateway.clock, gateway.random);
    peersById.put(member.getId(), added);
    discardTargets();
    return added;
  }

  /** Notes which peers are off. Call it only while this gateway has had what waited for it. */
  void updateOffPeers() {
    Set<Long> ids = new HashSet<>();
    peersById.values().stream().filter(PeerQueue::isOff).forEach(peer -> ids.add(peer.id));
    if (!ids.equals(offIds)) {
      offIds = ids;
      discardTargets();
    }
  }

  /** Notes that the peer is on, and returns whether it was off. */
  boolean markOn(PeerQueue peer) {
    boolean wasOff = offIds.remove(peer.id);
    if (wasOff) {
      discardTargets();
    }
    return wasOff;
  }

  /** Rebuilds every peer's queue: the urgent copies, and then the others by their deadline. */
  void scanStore() {
    CopyStore copies = gateway.node.copies();
    boolean needsAllCopies = false;
    for (PeerQueue peer : peersById.values()) {
      applyResetIfDue(peer);
      boolean ignoresFlag = ignoresAcknowledgmentFlag(peer);
      needsAllCopies |= ignoresFlag;
      peer.startScan(
          address -> ignoresFlag ? CopyPackets.hasCopy(copies, address) : isPending(address));
    }
    ScanResult result = new ScanResult();
    pendingCount = 0;
    int nowHour = copies.getNowHour();
    if (includesAcknowledged != needsAllCopies) {
      includesAcknowledged = needsAllCopies;
      scannedSlots.clear();
    }
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      IntArrayList slots =
          scannedSlots.computeIfAbsent(label, unused -> createScannedSlots(index)).findSlots();
      for (int i = 0; i < slots.size(); i++) {
        int slot = slots.get(i);
        if (index.getExpiryHour(slot) > nowHour) {
          scanCopy(index, slot, result, index.getExpiryHour(slot) - nowHour);
        }
      }
    }
    result.fillQueues(gateway.getDailyCapBytes());
  }

  private MatchingSlots createScannedSlots(CopyIndex index) {
    return new MatchingSlots(
        index,
        slot ->
            (includesAcknowledged || !index.isAcknowledged(slot))
                && !getTargets(index.getZone(slot)).isEmpty());
  }

  private void discardTargets() {
    targets = null;
    scannedSlots.clear();
  }

  /** With a shared key, a gateway of this zone may be new since a copy was acknowledged. */
  private boolean ignoresAcknowledgmentFlag(PeerQueue peer) {
    return isSibling(peer) && (peer.isRepeatingAll() || gateway.credentials.usesSharedKey());
  }

  private boolean isSibling(PeerQueue peer) {
    return peer.member.zone() != NO_ZONE && peer.member.zone() == gateway.credentials.zone;
  }

  private void scanCopy(CopyIndex index, int slot, ScanResult result, int remainingHours) {
    Targets copyTargets = getTargets(index.getZone(slot));
    releaseIfAcknowledged(index, slot);
    boolean pending = !index.isAcknowledged(slot);
    pendingCount += pending ? 1 : 0;
    int rank = index.hasFlag(slot, CopyIndex.URGENT) ? CopyQueue.URGENT_RANK : remainingHours;
    for (List<PeerQueue> peers : List.of(copyTargets.exitPeers(), copyTargets.offPeers())) {
      for (PeerQueue peer : peers) {
        if ((pending || ignoresAcknowledgmentFlag(peer))
            && peer.needsCopy(index.getAddress(slot))) {
          int neededHours =
              gateway.getCustody().computeNeededHours(peer.member.zone(), index.getZone(slot));
          result.addCopy(
              peer,
              index.getAddress(slot),
              index.getLength(slot),
              rank,
              remainingHours < neededHours);
        }
      }
    }
  }

  /**
   * Takes the copies that {@code peer} has acknowledged into custody again, after its reset.
   * Returns whether there were any.
   */
  boolean applyResetIfDue(PeerQueue peer) {
    if (!peer.isResetDue()) {
      return false;
    }
    boolean hasCopies = false;
    for (Label label : Label.VALUES) {
      CopyIndex index = gateway.node.copies().getCopies(label);
      for (int slot = 0; slot < index.getSize(); slot++) {
        if (index.isAcknowledged(slot) && getTargets(index.getZone(slot)).includesPeer(peer)) {
          // A copy for this zone keeps the flag, which also protects an arrival from eviction.
          index.setAcknowledged(slot, isSibling(peer));
          hasCopies = true;
        }
      }
    }
    scannedSlots.clear();
    peer.applyReset(hasCopies);
    peer.setRepeatingAll(hasCopies && isSibling(peer));
    return hasCopies;
  }

  /** Returns the peers that now serve the destinations whose exit {@code formerZone} would be. */
  Set<PeerQueue> findSuccessors(int formerZone) {
    ZoneMap map = gateway.credentials.network.getZoneMap();
    Set<PeerQueue> successors = new LinkedHashSet<>();
    if (formerZone == NO_ZONE || formerZone >= map.getZoneCount()) {
      return successors;
    }
    // The first zone wins a tie.
    int zone = map.resolveZone(formerZone);
    IntStream peerZones = peersById.values().stream().mapToInt(peer -> peer.member.zone());
    int[] zones =
        IntStream.concat(IntStream.of(zone), peerZones).filter(each -> each != NO_ZONE).toArray();
    GatewayExits formerExits = gateway.getCustody().computeExits(zones);
    for (int destination = 0; destination < map.getZoneCount(); destination++) {
      if (formerExits.getExitZone(destination) == zone) {
        successors.addAll(getTargets(destination).exitPeers());
        successors.addAll(getTargets(destination).offPeers());
      }
    }
    return successors;
  }

  /** Ends the custody of the copy if each gateway of its exit has acknowledged it. */
  void releaseIfAcknowledged(long address) {
    for (Label label : Label.VALUES) {
      CopyIndex index = gateway.node.copies().getCopies(label);
      int slot = index.find(address);
      if (slot != CopyIndex.ABSENT) {
        releaseIfAcknowledged(index, slot);
      }
    }
  }

  private void releaseIfAcknowledged(CopyIndex index, int slot) {
    List<PeerQueue> exitPeers = getTargets(index.getZone(slot)).exitPeers();
    for (PeerQueue peer : exitPeers) {
      if (!peer.hasAcknowledged(index.getAddress(slot))) {
        return;
      }
    }
    if (!exitPeers.isEmpty()) {
      gateway.getCustody().handleAcknowledgment(index, slot, exitPeers.get(0).member.zone());
    }
  }

  private boolean isPending(long address) {
    for (Label label : Label.VALUES) {
      CopyIndex index = gateway.node.copies().getCopies(label);
      int slot = index.find(address);
      if (slot != CopyIndex.ABSENT && !index.isAcknowledged(slot)) {
        return true;
      }
    }
    return false;
  }

  private Targets getTargets(int destination) {
    if (targets == null) {
      targets = computeTargets();
    }
    return targets[destination];
  }

  private Targets[] computeTargets() {
    ZoneMap map = gateway.credentials.network.getZoneMap();
    Map<Integer, Targets> peersByZone = new TreeMap<>();
    // With a shared key, a zone's copies wait for a gateway that has not yet connected.
    for (int zone : gateway.credentials.usesSharedKey() ? map.getGatewayZones() : new int[0]) {
      peersByZone.put(zone, createEmptyTargets());
    }
    for (PeerQueue peer : peersById.values()) {
      if (peer.member.zone() != NO_ZONE) {
        Targets zone = peersByZone.computeIfAbsent(peer.member.zone(), id -> createEmptyTargets());
        (offIds.contains(peer.id) ? zone.offPeers() : zone.exitPeers()).add(peer);
      }
    }
    GatewayExits nearestExits = computeExits(peersByZone, zone -> true);
    GatewayExits workingExits =
        computeExits(peersByZone, zone -> !zone.exitPeers().isEmpty() || zone.offPeers().isEmpty());
    Targets none = createEmptyTargets();
    Targets[] result = new Targets[map.getZoneCount()];
    for (int destination = 0; destination < result.length; destination++) {
      Targets nearest = peersByZone.getOrDefault(nearestExits.getExitZone(destination), none);
      int workingZone = workingExits.getExitZone(destination);
      // A gateway of this zone is no nearer, so it cannot take the place of one that is off.
      List<PeerQueue> exitPeers =
          workingZone == gateway.credentials.zone
                  && workingZone != nearestExits.getExitZone(destination)
              ? none.exitPeers()
              : peersByZone.getOrDefault(workingZone, none).exitPeers();
      result[destination] = new Targets(exitPeers, nearest.offPeers());
    }
    return result;
  }

  private GatewayExits computeExits(Map<Integer, Targets> peersByZone, Predicate<Targets> filter) {
    int[] zones =
        peersByZone.entrySet().stream()
            .filter(entry -> filter.test(entry.getValue()))
            .mapToInt(Map.Entry::getKey)
            .toArray();
    return gateway.getCustody().computeExits(zones);
  }

  private static Targets createEmptyTargets() {
    return new Targets(new ArrayList<>(), new ArrayList<>());
  }

  /** The copies that a scan has found for all peers. */
  private static final class ScanResult {
    /** Above any remaining hours. */
    private static final int LAST_RANK = Integer.MAX_VALUE - 1;

    private final List<PeerQueue> peers = new ArrayList<>();
    private final LongArrayList addresses = new LongArrayList();

    /** The rank above the position in the other two lists. */
    private final LongArrayList keys = new LongArrayList();

    private final BitSet latePositions = new BitSet();
    private long totalBytes;

    /** A {@code late} copy would have little chance at its exit. */
    void addCopy(PeerQueue peer, long address, int length, int rank, boolean late) {
      latePositions.set(peers.size(), late && rank != CopyQueue.URGENT_RANK);
      keys.add((long) rank << Integer.SIZE | peers.size());
      peers.add(peer);
      addresses.add(address);
      totalBytes += length;
    }

    /**
     * A backlog above {@code dailyCapBytes} may never end, and by deadline only copies that are
     * about to expire would cross. The late ones then go last, and in reverse.
     */
    void fillQueues(long dailyCapBytes) {
      if (totalBytes > dailyCapBytes) {
        for (int i = latePositions.nextSetBit(0); i >= 0; i = latePositions.nextSetBit(i + 1)) {
          keys.set(i, (LAST_RANK - (keys.get(i) >>> Integer.SIZE)) << Integer.SIZE | i);
        }
      }
      Arrays.sort(keys.buffer, 0, keys.size());
      for (int i = 0; i < keys.size(); i++) {
        int position = (int) keys.get(i);
        peers.get(position).addCopy(addresses.get(position), (int) (keys.get(i) >>> Integer.SIZE));
      }
    }
  }
}
