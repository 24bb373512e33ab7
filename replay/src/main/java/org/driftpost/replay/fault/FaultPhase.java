package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.replay.fault.FaultyStorage.Fault;

/** The first part of a run: random sends, encounters and waits, most of them under a fault. */
final class FaultPhase {
  private static final int STEP_COUNT = 28;
  private static final int FLOOD_ENCOUNTER_COUNT = 8;
  private static final List<Integer> TTLS_SECONDS =
      List.of(20, 600, 3 * 3600, Envelope.MAX_TTL_SECONDS, Envelope.MAX_TTL_SECONDS);

  private final World world;
  private final Population population;
  private final Map<Device, FaultyStorage> backups = new LinkedHashMap<>();

  // Each run enables only some kinds of fault, since one kind can mask the effects of another.
  private final boolean hasClockFaults;
  private final boolean hasDataLoss;
  private final boolean hasLyingPeers;
  private final boolean hasDiskErrors;
  private final boolean hasCacheDamage;
  private final long maxWaitMillis;

  FaultPhase(World world, Population population) {
    this.world = world;
    this.population = population;
    hasClockFaults = world.drawChance(0.35);
    hasDataLoss = world.drawChance(0.3);
    hasLyingPeers = world.drawChance(0.4);
    hasDiskErrors = world.drawChance(0.5);
    hasCacheDamage = world.drawChance(0.3);
    maxWaitMillis = world.drawElement(List.of(60_000L, 4 * World.HOUR_MILLIS, World.DAY_MILLIS));
  }

  void run() {
    if (hasLyingPeers && world.drawChance(0.4)) {
      fillStore(world.drawElement(population.devices));
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      Device device = world.drawElement(population.devices);
      if (hasClockFaults && world.drawChance(0.15)) {
        injectClockFault(device);
      }
      if (hasDataLoss && world.drawChance(0.15)) {
        injectDataLoss(device);
      }
      if (hasCacheDamage && world.drawChance(0.3) && device.storage.damageCacheFile()) {
        world.log(() -> device.name + " has a damaged cache file");
        world.count(Statistic.DAMAGED_CACHE_FILES);
      }
      scheduleDiskFault(device);
      runAction(device);
      if (step % 2 == 0) {
        device.callNode(Node::handleIdle);
      }
      if (device.storage.cancelFault() == Fault.CRASH && world.random.nextBoolean()) {
        device.crash();
      }
      if (world.drawChance(0.5)) {
        device.storage.removeSpaceLimit();
      }
      population.checkChangedInboxes();
    }
  }

  private void scheduleDiskFault(Device device) {
    if (hasDiskErrors && world.drawChance(0.08)) {
      world.log(() -> device.name + " has a full disk");
      device.storage.limitFreeSpace(world.drawSkewed(4000));
    }
    if (hasDiskErrors && world.drawChance(0.2)) {
      device.storage.scheduleFault(Fault.IO_ERROR, world.drawSkewed(12));
    } else if (world.drawChance(0.6)) {
      device.storage.scheduleFault(Fault.CRASH, world.drawSkewed(20));
    }
  }

  private void runAction(Device device) {
    int draw = world.random.nextInt(100);
    if (draw < 28 && device.role == Role.PHONE) {
      for (int i = world.drawSkewed(4); i >= 0; i--) {
        sendMessage(device);
      }
    } else if (draw < 38 && device.role == Role.PHONE) {
      population.receiveMessages(device);
    } else if (draw < 50) {
      world.nowMillis += world.random.nextLong(maxWaitMillis);
    } else if (draw < 58 && device.role == Role.PHONE && population.siteCount > 1) {
      travel(device);
    } else if (draw >= 90 && hasLyingPeers) {
      meetLyingPeer(device, false);
    } else {
      meetDevices(device);
    }
  }

  /** Visits another device's home, and states a trip, which makes peers give it copies. */
  private void travel(Device phone) {
    Device host = population.drawOther(population.devices, phone);
    Position destination = Topology.getPosition(world.drawElement(population.phones).homeSite);
    int zone = population.network.getZoneMap().findZone(destination);
    world.log(() -> phone.name + " visits " + host.name + " on a trip to zone " + zone);
    phone.moveTo(host.homeSite);
    phone.callNode(
        node ->
            node.setTrip(
                zone, (world.nowMillis + world.random.nextLong(6 * World.HOUR_MILLIS)) / 1000));
    meetDevices(phone);
  }

  private void sendMessage(Device sender) {
    Device recipient = population.drawOther(population.phones, sender);
    population.sendMessage(sender, recipient, world.drawElement(TTLS_SECONDS));
  }

  /** Opens up to three links, which may share a device, repeat a pair or form a cycle. */
  private void meetDevices(Device first) {
    LinkGroup links = new LinkGroup(world, drawConditions());
    Device current = first;
    for (int i = world.drawElement(List.of(1, 1, 1, 2, 3)); i > 0; i--) {
      Device next = population.drawOther(population.devices, current);
      positionDevices(current, next);
      boolean initiator = world.random.nextBoolean();
      links.addLink(
          initiator ? current : next,
          initiator ? next : current,
          world.drawElement(Population.LINKS));
      current = next;
    }
    links.run(this::interruptLinks);
  }

