package org.driftpost.replay.engine;

import static org.driftpost.replay.engine.NodeLog.pack;

import com.carrotsearch.hppc.LongArrayList;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.gateway.Gateway;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.Policies;
import org.driftpost.host.loop.PhoneProfile;
import org.driftpost.replay.disk.ArraySink;
import org.driftpost.replay.disk.ChunkPool;
import org.driftpost.replay.disk.ContentSink;
import org.driftpost.replay.disk.SimulatedDisk;
import org.driftpost.replay.engine.NodeLog.Table;
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.Hardware;
import org.jspecify.annotations.Nullable;

/**
 * A real {@link Node} with its simulated disk, clock and owner. Not thread-safe: the visits of a
 * batch synchronize on it.
 */
public final class ReplayDevice {
  private static final int REPORTED_STACK_FRAMES = 5;

  public final int index;
  public final SimulatedDisk disk;
  final RunSettings settings;
  final Role role;
  final DeviceState state;
  final NodeLog log;
  final NodeObserver observer;
  boolean logFrozen;

  /** The source from which the node draws during a visit of a batch; null selects its own. */
  @Nullable RandomSource linkRandom;

  private final VirtualClock clock;
  private final NodeSpec spec;
  private final CodeIssuer issuer;
  private final PositionSensors sensors;
  private final ReleaseDisk releaseDisk;
  private @Nullable Node node;

  /** Null unless the node is running, and is a gateway or the hub. */
  private @Nullable Gateway gateway;

  ReplayDevice(NodeSpec spec, RunSettings settings, CodeIssuer issuer, ChunkPool pool) {
    this.issuer = issuer;
    this.spec = spec;
    this.settings = settings;
    index = spec.index();
    role = spec.row().role();
    state = new DeviceState(spec, settings);
    clock = state.clock;
    sensors = new PositionSensors(settings, spec, state);
    disk = new SimulatedDisk(pool);
    log = new NodeLog(index);
    releaseDisk = new ReleaseDisk(issuer.apk, log);
    observer = new NodeObserver(log, state, settings);
  }

  /** Creates the node at its home, with its channels. */
  void create() {
    node = createNode();
    attachReleaseDisk(node);
    seedRelease(node);
    openGatewayIfListed(node);
    new ChannelSetup(spec, settings).addChannels(node.getMessenger());
  }

  private void attachReleaseDisk(Node running) {
    running.getReleases().attachStorage(releaseDisk, () -> true);
  }

  private void seedRelease(Node created) {
    ReleaseSeeds seeds = settings.release();
    if (seeds != null && seeds.isSeed(index)) {
      created.updateNetwork(NetworkFile.decode(seeds.network()));
      for (int segment = 0; segment < AppRelease.countSegments(issuer.apk.length); segment++) {
        created.getReleases().importSegment(segment, AppRelease.copySegment(issuer.apk, segment));
      }
      logReleaseCompletion();
    }
  }

  void logReleaseCompletion() {
    if (releaseDisk.isComplete() && log.getUsage(Usage.RELEASE_COMPLETION) == 0) {
      log.addUsage(Usage.RELEASE_COMPLETION, clock.getElapsedSeconds() + 1L);
    }
  }

  Node createNode() {
    Node created = Node.create(createPlatform(), role, getStorageBytes(), issuer.network);
    if (isHub()) {
      created.enroll(issuer.createHubCode(index));
    } else if (role == Role.PHONE
        && (!issuer.network.areKeysDerived() || spec.row().isStationaryCourier())) {
      enrollAtHome(created);
    }
    created.setMoving(false);
    setHomePosition(created);
    if (spec.row().isStationaryCourier()) {
      created.setStationary(true);
    }
    return created;
  }

  private void enrollAtHome(Node created) {
    if (spec.courierZones().length > 0) {
      created.enroll(issuer.createCourierCode(index, spec.courierZones()));
      return;
    }
    Position home = spec.getHome();
    created.enroll(issuer.getVillageCode(home));
    if (RandomStream.PRIVATE_TRAVEL.create(settings.seed(), index, 0).nextDouble()
        < settings.devices().privateTravelShare()) {
      created.setPrivateTravel(true);
    }
    if (settings.devices().reenrollment()) {
      state.residence.startAt(issuer.network.getZoneMap().findZone(home));
    }
  }

  /** Reports the way to {@code slice}, and enrolls a phone whose owner has moved. */
  void travelTo(Event.EncounterSlice slice) {
    Position position = slice.position();
    if (position != null && spec.row().isCarried()) {
      if (state.residence.handleVisit(
          issuer.network.getZoneMap().findZone(position), slice.timeSeconds())) {
        callNode(running -> running.enroll(issuer.getVillageCode(position)));
        log.addUsage(Usage.REENROLLMENTS, 1);
      }
      callNode(running -> sensors.reportPosition(running, position, slice));
    }
  }

