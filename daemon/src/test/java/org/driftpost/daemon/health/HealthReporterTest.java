package org.driftpost.daemon.health;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.driftpost.core.Node;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.health.HealthReport;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthReporterTest {
  private final Instant start = Instant.now().truncatedTo(ChronoUnit.DAYS).plus(Duration.ofDays(2));

  @Test
  void boxSendsOneRoundedReportPerDayDespiteRestarts(@TempDir Path directory) throws IOException {
    try (HostedNode host = openNode(directory, Role.RELAY)) {
      Node node = host.getNode();
      HealthReporter reporter = new HealthReporter(host.getClock(), "1.2.3");
      setTime(host, start);
      node.getCounters().add(Counter.ENVELOPES_EVICTED, 1234);
      reporter.sendDueReport(node, Map.of());
      new HealthReporter(host.getClock(), "1.2.3").sendDueReport(node, Map.of());
      reporter.sendDueReport(
          node, Map.of("radio_airtime_used_millis", 430L, "radio_airtime_limit_millis", 1000L));
      node.getCounters().add(Counter.ENVELOPES_EVICTED, 7);
      setTime(host, start.plus(Duration.ofDays(1)));
      reporter.sendDueReport(node, Map.of());

      List<HealthReport> reports = listReports(node);
      assertThat(reports).hasSize(2);
      assertThat(reports.get(0).figures())
          .containsEntry("evicted", "1000")
          .containsEntry("version", "1.2.3")
          .doesNotContainKey("airtime_percent");
      assertThat(reports.get(1).figures())
          .containsEntry("evicted", "0")
          .containsEntry("airtime_percent", "40");
    }
  }

  @Test
  void phoneSendsNoReport(@TempDir Path directory) throws IOException {
    try (HostedNode host = openNode(directory, Role.PHONE)) {
      new HealthReporter(host.getClock(), "1").sendDueReport(host.getNode(), Map.of());
      assertThat(listReports(host.getNode())).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"0,0", "49,0", "50,100", "949,900", "1449,1000", "26000,30000"})
  void countsKeepOneSignificantDigit(long count, long expected) {
    assertThat(HealthReport.roundCoarsely(count, 100)).isEqualTo(expected);
  }

  private static HostedNode openNode(Path path, Role role) throws IOException {
    DataDirectory directory =
        HostedNode.create(
            path,
            null,
            role,
            1_000_000,
            NetworkFile.getAdHoc(),
            node ->
                node.getMessenger()
                    .importChannel(HealthReporter.OPERATOR_CONTACT, new byte[32], true, 0));
    return Objects.requireNonNull(
        HostedNode.tryOpen(directory, SecretSource.NONE, NodeListener.NONE));
  }

  private static void setTime(HostedNode host, Instant time) throws IOException {
    host.getClock().setOverride(time.toEpochMilli());
    host.getNode().confirmWallClock();
  }

  private static List<HealthReport> listReports(Node node) {
    return node.getMessenger().listOutbox(null, 10).stream()
        .map(sent -> Objects.requireNonNull(HealthReport.parse(new String(sent.text(), UTF_8))))
        .toList();
  }
}
