package org.driftpost.core.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiPredicate;
import org.driftpost.core.carry.CopyLoader;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.HandoffLedger;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.channel.Endpoint;
import org.driftpost.core.encounter.Committer;
import org.driftpost.core.encounter.CopyReceiver;
import org.driftpost.core.encounter.EncounterHost;
import org.driftpost.core.encounter.EncounterTable;
import org.driftpost.core.encounter.Extension;
import org.driftpost.core.encounter.LinkEncounter;
import org.driftpost.core.encounter.NodeParts;
import org.driftpost.core.encounter.SearchBuffers;
import org.driftpost.core.encounter.relay.RelayLinks;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.MissedNetwork;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.StoredNetwork;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.policy.GatewayCustody;
import org.driftpost.core.policy.Policies;
import org.driftpost.core.policy.RoutingPolicy;
import org.driftpost.core.policy.UsageMeter;
import org.driftpost.core.release.ReleaseStore;
import org.driftpost.core.routing.MovementTracker;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Wires the parts of an open node, and runs its timers and its stays. Only {@code Node} uses it,
 * and replaces it after a storage error or a network update.
 */
public final class LoadedNode implements EncounterHost {
  /** Shorter than the host's maintenance period, so that each maintenance saves. */
  private static final long STATE_SAVE_MILLIS = 4 * 60_000;

  private static final int STAY_STATE_BYTES =
      Long.BYTES + 1 + UsageMeter.LEVEL_BYTES + MovementTracker.STAY_BYTES;

  public final Role role;
  public final NetworkFile network;
  public final SharedStorage storage;
  public final RecordStore records;
  public final NodeClock clock;
  public final Keyring keyring;
  public final MovementTracker movement;
  public final CopyStore copies;
  public final Endpoint endpoint;
  public final EncounterTable encounters;
  public final RelayLinks relayLinks;
  public final NodeParts parts;
  public final PeerClocks peerClocks = new PeerClocks();

  final Platform platform;
  final Committer committer;
  final RoutingPolicy policy;
  final OwnCopies ownCopies;
  BiPredicate<byte[], byte[]> grantHandler = (grant, privateKey) -> false;

  private final UsageMeter usage;
  private final CopyReceiver receivedCopies;
  private List<Extension.Factory> extensions = List.of();
  private Preferences preferences;

  /** False from when the zone became uncertain until the next fix. */
  private boolean staying = true;

  private long stateSavedMillis;
  private long lastEncounterSeconds;

  /**
   * Loads the parts; stages a new identity if {@code create} is set. Only a reload has a {@code
   * previousClock}.
   */
  public LoadedNode(
      Platform platform,
      SharedStorage storage,
      RecordStore records,
      Counters counters,
      ReleaseStore releases,
      @Nullable NodeClock previousClock,
      boolean create) {
    this.platform = platform;
    this.storage = storage;
    this.records = records;
    enforceCapacity(storage, records);
    role = NodeRecords.readRole(records);
    NodeRecords.raiseVersionInNextCommit(records, role);
    network = StoredNetwork.read(records).applyRevocations(MissedNetwork.read(records));
    releases.setRelease(network.getAppRelease());
    preferences = Preferences.load(records);
    committer = new Committer(records);
    clock = new NodeClock(platform.clock(), records, previousClock);
    clock.update();
    if (role == Role.RELAY) {
      DamageRecord.stageIfDamaged(records, clock);
    }
    keyring = new Keyring(records, network, role, platform.random());
    movement = new MovementTracker(network, role, records, clock, platform.clock());
    movement.setPrivateTravel(preferences.privateTravel());
    restorePosition();
    copies =
        new CopyStore(
            storage,
            records,
            clock,
            network.getZoneMap(),
            platform,
            counters,
            preferences.maxCarriedBytes());
    boolean blindRelay = Policies.isBlindRelay(network, role);
    byte[] stayState = CopyLoader.load(copies, movement.getStayId(), blindRelay);
    usage = new UsageMeter(platform.clock(), role == Role.PHONE && !keyring.isCourier());
    usage.setLimits(preferences.limits());
    restoreStay(ByteBuffer.wrap(stayState));
    policy = Policies.create(network, keyring, records, clock, copies, movement, usage, platform);
    policy.setPrivateTravel(preferences.privateTravel());
    HandoffLedger ledger =
        new HandoffLedger(
            copies,
            platform.random(),
            network.get(Setting.ADJUSTMENT_PROBABILITY),
            policy.getCopyRules().countCap());
    ownCopies = new OwnCopies(this, ledger);
    endpoint =
        new Endpoint(
            create,
            network,
            records,
            clock,
            platform.random(),
            platform.listener(),
            counters,
            ownCopies);
    receivedCopies =
        new CopyReceiver(
            network, copies, policy, endpoint, ownCopies::getChangeCount, committer, clock);
    parts =
        new NodeParts(
            network,
            keyring,
            movement,
            policy,
            copies,
            ledger,
            endpoint,
            receivedCopies,
            committer,
            clock,
            platform,
            counters,
            releases,
            new SearchBuffers());
    relayLinks = new RelayLinks(parts, storage);
    encounters = new EncounterTable(platform.clock(), role == Role.PHONE);
    stateSavedMillis = platform.clock().getMonotonicMillis();
    if (records.isRollbackPossible() && !records.rejectsCommits()) {
      // A lost deduplication entry or address index has the same effect as an old disk.
      endpoint.handleRestore();
      commit();
    }
    remapFix();
  }

