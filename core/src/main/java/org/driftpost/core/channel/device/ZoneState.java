package org.driftpost.core.channel.device;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.predicates.IntPredicate;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.envelope.Envelope;

/** What the two ends of a channel know of each other's packed {@link Zones}. */
public final class ZoneState {
  /** A packet that is dated further ahead comes from a wrong clock, which may be corrected. */
  public static final int MAX_LEAD_SECONDS = 15 * 60;

  private static final int MAX_FORMER_COUNT = 8;

  /**
   * How long an ended trip's zone is tested. A contact that still uses it also sends to the home.
   */
  private static final int ENDED_TRIP_EPOCHS = 7;

  /** The last epoch of a former home that the contact may still use. */
  private static final int UNLIMITED_EPOCH = 0xffff;

  private static final int HOME_UNCONFIRMED = 1;
  private static final int PEER_OUTDATED = 2;
  private static final int SEARCH_DEFERRED = 4;

  int peer = Zones.UNKNOWN;

  /** Whether {@link #peer} predates a period in which this node had no updates of the contact. */
  boolean isPeerOutdated;

  /** When the contact sealed the packet that {@link #peer} came from. */
  long peerSeconds;

  /** The zones of this node that the contact knows, or is being told. */
  int announced = Zones.UNKNOWN;

  long updateDueSeconds = Epochs.NEVER;
  int updateCount;

  /** Whether the contact may send to none of this node's present zones once a trip ends. */
  boolean isHomeUnconfirmed;

  /** Before this time, an update for a home that this node has left again may still arrive. */
  long settledSeconds;

  /** The start of the present wait for an answer, or 0, and the searches since the last answer. */
  long searchStartSeconds;

  int searchCount;

  /** Whether the pending update is followed by a search as soon as an item is due. */
  boolean isSearchDeferred;

  /** Whether the only search so far lacks the probe, or may have been erased unsent. Not stored. */
  boolean isFirstSearchErased;

  /** For each zone that this node has left, the last address space that the contact may use. */
  int[] formerSpaces = Packet.NO_IDS;

  /** The earlier values of {@link #announced} since the last confirmation, oldest first. */
  private int[] supersededZones = Packet.NO_IDS;

  /** The last epoch in which the contact may know an earlier home of this node, or 0. */
  private int formerHomeEpoch;

  public long getUpdateDueSeconds() {
    return updateDueSeconds;
  }

  public int getUpdateCount() {
    return updateCount;
  }

  public long getSearchStartSeconds() {
    return searchStartSeconds;
  }

  public int getSearchCount() {
    return searchCount;
  }

  public long getPeerSeconds() {
    return peerSeconds;
  }

  public int getPeer() {
    return peer;
  }

  public boolean isPeerOutdated() {
    return isPeerOutdated;
  }

  public boolean isHomeUnconfirmed() {
    return isHomeUnconfirmed;
  }

  public boolean isFirstSearchErased() {
    return isFirstSearchErased;
  }

  public boolean isSearchDeferred() {
    return isSearchDeferred;
  }

  public int getAnnounced() {
    return announced;
  }

  /**
   * Replaces {@link #announced} at {@code seconds}, and keeps the zones that it loses as former.
   */
  public void announceZones(int ownZones, long seconds) {
    if (ownZones == announced) {
      return;
    }
    if (announced != Zones.UNKNOWN && Zones.getHome(announced) != Zones.getHome(ownZones)) {
      formerHomeEpoch = UNLIMITED_EPOCH;
    }
    IntArrayList spaces = IntArrayList.from(formerSpaces);
    if (isHomeUnconfirmed
        && spaces.contains(AddressSpace.pack(UNLIMITED_EPOCH, Zones.getHome(ownZones)))) {
      settledSeconds = seconds + Envelope.MAX_TTL_SECONDS;
    }
    spaces.add(
        AddressSpace.pack(Epochs.getEpoch(seconds) + ENDED_TRIP_EPOCHS, Zones.getTrip(announced)),
        AddressSpace.pack(UNLIMITED_EPOCH, Zones.getHome(announced)));
    spaces.removeAll((IntPredicate) space -> Zones.covers(ownZones, AddressSpace.getZone(space)));
    while (spaces.size() > MAX_FORMER_COUNT) {
      spaces.removeAt(selectDroppedIndex(spaces));
    }
    formerSpaces = spaces.toArray();
    IntArrayList superseded = IntArrayList.from(supersededZones);
    if (!superseded.contains(announced)) {
      superseded.add(announced);
    }
    if (superseded.size() > MAX_FORMER_COUNT) {
      superseded.removeAt(1);
    }
    supersededZones = superseded.toArray();
    announced = ownZones;
  }