  boolean isHub() {
    return spec.row().kind() == DeviceKind.HUB;
  }

  /** Opens this gateway's or hub's end of a connection, or returns null if it has no uplink. */
  @Nullable Encounter openConnection() {
    return gateway != null ? new GatewayEncounter(gateway, !isHub(), logFrozen) : null;
  }

  private void openGatewayIfListed(Node running) {
    if ((isHub() || spec.row().kind() == DeviceKind.GATEWAY) && running.isListedGatewayOrHub()) {
      gateway = running.openGateway(Gateway.Settings.DEFAULT);
      if (isHub()) {
        // The queues are cache files, which the node leaves alone while its store has space.
        GatewayEncounter.startHub(gateway, new MeteredStorage(disk, log), getStorageBytes() / 2);
      }
      gateway.poll();
    }
  }

  private boolean runsApp() {
    return spec.row().isCarried() && settings.devices().hardware() == Hardware.ANDROID;
  }

  private long getStorageBytes() {
    long phoneBytes = settings.devices().phoneStorageBytes();
    return spec.row().isCarried() && phoneBytes > 0 ? phoneBytes : spec.row().storageBytes();
  }

  /**
   * Lets the time pass until the process ends. Only the last of the app's periodic tasks runs: it
   * stores all that the earlier ones would have.
   */
  private void advanceToStop(int timeSeconds) {
    long periodMillis = PhoneProfile.MAINTENANCE_PERIOD_MILLIS;
    long dueMillis = timeSeconds * 1000L / periodMillis * periodMillis;
    if (runsApp() && dueMillis > clock.getMonotonicMillis()) {
      clock.advanceTo(dueMillis);
      callNode(Node::runDueTasks);
    }
    clock.advanceTo(timeSeconds * 1000L);
  }

  void send(Event.Send send) {
    clock.advanceTo(send.timeSeconds() * 1000L);
    boolean toList = send.listRow() != Event.Send.NO_LIST;
    if (toList) {
      long listRowAndTime = pack(send.listRow(), send.timeSeconds());
      log.get(Table.LIST_ROWS).add(pack(send.message(), send.recipient()), listRowAndTime);
      if (send.listRow() != send.message()) {
        return;
      }
    }
    RandomSource random = RandomStream.URGENT.create(settings.seed(), send.message(), 0);
    boolean urgent = !toList && random.nextDouble() < settings.devices().urgentShare();
    if (urgent) {
      log.get(Table.URGENT).add(send.message());
    }
    int sentCount = log.get(Table.SENT).size();
    callNode(running -> offerMessage(running, send, urgent));
    if (log.get(Table.SENT).size() == sentCount) {
      log.get(Table.REFUSED).add(send.message());
    }
  }

  private void offerMessage(Node running, Event.Send send, boolean urgent) {
    byte[] text =
        MessageTexts.createText(
            settings.texts(),
            send.sizeBytes(),
            RandomStream.TEXT.create(settings.seed(), send.message(), 0));
    // A send during an encounter runs after it, but expires when the scenario says.
    int ttlSeconds =
        settings.scenario().messageTtlSeconds() - (clock.getElapsedSeconds() - send.timeSeconds());
    boolean toList = send.listRow() != Event.Send.NO_LIST;
    String name = toList ? ChannelSetup.getListName(index) : Integer.toString(send.recipient());
    long id;
    try {
      id = running.getMessenger().send(name, text, ttlSeconds, null, urgent);
    } catch (RefusedException e) {
      if (urgent && e.getCode().equals("urgent_limit")) {
        // Past the daily limit, the owner sends an ordinary message.
        log.get(Table.URGENT).removeLast();
        offerMessage(running, send, false);
      }
      return;
    }
    if (!toList) {
      observer.logFirstEnvelope(send, id);
    }
    long rowAndRecipient = pack(send.message(), toList ? NodeLog.WHOLE_LIST : send.recipient());
    log.get(Table.SENT).add(id, rowAndRecipient, pack(Arrays.hashCode(text), send.timeSeconds()));
  }

  /** Takes what has been delivered, as the owner's app would. */
  void receiveMessages() {
    int deliveryCount = state.unreadCount;
    state.unreadCount = 0;
    if (deliveryCount > 0) {
      callNode(running -> readInbox(running.getMessenger()));
    }
  }

  private void readInbox(Messenger messenger) {
    for (ReceivedMessage message : messenger.receive(Integer.MAX_VALUE)) {
      int sender = ChannelSetup.parseSender(message.from());
      long senderAndHash = pack(sender, Arrays.hashCode(message.text()));
      log.get(Table.RECEIVED).add(message.id(), senderAndHash, clock.getElapsedSeconds());
    }
  }

  void applyFault(Event.PowerLoss fault) {
    advanceToStop(fault.timeSeconds());
    state.destroyed |= fault.destroyed();
    crash();
  }

