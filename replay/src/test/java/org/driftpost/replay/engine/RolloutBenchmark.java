package org.driftpost.replay.engine;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OfficeKeys;
import org.driftpost.replay.disk.ChunkPool;
import org.driftpost.replay.scenario.Equipment;
import org.driftpost.replay.scenario.Hardware;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioNetwork;
import org.driftpost.replay.scenario.WifiUse;

/**
 * Replays one district's roll-out beside the scenario's own traffic, with the app's hardware, and
 * prints how long each step takes. The office stands at the largest village's relay, and every
 * worker of its area scans a card at 09:00 on the first day. The arguments are the scenario's
 * directory, the number of threads, and optionally the size of a team.
 */
public final class RolloutBenchmark extends Shard {
  /** What a worker's phone has reached. */
  private enum Step {
    OFFICE_ANSWERED,
    LIST_JOINED,
    TEAM_JOINED,
    SUPERVISOR_CONNECTED,
    TEAMMATES_KNOWN,
    HALF_OF_TEAMMATES_CONNECTED,
    TEAMMATES_CONNECTED
  }

  /** {@code hours} has, for each {@link Step}, the time from the scan. */
  private record Worker(int node, StaffEntry row, int teammateCount, int[] hours) {}

  private static final int HOUR_SECONDS = 3600;
  private static final int SCAN_SECONDS = 9 * HOUR_SECONDS;
  private static final int NEVER = Integer.MAX_VALUE;
  private static final int DEFAULT_TEAM_SIZE = 18;
  private static final long SEED = 1;
  private static final String OFFICE_NAME = "Office";
  private static final String LIST_NAME = "All";

  private final List<Worker> workers;
  private final Map<String, String> cardsByStaffId = new HashMap<>();
  private int nextProbeSeconds = SCAN_SECONDS;

  private RolloutBenchmark(RunSettings settings, ChunkPool pool, List<Worker> workers) {
    super(settings, new int[0], pool, EncounterHook.NONE, 0);
    this.workers = workers;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    NativeCrypto.install();
    Scenario plain =
        Scenario.load(Path.of(arguments[0]))
            .withLinks(Hardware.ANDROID.selectRadio(null), WifiUse.NONE);
    int townRelay = plain.listTownRelays().get(0);
    int office = plain.getNodeCount();
    Scenario scenario =
        plain.withEquipment(
            new Equipment(List.of(), List.of(townRelay), Equipment.DEFAULT_STORAGE_BYTES, 1, 1));
    int teamSize = arguments.length > 2 ? Integer.parseInt(arguments[2]) : DEFAULT_TEAM_SIZE;
    List<Worker> workers = createWorkers(plain, plain.getNode(townRelay).area(), teamSize);
    try (ChunkPool pool = new ChunkPool(Long.MAX_VALUE, Path.of(arguments[0]))) {
      RunSettings settings = createSettings(scenario, office, pool);
      RolloutBenchmark shard = new RolloutBenchmark(settings, pool, workers);
      try (ScenarioEvents events = new ScenarioEvents(scenario, settings);
          TaskRunner runner = new TaskRunner(shard.scheduler, idle -> {})) {
        runner.startThreads(Integer.parseInt(arguments[1]));
        shard.start(listNodes(scenario, settings, office), 0);
        shard.syncStaff(office);
        for (Event event; (event = events.readBefore(settings.durationSeconds())) != null; ) {
          shard.submitProbes(event.timeSeconds());
          shard.submit(event);
        }
        shard.finish(settings.durationSeconds());
      }
      shard.printResults();
      System.out.println(
          "Violations: " + ResultCollector.collect(settings, shard.getLogs()).getViolationTexts());
    }
  }

  /** The workers of one village form teams in the order of their numbers. The first supervises. */
  private static List<Worker> createWorkers(Scenario scenario, int area, int teamSize) {
    Map<Integer, List<Integer>> nodesByRelay = new TreeMap<>();
    for (int node : scenario.listNodes(each -> scenario.getNode(each).isCarried())) {
      if (scenario.getNode(node).area() == area) {
        nodesByRelay
            .computeIfAbsent(scenario.getNearestRelay(node), key -> new ArrayList<>())
            .add(node);
      }
    }
    List<Worker> workers = new ArrayList<>();
    nodesByRelay.forEach(
        (relay, nodes) -> {
          int teamCount = (nodes.size() + teamSize - 1) / teamSize;
          for (int team = 0; team < teamCount; team++) {
            List<Integer> members =
                nodes.subList(
                    team * nodes.size() / teamCount, (team + 1) * nodes.size() / teamCount);
            for (int node : members) {
              int supervisor = members.get(0);
              StaffEntry row =
                  new StaffEntry(
                      "w" + node,
                      "w" + node,
                      "village " + relay,
                      "team " + supervisor,
                      node == supervisor ? "" : "w" + supervisor,
                      List.of(LIST_NAME));
              int[] hours = new int[Step.values().length];
              Arrays.fill(hours, NEVER);
              workers.add(new Worker(node, row, members.size() - 1, hours));
            }
          }
        });
    return workers;
  }