  /**
   * The first of the unconfirmed homes is the last that the contact is known to have, so it stays.
   */
  private static int selectDroppedIndex(IntArrayList spaces) {
    for (int index = 0; index < spaces.size(); index++) {
      if (AddressSpace.getEpoch(spaces.get(index)) != UNLIMITED_EPOCH) {
        return index;
      }
    }
    return 1;
  }

  /** Records that the contact knew {@link #announced} at {@code sealedSeconds}. */
  public void confirmZones(long sealedSeconds) {
    if (sealedSeconds < settledSeconds) {
      return;
    }
    cancelUpdate();
    supersededZones = Packet.NO_IDS;
    formerHomeEpoch = Math.min(formerHomeEpoch, Epochs.getEpoch(sealedSeconds));
    for (int index = 0; index < formerSpaces.length; index++) {
      int space = formerSpaces[index];
      int lastEpoch = Math.min(AddressSpace.getEpoch(space), Epochs.getEpoch(sealedSeconds));
      formerSpaces[index] = AddressSpace.pack(lastEpoch, AddressSpace.getZone(space));
    }
  }

  /** Ends the updates, because an envelope without a status came to the latest announced zone. */
  public void confirmLatestZone() {
    if (!isHomeUnconfirmed
        || (Zones.getTrip(announced) == Zones.NONE && peerSeconds >= settledSeconds)) {
      cancelUpdate();
    }
  }

  public void cancelUpdate() {
    updateDueSeconds = Epochs.NEVER;
    isHomeUnconfirmed = false;
    isSearchDeferred = false;
  }

  /** Returns whether the contact may address a zone after {@code epoch} that this node has left. */
  public boolean hasFormerZoneAfter(int epoch) {
    return Arrays.stream(formerSpaces).anyMatch(space -> AddressSpace.getEpoch(space) > epoch);
  }

  /** Returns whether the contact may know an earlier home of this node after {@code epoch}. */
  public boolean hasFormerHomeAfter(int epoch) {
    return formerHomeEpoch > epoch;
  }

  /** Returns the earlier homes of this node that the contact is not known to have dropped. */
  public IntStream streamUnconfirmedHomes() {
    return Arrays.stream(formerSpaces)
        .filter(space -> AddressSpace.getEpoch(space) == UNLIMITED_EPOCH)
        .map(AddressSpace::getZone)
        .filter(zone -> zone != Zones.NONE);
  }

  /** Returns whether a contact that misses one of {@code ownZones} may state their digest too. */
  public boolean hasAmbiguousDigest(int ownZones) {
    return selectWithDigestOf(ownZones).findAny().isPresent();
  }

  /**
   * Returns whether only a contact that knows {@code ownZones} sends their digest to {@code zone}.
   */
  public boolean isProofOfZones(int zone, int ownZones) {
    return Zones.covers(ownZones, zone)
        && selectWithDigestOf(ownZones).noneMatch(zones -> Zones.covers(zones, zone));
  }

  private IntStream selectWithDigestOf(int ownZones) {
    return IntStream.concat(IntStream.of(announced), Arrays.stream(supersededZones))
        .filter(zones -> Zones.getDigest(zones) == Zones.getDigest(ownZones))
        .filter(zones -> !Zones.coversAll(zones, ownZones));
  }

  public boolean isUpdatePending() {
    return updateDueSeconds != Epochs.NEVER;
  }

