package org.driftpost.core.encounter;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.channel.Endpoint;
import org.driftpost.core.channel.address.AddressTable;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.policy.GatewayCustody;
import org.driftpost.core.policy.RoutingPolicy;
import org.driftpost.core.time.NodeClock;

/** Delivers, stores and vaccinates what encounters bring. Every envelope is delivered from here. */
public final class CopyReceiver {
  /** A periodic scan also covers a restart, a corrected clock and a full inbox. */
  private static final long SCAN_PERIOD_SECONDS = 3600;

  /**
   * A private copy that is at most this much heavier than a new local one is not worth its space.
   */
  private static final float REDUNDANT_WEIGHT_RATIO = 4;

  /** Frees space for a cache copy, and returns whether the node takes it. */
  public interface Reservation {
    boolean tryReserve(int zone, int length);
  }

  private final CopyStore copies;
  private final RoutingPolicy policy;
  private final Endpoint endpoint;
  private final IntSupplier ownChangeCount;
  private final Committer committer;
  private final NodeClock clock;
  private final int zoneCount;
  private final boolean privacyEnabled;
  private int changeCount;
  private int automaticChangeCount;
  private int scannedKeyVersion;
  private long scannedPeriod = -1;
  private boolean hasDelivered;

  /** {@code ownChangeCount} changes with each envelope that the node writes. */
  public CopyReceiver(
      NetworkFile network,
      CopyStore copies,
      RoutingPolicy policy,
      Endpoint endpoint,
      IntSupplier ownChangeCount,
      Committer committer,
      NodeClock clock) {
    this.copies = copies;
    this.policy = policy;
    this.endpoint = endpoint;
    this.ownChangeCount = ownChangeCount;
    this.committer = committer;
    this.clock = clock;
    zoneCount = network.getZoneMap().getZoneCount();
    privacyEnabled = network.getInt(Setting.PRIVACY_DELAY_SECONDS) > 0;
  }

  /** Stages the delivery of the envelope if it is for this node. */
  public void deliverIfOwn(byte[] buffer, int offset) {
    if (endpoint.acceptEnvelope(buffer, offset)) {
      committer.requestCommit();
      // The delivery may bring the addresses of carried envelopes into the window.
      hasDelivered = true;
      // With privacy on, a new round would tell the holder that a request was no decoy.
      changeCount += privacyEnabled ? 0 : 1;
    }
  }

  /**
   * Delivers the node's envelopes among those that it carries. One that came before its handshake,
   * or before the earlier messages of its burst, was not recognized on arrival. Cheap if not due.
   */
  public void deliverCarriedIfDue() {
    long period = clock.getNowSeconds() / SCAN_PERIOD_SECONDS;
    if (hasDelivered || scannedPeriod != period || scannedKeyVersion != endpoint.getKeyVersion()) {
      LongHashSet triedAddresses = new LongHashSet();
      for (boolean isFullScan = scannedPeriod != period;
          deliverCarried(isFullScan, triedAddresses);
          isFullScan = false) {
        committer.requestCommit();
      }
      hasDelivered = false;
      scannedPeriod = period;
      scannedKeyVersion = endpoint.getKeyVersion();
    }
  }

  /**
   * Stages the deliveries, envelopes and count markers that are due. They are committed before the
   * next record leaves, so on a link without the zone key the caller must {@linkplain
   * Committer#requestSync request a sync}: a conditional fsync would show that one was due.
   */
  public void sealDueEnvelopes() {
    runAutomaticTask(
        () -> {
          deliverCarriedIfDue();
          endpoint.runDueTasks();
          endpoint.sendDueMarkers();
        });
  }

  private record Carried(CopyIndex localCopies, CopyIndex privateCopies)
      implements AddressTable.Carried {
    @Override
    public boolean contains(long address) {
      return localCopies.contains(address) || privateCopies.contains(address);
    }

    @Override
    public void forEachBatch(ObjIntConsumer<long[]> action) {
      localCopies.forEachAddressBatch(action);
      privateCopies.forEachAddressBatch(action);
    }
  }

