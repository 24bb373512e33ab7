package org.driftpost.replay.fault;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.driftpost.core.Node;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.EnrollmentStatus;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.jspecify.annotations.Nullable;

/** A real {@link Node} on a faulty disk and clock, and the host that restarts it. */
final class Device {
  /** Sees a device's events. Each checker has one per device. */
  interface Observer extends NodeListener {
    /** The node was loaded from disk, and no fault is scheduled. */
    default void checkRecoveredNode(Node node) {}

    /** The disk was damaged, restored or emptied, so it may lack what the node committed. */
    default void handleDataLoss(DataLoss loss) {}

    /** The phone, which travels privately and carried these envelopes, is about to change zones. */
    default void handlePrivateTravel(Set<Long> carriedAddresses) {}

    default void handleCallEnded() {}
  }

  enum DataLoss {
    DAMAGE,
    RESTORE,
    NEW_IDENTITY
  }

  private static final double RECOVERY_CRASH_PROBABILITY = 0.3;
  private static final double RECOVERY_ERROR_PROBABILITY = 0.15;
  private static final double POWER_LOSS_PROBABILITY = 0.75;
  private static final double CACHE_LOSS_PROBABILITY = 0.05;

  final SimulationContext context;
  final String name;
  final Role role;
  final FaultyClock clock;
  final List<Observer> observers = new ArrayList<>();

  /** The zone in which the device lives, as an index into the network's relay sites. */
  final int homeSite;

  /** The contacts that a restored disk knew only as invited. */
  final Set<String> unansweredInRestoredDisk = new HashSet<>();

  /** The site of the latest fix. */
  int site;

  FaultyStorage storage;

  /** The code with which the owner enrolls the device, or null for none. */
  @Nullable EnrollmentCode code;

  /** Whether the disk has had a damaged region. A disk has at most one. */
  boolean damaged;

  /** Whether this identity has been restored from a backup. */
  boolean restored;

  /** How many of the run's messages had been sent when this device's backup was taken. */
  int backupMessageCount;

  Set<Long> idsQueuedInBackup = Set.of();

  /** What the motion sensor reports. A moving phone's stay ends when its fixes do. */
  boolean moving;

  /** Counts the restarts. An encounter belongs to one generation. */
  int generation;

  private final Topology topology;
  private @Nullable Node node;
  private final boolean travelsPrivately;
  private boolean restorePending;

  Device(
      SimulationContext context,
      Topology topology,
      String name,
      Role role,
      long capacityBytes,
      int site) {
    this.context = context;
    this.topology = topology;
    this.name = name;
    this.role = role;
    this.site = site;
    homeSite = site;
    code = role == Role.PHONE ? topology.findCode(site) : null;
    travelsPrivately = role == Role.PHONE && context.drawChance(0.2);
    clock = new FaultyClock(context);
    storage = new FaultyStorage(context, capacityBytes, context.random.nextBoolean());
  }

  Device createNode() {
    generation++;
    node = Node.create(createPlatform(), role, storage.capacityBytes, topology.network);
    enrollIfNeeded();
    node.setPosition(Topology.getPosition(site));
    node.setMoving(moving);
    node.setPrivateTravel(travelsPrivately);
    return this;
  }

  /** Sets a gateway up as docs/gateways.md does: a courier with a stated position. */
  Device createCarrier(boolean gateway) {
    code = gateway ? topology.issueGatewayCode(site) : code;
    createNode().getNode().setStationary(gateway);
    return this;
  }

  /** Enrolls a new phone, or one whose enrollment record was damaged. */
  void enrollIfNeeded() {
    if (code != null
        && getNode().getStatus().enrollment().state() == EnrollmentStatus.State.MISSING) {
      getNode().enroll(code);
    }
  }

  /** Returns the node, for calls that are made while no fault is scheduled. */
  Node getNode() {
    return Objects.requireNonNull(node);
  }

  Messenger getMessenger() {
    return getNode().getMessenger();
  }

  <T extends Observer> T getObserver(Class<T> type) {
    return type.cast(observers.stream().filter(type::isInstance).findAny().orElseThrow());
  }

  Optional<Contact> findContact(Device other) {
    return Optional.ofNullable(getMessenger().findContact(other.name));
  }

  /** Calls the node. If it crashes or its disk fails, restarts it and returns false. */
  boolean callNode(Consumer<Node> action) {
    try {
      action.accept(getNode());
      return true;
    } catch (Crash e) {
      crash();
    } catch (StorageException e) {
      context.log("%s: %s", name, e.getMessage());
      if (!storage.errorInjected && !damaged) {
        throw new Violation("store", "%s failed on a healthy disk: %s", name, e.getMessage());
      }
      recover();
    } finally {
      observers.forEach(Observer::handleCallEnded);
    }
    return false;
  }

