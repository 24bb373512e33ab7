package org.driftpost.replay.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.NodeLog.Table;
import org.driftpost.replay.engine.ReplayResult;
import org.driftpost.replay.engine.Usage;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportWriterTest {
  @TempDir Path directory;

  @Test
  void resultGivesEveryFigure() throws IOException {
    Scenario scenario =
        ScenarioFiles.create(
            directory,
            "messages.csv",
            """
        time_s,sender,recipient,size_bytes
        0,0,1,10
        100,0,1,10
        200,0,2,10
        300,0,2,10
        400,0,3,10
        400,0,3,10
        400,0,3,10
        400,0,3,10
        1000,0,3,10
        """,
            "encounters.csv",
            "start_s,end_s,node_a,node_b,link\n50,250,1,2,radio\n150,210,0,1,radio\n");
    ReplayResult result =
        new ReplayResult(
            IntStream.range(0, scenario.getNodeCount()).mapToObj(NodeLog::new).toList());
    result.setOutcome(1, 160);
    NodeLog sender = result.logs.get(0);
    sender.get(Table.URGENT).add(2);
    for (int relay = 4; relay < 7; relay++) {
      result.logs.get(relay).get(Table.STORAGE).add(0, 0, relay == 4 ? 900 : 0);
    }
    sender.addUsage(Usage.RADIO_MICROS, 400_000_000);
    sender.addUsage(Usage.APPENDED_BYTES, 395_904);
    sender.addUsage(Usage.FILE_SYNCS, 1);
    result.setOutcome(2, 100_000);
    result.setOutcome(3, ReplayResult.REFUSED);
    result.recordViolation("<late>");
    for (int message = 4; message < 8; message++) {
      sender.get(Table.ENVELOPE_CREATED).add(message, message);
      logStored(result.logs.get(0), message, scenario.getHome(0), 400);
    }
    logStored(result.logs.get(5), 5, scenario.getHome(5), 450);
    logStored(result.logs.get(6), 6, scenario.getHome(6), 450);
    logStored(result.logs.get(5), 7, scenario.getHome(5), 450);
    sender
        .get(Table.ENVELOPE_REMOVED)
        .add(7, NodeLog.pack(RemovalReason.HANDED_OVER.ordinal(), 500));
    sender.get(Table.ENVELOPE_REMOVED).add(7, NodeLog.pack(RemovalReason.EVICTED.ordinal(), 600));

    Path output = directory.resolve("report");
    assertThat(
            ReportWriter.write(new ScenarioAnalysis(scenario), result, Map.of("seed", 3), output))
        .contains("Promise violations: 1");

    assertThat(Files.readAllLines(output.resolve("deliveries.csv")))
        .hasSize(10)
        .startsWith(
            "message,status,delivered_s",
            "0,undelivered,",
            "1,delivered,160",
            "2,delivered,100000",
            "3,refused,");
    JsonNode report = new ObjectMapper().readTree(output.resolve("report.json").toFile());
    assertThat(report.at("/delivery/all/within_ttl").asDouble()).isEqualTo(2 / 7.0);
    assertThat(report.at("/delivery/all/within_24h").asDouble()).isEqualTo(1 / 7.0);
    assertThat(report.at("/delivery/same_area/delay_s/p50").asInt()).isEqualTo(99_800);
    assertThat(report.at("/delivery/same_area/delay_s/p75").isNull()).isTrue();
    assertThat(report.at("/delivery/worst_area/area").asInt()).isEqualTo(1);
    assertThat(report.at("/failures/share_of_offered").valueStream().map(JsonNode::asDouble))
        .hasSize(5)
        .containsOnly(1 / 7.0);
    assertThat(report.at("/phone_airtime_s_per_day/radio/p99").asDouble())
        .isCloseTo(86.4, within(1e-6));
    assertThat(report.at("/phone_flash_bytes_per_day/mean").asDouble())
        .isCloseTo(86_400 / 4.0, within(1e-6));
    assertThat(
            report
                .path("delivery_by_village")
                .valueStream()
                .map(village -> village.path("village").asText()))
        .containsExactly("relay 6", "relay 5", "relay 4");
    assertThat(report.at("/delivery/urgent/delay_s/p50").asInt()).isEqualTo(99_800);
    assertThat(report.at("/flooding_bound/urgent/delivered").asInt()).isEqualTo(1);
    // Message 2 crosses two encounters that are open when it is created.
    assertThat(report.at("/flooding_bound/same_area/delay_s/p50").asInt(-1)).isZero();
    assertThat(report.at("/flooding_bound/all/delivered").asInt()).isEqualTo(2);
    assertThat(report.at("/relay_storage/hourly_mean_bytes/2").asInt()).isEqualTo(300);
    assertThat(Files.readString(output.resolve("report.html")))
        .contains(
            "29% of 7 messages",
            "worst served village, relay 6", "28.57%", "&lt;b&gt;small", "&lt;late&gt;", "<svg")
        .doesNotContain("<late>", "http");
  }

  @Test
  void villageThatOnlySendsAndLosesEverythingIsShownFirst() throws IOException {
    Scenario scenario =
        ScenarioFiles.create(
            directory,
            "messages.csv",
            "time_s,sender,recipient,size_bytes\n100,0,2,10\n200,3,0,10\n300,1,0,10\n");
    ReplayResult result =
        new ReplayResult(
            IntStream.range(0, scenario.getNodeCount()).mapToObj(NodeLog::new).toList());
    result.setOutcome(0, 900);
    result.setOutcome(2, 900);

    ReportWriter.write(
        new ScenarioAnalysis(scenario), result, Map.of(), directory.resolve("report"));

    assertThat(directory.resolve("report/report.html"))
        .content()
        .contains(
            "Of those written in relay 6, only 0% arrived",
            "<title>relay 6: 1 workers, 0%",
            "<th>In 72 hours<tr><td>relay 6<td>1<td>-<td>-<td>-<td>1<td>0%<td>0%");
  }

  private static void logStored(NodeLog log, long address, Position position, int timeSeconds) {
    log.get(Table.ENVELOPE_STORED)
        .add(address, NodeLog.pack(position.xMetres(), position.yMetres()), timeSeconds);
  }
}
