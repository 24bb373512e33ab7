package org.driftpost.replay.fault;

import static org.driftpost.replay.fault.SimulationContext.DAY_MILLIS;
import static org.driftpost.replay.fault.SimulationContext.HOUR_MILLIS;
import static org.driftpost.replay.fault.Violation.failIf;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;

/** The first part of a run: random sends, encounters and waits, most of them under a fault. */
final class FaultPhase {
  private static final int STEP_COUNT = 28;
  private static final int FLOOD_ENCOUNTER_COUNT = 8;
  private static final List<Integer> TTLS_SECONDS =
      List.of(
          20,
          600,
          3 * 3600,
          Messenger.DEFAULT_TTL_SECONDS,
          Messenger.DEFAULT_TTL_SECONDS,
          Messenger.MAX_TTL_SECONDS);

  private final SimulationContext context;
  private final Population population;
  private final Map<Device, FaultyStorage> backups = new LinkedHashMap<>();

  // Each run enables only some kinds of fault, since one kind can mask the effects of another.
  private final boolean hasClockFaults;
  private final boolean hasDataLoss;
  private final boolean hasByzantinePeers;
  private final boolean hasDiskErrors;
  private final boolean hasCacheDamage;
  private final Simulator.Kind kind;
  private final long maxWaitMillis;

  /** Of a clock fault, and of a data loss, in each step. */
  private final double faultProbability;

  FaultPhase(SimulationContext context, Population population, Simulator.Kind kind) {
    boolean isDense = kind == Simulator.Kind.DENSE;
    this.context = context;
    this.population = population;
    hasClockFaults = context.drawChance(isDense ? 0.9 : 0.35);
    this.kind = kind;
    hasDataLoss =
        kind == Simulator.Kind.DAMAGE
            || kind == Simulator.Kind.LOSS
            || context.drawChance(isDense ? 0.6 : 0.3);
    faultProbability = isDense ? 0.3 : 0.15;
    hasByzantinePeers = context.drawChance(0.4);
    hasDiskErrors = context.drawChance(0.5);
    hasCacheDamage = context.drawChance(0.3);
    maxWaitMillis = context.drawElement(List.of(60_000L, 4 * HOUR_MILLIS, DAY_MILLIS));
  }

  void run() {
    if (hasByzantinePeers && context.drawChance(0.4)) {
      // Floods one device until it declines or evicts.
      Device target = context.drawElement(population.devices);
      for (int i = 0; i < FLOOD_ENCOUNTER_COUNT; i++) {
        meetByzantinePeer(target, true);
      }
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      Device device = context.drawElement(population.devices);
      if (hasClockFaults && context.drawChance(faultProbability)) {
        injectClockFault(device);
      }
      if (hasDataLoss && context.drawChance(faultProbability)) {
        injectDataLoss(device);
      }
      if (hasCacheDamage && context.drawChance(0.3) && device.storage.damageCacheFile()) {
        context.recordEvent(Statistic.DAMAGED_CACHE_FILES, "%s has a damaged cache file", device);
      }
      if (hasDiskErrors && context.drawChance(0.08)) {
        context.log("%s has a full disk", device);
        device.storage.limitFreeSpace(context.drawSkewed(4000));
      }
      device.scheduleDiskFault(hasDiskErrors);
      if (hasDiskErrors && !device.storage.hasScheduledFault()) {
        device.storage.scheduleFault(FaultyStorage.Fault.READ_ERROR, context.drawSkewed(4));
      }
      runAction(device);
      if (step % 2 == 0) {
        device.callNode(Node::handleIdle);
      }
      device.endDiskFault();
      if (context.drawChance(0.5)) {
        device.storage.removeSpaceLimit();
      }
      context.runFrameChecks();
      if (context.checksReconciliation) {
        population.phones.forEach(phone -> new ReconciliationChecker(phone).checkAfterStep(false));
      }
    }
  }

