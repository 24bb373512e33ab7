package org.driftpost.replay.adversary;

import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.replay.engine.Event.EncounterSlice;
import org.driftpost.replay.engine.NodeSpec;
import org.driftpost.replay.engine.VirtualClock;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioNetwork;

/**
 * Where the nodes are, and which phones the trials ask about. Trials use the zones of the default
 * settings, whatever the network's own, so that all designs and zone sizes answer the same
 * questions.
 */
final class Geography {
  static final int NO_RELAY = -1;

  /**
   * How long a phone is taken to stay in a relay's range around an encounter, and to keep the
   * link-layer address by which the relay attributes its frames.
   */
  static final int PRESENCE_SECONDS = 300;

  private static final int RANGE_METRES = 100;

  final Scenario scenario;
  final Keyring keyring;
  final ZoneMap trialMap;
  final int[] relays;
  final boolean[] privateTravellers;

  private final int[] trialZones;
  private final int[] networkZones;
  private final BitSet couriers = new BitSet();
  private final BitSet keyedNodes = new BitSet();

  Geography(AdversaryReplay.Input input, Keyring keyring) {
    this.keyring = keyring;
    scenario = input.scenario();
    trialMap = ScenarioNetwork.create(scenario, Design.ZONED, Map.of()).getZoneMap();
    relays = scenario.listNodes(scenario::isRelay);
    trialZones = new int[scenario.getNodeCount()];
    networkZones = new int[trialZones.length];
    privateTravellers = new boolean[trialZones.length];
    for (NodeSpec spec : NodeSpec.listAll(scenario, input.settings())) {
      int node = spec.index();
      trialZones[node] = trialMap.findZone(scenario.getHome(node));
      networkZones[node] = keyring.getNetwork().getZoneMap().findZone(scenario.getHome(node));
      couriers.set(node, spec.courierZones().length > 0);
      keyedNodes.set(
          node, !keyring.getZoneKeys(networkZones[node], VirtualClock.START_SECONDS).isEmpty());
    }
  }

  /** Returns the zone of a relay, or of a worker's home. */
  int getTrialZone(int node) {
    return trialZones[node];
  }

  /** Returns the zone by which claims name the position of a relay or a home. */
  int getNetworkZone(int node) {
    return networkZones[node];
  }

  /** Returns whether the promises cover {@code node}: a courier has agreed to be followed. */
  boolean isProtected(int node) {
    return scenario.isPhone(node) && !couriers.get(node);
  }

  /** Returns whether the adversary has some zone's key, but not that of {@code node}'s zone. */
  boolean isOutsideKeyedZones(int node) {
    return !keyedNodes.isEmpty() && !keyedNodes.get(node);
  }

  boolean isVisit(EncounterSlice slice) {
    return (scenario.isPhone(slice.node()) && scenario.isRelay(slice.peer()))
        || (scenario.isRelay(slice.node()) && scenario.isPhone(slice.peer()));
  }

  boolean isAtHome(Visit visit) {
    return visit.relay == scenario.getNearestRelay(visit.phone);
  }

  /** Returns a relay that receives the frames of {@code slice}, or {@link #NO_RELAY}. */
  int findRelayInRange(EncounterSlice slice) {
    Position position = slice.position();
    for (int relay : relays) {
      if (position != null && position.getDistanceMetres(scenario.getHome(relay)) <= RANGE_METRES) {
        return relay;
      }
    }
    return NO_RELAY;
  }

  /** Returns the groups of a trial about {@code phone} that ends in the zone of {@code node}. */
  Set<Trial.Group> listGroups(int phone, int node) {
    Set<Trial.Group> groups = EnumSet.noneOf(Trial.Group.class);
    if (privateTravellers[phone]) {
      groups.add(Trial.Group.PRIVATE_TRAVEL);
    }
    if (isOutsideKeyedZones(node)) {
      groups.add(Trial.Group.WITHOUT_ZONE_KEY);
    }
    return groups;
  }

  float getDistanceMetres(int nodeA, int nodeB) {
    return (float) scenario.getHome(nodeA).getDistanceMetres(scenario.getHome(nodeB));
  }

  /** Returns the planned trips a day between two zones, or -1 if they do not adjoin. */
  int getDailyTrips(int zone, int otherZone) {
    return Arrays.stream(trialMap.getNeighbors(zone)).anyMatch(neighbor -> neighbor == otherZone)
        ? trialMap.getDailyTrips(zone, otherZone)
        : -1;
  }
}