  /** Repeats {@code action} after each crash, as an owner does. Returns false if it is refused. */
  boolean retryCall(Consumer<Node> action) {
    try {
      while (!callNode(action)) {
        context.log("%s repeats the call", name);
      }
      return true;
    } catch (RefusedException e) {
      context.log("%s refuses: %s", name, e.getMessage());
      return false;
    }
  }

  void scheduleDiskFault(boolean allowsErrors) {
    if (allowsErrors && context.drawChance(0.2)) {
      storage.scheduleFault(FaultyStorage.Fault.IO_ERROR, context.drawSkewed(12));
    } else if (context.drawChance(0.6)) {
      storage.scheduleFault(FaultyStorage.Fault.CRASH, context.drawSkewed(20));
    }
  }

  /** Cancels the scheduled fault. Half of the crashes that have not occurred yet occur now. */
  void endDiskFault() {
    if (storage.cancelFault() == FaultyStorage.Fault.CRASH && context.random.nextBoolean()) {
      crash();
    }
  }

  /** Gives both devices a fix at this one's site, or at the other's if that is a relay. */
  void colocateWith(Device other) {
    int commonSite = other.role == Role.RELAY ? other.site : site;
    moveTo(commonSite);
    other.moveTo(commonSite);
  }

  /** Gives the node a new fix. */
  void moveTo(int newSite) {
    context.log("%s is at site %s", name, newSite);
    site = newSite;
    callNode(this::setPosition);
  }

  private int getZone() {
    return topology.getZone(site);
  }

  private void setPosition(Node current) {
    if (current.getStatus().currentZone() != getZone()) {
      context.count(Statistic.ZONE_CHANGES);
      if (travelsPrivately && !damaged) {
        Set<Long> addresses = new HashSet<>();
        current.forEachEnvelope((address, zone, count) -> addresses.add(address));
        observers.forEach(observer -> observer.handlePrivateTravel(addresses));
      }
    }
    current.setPosition(Topology.getPosition(site));
    current.setMoving(moving);
  }

  /** Ends the process now, by power loss or by a kill, and starts it again. */
  void crash() {
    stopProcess();
    recover();
  }

  /** Cuts the power and starts the node again, with no further fault. */
  void cyclePower() {
    storage.losePower();
    clock.reboot();
    openNode();
    checkNode();
  }

  void restoreFrom(FaultyStorage backup) {
    storage = backup.copy();
    restorePending = true;
    restored = true;
    reportDataLoss(DataLoss.RESTORE);
    recover();
    for (Contact contact : getMessenger().listContacts()) {
      if (contact.state() == Contact.State.INVITED) {
        unansweredInRestoredDisk.add(contact.name());
      }
    }
  }

  /** Replaces the disk by an empty one, on which the node must not start by itself. */
  void replaceDisk() {
    storage = storage.createEmpty();
    try {
      Node.open(createPlatform());
      throw new Violation("store", "%s opened an empty disk", name);
    } catch (StorageException expected) {
      damaged = false;
      restored = false;
      reportDataLoss(DataLoss.NEW_IDENTITY);
      createNode();
    }
  }

  /** Returns a second device that runs on an image of this one's disk, and is not told so. */
  Device startClone() {
    Device clone =
        new Device(context, topology, name + "-clone", role, storage.capacityBytes, site);
    clone.storage = storage.copy();
    clone.damaged = damaged;
    return clone;
  }

  void reportDataLoss(DataLoss loss) {
    observers.forEach(observer -> observer.handleDataLoss(loss));
  }

  private void stopProcess() {
    boolean powerLoss = context.drawChance(POWER_LOSS_PROBABILITY);
    context.log("%s%s", name, powerLoss ? " loses power" : " is killed");
    context.count(powerLoss ? Statistic.POWER_LOSSES : Statistic.PROCESS_KILLS);
    node = null;
    if (powerLoss) {
      storage.losePower();
      clock.reboot();
    }
    if (context.drawChance(CACHE_LOSS_PROBABILITY)) {
      storage.loseCacheFiles();
    }
  }

