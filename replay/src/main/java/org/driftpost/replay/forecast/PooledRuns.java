package org.driftpost.replay.forecast;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.replay.report.Figures;

/**
 * Pools the reports of one case, and gives each share a 95% interval. In a report, {@code
 * delivery_by_village} is an object by village name, and {@code routes} has one order in all runs.
 */
final class PooledRuns {
  private static final String TTL_KEY = "within_ttl";
  private static final List<String> SHARE_KEYS = List.of("within_24h", TTL_KEY);

  /** The probability that any village is named as worse than the network by chance. */
  private static final double FALSE_NAMING_PROBABILITY = 0.05;

  private final List<RelayRow> villages;
  private final List<JsonNode> runs;
  private final PooledRuns replicates;

  /** For {@link Estimate#RUN_COUNT} runs. */
  PooledRuns(List<RelayRow> villages, List<JsonNode> runs) {
    this.villages = villages;
    this.runs = runs;
    replicates = this;
  }

  /** For one run, in which chance is taken to be as large as in one of {@code replicates}. */
  PooledRuns(JsonNode run, PooledRuns replicates) {
    villages = replicates.villages;
    runs = List.of(run);
    this.replicates = replicates;
  }

  /** Returns {@code delivery}, {@code flooding_bound} and {@code delivery_by_village}. */
  ObjectNode toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    for (String section : List.of("delivery", "flooding_bound")) {
      for (String range : Figures.RANGES) {
        String pointer = "/" + section + "/" + range;
        json.withObjectProperty(section)
            .set(range, poolGroup(pointer, key -> replicates.pool(pointer, key).computeVariance()));
      }
    }
    json.putArray("delivery_by_village").addAll(poolVillages());
    return json;
  }

  /** Returns the gain in each range over {@code other}, which has the same seeds. */
  ObjectNode computeGains(PooledRuns other) {
    ObjectNode gains = JsonNodeFactory.instance.objectNode();
    for (String range : Figures.RANGES) {
      for (String key : SHARE_KEYS) {
        String pointer = "/delivery/" + range;
        Estimate gain = pool(pointer, key).subtract(other.pool(pointer, key));
        gain.writeTo(gains.withObjectProperty(range), key, gain.computeVariance(), -1);
      }
    }
    return gains;
  }

  /** Returns every route, the worst first. */
  ArrayNode poolRoutes() {
    List<ObjectNode> routes = new ArrayList<>();
    for (JsonNode first : runs.get(0).path("routes")) {
      Estimate loss = pool("/routes/" + routes.size(), RouteLosses.LOSS_KEY);
      ObjectNode route = first.<ObjectNode>deepCopy().without("offered");
      loss.writeTo(route, RouteLosses.LOSS_KEY, loss.computeVariance(), 0);
      routes.add(route);
    }
    routes.sort(Comparator.comparingDouble(route -> -route.path(RouteLosses.LOSS_KEY).asDouble()));
    return JsonNodeFactory.instance.arrayNode().addAll(routes);
  }

  /** Returns every village, the worst first, and those without a message last. */
  private List<ObjectNode> poolVillages() {
    double networkShare = pool("/delivery/all", TTL_KEY).share();
    // Bonferroni's correction, with the bound exp(-z^2/2) on the normal distribution's tail.
    double namingQuantile =
        Math.max(
            Estimate.T_QUANTILE,
            Math.sqrt(2 * Math.log(villages.size() / FALSE_NAMING_PROBABILITY)));
    double[] messageVariances =
        SHARE_KEYS.stream().mapToDouble(replicates::computeMessageVariance).toArray();
    List<ObjectNode> rows = new ArrayList<>();
    for (RelayRow village : villages) {
      String pointer = toPointer(village);
      // Five runs of a small village often agree by chance, so all villages set a lower bound.
      ToDoubleFunction<String> variances =
          key -> {
            Estimate estimate = replicates.pool(pointer, key);
            return Math.max(
                estimate.computeVariance(),
                messageVariances[SHARE_KEYS.indexOf(key)] / estimate.offeredCount());
          };
      double margin = namingQuantile * Math.sqrt(estimateVariance(pointer, TTL_KEY, variances));
      rows.add(
          poolGroup(pointer, variances)
              .put("village", village.name())
              .put("workers", village.workers())
              .put("clearly_worse", pool(pointer, TTL_KEY).share() + margin < networkShare));
    }
    rows.sort(Comparator.comparingDouble(row -> row.path(TTL_KEY).asDouble(2)));
    return rows;
  }

  /** Returns the mean of the villages' variances, each scaled to one message. */
  private double computeMessageVariance(String key) {
    return villages.stream()
        .map(village -> pool(toPointer(village), key))
        .filter(estimate -> estimate.offeredCount() > 0)
        .mapToDouble(estimate -> estimate.computeVariance() * estimate.offeredCount())
        .average()
        .orElse(0);
  }

  /** The counts are sums. The other fields are those of the first run that has the group. */
  private ObjectNode poolGroup(String pointer, ToDoubleFunction<String> varianceByKey) {
    ObjectNode group = JsonNodeFactory.instance.objectNode();
    findGroups(pointer)
        .filter(JsonNode::isObject)
        .findFirst()
        .ifPresent(first -> group.setAll(first.<ObjectNode>deepCopy()));
    for (String key : List.of("offered", "delivered")) {
      group.put(key, findGroups(pointer).mapToInt(run -> run.path(key).asInt()).sum());
    }
    for (String key : SHARE_KEYS) {
      pool(pointer, key).writeTo(group, key, estimateVariance(pointer, key, varianceByKey), 0);
    }
    return group;
  }

  /** The replicates may agree by chance, as when all deliver 100%, so the count sets a minimum. */
  private double estimateVariance(
      String pointer, String key, ToDoubleFunction<String> replicatesVarianceByKey) {
    return Math.max(
        replicatesVarianceByKey.applyAsDouble(key) * Estimate.RUN_COUNT / runs.size(),
        pool(pointer, key).computeBinomialVariance());
  }

  private Estimate pool(String pointer, String key) {
    return Estimate.pool(findGroups(pointer).toList(), key);
  }

  private Stream<JsonNode> findGroups(String pointer) {
    return runs.stream().map(run -> run.at(pointer));
  }

  private static String toPointer(RelayRow village) {
    return "/delivery_by_village/" + village.name().replace("~", "~0").replace("/", "~1");
  }
}