  /** An update can put the fix into another zone, which starts a stay as a fix there would. */
  private void remapFix() {
    if (movement.remapFix()) {
      startStay();
    }
  }

  private static void enforceCapacity(SharedStorage storage, RecordStore records) {
    try {
      storage.enforceCapacity(records.getCapacityBytes());
    } catch (IOException e) {
      throw new StorageException("Cannot measure the store: " + e.getMessage(), e);
    }
  }

  private void restorePosition() {
    Position home = keyring.getHomePosition();
    Position fixed = preferences.stationaryPosition();
    if (role == Role.RELAY) {
      var credential = records.readSingle(RecordType.RELAY_CREDENTIAL, RelayCredential::decode);
      fixed = credential.map(RelayCredential::position).orElse(home);
    }
    if (home != null && role == Role.PHONE) {
      movement.initializeHome(home);
    }
    if (fixed != null) {
      movement.recordFix(fixed);
      movement.setStationary(true);
    }
  }

  /** Sets the side protocols, in wire order. */
  public void setExtensions(List<Extension.Factory> factories) {
    extensions = factories;
  }

  /** Sets what {@link OwnCopies#applyKeyGrant} does. */
  public void setGrantHandler(BiPredicate<byte[], byte[]> handler) {
    grantHandler = handler;
  }

  /** As {@link #reserveSpace}, without a commit. */
  public boolean tryReserveSpace(int recordBytes) {
    return ownCopies.reserveSpace(recordBytes);
  }

  public void commit() {
    committer.commit();
  }

  /** Frees space for the owner's data, and returns whether it now fits. May commit. */
  public boolean reserveSpace(int recordBytes) {
    if (ownCopies.reserveSpace(recordBytes)) {
      return true;
    }
    relayLinks.freeDiskSpace();
    // An evicted copy occupies its space until its removal is durable.
    commit();
    return ownCopies.reserveSpace(recordBytes);
  }

  /** Stages a record of which the store has at most one, or refuses if it is full. */
  public void putRecord(RecordType type, byte[] body, String description) {
    if (!reserveSpace(records.getChargedBytes(type, body.length))) {
      throw new RefusedException(
          "the store has no free space for " + description + " of " + body.length + " bytes");
    }
    records.putSingle(type, body);
  }

  public Preferences getPreferences() {
    return preferences;
  }

  public void setPreferences(Preferences changed) {
    if (!changed.equals(preferences)) {
      putRecord(RecordType.PREFERENCES, changed.encode(), "the preferences");
      commit();
      preferences = changed;
      usage.setLimits(changed.limits());
      policy.setPrivateTravel(changed.privateTravel());
      movement.setPrivateTravel(changed.privateTravel());
    }
  }

  /** Records a fix. One in another zone, or after the zone was uncertain, starts a new stay. */
  public void setPosition(Position position) {
    updateStay();
    int previousZone = movement.getCurrentZone();
    boolean leaving =
        previousZone != MovementTracker.NO_ZONE && previousZone != movement.findZone(position);
    if (leaving || !staying) {
      encounters.closeAll();
    }
    if (!position.equals(preferences.stationaryPosition())) {
      setStationary(false);
    }
    boolean erasing = leaving && preferences.privateTravel();
    if (erasing) {
      // Before the new zone is staged, so that the next fix repeats an erasure that failed.
      eraseCopies();
      parts.releases().eraseIfIncomplete();
    }
    movement.recordFix(position);
    if (erasing) {
      endpoint.resealPending();
    }
    if (leaving || !staying) {
      startStay();
    }
  }

  private void eraseCopies() {
    GatewayCustody custody = policy.getGatewayCustody();
    if (custody != null && custody.isGateway()) {
      custody.removeUnprotectedCopies();
    } else {
      copies.eraseCache(RemovalReason.WITHDRAWN);
      copies.removeAll(RemovalReason.WITHDRAWN);
    }
  }

  public void setStationary(boolean stationary) {
    Position position = stationary ? movement.getLatestPosition() : null;
    if (stationary && position == null) {
      throw new RefusedException("a node needs a position before it can be declared stationary");
    }
    if (role == Role.PHONE) {
      setPreferences(preferences.withStationaryPosition(position));
      movement.setStationary(stationary);
    }
  }

  /** Returns whether the phone lacks the fix without which it passes nothing on. */
  public boolean needsPosition() {
    return ownCopies.needsPosition();
  }

  /**
   * Ends the stay if the phone could have left its zone, or a stay without a zone if it has one.
   */
  public void updateStay() {
    if (staying == needsPosition()) {
      encounters.closeAll();
      startStay();
    }
  }

