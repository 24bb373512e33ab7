package org.driftpost.replay.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.replay.scenario.NodeRow;
import org.driftpost.replay.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * What it takes to create one node.
 *
 * @param contactZones the home zones of {@code contacts}
 * @param invitations by contact, the invitations that this node accepts
 * @param courierZones the zones whose keys a courier gets, its home first; empty for other nodes
 * @param listMembers the members of this node's announcement list, if it has one
 * @param listOwners the nodes whose lists this node is a member of
 */
public record NodeSpec(
    int index,
    NodeRow row,
    int[] contacts,
    int[] contactZones,
    Map<Integer, String> invitations,
    int[] courierZones,
    int[] listMembers,
    int[] listOwners) {
  /** Returns the specification of every node of {@code scenario}, by index. */
  public static List<NodeSpec> listAll(Scenario scenario, RunSettings settings) {
    ZoneMap zoneMap = NetworkFile.decode(settings.network()).getZoneMap();
    int[] zones = new int[scenario.getNodeCount()];
    for (int node : scenario.listNodes(index -> scenario.getNode(index).position() != null)) {
      zones[node] = zoneMap.findZone(scenario.getHome(node));
    }
    Map<Integer, BitSet> routes =
        CourierSelection.selectRoutes(scenario, zoneMap, settings.devices().courierShare());
    Map<Integer, BitSet> lists =
        settings.devices().lists() ? Broadcasts.readMembers(scenario) : Map.of();
    BitSet empty = new BitSet();
    List<NodeSpec> nodes = new ArrayList<>();
    for (int index = 0; index < zones.length; index++) {
      int node = index;
      int[] contacts = scenario.getContacts(node);
      IntPredicate listsNode = peer -> lists.getOrDefault(peer, empty).get(node);
      nodes.add(
          new NodeSpec(
              node,
              scenario.getNode(node),
              contacts,
              Arrays.stream(contacts).map(peer -> zones[peer]).toArray(),
              new TreeMap<>(),
              listCourierZones(zoneMap, zones[node], routes.get(node)),
              lists.getOrDefault(node, empty).stream().toArray(),
              Arrays.stream(contacts).filter(listsNode).toArray()));
    }
    if (settings.devices().invitedShare() > 0) {
      ChannelSetup.distributeInvitations(nodes, settings);
    }
    return nodes;
  }

  /** Returns the position of nodes.csv, or the origin if the scenario has none. */
  Position getHome() {
    return Objects.requireNonNullElse(row.position(), new Position(0, 0));
  }

  /** A courier keeps the keys that it would have as a worker. */
  private static int[] listCourierZones(ZoneMap zoneMap, int homeZone, @Nullable BitSet route) {
    if (route == null) {
      return new int[0];
    }
    IntStream homeZones =
        IntStream.concat(IntStream.of(homeZone), Arrays.stream(zoneMap.getNeighbors(homeZone)));
    return IntStream.concat(homeZones, route.stream()).distinct().toArray();
  }
}