  /** A move ends the links that a device has, so a group of links mostly stays at one site. */
  private void positionDevices(Device current, Device next) {
    if (current.getSite() == next.getSite() && world.drawChance(0.3)) {
      world.count(Statistic.LINKS_WITHOUT_A_NEW_FIX);
    } else if (current.getSite() != next.getSite() && world.drawChance(0.15)) {
      world.count(Statistic.TUNNELLED_LINKS);
    } else {
      Population.colocateDevices(current, next);
    }
  }

  private LinkGroup.Conditions drawConditions() {
    boolean noisy = world.drawChance(0.4);
    return new LinkGroup.Conditions(
        noisy ? world.random.nextDouble(0.25) : 0,
        noisy ? world.random.nextDouble(0.15) : 0,
        noisy ? world.random.nextDouble(0.5) : 0,
        world.drawChance(0.5) ? 1 + world.random.nextInt(40) : 200);
  }

  private void interruptLinks() {
    population.checkChangedInboxes();
    int draw = world.random.nextInt(1000);
    if (draw < 5) {
      world.count(Statistic.PAUSES);
      world.nowMillis += world.drawSkewed((int) (3 * World.HOUR_MILLIS));
    } else if (draw < 10) {
      sendMessage(world.drawElement(population.phones));
    } else if (draw < 15) {
      population.receiveMessages(world.drawElement(population.phones));
    } else if (draw < 19) {
      world.drawElement(population.devices).crash();
    } else if (draw < 22) {
      world.drawElement(population.phones).moveTo(world.random.nextInt(population.siteCount));
    } else if (draw < 25 && hasClockFaults) {
      injectClockFault(world.drawElement(population.devices));
    }
  }

  /** Floods the device until it declines or evicts. */
  private void fillStore(Device device) {
    for (int i = 0; i < FLOOD_ENCOUNTER_COUNT; i++) {
      meetLyingPeer(device, true);
    }
  }

  private void meetLyingPeer(Device device, boolean floods) {
    world.log(() -> device.name + " meets a lying peer");
    world.count(Statistic.LYING_PEERS);
    if (floods || world.drawChance(0.7)) {
      device.moveTo(device.getSite());
    }
    LinkProperties link = floods ? Population.LINKS.get(1) : world.drawElement(Population.LINKS);
    LinkGroup links =
        new LinkGroup(world, floods ? LinkGroup.Conditions.PERFECT : drawConditions());
    links.addLink(
        new LyingPeer(world, population, device, link, floods),
        new DeviceLinkEnd(device, link, false));
    population.handoffChecker.peerUnchecked = true;
    links.run(population::checkChangedInboxes);
    population.handoffChecker.peerUnchecked = false;
  }

  private void injectClockFault(Device device) {
    world.count(Statistic.CLOCK_FAULTS);
    switch (world.random.nextInt(8)) {
      case 0 -> device.clock.setError(365 * World.DAY_MILLIS, 0);
      case 1 -> device.clock.setError(world.random.nextLong(2 * World.DAY_MILLIS), 0);
      case 2 -> device.clock.setError(-world.random.nextLong(2 * World.DAY_MILLIS), 0);
      case 3 -> device.clock.setError(-world.drawSkewed(600_000), 0);
      case 4 -> device.clock.setError(0, world.random.nextDouble(-0.1, 0.1));
      case 5 -> {
        device.clock.setError(-world.nowMillis, 0);
        device.crash();
      }
      default -> device.clock.setError(0, 0);
    }
    world.log(
        () -> device.name + " has clock error " + (device.clock.getWallMillis() - world.nowMillis));
  }

  private void injectDataLoss(Device device) {
    FaultyStorage backup = backups.get(device);
    int draw = world.random.nextInt(10);
    if (draw < 5 && backup == null && !device.damaged) {
      world.log(() -> device.name + " is backed up");
      backups.put(device, device.storage.copy());
      device.backupMessageCount = population.messagesByText.size();
    } else if (draw < 5 && backup != null) {
      world.log(() -> device.name + " is restored");
      world.count(Statistic.RESTORED_DISKS);
      device.restoreFrom(backup);
    } else if (draw < 7 && !device.damaged && device.storage.damageRegion()) {
      world.log(() -> device.name + " has a damaged region");
      world.count(Statistic.DAMAGED_REGIONS);
      device.damaged = true;
      device.reportDataLoss(Device.DataLoss.DAMAGE);
    } else if (draw == 7) {
      replaceDisk(device);
    } else if (draw > 7) {
      runClone(device);
    }
  }

  /** The clone meets only a lying peer, so that it announces without changing other devices. */
  private void runClone(Device device) {
    world.count(Statistic.CLONED_DISKS);
    meetLyingPeer(device, false);
    meetLyingPeer(population.startClone(device), false);
  }

  private void replaceDisk(Device device) {
    world.log(() -> device.name + " gets an empty disk");
    world.count(Statistic.EMPTY_DISKS);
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
    contact.moveTo(contact.homeSite);
    contact.callNode(
        node -> {
          Messenger messenger = node.getMessenger();
          boolean known =
              messenger.listContacts().stream().anyMatch(entry -> entry.name().equals(device.name));
          if (!known && !contact.damaged) {
            throw new Violation("store", contact.name + " lost its contact " + device.name);
          }
          invitations.add(
              known
                  ? messenger.replaceContact(device.name)
                  : messenger.createInvitation(device.name));
        });
    if (invitations.isEmpty()) {
      // The contact found its damaged region, and has reloaded.
      reconnectContact(device, contact);
    } else {
      device.getNode().getMessenger().acceptInvitation(contact.name, invitations.get(0));
    }
  }
}