  /** The peer's zones and their time stay, since they order and address the next handshake. */
  void forgetSession() {
    cancelUpdate();
    endSearch(true);
  }

  void encode(ByteBuffer output) {
    output
        .putInt(peer)
        .putInt((int) peerSeconds)
        .putInt(announced)
        .putInt((int) updateDueSeconds)
        .put((byte) updateCount);
    int flags =
        (isHomeUnconfirmed ? HOME_UNCONFIRMED : 0)
            | (isPeerOutdated ? PEER_OUTDATED : 0)
            | (isSearchDeferred ? SEARCH_DEFERRED : 0);
    Fields.putVarints(
        output, flags, settledSeconds, searchStartSeconds, searchCount, formerHomeEpoch);
    Fields.putIntList(output, supersededZones);
    Fields.putIntList(output, formerSpaces);
  }

  void decode(ByteBuffer input) {
    peer = input.getInt();
    peerSeconds = Fields.getSeconds(input);
    announced = input.getInt();
    updateDueSeconds = Fields.getSeconds(input);
    updateCount = input.get();
    int flags = Fields.getVarint(input);
    isHomeUnconfirmed = (flags & HOME_UNCONFIRMED) != 0;
    isPeerOutdated = (flags & PEER_OUTDATED) != 0;
    isSearchDeferred = (flags & SEARCH_DEFERRED) != 0;
    settledSeconds = Fields.getLongVarint(input);
    searchStartSeconds = Fields.getLongVarint(input);
    searchCount = Fields.getVarint(input);
    formerHomeEpoch = Fields.getVarint(input);
    supersededZones = Fields.getIntList(input);
    formerSpaces = Fields.getIntList(input);
  }

  /** Sets the zones that a new device of the contact is told. */
  public void startWithZones(int ownZones) {
    announced = ownZones;
  }

  /** Ignores zones without a home. Returns whether {@link #peer} changed. */
  public boolean setPeerZones(int zones) {
    boolean changed = Zones.getHome(zones) != Zones.NONE && zones != peer;
    peer = changed ? zones : peer;
    return changed;
  }

  public boolean acceptPeerZones(int zones, long sealedSeconds) {
    peerSeconds = sealedSeconds;
    isPeerOutdated = false;
    return setPeerZones(zones);
  }

  public void markPeerOutdated() {
    isPeerOutdated = true;
  }

  /**
   * Forgets the time of an earlier packet if the contact's clock now reads {@code sealedSeconds}.
   */
  public void handlePeerClock(long sealedSeconds) {
    if (peerSeconds > sealedSeconds + MAX_LEAD_SECONDS) {
      peerSeconds = sealedSeconds - 1;
    }
  }

  public void postponeSearch(long nowSeconds) {
    searchStartSeconds = nowSeconds;
  }

  public void setFirstSearchErased(boolean isErased) {
    isFirstSearchErased = isErased;
  }

  public void setSearchDeferred(boolean isDeferred) {
    isSearchDeferred = isDeferred;
  }

  public void countSearch() {
    searchCount++;
  }

  public void endSearch(boolean isAnswered) {
    searchStartSeconds = 0;
    isFirstSearchErased = false;
    searchCount = isAnswered ? 0 : searchCount;
  }

  public void startUpdate(long dueSeconds, boolean isNewHome) {
    isHomeUnconfirmed |= isNewHome;
    updateCount = 0;
    updateDueSeconds = dueSeconds;
  }

  /** Continues the pending update, whose trip zone has become the home. */
  public void markHomeUnconfirmed() {
    isHomeUnconfirmed = true;
  }

  public void countUpdate(long nextDueSeconds) {
    updateCount = Math.min(updateCount + 1, Byte.MAX_VALUE);
    updateDueSeconds = nextDueSeconds;
  }

  public void scheduleUpdate(long dueSeconds) {
    updateDueSeconds = dueSeconds;
  }

  public void ignorePacketsBefore(long sealedSeconds) {
    peerSeconds = sealedSeconds;
  }
}