  /** Cuts the power, and restarts the node unless the device is destroyed. */
  void crash() {
    dropNode();
    if (state.destroyed) {
      disk.erase();
    }
    disk.losePower();
    boot();
  }

  /** Returns whether encounters change nothing in this node but its log of blocks. */
  boolean isPassiveRelay() {
    return spec.contacts().length == 0 && Policies.isBlindRelay(issuer.network, role);
  }

  /** Starts a batch of visits, during which the device's clock stands still. */
  void freezeLog(int timeSeconds) {
    clock.advanceTo(timeSeconds * 1000L);
    callNode(Node::runDueTasks);
    setFrozen(true);
  }

  void unfreezeLog() {
    linkRandom = null;
    setFrozen(false);
  }

  private void setFrozen(boolean frozen) {
    logFrozen = frozen;
    callNode(running -> running.setRelayLogFrozen(frozen));
    if (gateway != null) {
      gateway.poll();
      gateway.setHubFrozen(frozen);
    }
  }

  void sampleStorage() {
    log.get(Table.STORAGE).add(disk.getUsedBytes());
  }

  /** Stops the node, after which {@link #createSnapshot} captures everything. The app is killed. */
  public void shutDown(int timeSeconds) {
    advanceToStop(timeSeconds);
    if (!runsApp()) {
      callNode(Node::close);
    }
    callNode(Node::releaseMemory);
    dropNode();
    disk.syncAll();
    long peakBytes = disk.takePeakBytes();
    if (peakBytes > getStorageBytes()) {
      log.addViolation(
          "its files took " + peakBytes + " bytes, above its cap of " + getStorageBytes());
    }
  }

  public void boot() {
    if (state.destroyed) {
      return;
    }
    try {
      Node opened = Node.open(createPlatform());
      attachReleaseDisk(opened);
      opened.setMoving(false);
      if (role == Role.RELAY) {
        setHomePosition(opened);
      }
      openGatewayIfListed(opened);
      opened.releaseTables();
      node = opened;
    } catch (RuntimeException e) {
      logException(e);
    }
  }

  /** Returns all the state of a device that is shut down, for {@link #restore}. */
  public byte[] createSnapshot() {
    byte[] header = encodeHeader();
    byte[] snapshot = Arrays.copyOf(header, header.length + disk.getImageBytes());
    disk.writeImage(
        new ArraySink(disk.getItems(), 0, snapshot, header.length, disk.getImageBytes()));
    return snapshot;
  }

  /** Writes the bytes of {@link #createSnapshot} without expanding the shared items. */
  public void writeSnapshot(ContentSink sink) {
    byte[] header = encodeHeader();
    sink.putLiteral(header, 0, header.length);
    disk.writeImage(sink);
  }

  private byte[] encodeHeader() {
    ByteBuf header = Unpooled.buffer();
    state.write(header);
    log.write(header);
    releaseDisk.write(header);
    return ByteBufUtil.getBytes(header);
  }

  public void restore(byte[] snapshot) {
    ByteBuf source = Unpooled.wrappedBuffer(snapshot);
    state.read(source);
    log.read(source);
    releaseDisk.read(source);
    disk.readImage(ByteBuffer.wrap(snapshot).position(source.readerIndex()));
    boot();
  }

  /** Runs {@code action} unless the node is down. */
  void callNode(Consumer<Node> action) {
    try {
      if (node != null) {
        action.accept(node);
      }
    } catch (RuntimeException e) {
      handleException(e);
    }
  }

  /** Treats a bug in the node as a violation and a crash, so that a long run still ends. */
  void handleException(RuntimeException exception) {
    logException(exception);
    crash();
  }

  private void logException(RuntimeException exception) {
    if (exception instanceof UncheckedIOException) {
      // The core does no I/O of its own, so the machine that runs the replay has failed.
      throw exception;
    }
    log.addViolation(
        Arrays.stream(exception.getStackTrace())
            .limit(REPORTED_STACK_FRAMES)
            .map(frame -> " at " + frame.getFileName() + ":" + frame.getLineNumber())
            .collect(
                Collectors.joining("", exception + " (" + clock.getElapsedSeconds() + " s)", "")));
  }

  private void dropNode() {
    if (node != null) {
      LongArrayList totals = log.get(Table.COUNTERS);
      for (Counter counter : Counter.values()) {
        totals.buffer[counter.ordinal()] += node.getCounters().get(counter);
      }
      node = null;
      gateway = null;
    }
  }

  private void setHomePosition(Node running) {
    Position home = spec.row().position();
    if (home != null) {
      running.setPosition(home);
    }
  }

  /** Each boot has its own random stream, so a snapshot needs no generator state. */
  private Platform createPlatform() {
    RandomSource random = RandomStream.NODE.create(settings.seed(), index, state.bootCount++);
    return new Platform(
        new MeteredStorage(disk, log),
        clock,
        () -> (linkRandom == null ? random : linkRandom).nextLong(),
        observer);
  }
}