  public LinkEncounter createEncounter(
      LinkProperties link, byte[] networkKey, boolean initiator, Clock linkClock) {
    return new LinkEncounter(this, parts, linkClock, link, networkKey, initiator);
  }

  private void startStay() {
    staying = !needsPosition();
    if (!Policies.isBlindRelay(network, role)) {
      copies.endStay();
      policy.handleStayEnded();
      relayLinks.handleStayEnded();
    }
    // At once, or a kill would continue the previous stay.
    commit();
    saveState();
  }

  /** Ends the encounters, commits, and saves the weights and labels. */
  public void close() {
    encounters.closeAll();
    if (!records.isFailed()) {
      commit();
      ownCopies.runDueTasks();
      commit();
      copies.markWeightsUnsaved();
      saveState();
      // A node that only runs single commands has no due tasks.
      endpoint.resumeDeletion();
    }
  }

  private void saveStateIfDue() {
    if (copies.isStateSyncDue()
        || platform.clock().getMonotonicMillis() - stateSavedMillis >= STATE_SAVE_MILLIS) {
      saveState();
    }
  }

  private void saveState() {
    ByteBuffer stay = ByteBuffer.allocate(STAY_STATE_BYTES + UsageMeter.LEVEL_BYTES);
    stay.putLong(clock.getNowSeconds()).put((byte) (staying ? 1 : 0));
    usage.encodeLevels(stay);
    movement.encodeStay(stay);
    usage.encodeZoneLevels(stay.put(new byte[STAY_STATE_BYTES - stay.position()]));
    copies.saveState(movement.getStayId(), stay.array());
    stateSavedMillis = platform.clock().getMonotonicMillis();
  }

  private void restoreStay(ByteBuffer stay) {
    if (stay.remaining() >= STAY_STATE_BYTES) {
      long ageMillis = 1000 * Math.abs(clock.getNowSeconds() - stay.getLong());
      staying = stay.get() == 1;
      usage.restoreLevels(stay, ageMillis);
      movement.restoreStay(stay, ageMillis);
      // Release 0.3.0 saved no levels of the zone.
      if (stay.limit() > STAY_STATE_BYTES) {
        usage.restoreZoneLevels(
            ByteBuffer.wrap(stay.array(), STAY_STATE_BYTES, UsageMeter.LEVEL_BYTES));
      }
    }
  }

  /** Returns the wall time of the latest encounter since the node was opened, or 0. */
  public long getLastEncounterSeconds() {
    return lastEncounterSeconds;
  }

  /** Continues with what a replaced instance knew only in memory. */
  public void copyTransientState(LoadedNode previous) {
    movement.copyFix(previous.movement);
    remapFix();
    if (Policies.isBlindRelay(network, role) && !Policies.isBlindRelay(previous.network, role)) {
      // No link reaches these copies now, and the block log needs their space.
      copies.eraseCache(RemovalReason.WITHDRAWN);
    }
    endpoint.copySuspensions(previous.endpoint);
    lastEncounterSeconds = previous.lastEncounterSeconds;
  }

  /** Applies what time has made due, and durably seals what a gateway's uplink is to take. */
  public void prepareUplink() {
    runDueTasks();
    receivedCopies.runAutomaticTask(endpoint::sendDueMarkers);
    committer.commitIfDue();
  }

  /** Applies what time has made due. New own envelopes are durable before they can leave. */
  public void runDueTasks() {
    updateCopies();
    receivedCopies.runAutomaticTask(receivedCopies::deliverCarriedIfDue);
    receivedCopies.runAutomaticTask(endpoint::runDueTasks);
    committer.commitIfDue();
    ownCopies.runDueTasks();
    saveStateIfDue();
  }

  @Override
  public void runCarrierTasks() {
    updateCopies();
    ownCopies.runDueTasks();
    saveStateIfDue();
  }

  private void updateCopies() {
    copies.removeExpired();
    relayLinks.runDueTasks();
    movement.runDueTasks();
    policy.runDueTasks();
  }

  @Override
  public boolean hasStayLapsed() {
    return staying && needsPosition();
  }

  @Override
  public boolean isFailed() {
    return records.isFailed();
  }

  @Override
  public RelayLinks getRelayLinks() {
    return relayLinks;
  }

  @Override
  public List<Extension.Factory> getExtensions() {
    return extensions;
  }

  @Override
  public void handlePeer(int coarseTime) {
    peerClocks.recordPeerTime(coarseTime, clock.getNowSeconds());
    lastEncounterSeconds = clock.getWallSeconds();
  }

  @Override
  public boolean hasSpareAirtime(LinkProperties link) {
    return usage.hasSpareAirtime(link) && !encounters.hasRoundTraffic();
  }

  @Override
  public void handleFrame(LinkProperties link, int length) {
    usage.recordFrame(link, length);
  }

  @Override
  public void handleEncounterClosed() {
    encounters.removeClosed();
    // The host may close long after the last frame, and expiry is judged now.
    clock.update();
    receivedCopies.runAutomaticTask(receivedCopies::deliverCarriedIfDue);
    commit();
    ownCopies.runDueTasks();
    copies.flush();
    saveStateIfDue();
  }
}
