package org.driftpost.replay.scenario;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.SiteTree;
import org.driftpost.operator.table.TableReader;
import org.driftpost.replay.scenario.FaultRow.FaultKind;
import org.jspecify.annotations.Nullable;

/**
 * A scenario directory: settings, nodes and channels in memory, and the other files as streams.
 * Immutable and thread-safe. Bad input is a {@link MalformedDataException} that names the file, the
 * line and the value.
 */
public final class Scenario {
  /** Half of it is for the queues. */
  private static final long HUB_STORAGE_BYTES = 512_000_000;

  private static final LinkType[] LINK_TYPES = LinkType.LOCAL_TYPES.toArray(LinkType[]::new);
  private static final DeviceKind[] LISTED_KINDS = {
    DeviceKind.PHONE, DeviceKind.RELAY, DeviceKind.COURIER
  };

  public final Path directory;
  public final WifiUse wifiUse;
  private final ScenarioSettings settings;
  private final List<NodeRow> nodes;

  /** The relays that have a position, in the order of {@link #relayTree}. */
  private final int[] locatedRelays;

  private final SiteTree relayTree;
  private final int[] nearestRelays;
  private final int[][] contacts;
  private final double gatewayUptimeShare;

  private Scenario(
      Path directory,
      ScenarioSettings settings,
      List<NodeRow> nodes,
      int[][] contacts,
      WifiUse wifiUse,
      double gatewayUptimeShare) {
    this.gatewayUptimeShare = gatewayUptimeShare;
    this.directory = directory;
    this.settings = settings;
    this.nodes = nodes;
    locatedRelays = listNodes(node -> isRelay(node) && getNode(node).position() != null);
    relayTree = new SiteTree(Arrays.stream(locatedRelays).mapToObj(this::getHome).toList());
    nearestRelays =
        nodes.stream()
            .mapToInt(row -> row.position() == null ? -1 : findNearestRelay(row.position()))
            .toArray();
    this.contacts = contacts;
    this.wifiUse = wifiUse;
  }

  public static Scenario load(Path directory) {
    if (!Files.isDirectory(directory)) {
      throw new MalformedDataException(directory + ": no such scenario directory");
    }
    ScenarioSettings settings =
        ScenarioSettings.load(directory.resolve(ScenarioSettings.FILE_NAME));
    List<NodeRow> nodes = readNodes(directory.resolve("nodes.csv"));
    int[][] contacts = readContacts(directory.resolve("channels.csv"), nodes.size());
    return new Scenario(directory, settings, nodes, contacts, WifiUse.ALL, 1);
  }

  /** Returns the same scenario with other hardware. A null {@code preset} keeps its radio. */
  public Scenario withLinks(@Nullable RadioPreset preset, WifiUse use) {
    LinkSettings radio = settings.links().get(LinkType.RADIO);
    double loss = radio == null ? 0 : radio.loss();
    ScenarioSettings changed =
        preset == null ? settings : settings.withLink(LinkType.RADIO, preset.createSettings(loss));
    return new Scenario(directory, changed, nodes, contacts, use, gatewayUptimeShare);
  }

  /** Returns a copy with the devices of {@code equipment}, and a hub if there is a gateway. */
  public Scenario withEquipment(Equipment equipment) {
    List<NodeRow> allNodes = new ArrayList<>(nodes);
    long bytes = equipment.storageBytes();
    equipment
        .gatewayRelays()
        .forEach(relay -> allNodes.add(createRow(DeviceKind.GATEWAY, bytes, relay)));
    equipment
        .courierRelays()
        .forEach(relay -> allNodes.add(createRow(DeviceKind.STATIONARY_COURIER, bytes, relay)));
    if (!equipment.gatewayRelays().isEmpty()) {
      allNodes.add(createRow(DeviceKind.HUB, HUB_STORAGE_BYTES, equipment.gatewayRelays().get(0)));
    }
    int[][] allContacts = Arrays.copyOf(contacts, allNodes.size());
    Arrays.fill(allContacts, contacts.length, allContacts.length, new int[0]);
    LinkSettings link = GatewayEncounters.createLink(equipment.dailyBytes());
    return new Scenario(
        directory,
        settings.withLink(LinkType.INTERNET, link),
        allNodes,
        allContacts,
        wifiUse,
        equipment.uptimeShare());
  }

  private NodeRow createRow(DeviceKind kind, long storageBytes, int relay) {
    return new NodeRow(kind, storageBytes, getNode(relay).area(), getHome(relay), "");
  }