  private boolean deliverCarried(boolean isFullScan, LongHashSet triedAddresses) {
    LongArrayList addresses = new LongArrayList();
    Carried carried = new Carried(copies.getCopies(Label.LOCAL), copies.getCopies(Label.PRIVATE));
    endpoint.collectCarriedAddresses(isFullScan, carried, addresses);
    byte[] envelope = new byte[CacheItem.MAX_BYTES];
    boolean delivered = false;
    for (int i = 0; i < addresses.size(); i++) {
      for (Label label : Label.VALUES) {
        CopyIndex index = copies.getCopies(label);
        int slot = index.find(addresses.get(i));
        if (slot != CopyIndex.ABSENT
            && copies.read(index, slot, envelope, 0) > 0
            && CacheItem.isEnvelope(envelope[0])
            && endpoint.acceptEnvelope(envelope, 0)) {
          delivered |= triedAddresses.add(addresses.get(i));
        }
      }
    }
    return delivered;
  }

  /** Returns whether the envelope's expiry and zone are plausible. */
  public boolean isAdmissible(byte[] buffer, int offset) {
    long remainingSeconds = Envelope.getExpirySeconds(buffer, offset) - clock.getNowSeconds();
    return remainingSeconds > 0
        && (remainingSeconds <= Envelope.MAX_REMAINING_SECONDS || !clock.isTrusted())
        && Envelope.getZone(buffer, offset) < zoneCount
        && !copies.getCopies(Label.LOCAL).isCrowded(Envelope.getAddress(buffer, offset));
  }

  /**
   * Stores a local cache copy that will have {@code weight}, and returns its slot. That is the slot
   * of an existing local copy, or {@link CopyIndex#ABSENT} if the node does not keep it.
   */
  public int storeCached(byte[] buffer, int offset, float weight) {
    return storeCached(buffer, offset, weight, policy::reserveCached);
  }

  /** As {@link #storeCached(byte[], int, float)}, in the space that {@code reservation} frees. */
  public int storeCached(byte[] buffer, int offset, float weight, Reservation reservation) {
    long address = Envelope.getAddress(buffer, offset);
    int slot = copies.getCopies(Label.LOCAL).find(address);
    if (slot != CopyIndex.ABSENT) {
      copies.getCopies(Label.LOCAL).setFlag(slot, CopyIndex.QUARANTINED, false);
    }
    if (slot != CopyIndex.ABSENT
        || !isAdmissible(buffer, offset)
        || copies.getVaccines(Label.LOCAL).contains(address)
        || !reservation.tryReserve(
            Envelope.getZone(buffer, offset), Envelope.getLength(buffer[offset]))) {
      return slot;
    }
    CopyIndex privateCopies = copies.getCopies(Label.PRIVATE);
    int privateSlot = privateCopies.find(address);
    if (privateSlot != CopyIndex.ABSENT
        && !privateCopies.hasFlag(privateSlot, CopyIndex.COUNTED)
        && privateCopies.getWeight(privateSlot) <= REDUNDANT_WEIGHT_RATIO * weight) {
      copies.discard(privateCopies, privateSlot);
    }
    changeCount++;
    GatewayCustody custody = policy.getGatewayCustody();
    if (custody != null && custody.needsCustody(Envelope.getZone(buffer, offset))) {
      // The giver lowers its weight once the link acknowledges this record.
      committer.runAfterCommit(copies::trySyncCache);
      committer.requestCommit();
    }
    return copies.addCached(Label.LOCAL, buffer, offset);
  }