  /** Loads the node, with crashes during recovery. A running node reloads itself. */
  void recover() {
    observers.forEach(Observer::handleCallEnded);
    boolean reloadsItself = node != null && !restorePending;
    boolean errorScheduled = storage.errorInjected;
    // A node that keeps running finds a damaged record only when it first reads it.
    boolean mayFindDamage = damaged && reloadsItself;
    while (true) {
      storage.cancelFault();
      if (context.drawChance(RECOVERY_CRASH_PROBABILITY)) {
        storage.scheduleFault(FaultyStorage.Fault.CRASH, context.drawSkewed(12));
      } else if (context.drawChance(RECOVERY_ERROR_PROBABILITY)) {
        storage.scheduleFault(FaultyStorage.Fault.IO_ERROR, context.drawSkewed(8));
        errorScheduled = true;
      }
      storage.errorInjected = false;
      boolean started = false;
      boolean startsStay = false;
      try {
        if (!reloadsItself) {
          openNode();
        }
        // Any call reloads a node whose disk has failed.
        NodeStatus status = getNode().getStatus();
        started = true;
        startsStay = status.positionNeeded() || status.currentZone() != getZone();
        setPosition(getNode());
        storage.cancelFault();
        checkNode();
        storage.errorInjected = false;
        return;
      } catch (Crash e) {
        context.count(Statistic.CRASHES_DURING_RECOVERY);
        stopProcess();
        reloadsItself = false;
        mayFindDamage = false;
      } catch (StorageException e) {
        if (mayFindDamage && started && !storage.errorInjected) {
          mayFindDamage = false;
          continue;
        }
        // A start needs disk space only after damage, a restore or a failed sync, and a fix only if
        // it starts a stay.
        if (!storage.errorInjected
            || !(damaged
                || restorePending
                || errorScheduled
                || context.countIf(startsStay, Statistic.EXEMPT_FIRST_FIX_ON_A_FULL_DISK))) {
          throw new Violation("store", "%s cannot start: %s", name, e.getMessage());
        }
        storage.removeSpaceLimit();
      }
    }
  }

  private void openNode() {
    generation++;
    node = Node.open(createPlatform());
    if (restorePending) {
      node.handleRestore();
      restorePending = false;
    }
  }

  private void checkNode() {
    observers.forEach(observer -> observer.checkRecoveredNode(getNode()));
  }

  /** Opens an image of the files, in which the running node's memory plays no part. */
  RecordStore openDiskImage() {
    return RecordStore.open(storage.copy(), NodeListener.NONE);
  }

  long readIncarnation() {
    ChannelStore store = new ChannelStore(openDiskImage(), (IntPredicate) recordBytes -> true);
    return new Identity(store, false, () -> new byte[32]).getIncarnation();
  }

  /** Opens a node on an image of the files. It has this device's clock, and no observer. */
  Node openNodeImage() {
    return openNodeImage(context.createRandomSource());
  }

  private Node openNodeImage(RandomSource random) {
    return Node.open(new Platform(storage.copy(), clock, random, NodeListener.NONE));
  }

  /**
   * Returns the messages that, by the files, {@code receive} would return; none if it is refused.
   * It draws nothing from the run's generator, so that a call leaves a seed's events unchanged.
   */
  Set<Long> listReceivableIds() {
    Messenger messenger = openNodeImage(new SplittableRandom(0)::nextLong).getMessenger();
    try {
      return messenger.receive(Integer.MAX_VALUE, true).stream()
          .map(ReceivedMessage::id)
          .collect(Collectors.toSet());
    } catch (RefusedException e) {
      return Set.of();
    }
  }

  /** Returns the messages of which, by the files, no copy has left. */
  Set<Long> listQueuedIds() {
    return openNodeImage().getMessenger().listOutbox(null, Integer.MAX_VALUE).stream()
        .filter(sent -> !sent.hasLeft())
        .map(SentMessage::id)
        .collect(Collectors.toSet());
  }

  private Platform createPlatform() {
    Class<?>[] types = {NodeListener.class};
    Object listener = Proxy.newProxyInstance(types[0].getClassLoader(), types, this::forwardEvent);
    return new Platform(storage, clock, context.createRandomSource(), (NodeListener) listener);
  }

  /** Calls each observer, or only the first if {@code event} returns a value. */
  private @Nullable Object forwardEvent(Object proxy, Method event, Object[] arguments)
      throws Throwable {
    try {
      if (event.getReturnType() != void.class) {
        return event.invoke(observers.isEmpty() ? NodeListener.NONE : observers.get(0), arguments);
      }
      if (arguments != null && arguments[0] instanceof Long) {
        context.log("%s %s%s", name, event.getName(), Arrays.asList(arguments));
      }
      for (Observer observer : observers) {
        event.invoke(observer, arguments);
      }
      return null;
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
