package org.driftpost.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.driftpost.replay.engine.NodeLog.Table;
import org.driftpost.replay.scenario.Hardware;
import org.driftpost.replay.scenario.ScenarioSettings;
import org.junit.jupiter.api.Test;

/** Node 0 sends row 7 to node 1 at 100 s, with a lifetime of 1,000 s. */
class ResultCollectorTest {
  private static final long MESSAGE_ID = -42;
  private static final int TEXT_HASH = -9;

  private final List<NodeLog> logs = List.of(new NodeLog(0), new NodeLog(1), new NodeLog(2));
  private DeviceOptions devices = DeviceOptions.DEFAULT;

  @Test
  void correctDeliveryIsNoViolation() {
    logReceived(1, TEXT_HASH, 1_099);
    assertThat(collectViolations()).isEmpty();
  }

  @Test
  void wrongRecipientIsAViolation() {
    logReceived(2, TEXT_HASH, 500);
    assertThat(collectViolations())
        .containsExactly("node 2 received a message that node 0 did not send to it");
  }

  @Test
  void changedBytesAreAViolation() {
    logReceived(1, TEXT_HASH + 1, 500);
    assertThat(collectViolations()).containsExactly("message 7 arrived with other bytes");
  }

  @Test
  void secondDeliveryIsAViolation() {
    logReceived(1, TEXT_HASH, 500);
    logReceived(1, TEXT_HASH, 600);
    assertThat(collectViolations()).containsExactly("message 7 arrived again at 600 s");
  }

  @Test
  void lateDeliveryIsAViolation() {
    logReceived(1, TEXT_HASH, 1_101);
    assertThat(collectViolations()).containsExactly("message 7 arrived 1 s after its expiry");
  }

  @Test
  void clockSkewExcusesOnlyWhatExceedsTheExpiryMargin() {
    // Two clocks differ by up to 240 s, and the margin is 100 s.
    devices = DeviceOptions.create(Hardware.ANDROID, 0, 1);
    logReceived(1, TEXT_HASH, 1_241);
    assertThat(collectViolations()).containsExactly("message 7 arrived 141 s after its expiry");
  }

  @Test
  void listMessageScoresOnlyItsListedRowsAndArrivesOncePerMember() {
    // Row 8 goes to the list. Rows 8 and 9 name nodes 1 and 2.
    logs.get(0)
        .get(Table.SENT)
        .add(5, NodeLog.pack(8, NodeLog.WHOLE_LIST), NodeLog.pack(TEXT_HASH, 100));
    logs.get(0)
        .get(Table.LIST_ROWS)
        .add(NodeLog.pack(8, 1), NodeLog.pack(8, 100), NodeLog.pack(9, 2), NodeLog.pack(8, 130));
    logs.get(2)
        .get(Table.RECEIVED)
        .add(5, NodeLog.pack(0, TEXT_HASH), 120, 5, NodeLog.pack(0, TEXT_HASH), 200);

    ReplayResult result = collectResult();

    assertThat(IntStream.range(7, 11).map(result::getOutcome)).containsExactly(-1, -1, 130, -1);
    assertThat(result.getViolationTexts()).containsExactly("message 8 arrived again at 200 s");
  }

  @Test
  void violationOfANodeIsReported() {
    logs.get(2).addViolation("above its cap");
    assertThat(collectViolations()).containsExactly("node 2: above its cap");
  }

  @Test
  void repeatedViolationDoesNotHideThoseOfOtherNodes() {
    IntStream.range(0, 100).forEach(index -> logs.get(0).addViolation("above its cap"));
    logReceived(1, TEXT_HASH + 1, 500);
    assertThat(collectViolations())
        .containsExactly("node 0: above its cap", "message 7 arrived with other bytes");
  }

  private void logReceived(int node, int textHash, int timeSeconds) {
    logs.get(node).get(Table.RECEIVED).add(MESSAGE_ID, NodeLog.pack(0, textHash), timeSeconds);
  }

  private List<String> collectViolations() {
    return collectResult().getViolationTexts();
  }

  private ReplayResult collectResult() {
    logs.get(0).get(Table.SENT).add(MESSAGE_ID, NodeLog.pack(7, 1), NodeLog.pack(TEXT_HASH, 100));
    ScenarioSettings scenario = new ScenarioSettings("test", 2_000, 1_000, 0, 2_000, Map.of());
    return ResultCollector.collect(
        new RunSettings(scenario, logs.size(), new byte[0], 1, 3_600, devices, List.of(), null),
        logs.stream().map(ResultCollectorTest::copyLog).toList());
  }

  private static NodeLog copyLog(NodeLog log) {
    ByteBuf buffer = Unpooled.buffer();
    log.write(buffer);
    NodeLog copy = new NodeLog(log.node);
    copy.read(buffer);
    return copy;
  }
}