  /** Returns the relay of each area that is the nearest one for the most phones. */
  public List<Integer> listTownRelays() {
    int[] phoneCounts = countPhonesByRelay();
    Map<Integer, Integer> townByArea = new TreeMap<>();
    Comparator<Integer> byPhoneCount = Comparator.comparingInt(relay -> phoneCounts[relay]);
    for (int relay : listNodes(node -> phoneCounts[node] > 0)) {
      townByArea.merge(getNode(relay).area(), relay, BinaryOperator.maxBy(byPhoneCount));
    }
    return List.copyOf(townByArea.values());
  }

  /** Returns, by node, the number of phones whose nearest relay it is. */
  public int[] countPhonesByRelay() {
    int[] phoneCounts = new int[nodes.size()];
    for (int phone : listNodes(node -> isPhone(node) && nearestRelays[node] >= 0)) {
      phoneCounts[nearestRelays[phone]]++;
    }
    return phoneCounts;
  }

  public int[] listNodes(IntPredicate filter) {
    return IntStream.range(0, nodes.size()).filter(filter).toArray();
  }

  public int[] listGateways() {
    return listNodes(node -> getNode(node).kind() == DeviceKind.GATEWAY);
  }

  /** Returns the hub, or -1 without gateways. */
  public int findHub() {
    return getNode(nodes.size() - 1).kind() == DeviceKind.HUB ? nodes.size() - 1 : -1;
  }

  /** Couriers are phones too. */
  public boolean isPhone(int node) {
    return getNode(node).isCarried();
  }

  public ScenarioSettings getSettings() {
    return settings;
  }

  public int getNodeCount() {
    return nodes.size();
  }

  public NodeRow getNode(int node) {
    return nodes.get(node);
  }

  /** Returns the position of a node that has one, as every node with a nearest relay does. */
  public Position getHome(int node) {
    return Objects.requireNonNull(nodes.get(node).position());
  }

  public String getVillageName(int relay) {
    String name = nodes.get(relay).name();
    return name.isEmpty() ? "relay " + relay : name;
  }

  public boolean isRelay(int node) {
    return getNode(node).kind() == DeviceKind.RELAY;
  }

  /** Returns whether the node is a relay, a stationary courier or the hub. */
  public boolean isStationary(int node) {
    return !isPhone(node);
  }

  /** Returns the nodes that have a channel with {@code node}, ascending. The array is shared. */
  public int[] getContacts(int node) {
    return contacts[node];
  }

  /** Returns the relay nearest to the home of {@code node}, or -1 without relays or positions. */
  public int getNearestRelay(int node) {
    return nearestRelays[node];
  }

  /** Returns the relay node nearest to {@code position}, or -1 if no relay has a position. */
  public int findNearestRelay(Position position) {
    int index = relayTree.findIndex(position);
    return index < 0 ? -1 : locatedRelays[index];
  }

  public MessageRange getRange(int sender, int recipient) {
    if (nearestRelays[sender] == nearestRelays[recipient]) {
      return MessageRange.SAME_VILLAGE;
    }
    return getNode(sender).area() == getNode(recipient).area()
        ? MessageRange.SAME_AREA
        : MessageRange.OTHER_AREA;
  }

  public RowReader<EncounterRow> openEncounters() {
    Path file = directory.resolve("encounters.csv");
    TableReader table =
        new TableReader(file, 5, "start_s", "end_s", "node_a", "node_b", "link", "x_m", "y_m");
    RowReader<EncounterRow> rows =
        RowReader.open(table, (index, seconds) -> parseEncounter(table, seconds));
    return nodes.stream().anyMatch(NodeRow::isStationaryCourier)
        ? new GatewayEncounters(this, gatewayUptimeShare, rows)
        : rows;
  }

  /** A node at the position of one of its encounters, to which {@code relay} is nearest. */
  public record Sighting(int node, int timeSeconds, Position position, int relay) {}

  /** Reads both sides of each encounter with a position that starts before {@code endSeconds}. */
  public void readSightings(int endSeconds, Consumer<Sighting> action) {
    try (RowReader<EncounterRow> rows = openEncounters()) {
      for (EncounterRow row; (row = rows.read()) != null && row.startSeconds() < endSeconds; ) {
        if (row.position() != null) {
          int relay = findNearestRelay(row.position());
          action.accept(new Sighting(row.nodeA(), row.startSeconds(), row.position(), relay));
          action.accept(new Sighting(row.nodeB(), row.startSeconds(), row.position(), relay));
        }
      }
    }
  }