  private void runAction(Device device) {
    int draw = context.random.nextInt(100);
    if (draw < 28 && device.role == Role.PHONE) {
      for (int i = context.drawSkewed(4); i >= 0; i--) {
        sendMessage(device);
      }
    } else if (draw < 38 && device.role == Role.PHONE) {
      population.receiveMessages(device);
    } else if (draw < 50) {
      context.nowMillis += context.random.nextLong(maxWaitMillis);
    } else if (draw < 58 && device.role == Role.PHONE && population.siteCount > 1) {
      travel(device);
    } else if (draw >= 90 && hasByzantinePeers) {
      meetByzantinePeer(device, false);
    } else {
      meetDevices(device);
    }
  }

  /** Visits another device's home, and states a trip, which makes peers give it copies. */
  private void travel(Device phone) {
    Device host = context.drawOther(population.devices, phone);
    Position destination = Topology.getPosition(context.drawElement(population.phones).homeSite);
    int zone = population.topology.network.getZoneMap().findZone(destination);
    context.log("%s visits %s on a trip to zone %s", phone, host, zone);
    phone.moveTo(host.homeSite);
    long untilMillis = context.nowMillis + context.random.nextLong(6 * HOUR_MILLIS);
    phone.callNode(node -> node.setTrip(zone, untilMillis / 1000));
    meetDevices(phone);
  }

  private void sendMessage(Device sender) {
    Device recipient = context.drawOther(population.phones, sender);
    population.sendMessage(sender, recipient, context.drawElement(TTLS_SECONDS));
  }

  /** Opens up to three links, which may share a device, repeat a pair or form a cycle. */
  private void meetDevices(Device first) {
    LinkGroup links = new LinkGroup(context, LinkGroup.Conditions.draw(context));
    Device current = first;
    for (int i = context.drawElement(List.of(1, 1, 1, 2, 3)); i > 0; i--) {
      Device next = context.drawOther(population.devices, current);
      positionDevices(current, next);
      Device initiator = context.random.nextBoolean() ? current : next;
      links.addLink(
          initiator, initiator == next ? current : next, context.drawElement(LinkGroup.LINKS));
      current = next;
    }
    links.run(this::interruptLinks);
  }

  /** A move ends the links that a device has, so a group of links mostly stays at one site. */
  private void positionDevices(Device current, Device next) {
    if (current.site == next.site && context.drawChance(0.3)) {
      context.count(Statistic.LINKS_WITHOUT_A_NEW_FIX);
    } else if (current.site != next.site && context.drawChance(0.15)) {
      context.count(Statistic.TUNNELLED_LINKS);
    } else {
      current.colocateWith(next);
    }
  }

  private void interruptLinks() {
    int draw = context.random.nextInt(1000);
    if (draw < 5) {
      context.count(Statistic.PAUSES);
      context.nowMillis += context.drawSkewed((int) (3 * HOUR_MILLIS));
    } else if (draw < 10) {
      sendMessage(context.drawElement(population.phones));
    } else if (draw < 15) {
      population.receiveMessages(context.drawElement(population.phones));
    } else if (draw < 19) {
      context.drawElement(population.devices).crash();
    } else if (draw < 22) {
      context.drawElement(population.phones).moveTo(context.random.nextInt(population.siteCount));
    } else if (draw < 25 && hasClockFaults) {
      injectClockFault(context.drawElement(population.devices));
    }
  }

  private void meetByzantinePeer(Device device, boolean floods) {
    context.recordEvent(Statistic.BYZANTINE_PEERS, "%s meets a Byzantine peer", device);
    if (floods || context.drawChance(0.7)) {
      device.moveTo(device.site);
    }
    LinkProperties link = floods ? LinkGroup.FAST_LINK : context.drawElement(LinkGroup.LINKS);
    LinkGroup links =
        new LinkGroup(context, floods ? LinkGroup.PERFECT : LinkGroup.Conditions.draw(context));
    links.addLink(new ByzantinePeer(population, device, floods).device, device, link);
    population.handoffChecker.peerUnchecked = true;
    population.history.flooding = floods;
    links.run(() -> {});
    population.handoffChecker.peerUnchecked = false;
    population.history.flooding = false;
  }

