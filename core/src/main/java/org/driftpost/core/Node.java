package org.driftpost.core;

import java.util.List;
import org.driftpost.core.carry.EnvelopeIndex;
import org.driftpost.core.carry.EnvelopeState;
import org.driftpost.core.channel.Messenger;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.encounter.LinkEncounter;
import org.driftpost.core.encounter.NodeContext;
import org.driftpost.core.extension.NetworkTransfer;
import org.driftpost.core.extension.RelayBeacon;
import org.driftpost.core.keys.Enroller;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.EnrollmentTransfer;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.link.Beacon;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.store.RecordStore;
import org.jspecify.annotations.Nullable;

/**
 * One Driftpost device. It performs no I/O of its own, starts no thread, and has no timers outside
 * encounters. Not thread-safe: the host serializes all calls on it and on its encounters.
 *
 * <p>Any call may throw {@link StorageException}. The node's encounters are then closed, and its
 * next call reloads it from disk.
 */
public final class Node implements AutoCloseable {
  public static final int MAX_ENCOUNTER_COUNT = EncounterTable.CAPACITY;

  /** Receives one carried envelope. A relay box's deposit has a count of 0. */
  public interface EnvelopeVisitor {
    void visitEnvelope(long address, int destinationZone, int count);
  }

  private final Platform platform;
  private final Counters counters = new Counters();
  private final EncounterTable encounters;
  private NodeContext context;
  private Keyring keyring;
  private Enroller enroller;
  private RelayBeacon relayBeacon;

  /** Set when the stored network file is newer than the one in {@link #context}. */
  private boolean networkUpdated;

  private Node(Platform platform, RecordStore records, boolean create) {
    this.platform = platform;
    encounters = new EncounterTable(platform.clock());
    context = loadContext(records, create);
    keyring = new Keyring(records, context.network, context.role);
    enroller = new Enroller(records, keyring, context.clock::getNowSeconds, platform.random());
    relayBeacon = addExtensions(context);
  }

  /** Creates a node with a new identity in empty storage. */
  public static Node create(Platform platform, Role role, long storageBytes, NetworkFile network) {
    RecordStore records =
        RecordStore.create(
            platform.storage(),
            storageBytes,
            (int) platform.random().nextLong(),
            platform.listener());
    NodeRecords.insert(records, role, network);
    Node node = new Node(platform, records, true);
    records.commit();
    return node;
  }

  /** Opens an existing node. Empty storage is an error, never a new identity. */
  public static Node open(Platform platform) {
    return new Node(platform, RecordStore.open(platform.storage(), platform.listener()), false);
  }

  private NodeContext loadContext(RecordStore records, boolean create) {
    Role role = NodeRecords.readRole(records);
    NetworkFile network = NodeRecords.readNetwork(records);
    return new NodeContext(platform, records, role, network, counters, create);
  }

  /** Registers the side protocols in wire order, and returns the one that the node also calls. */
  private RelayBeacon addExtensions(NodeContext node) {
    RelayBeacon beacon =
        new RelayBeacon(node.network, node.role, node.records, node.router, platform.clock());
    node.extensions.add(beacon);
    node.extensions.add(
        new NetworkTransfer(
            keyring,
            node.clock::getNowSeconds,
            node.router::getCurrentZone,
            platform.random(),
            update -> {
              // With a reload pending, this call would close the encounter that is making it.
              if (!networkUpdated) {
                updateNetwork(update);
              }
            }));
    node.extensions.add(
        new EnrollmentTransfer(
            enroller,
            code -> {
              if (!networkUpdated) {
                enroll(code);
              }
            }));
    Position home = keyring.getHomePosition();
    if (home != null && node.router.getCurrentZone() < 0) {
      node.router.setPosition(home);
    }
    return beacon;
  }

  /** Returns the components, reloaded if they are out of date, with the clock read. */
  private NodeContext getContext() {
    if (context.records.isFailed() || networkUpdated) {
      encounters.closeAll();
      RecordStore records =
          context.records.isFailed()
              ? RecordStore.open(platform.storage(), platform.listener())
              : context.records;
      context = loadContext(records, false);
      keyring = new Keyring(records, context.network, context.role);
      enroller = new Enroller(records, keyring, context.clock::getNowSeconds, platform.random());
      relayBeacon = addExtensions(context);
      networkUpdated = false;
    }
    context.clock.update();
    return context;
  }

  /** Returns the owner's contacts and messages. Call it anew for each operation. */
  public Messenger getMessenger() {
    return getContext().endpoint.getMessenger();
  }

  /** Tells the node where it is. Only the zone is kept, and it never leaves the device as such. */
  public void setPosition(Position position) {
    NodeContext node = getContext();
    if (!node.network.isPlaceholder()) {
      node.router.setPosition(position);
      relayBeacon.handlePositionFix();
    }
  }

  /** Gives a relay box the credential with which it signs beacons, and with it its position. */
  public void setRelayCredential(RelayCredential credential) {
    NodeContext node = getContext();
    relayBeacon.storeCredential(credential);
    node.records.commit();
  }

  /**
   * Stores the keys of {@code code} in place of any earlier enrollment, and its network file if
   * that is newer. A node that has no position yet takes the code's home position. A one-time code
   * takes effect in an encounter with its issuer. The node's next call ends its open encounters.
   */
  public void enroll(EnrollmentCode code) {
    NodeContext node = getContext();
    NetworkFile update = enroller.stageCode(code, node::reserveSpace);
    if (update != null) {
      NodeRecords.replaceNetwork(node.records, update.encode());
    }
    node.records.commit();
    networkUpdated = true;
  }

