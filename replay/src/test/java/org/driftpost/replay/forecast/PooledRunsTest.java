package org.driftpost.replay.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.operator.plan.RelayRow;
import org.junit.jupiter.api.Test;

/** Made-up runs of 100 villages, in which messages arrive or fail in bursts of ten. */
class PooledRunsTest {
  private static final double TRUE_SHARE = 0.8;
  private static final int FORECAST_COUNT = 200;

  private final Random random = new Random(1);
  private final List<RelayRow> villages =
      IntStream.range(0, 100).mapToObj(i -> new RelayRow("v/" + i, 0, 0, 10, Map.of())).toList();

  @Test
  void intervalsCoverTheTrueShareAndEqualVillagesAreRarelyNamed() {
    int coveredCount = 0;
    int namingCount = 0;
    for (int i = 0; i < FORECAST_COUNT; i++) {
      JsonNode report = poolRuns(TRUE_SHARE);
      JsonNode interval = report.at("/delivery/all/within_ttl_interval");
      if (interval.get(0).asDouble() <= TRUE_SHARE && TRUE_SHARE <= interval.get(1).asDouble()) {
        coveredCount++;
      }
      namingCount += report.findValuesAsText("clearly_worse").contains("true") ? 1 : 0;
    }

    assertThat(coveredCount).isBetween(FORECAST_COUNT * 90 / 100, FORECAST_COUNT * 99 / 100);
    assertThat(namingCount).isLessThanOrEqualTo(FORECAST_COUNT * 5 / 100);
  }

  @Test
  void worseVillageIsNamedAndOneWithoutMessagesIsListedLast() {
    JsonNode rows = poolRuns(0.1).path("delivery_by_village");

    assertThat(rows).hasSize(villages.size());
    assertThat(rows.at("/0/village").asText()).isEqualTo("v/1");
    assertThat(rows.at("/0/clearly_worse").asBoolean()).isTrue();
    assertThat(rows.at("/99/village").asText()).isEqualTo("v/0");
    assertThat(rows.at("/99/within_ttl").isNull()).isTrue();
  }

  @Test
  void intervalIsAtLeastBinomialIfAllRunsAgree() {
    PooledRuns replicates =
        new PooledRuns(villages, Collections.nCopies(Estimate.RUN_COUNT, createTotalRun(4, 4)));
    String pointer = "/delivery/all/within_ttl_interval";

    // The exact 95% bounds are 0.982 for 200 of 200, and 0.34 to 0.66 for 20 of 40.
    assertThat(replicates.toJson().at(pointer + "/0").asDouble()).isBetween(0.95, 0.982);
    JsonNode interval = new PooledRuns(createTotalRun(4, 2), replicates).toJson().at(pointer);
    assertThat(interval.get(0).asDouble()).isBetween(0.25, 0.34);
    assertThat(interval.get(1).asDouble()).isBetween(0.66, 0.75);
  }

  private static JsonNode createTotalRun(int burstCount, long deliveredCount) {
    ObjectNode run = JsonNodeFactory.instance.objectNode();
    run.putObject("delivery").set("all", createGroup(burstCount, deliveredCount));
    return run;
  }

  private JsonNode poolRuns(double shareOfVillage1) {
    List<JsonNode> runs =
        Stream.generate(() -> createRun(shareOfVillage1)).limit(Estimate.RUN_COUNT).toList();
    return new PooledRuns(villages, runs).toJson();
  }

  /** Village 0 gets no message. */
  private JsonNode createRun(double shareOfVillage1) {
    ObjectNode run = JsonNodeFactory.instance.objectNode();
    int burstTotal = 0;
    long deliveredTotal = 0;
    for (int index = 1; index < villages.size(); index++) {
      double share = index == 1 ? shareOfVillage1 : TRUE_SHARE;
      int burstCount = 5 + random.nextInt(10);
      long deliveredCount = random.doubles(burstCount).filter(draw -> draw < share).count();
      run.withObjectProperty("delivery_by_village")
          .set(villages.get(index).name(), createGroup(burstCount, deliveredCount));
      burstTotal += burstCount;
      deliveredTotal += deliveredCount;
    }
    run.putObject("delivery").set("all", createGroup(burstTotal, deliveredTotal));
    return run;
  }

  private static JsonNode createGroup(int burstCount, long deliveredCount) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("offered", 10 * burstCount)
        .put("within_ttl", (double) deliveredCount / burstCount);
  }
}