  private void injectClockFault(Device device) {
    context.count(Statistic.CLOCK_FAULTS);
    switch (context.random.nextInt(8)) {
      case 0 -> device.clock.setError(365 * DAY_MILLIS, 0);
      case 1 -> device.clock.setError(context.random.nextLong(2 * DAY_MILLIS), 0);
      case 2 -> device.clock.setError(-context.random.nextLong(2 * DAY_MILLIS), 0);
      case 3 -> device.clock.setError(-context.drawSkewed(600_000), 0);
      case 4 -> device.clock.setError(0, context.random.nextDouble(-0.1, 0.1));
      case 5 -> {
        device.clock.setError(-context.nowMillis, 0);
        device.crash();
      }
      default -> device.clock.setError(0, 0);
    }
    context.log("%s has clock error %s", device, device.clock.getWallMillis() - context.nowMillis);
  }

  private void injectDataLoss(Device device) {
    FaultyStorage backup = backups.get(device);
    int draw = context.random.nextInt(10);
    if (draw < 5 && backup == null && !device.damaged) {
      context.log("%s is backed up", device);
      backups.put(device, device.storage.copy());
      device.backupMessageCount = population.messagesByText.size();
      device.idsQueuedInBackup = device.listQueuedIds();
    } else if (draw < 5 && backup != null) {
      context.recordEvent(Statistic.RESTORED_DISKS, "%s is restored", device);
      device.restoreFrom(backup);
    } else if (draw < 7 && !device.damaged && device.storage.damageRegion()) {
      context.recordEvent(Statistic.DAMAGED_REGIONS, "%s has a damaged region", device);
      addFurtherDamage(device);
      device.damaged = true;
      device.reportDataLoss(Device.DataLoss.DAMAGE);
    } else if (draw == 7) {
      replaceDisk(device);
    } else if (draw > 7) {
      runClone(device);
    }
  }

  /** Adds a second bad sector, in the log or in a parity, or destroys both parities. */
  private void addFurtherDamage(Device device) {
    List<String> prefixes = FaultyStorage.PARITY_PREFIXES;
    if (kind != Simulator.Kind.LOSS) {
      if (kind != Simulator.Kind.DAMAGE && context.drawChance(0.4)) {
        return;
      } else if (context.drawChance(1 / 3.0) && device.storage.damageRegion()) {
        context.recordEvent(Statistic.DAMAGED_REGIONS, "%s has a second damaged region", device);
        return;
      }
      prefixes = List.of(context.drawElement(prefixes));
    }
    context.recordEvent(Statistic.DAMAGED_PARITIES, "%s has lost the files %s", device, prefixes);
    device.storage.damageParities(prefixes);
  }

  /** The clone meets only a Byzantine peer, so that it announces without changing other devices. */
  private void runClone(Device device) {
    context.count(Statistic.CLONED_DISKS);
    meetByzantinePeer(device, false);
    meetByzantinePeer(population.startClone(device), false);
  }

  private void replaceDisk(Device device) {
    context.recordEvent(Statistic.EMPTY_DISKS, "%s gets an empty disk", device);
    backups.remove(device);
    device.clock.setError(0, 0);
    device.replaceDisk();
    for (Device contact : device.role == Role.PHONE ? population.phones : List.<Device>of()) {
      if (contact != device) {
        // An older image of the contact's disk would not know the new identity.
        backups.remove(contact);
        contact.storage.removeSpaceLimit();
        contact.clock.setError(0, 0);
        reconnectContact(device, contact);
        device.unansweredInRestoredDisk.remove(contact.name);
        contact.unansweredInRestoredDisk.remove(device.name);
      }
    }
  }

  private void reconnectContact(Device device, Device contact) {
    List<String> invitations = new ArrayList<>();
    // A call fails if the contact finds its damaged region, and reloads.
    while (invitations.isEmpty()) {
      contact.moveTo(contact.homeSite);
      contact.callNode(node -> invitations.add(createInvitation(contact, device)));
    }
    device.getMessenger().acceptInvitation(contact.name, invitations.get(0));
  }

  private static String createInvitation(Device contact, Device device) {
    boolean known = contact.findContact(device).isPresent();
    failIf(!known && !contact.damaged, "store", "%s lost its contact %s", contact, device);
    Messenger messenger = contact.getMessenger();
    return known ? messenger.replaceContact(device.name) : messenger.createInvitation(device.name);
  }
}