  /** Returns a code with which one phone can enroll in this phone's village, within an hour. */
  public EnrollmentCode createOneTimeCode() {
    NodeContext node = getContext();
    EnrollmentCode code = enroller.issueOneTimeCode(node::reserveSpace);
    node.records.commit();
    return code;
  }

  /** States that the owner travels to {@code zone}, and receives there until the given time. */
  public void setTrip(int zone, long untilSeconds) {
    NodeContext node = getContext();
    int zoneCount = node.network.getZoneMap().getZoneCount();
    if (zone < 0 || zone >= zoneCount) {
      throw new RefusedException("zone " + zone + " is outside 0 to " + (zoneCount - 1));
    }
    node.router.setTrip(zone, untilSeconds);
    node.runDueTasks();
    node.records.commit();
  }

  /** Accepts the current wall clock as correct, on the owner's word. */
  public void confirmWallClock() {
    NodeContext node = getContext();
    node.clock.confirmWallClock();
    node.records.commit();
  }

  /** Tells the node that its storage is an old copy. Call it right after {@link #open}. */
  public void handleRestore() {
    NodeContext node = getContext();
    encounters.closeAll();
    node.envelopes.removeRestored();
    node.endpoint.handleRestore();
    node.records.commit();
  }

  /**
   * Removes what has expired, erases old keys and commits the uptime. Encounters do this too; a
   * host calls it now and then for the sake of a node that meets nobody.
   */
  public void runDueTasks() {
    NodeContext node = getContext();
    node.runDueTasks();
    node.records.commit();
  }

  /** Optional, for a host that is about to wait: spares the next send a full store's compaction. */
  public void handleIdle() {
    context.records.prepareRoom();
  }

  public NetworkFile getNetwork() {
    return getContext().network;
  }

  /** Installs a newer file of the same network. The node's next call ends its open encounters. */
  public void updateNetwork(NetworkFile update) {
    NodeContext node = getContext();
    if (!node.network.isSupersededBy(update)) {
      throw new RefusedException(
          "network file "
              + update.getSerialNumber()
              + " is not a later version of the installed file "
              + node.network.getSerialNumber()
              + " from the same operator");
    }
    byte[] body = update.encode();
    if (!node.reserveSpace(RecordStore.getRecordBytes(body.length))) {
      throw new RefusedException(
          "the store has no room for a network file of " + body.length + " bytes");
    }
    NodeRecords.replaceNetwork(node.records, body);
    node.records.commit();
    networkUpdated = true;
  }

  /**
   * Starts to use a network file that an encounter has installed, which ends the open encounters.
   * Any other call on the node does so too, but a host whose peers all stay in range may make none.
   */
  public void applyNetworkUpdate() {
    if (networkUpdated) {
      getContext();
    }
  }

  /** Returns a fresh discovery beacon, which looks random without the network key. */
  public byte[] createBeacon() {
    return Beacon.create(getNetworkKeys().get(0), platform.random());
  }

  /** Starts an encounter with a peer known to be in range; null at the encounter limit. */
  public @Nullable Encounter startEncounter(LinkProperties properties) {
    byte[] networkKey = getNetworkKeys().get(0);
    return encounters.canAdd()
        ? encounters.add(new LinkEncounter(context, properties, networkKey, true))
        : null;
  }

  /**
   * Handles a frame from a peer that has no open encounter. Returns a new encounter if the frame is
   * a beacon or a handshake of this network, and the encounter limit allows one.
   */
  public @Nullable Encounter acceptEncounter(LinkProperties properties, byte[] frame, int length) {
    List<byte[]> networkKeys = getNetworkKeys();
    if (!encounters.canAdd()) {
      return null;
    }
    for (byte[] networkKey : networkKeys) {
      boolean beacon = Beacon.isBeacon(networkKey, frame, length);
      LinkEncounter encounter = new LinkEncounter(context, properties, networkKey, beacon);
      if (beacon || encounter.tryHandleFrame(frame, length)) {
        return encounters.add(encounter);
      }
    }
    return null;
  }

  public NodeStatus getStatus() {
    NodeContext node = getContext();
    return new NodeStatus(
        node.role,
        node.network.isAdHoc(),
        node.network.getSerialNumber(),
        node.router.getCurrentZone(),
        node.router.getHomeZone(),
        node.envelopes.getIndex().getLiveCount(),
        node.records.getLiveBytes(),
        node.records.getDiskBytes(),
        node.records.getCapacityBytes(),
        encounters.getOpenCount(),
        node.clock.isTrusted(),
        node.doPeersDisagreeOnTime(),
        node.records.getDamagedRegionCount(),
        keyring.getStatus(node.clock.getNowSeconds()));
  }

  public Counters getCounters() {
    return counters;
  }

  /** Visits every carried envelope, for checkers and reports. */
  public void forEachEnvelope(EnvelopeVisitor visitor) {
    EnvelopeIndex index = getContext().envelopes.getIndex();
    for (int slot = 0; slot < index.getSlotCount(); slot++) {
      if (index.isLive(slot)) {
        long state = index.getState(slot);
        visitor.visitEnvelope(
            index.getAddress(slot), EnvelopeState.getZone(state), EnvelopeState.getCount(state));
      }
    }
  }

  /** Closes the encounters and commits what is staged. */
  @Override
  public void close() {
    encounters.closeAll();
    if (!context.records.isFailed()) {
      context.records.commit();
    }
  }

  private List<byte[]> getNetworkKeys() {
    NodeContext node = getContext();
    return keyring.getNetworkKeys(node.clock.getNowSeconds());
  }
}