  private EncounterRow parseEncounter(TableReader table, int startSeconds) {
    int endSeconds = table.getInt(1, startSeconds, ScenarioSettings.MAX_SECONDS);
    int nodeA = readNode(table, 2);
    int nodeB = getOtherNode(table, 3, nodeA, nodes.size());
    LinkType link = table.getEnum(4, LINK_TYPES);
    if (!settings.links().containsKey(link)) {
      throw table.createError(4, "a link that has a table in " + ScenarioSettings.FILE_NAME);
    }
    boolean withRelay = isRelay(nodeA) || isRelay(nodeB);
    boolean keepsLink = wifiUse == WifiUse.ALL || (wifiUse == WifiUse.WITH_RELAYS && withRelay);
    LinkType usedLink = keepsLink ? link : LinkType.RADIO;
    return new EncounterRow(startSeconds, endSeconds, nodeA, nodeB, usedLink, table.getPosition(5));
  }

  /** Each row's sender and recipient have a channel. A size may exceed the message limit. */
  public RowReader<MessageRow> openMessages() {
    Path file = directory.resolve("messages.csv");
    TableReader table =
        new TableReader(file, 4, "time_s", "sender", "recipient", "size_bytes", "broadcast");
    return RowReader.open(
        table,
        (index, timeSeconds) -> {
          int sender = readNode(table, 1);
          int recipient = readNode(table, 2);
          if (Arrays.binarySearch(contacts[sender], recipient) < 0) {
            throw table.createError(
                "channels.csv has no channel between sender %s and recipient %s"
                    .formatted(sender, recipient));
          }
          int sizeBytes = table.getInt(3, 0, 65_535);
          boolean direct = table.getText(4).isEmpty();
          int broadcast = direct ? MessageRow.NO_BROADCAST : table.getInt(4, 0, Integer.MAX_VALUE);
          return new MessageRow(index, timeSeconds, sender, recipient, sizeBytes, broadcast);
        });
  }

  /** Returns no rows if the scenario has no faults.csv. */
  public List<FaultRow> readFaults() {
    List<FaultRow> faults = new ArrayList<>();
    Path file = directory.resolve("faults.csv");
    if (Files.exists(file)) {
      TableReader table = new TableReader(file, 3, "time_s", "node", "fault");
      RowReader.Parser<FaultRow> parser =
          (index, timeSeconds) ->
              new FaultRow(timeSeconds, readNode(table, 1), table.getEnum(2, FaultKind.values()));
      RowReader.open(table, parser).readAll(faults::add);
    }
    return faults;
  }

  private int readNode(TableReader table, int column) {
    return table.getInt(column, 0, nodes.size() - 1);
  }

  private static int getOtherNode(TableReader table, int column, int firstNode, int nodeCount) {
    int node = table.getInt(column, 0, nodeCount - 1);
    if (node == firstNode) {
      throw table.createError(column, "different from node_a");
    }
    return node;
  }

  private static List<NodeRow> readNodes(Path file) {
    TreeMap<Integer, NodeRow> nodes = new TreeMap<>();
    try (TableReader table =
        new TableReader(file, 3, "node", "role", "storage_bytes", "area", "x_m", "y_m", "name")) {
      while (table.advance()) {
        DeviceKind kind = table.getEnum(1, LISTED_KINDS);
        long storageBytes = table.getLong(2, 1, Long.MAX_VALUE);
        int area = table.getText(3).isEmpty() ? 0 : table.getInt(3, 0, Integer.MAX_VALUE);
        NodeRow row = new NodeRow(kind, storageBytes, area, table.getPosition(4), table.getText(6));
        if (nodes.put(table.getInt(0, 0, Integer.MAX_VALUE), row) != null) {
          throw table.createError(0, "unique");
        }
      }
    }
    for (int node = 0; node < Math.max(1, nodes.size()); node++) {
      if (!nodes.containsKey(node)) {
        throw new MalformedDataException(
            file + ": node " + node + " is missing; number the nodes from 0 without gaps");
      }
    }
    return List.copyOf(nodes.values());
  }

  private static int[][] readContacts(Path file, int nodeCount) {
    IntArrayList[] lists = new IntArrayList[nodeCount];
    Arrays.setAll(lists, node -> new IntArrayList());
    try (TableReader table = new TableReader(file, 2, "node_a", "node_b")) {
      while (table.advance()) {
        int nodeA = table.getInt(0, 0, nodeCount - 1);
        int nodeB = getOtherNode(table, 1, nodeA, nodeCount);
        lists[nodeA].add(nodeB);
        lists[nodeB].add(nodeA);
      }
    }
    return Arrays.stream(lists)
        .map(list -> list.stream().sorted().distinct().toArray())
        .toArray(int[][]::new);
  }
}