  /**
   * As {@link #storeCached}, for a peer without the zone key. That peer can measure this node's
   * other links, so a new copy is quarantined, and a released one gains no weight.
   */
  public int storeUntrusted(byte[] buffer, int offset, float weight) {
    policy.scheduleRelease();
    // Other links start an early round after a change, which must not show that the copy was new.
    changeCount++;
    long address = Envelope.getAddress(buffer, offset);
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      int heldSlot = index.find(address);
      if (heldSlot != CopyIndex.ABSENT && !index.hasFlag(heldSlot, CopyIndex.QUARANTINED)) {
        return CopyIndex.ABSENT;
      }
    }
    int slot = storeCached(buffer, offset, weight);
    if (slot != CopyIndex.ABSENT) {
      copies.getCopies(Label.LOCAL).setFlag(slot, CopyIndex.QUARANTINED, true);
    }
    return slot;
  }

  /**
   * As {@link #applyVaccine}, for a peer without the zone key. That peer is offered only this
   * node's own envelopes, so any other vaccine would be a tag.
   */
  void applyUntrustedVaccine(byte[] buffer, int offset) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    int slot = index.find(Vaccine.computeAddress(buffer, offset));
    if (slot != CopyIndex.ABSENT && index.hasFlag(slot, CopyIndex.AUTHORED)) {
      applyVaccine(buffer, offset);
    }
  }

  /** As {@link #applyVaccine}, for each of the concatenated {@code vaccines}. */
  void applyVaccines(byte[] vaccines) {
    long[] addresses = new long[vaccines.length / Vaccine.BYTES];
    Arrays.setAll(addresses, i -> Vaccine.computeAddress(vaccines, i * Vaccine.BYTES));
    copies.prefetchAddresses(addresses);
    Label.VALUES.forEach(label -> copies.getCopies(label).prefetchEntries(addresses));
    for (int i = 0; i < addresses.length; i++) {
      applyVaccine(addresses[i], vaccines, i * Vaccine.BYTES);
    }
  }

  /** Deletes the copies that a vaccine matches, and keeps it if there was one. */
  public void applyVaccine(byte[] buffer, int offset) {
    applyVaccine(Vaccine.computeAddress(buffer, offset), buffer, offset);
  }

  private void applyVaccine(long address, byte[] buffer, int offset) {
    if (!policy.getCopyRules().caching()) {
      return;
    }
    boolean kept = false;
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      int slot = index.find(address);
      if (slot == CopyIndex.ABSENT) {
        continue;
      }
      int expiryHour = index.getExpiryHour(slot);
      boolean authored = index.hasFlag(slot, CopyIndex.AUTHORED);
      if (!copies.applyVaccine(label, address, buffer, offset)) {
        continue;
      }
      if (authored) {
        endpoint.handleVaccine(address);
        committer.requestCommit();
      }
      // A private vaccine takes the space of its copy: a reservation could evict local ones.
      if (!kept && (label == Label.PRIVATE || policy.reserveVaccine())) {
        copies.addVaccine(label, address, buffer, offset, expiryHour, 0);
        kept = true;
      }
    }
  }

  /** Stages that the copy has left the node, if it is an own envelope. */
  public void markSent(CopyIndex index, int slot) {
    if (copies.isUnsent(index, slot)) {
      copies.markSent(index, slot);
      endpoint.handleEnvelopeSent(index.getAddress(slot));
      committer.requestCommit();
    }
  }

  /** Records that the node has something new for its peers. */
  public void handleChange() {
    changeCount++;
  }

  /** Runs a task of a timer or a delivery, whose envelopes {@link #getOwnerChangeCount} omits. */
  public void runAutomaticTask(Runnable task) {
    int ownerChangeCount = getOwnerChangeCount();
    try {
      task.run();
    } finally {
      automaticChangeCount = ownChangeCount.getAsInt() - ownerChangeCount;
    }
  }

  /**
   * Returns a number that changes with each envelope that the owner writes. A peer can cause the
   * node's other envelopes, and would recognize a recipient by the round that they start.
   */
  int getOwnerChangeCount() {
    return ownChangeCount.getAsInt() - automaticChangeCount;
  }

  /** Returns a number that {@link #handleChange} changes. */
  public int getChangeCount() {
    return changeCount + ownChangeCount.getAsInt();
  }
}
