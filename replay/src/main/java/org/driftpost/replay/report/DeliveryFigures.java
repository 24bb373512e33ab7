package org.driftpost.replay.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.ReplayResult;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.Scenario;

/** Accumulates the report's figures about the measured messages. */
final class DeliveryFigures {
  static final int MANY_CHANNELS = 400;

  private final Scenario scenario;
  private final EnvelopeTrace trace = new EnvelopeTrace();
  private final BitSet urgentRows = new BitSet();
  private final ScenarioAnalysis analysis;
  private final FloodingBound urgentFlooding;
  private final DelayDistribution.ByRange ranges = new DelayDistribution.ByRange();
  private final Map<Integer, DelayDistribution> areas = new TreeMap<>();
  private final Map<Integer, DelayDistribution> villages = new TreeMap<>();
  private final Map<Integer, DelayDistribution> senderVillages = new TreeMap<>();
  private final Map<Whereabouts.Circumstance, DelayDistribution> circumstances = new TreeMap<>();
  private final Whereabouts whereabouts;
  private final DelayDistribution manyChannels = new DelayDistribution();
  private final DelayDistribution urgentDelays = new DelayDistribution();
  private final long[] causeCounts = new long[FailureCause.values().length];
  private long offeredCount;
  private long refusedCount;
  private long undeliveredCount;

  DeliveryFigures(ScenarioAnalysis analysis, ReplayResult result) {
    this.analysis = analysis;
    scenario = analysis.scenario;
    for (NodeLog log : result.logs) {
      trace.addLog(log);
      log.get(NodeLog.Table.URGENT).stream().forEach(row -> urgentRows.set((int) row));
    }
    urgentFlooding = new FloodingBound(scenario);
    whereabouts = analysis.getWhereabouts();
  }

  /** Adds a measured message, with its {@link ReplayResult#getOutcome}. */
  void add(MessageRow message, int outcome) {
    int delaySeconds = outcome < 0 ? -1 : outcome - message.timeSeconds();
    offeredCount++;
    if (urgentRows.get(message.index())) {
      urgentFlooding.add(message);
      urgentDelays.add(delaySeconds);
    }
    ranges.add(scenario.getRange(message.sender(), message.recipient()), delaySeconds);
    addDelay(areas, scenario.getNode(message.recipient()).area(), delaySeconds);
    addDelay(circumstances, whereabouts.classify(message), delaySeconds);
    addVillageDelay(villages, message.recipient(), delaySeconds);
    addVillageDelay(senderVillages, message.sender(), delaySeconds);
    if (scenario.getContacts(message.recipient()).length >= MANY_CHANNELS) {
      manyChannels.add(delaySeconds);
    }
    if (outcome == ReplayResult.REFUSED) {
      refusedCount++;
    } else if (outcome == ReplayResult.UNDELIVERED) {
      undeliveredCount++;
      int expirySeconds = message.timeSeconds() + scenario.getSettings().messageTtlSeconds();
      FailureCause cause = trace.findCause(message, expirySeconds, whereabouts);
      if (cause != null) {
        causeCounts[cause.ordinal()]++;
      }
    }
  }

  private void addVillageDelay(Map<Integer, DelayDistribution> groups, int node, int delaySeconds) {
    int village = scenario.getNearestRelay(node);
    if (village >= 0) {
      addDelay(groups, village, delaySeconds);
    }
  }

  private static <K> void addDelay(Map<K, DelayDistribution> groups, K key, int delaySeconds) {
    groups.computeIfAbsent(key, unused -> new DelayDistribution()).add(delaySeconds);
  }

  void addTo(ObjectNode report) {
    int ttlSeconds = scenario.getSettings().messageTtlSeconds();
    ObjectNode delivery = ranges.toJson(ttlSeconds);
    report.set("delivery", delivery);
    areas.entrySet().stream()
        .map(area -> area.getValue().toJson(ttlSeconds).put("area", area.getKey()))
        .min(Comparator.comparingDouble(area -> area.get("within_ttl").asDouble()))
        .ifPresent(area -> delivery.set("worst_area", area));
    delivery.set("many_channels", manyChannels.toJson(ttlSeconds));
    delivery.set("urgent", urgentDelays.toJson(ttlSeconds));
    addVillages(report.putArray("delivery_by_village"), villages, ttlSeconds);
    addVillages(report.putArray("delivery_by_sender_village"), senderVillages, ttlSeconds);
    ObjectNode groups = report.putObject("delivery_by_circumstance");
    for (Map.Entry<Whereabouts.Circumstance, DelayDistribution> entry : circumstances.entrySet()) {
      ObjectNode group = entry.getValue().toShares(ttlSeconds);
      long lostCount = group.path("offered").asLong() - group.path("delivered").asLong();
      group.put("undelivered_share_of_offered", (double) lostCount / offeredCount);
      groups.set(ReportWriter.toKey(entry.getKey()), group);
    }
    addFailures(report.putObject("failures"));
    ObjectNode bound =
        analysis.getFloodingBound().set("urgent", urgentFlooding.compute().get("all"));
    report.set("flooding_bound", bound);
  }

  private void addFailures(ObjectNode failures) {
    long sampledCount = Arrays.stream(causeCounts).sum();
    failures.put("refused", refusedCount).put("undelivered", undeliveredCount);
    failures.put("sampled", sampledCount);
    ObjectNode shares = failures.putObject("share_of_offered");
    for (FailureCause cause : FailureCause.values()) {
      double weight = (double) undeliveredCount * causeCounts[cause.ordinal()];
      double estimate =
          cause == FailureCause.REFUSED ? refusedCount : weight / Math.max(1, sampledCount);
      shares.put(ReportWriter.toKey(cause), estimate / Math.max(1, offeredCount));
    }
  }

  /** A village is the homes nearest to one relay. The worst comes first. */
  private void addVillages(
      ArrayNode target, Map<Integer, DelayDistribution> groups, int ttlSeconds) {
    int[] phoneCounts = scenario.countPhonesByRelay();
    List<ObjectNode> rows = new ArrayList<>();
    for (Map.Entry<Integer, DelayDistribution> village : groups.entrySet()) {
      int relay = village.getKey();
      ObjectNode row = target.objectNode().put("village", scenario.getVillageName(relay));
      row.put("relay", relay).put("area", scenario.getNode(relay).area());
      row.put("x_m", scenario.getHome(relay).xMetres());
      row.put("y_m", scenario.getHome(relay).yMetres()).put("phones", phoneCounts[relay]);
      rows.add(row.setAll(village.getValue().toShares(ttlSeconds)));
    }
    rows.sort(Comparator.comparingDouble(row -> row.path("within_ttl").asDouble()));
    target.addAll(rows);
  }
}
