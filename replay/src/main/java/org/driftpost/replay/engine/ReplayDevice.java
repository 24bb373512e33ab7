package org.driftpost.replay.engine;

import com.carrotsearch.hppc.LongArrayList;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.Policies;
import org.driftpost.host.loop.PhoneProfile;
import org.driftpost.replay.disk.ChunkPool;
import org.driftpost.replay.disk.SimulatedDisk;
import org.driftpost.replay.engine.NodeLog.Table;
import org.driftpost.replay.report.Usage;
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.Hardware;
import org.driftpost.replay.scenario.LinkType;
import org.jspecify.annotations.Nullable;

/**
 * A real {@link Node} with its simulated disk, clock and owner. Not thread-safe: the visits of a
 * batch synchronize on it.
 */
final class ReplayDevice {

  private static final int REPORTED_STACK_FRAMES = 5;

  private final NodeSpec spec;
  private final RunSettings settings;
  private final CodeIssuer issuer;
  private final Residence residence = new Residence();
  private final PositionSensors sensors;
  private final SimulatedDisk disk;
  private final VirtualClock clock;
  private final Map<LinkType, TransmitBudget> budgets = new EnumMap<>(LinkType.class);
  private NodeLog log;
  private NodeObserver observer;
  private @Nullable Node node;
  private @Nullable RandomSource linkRandom;
  private boolean logFrozen;
  private int bootCount;
  private boolean destroyed;

  ReplayDevice(NodeSpec spec, RunSettings settings, CodeIssuer issuer, ChunkPool pool) {
    this.issuer = issuer;
    this.spec = spec;
    this.settings = settings;
    sensors = new PositionSensors(settings, spec);
    disk = new SimulatedDisk(pool);
    long skewMillis = settings.devices().clockSkewSeconds() * 1000L;
    clock =
        new VirtualClock(
            Seeds.createGenerator(settings.seed(), Seeds.Purpose.CLOCK, spec.index(), 0)
                .nextLong(-skewMillis, skewMillis + 1));
    settings
        .scenario()
        .links()
        .forEach((type, link) -> budgets.put(type, new TransmitBudget(link)));
    log = new NodeLog(spec.index());
    log.get(Table.COUNTERS).resize(Counter.values().length);
    observer = new NodeObserver(log, clock, sensors, settings);
  }

  int getIndex() {
    return spec.index();
  }

  Role getRole() {
    return spec.row().role();
  }

  int getBootCount() {
    return bootCount;
  }

  NodeLog getLog() {
    return log;
  }

  VirtualClock getClock() {
    return clock;
  }

  NodeObserver getObserver() {
    return observer;
  }

  TransmitBudget getBudget(LinkType link) {
    return Objects.requireNonNull(budgets.get(link));
  }

  /** Creates the node at its home, with its channels. */
  void create() {
    Node created = createNode();
    ChannelSetup.addChannels(created.getMessenger(), spec, settings);
    node = created;
  }

  Node createNode() {
    Node created = Node.create(createPlatform(), getRole(), getStorageBytes(), issuer.getNetwork());
    if (getRole() == Role.PHONE && !issuer.getNetwork().areKeysDerived()) {
      enrollAtHome(created);
    }
    created.setMoving(false);
    setHomePosition(created);
    return created;
  }

  private void enrollAtHome(Node created) {
    if (spec.courierZones().length > 0) {
      created.enroll(issuer.createCourierCode(getIndex(), spec.courierZones()));
      return;
    }
    Position home = spec.getHome();
    created.enroll(issuer.getVillageCode(home));
    if (Seeds.createRandom(settings.seed(), Seeds.Purpose.PRIVATE_TRAVEL, getIndex(), 0)
            .nextDouble()
        < settings.devices().privateTravelShare()) {
      created.setPrivateTravel(true);
    }
    if (settings.devices().reenrollment()) {
      residence.startAt(issuer.getNetwork().getZoneMap().findZone(home));
    }
  }

  /** Reports the way to {@code slice}, and enrolls a phone whose owner has moved. */
  void travelTo(Event.EncounterSlice slice) {
    Position position =
        spec.row().kind() == DeviceKind.GATEWAY ? spec.row().position() : slice.position();
    if (position != null && getRole() == Role.PHONE) {
      if (residence.handleVisit(
          issuer.getNetwork().getZoneMap().findZone(position), slice.timeSeconds())) {
        callNode(running -> running.enroll(issuer.getVillageCode(position)));
        log.addUsage(Usage.REENROLLMENTS, 1);
      }
      callNode(running -> sensors.reportPosition(running, clock, position, slice));
    }
  }

  private boolean runsApp() {
    return spec.isCarried() && settings.devices().hardware() == Hardware.ANDROID;
  }

  private long getStorageBytes() {
    long phoneBytes = settings.devices().phoneStorageBytes();
    return spec.isCarried() && phoneBytes > 0 ? phoneBytes : spec.row().storageBytes();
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
    if (send.listRow() != Event.Send.NO_LIST) {
      log.get(Table.LIST_ROWS)
          .add(
              NodeLog.pack(send.message(), send.recipient()),
              NodeLog.pack(send.listRow(), send.timeSeconds()));
      if (send.listRow() != send.message()) {
        return;
      }
    }
    boolean urgent = selectUrgent(send);
    if (urgent) {
      log.get(Table.URGENT).add(send.message());
    }
    int sentCount = log.get(Table.SENT).size();
    callNode(running -> offerMessage(running, send, urgent));
    if (log.get(Table.SENT).size() == sentCount) {
      log.get(Table.REFUSED).add(send.message());
    }
  }