  /** A node's key does not depend on the network file, so a temporary copy tells the office's. */
  private static RunSettings createSettings(Scenario scenario, int office, ChunkPool pool) {
    RunSettings unlisted = createSettings(scenario, ScenarioNetwork.createBuilder());
    NodeSpec spec = listNodes(scenario, unlisted, office).get(office);
    ReplayDevice copy = new ReplayDevice(spec, unlisted, new CodeIssuer(unlisted), pool);
    byte[] key = copy.createNode().getMessenger().getOffice().getPublicKey();
    return createSettings(
        scenario,
        ScenarioNetwork.createBuilder()
            .putOffice(new OfficeKeys.OfficeEntry(OFFICE_NAME, key, false)));
  }

  private static RunSettings createSettings(Scenario scenario, NetworkBuilder builder) {
    NetworkFile network = ScenarioNetwork.create(scenario, Design.ZONED, Map.of(), builder);
    return RunSettings.create(scenario, network, SEED)
        .withDevices(DeviceOptions.create(Hardware.ANDROID, 0, 1));
  }

  /** The office has its village's code, and not the courier's that its kind of device gets. */
  private static List<NodeSpec> listNodes(Scenario scenario, RunSettings settings, int office) {
    List<NodeSpec> nodes = NodeSpec.listAll(scenario, settings);
    int[] none = new int[0];
    nodes.set(
        office,
        new NodeSpec(office, scenario.getNode(office), none, none, Map.of(), none, none, none));
    return nodes;
  }

  private void syncStaff(int office) throws InterruptedException {
    scheduler.waitUntilDrained();
    getDevice(office)
        .callNode(
            node -> {
              Office staff = node.getMessenger().getOffice();
              staff.putStaff(workers.stream().map(Worker::row).toList());
              staff.listStaff().forEach(each -> cardsByStaffId.put(each.entry().id(), each.card()));
            });
  }

  private void submitProbes(int untilSeconds) throws InterruptedException {
    for (; nextProbeSeconds <= untilSeconds; nextProbeSeconds += HOUR_SECONDS) {
      int seconds = nextProbeSeconds;
      submitPeriodicTasks(seconds);
      for (Worker worker : workers) {
        ReplayDevice device = getDevice(worker.node());
        submitLocal(device, Activity.OTHER, () -> probeDevice(device, worker, seconds));
      }
      if (seconds % (24 * HOUR_SECONDS) == 0) {
        scheduler.waitUntilDrained();
        System.out.println("After day " + seconds / (24 * HOUR_SECONDS));
        printResults();
      }
    }
  }

  private void probeDevice(ReplayDevice device, Worker worker, int seconds) {
    if (seconds == SCAN_SECONDS) {
      device.state.clock.advanceTo(seconds * 1000L);
      String card = cardsByStaffId.get(worker.row().id());
      device.callNode(node -> node.getMessenger().acceptInvitation("", card));
    }
    for (Step step : Step.values()) {
      if (worker.hours()[step.ordinal()] == NEVER) {
        device.callNode(
            node -> {
              if (hasReached(node.getMessenger(), worker, step)) {
                worker.hours()[step.ordinal()] = (seconds - SCAN_SECONDS) / HOUR_SECONDS;
              }
            });
      }
    }
  }

  private static boolean hasReached(Messenger messenger, Worker worker, Step step) {
    Contact team = messenger.findContact(worker.row().team());
    List<Long> memberIds = team == null ? List.of() : team.group().memberIds();
    long connectedCount =
        memberIds.stream().filter(id -> isEstablished(messenger.findContact(id))).count();
    String supervisor = worker.row().supervisorId();
    return switch (step) {
      case OFFICE_ANSWERED -> isEstablished(messenger.findContact(OFFICE_NAME));
      case LIST_JOINED -> isEstablished(messenger.findContact(LIST_NAME));
      case TEAM_JOINED -> isEstablished(team);
      case SUPERVISOR_CONNECTED ->
          isEstablished(supervisor.isEmpty() ? team : messenger.findContact(supervisor));
      case TEAMMATES_KNOWN -> team != null && memberIds.size() == worker.teammateCount();
      case HALF_OF_TEAMMATES_CONNECTED ->
          team != null && 2 * connectedCount >= worker.teammateCount();
      case TEAMMATES_CONNECTED -> team != null && connectedCount == worker.teammateCount();
    };
  }

  private static boolean isEstablished(Contact contact) {
    return contact != null && contact.state() == Contact.State.ESTABLISHED;
  }

  private void printResults() {
    System.out.printf(
        "%-30s %6s %8s %8s %8s %8s%n", "Step", "Count", "Median h", "72 h", "120 h", "At all");
    for (Step step : Step.values()) {
      printRow(step.name(), workers.stream().mapToInt(worker -> worker.hours()[step.ordinal()]));
    }
    Map<String, Integer> hoursByTeam = new HashMap<>();
    for (Worker worker : workers) {
      hoursByTeam.merge(
          worker.row().team(), worker.hours()[Step.TEAMMATES_CONNECTED.ordinal()], Math::max);
    }
    printRow("Teams with every pair", hoursByTeam.values().stream().mapToInt(Integer::intValue));
  }

  private static void printRow(String label, IntStream values) {
    int[] hours = values.sorted().toArray();
    int median = hours[hours.length / 2];
    System.out.printf("%-30s %6d %8s", label, hours.length, median == NEVER ? "-" : median);
    for (int limit : new int[] {72, 120, NEVER - 1}) {
      System.out.printf(
          " %7.1f%%",
          100.0 * Arrays.stream(hours).filter(each -> each <= limit).count() / hours.length);
    }
    System.out.println();
  }
}