  private boolean selectUrgent(Event.Send send) {
    return send.listRow() == Event.Send.NO_LIST
        && Seeds.createRandom(settings.seed(), Seeds.Purpose.URGENT, send.message(), 0).nextDouble()
            < settings.devices().urgentShare();
  }

  private void offerMessage(Node running, Event.Send send, boolean urgent) {
    byte[] text =
        Seeds.createRandom(settings.seed(), Seeds.Purpose.TEXT, send.message(), 0)
            .nextBytes(send.sizeBytes());
    // A send during an encounter runs after it, but expires when the scenario says.
    int ttlSeconds =
        settings.scenario().messageTtlSeconds() - (clock.getElapsedSeconds() - send.timeSeconds());
    boolean toList = send.listRow() != Event.Send.NO_LIST;
    String name =
        toList ? ChannelSetup.getListName(getIndex()) : Integer.toString(send.recipient());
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
    log.get(Table.SENT)
        .add(
            id,
            NodeLog.pack(send.message(), toList ? NodeLog.WHOLE_LIST : send.recipient()),
            NodeLog.pack(Arrays.hashCode(text), send.timeSeconds()));
  }

  /** Takes what has been delivered, as the owner's app would. */
  void receiveMessages() {
    int deliveryCount = observer.takeDeliveryCount();
    if (deliveryCount == 0) {
      return;
    }
    callNode(
        running -> {
          // The app waits for a message from a sender whose clock is a little ahead.
          for (ReceivedMessage message : running.getMessenger().listInbox(null, deliveryCount)) {
            clock.advanceToWall(message.createdSeconds() * 1000);
          }
          for (ReceivedMessage message : running.getMessenger().receive(Integer.MAX_VALUE)) {
            log.get(Table.RECEIVED)
                .add(
                    message.id(),
                    NodeLog.pack(
                        ChannelSetup.parseSender(message.from()), Arrays.hashCode(message.text())),
                    clock.getElapsedSeconds());
          }
        });
  }

  void applyFault(Event.PowerLoss fault) {
    advanceToStop(fault.timeSeconds());
    destroyed |= fault.destroyed();
    crash();
  }

  /** Cuts the power, and restarts the node unless the device is destroyed. */
  void crash() {
    dropNode();
    if (destroyed) {
      disk.erase();
    }
    disk.losePower();
    boot();
  }

  /** Returns whether encounters change nothing in this node but its log of blocks. */
  boolean isPassiveRelay() {
    return spec.contacts().length == 0 && Policies.isBlindRelay(issuer.getNetwork(), getRole());
  }

  /** Starts a batch of visits, during which the device's clock stands still. */
  void freezeLog(int timeSeconds) {
    clock.advanceTo(timeSeconds * 1000L);
    callNode(Node::runDueTasks);
    callNode(running -> running.setRelayLogFrozen(true));
    logFrozen = true;
  }

  void unfreezeLog() {
    logFrozen = false;
    linkRandom = null;
    callNode(running -> running.setRelayLogFrozen(false));
  }

  boolean isLogFrozen() {
    return logFrozen;
  }

  /** Makes the node draw from {@code random} until the next call; null selects its own stream. */
  void setLinkRandom(@Nullable RandomSource random) {
    linkRandom = random;
  }

  long getStoredBytes() {
    return disk.getUsedBytes();
  }

  void sampleStorage() {
    log.get(Table.STORAGE).add(disk.getUsedBytes());
  }

  /** Stops the node, after which {@link #createSnapshot} captures everything. The app is killed. */
  void shutDown(int timeSeconds) {
    advanceToStop(timeSeconds);
    if (!runsApp()) {
      callNode(Node::close);
    }
    dropNode();
    disk.syncAll();
    long peakBytes = disk.takePeakBytes();
    if (peakBytes > getStorageBytes()) {
      log.addViolation(
          "its files took " + peakBytes + " bytes, above its cap of " + getStorageBytes());
    }
  }

  void boot() {
    if (destroyed) {
      return;
    }
    try {
      Node opened = Node.open(createPlatform());
      opened.setMoving(false);
      if (getRole() == Role.RELAY) {
        setHomePosition(opened);
      }
      node = opened;
    } catch (RuntimeException e) {
      logException(e);
    }
  }

  void eraseDisk() {
    disk.erase();
  }

  Snapshot createSnapshot() {
    ByteBuf state = Unpooled.buffer();
    state.writeLong(clock.getMonotonicMillis()).writeInt(bootCount).writeBoolean(destroyed);
    budgets.values().forEach(budget -> budget.write(state));
    residence.write(state);
    sensors.write(state);
    log.write(state);
    byte[] bytes = new byte[state.readableBytes() + disk.getImageBytes()];
    return new Snapshot(bytes, disk.writeImage(ByteBuffer.wrap(bytes).put(state.nioBuffer())));
  }

  void restore(byte[] snapshot) {
    ByteBuf source = Unpooled.wrappedBuffer(snapshot);
    clock.advanceTo(source.readLong());
    bootCount = source.readInt();
    destroyed = source.readBoolean();
    budgets.values().forEach(budget -> budget.read(source));
    residence.read(source);
    sensors.read(source);
    log = NodeLog.read(source);
    observer = new NodeObserver(log, clock, sensors, settings);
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
    RandomSource random =
        Seeds.createRandom(settings.seed(), Seeds.Purpose.NODE, getIndex(), bootCount++);
    return new Platform(
        new MeteredStorage(disk, log),
        clock,
        () -> (linkRandom == null ? random : linkRandom).nextLong(),
        observer);
  }
}
