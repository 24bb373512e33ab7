package org.driftpost.daemon.health;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.Clock;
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
  private long uptimeMillis;

  @Test
  void boxSendsOneRoundedReportPerDayDespiteRestarts(@TempDir Path directory) throws IOException {
    try (HostedNode host = openNode(directory, Role.RELAY)) {
      Node node = host.getNode();
      HealthReporter reporter = createReporter(host);
      setTime(host, start);
      node.getCounters().add(Counter.ENVELOPES_EVICTED, 1234);
      reporter.sendDueReport(node, Map.of());
      createReporter(host).sendDueReport(node, Map.of());
      reporter.sendDueReport(
          node, Map.of("radio_airtime_used_millis", 430L, "radio_airtime_limit_millis", 1000L));
      node.getCounters().add(Counter.ENVELOPES_EVICTED, 7);
      setTime(host, start.plus(Duration.ofDays(1)));
      uptimeMillis += Duration.ofDays(1).toMillis();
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
  void relayThatStartsEachMorningReportsAfterFourHours(@TempDir Path directory) throws IOException {
    try (HostedNode host = openNode(directory, Role.RELAY)) {
      sendEarlierReport(host, "clock=ok disk=ok");
      setTime(host, start.plus(Duration.ofHours(31)));
      HealthReporter reporter = createReporter(host);
      for (int hour = 0; hour < 10; hour++) {
        reporter.sendDueReport(host.getNode(), Map.of());
        uptimeMillis += Duration.ofHours(1).toMillis();
      }

      assertThat(listReports(host.getNode()))
          .extracting(report -> report.getFigure("hours"))
          .containsExactly("-", "4");
    }
  }

  @Test
  void visitorsWithAnotherTimeCauseAReportAtOnce(@TempDir Path directory) throws IOException {
    try (HostedNode relay = openNode(directory.resolve("relay"), Role.RELAY);
        HostedNode phone = openNode(directory.resolve("phone"), Role.PHONE)) {
      sendEarlierReport(relay, "clock=ok disk=ok");
      setTime(phone, start.minus(Duration.ofHours(14)));
      for (int visit = 0; visit < 3; visit++) {
        meet(phone.getNode(), relay.getNode());
      }

      createReporter(relay).sendDueReport(relay.getNode(), Map.of());
      createReporter(relay).sendDueReport(relay.getNode(), Map.of());

      assertThat(listReports(relay.getNode()))
          .extracting(report -> report.getFigure("clock"))
          .containsExactly("ok", "differs");
    }
  }

  @ParameterizedTest
  @CsvSource({"2, damaged", "30, ok"})
  void warningsOutlastARestart(int dayCount, String expectedDisk, @TempDir Path directory)
      throws IOException {
    try (HostedNode host = openNode(directory, Role.RELAY)) {
      sendEarlierReport(
          host, "clock=differs disk=damaged damage_day=" + start.getEpochSecond() / 86_400);
      setTime(host, start.plus(Duration.ofDays(dayCount)));

      createReporter(host).sendDueReport(host.getNode(), Map.of());

      assertThat(listReports(host.getNode()).get(1).figures())
          .containsEntry("clock", "differs")
          .containsEntry("disk", expectedDisk);
    }
  }

  @Test
  void damageThatAnEarlierCommandHasRepairedIsReported(@TempDir Path path) throws IOException {
    try (HostedNode host = openNode(path, Role.RELAY)) {
      sendEarlierReport(host, "clock=ok disk=ok");
    }
    Path segment;
    try (Stream<Path> files = Files.list(path.resolve("store"))) {
      segment = files.filter(file -> file.toString().endsWith(".log")).max(Path::compareTo).get();
    }
    byte[] content = Files.readAllBytes(segment);
    content[content.length / 2] ^= 1;
    Files.write(segment, content);
    try (HostedNode command = reopenNode(DataDirectory.find(path))) {
      command.getNode().confirmWallClock();
      command.getNode().getMessenger().setRetentionDays(20);
    }

    try (HostedNode host = reopenNode(DataDirectory.find(path))) {
      assertThat(host.getNode().getStatus().damagedRegionCount()).isZero();
      createReporter(host).sendDueReport(host.getNode(), Map.of());

      assertThat(listReports(host.getNode()))
          .extracting(report -> report.getFigure("disk"))
          .containsExactly("ok", "damaged");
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

  private HealthReporter createReporter(HostedNode host) {
    Clock clock =
        new Clock() {
          @Override
          public long getWallMillis() {
            return host.getClock().getWallMillis();
          }

          @Override
          public long getMonotonicMillis() {
            return uptimeMillis;
          }
        };
    return new HealthReporter(clock, "1.2.3");
  }

  private void sendEarlierReport(HostedNode host, String figures) throws IOException {
    setTime(host, start);
    byte[] text = ("health/1 " + figures).getBytes(UTF_8);
    host.getNode().getMessenger().send(HealthReporter.OPERATOR_CONTACT, text, 86_400, null);
  }

  private static void meet(Node first, Node second) {
    LinkProperties link = new LinkProperties(LinkKind.WIFI, 1200, 250_000);
    List<Encounter> ends = List.of(first.startEncounter(link), second.startEncounter(link));
    byte[] frame = new byte[link.mtuBytes()];
    for (int turn = 0; turn < 20; turn++) {
      for (int length; (length = ends.get(turn % 2).pollTransmit(frame)) > 0; ) {
        ends.get(1 - turn % 2).handleFrame(frame, length);
      }
    }
    ends.forEach(Encounter::close);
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
    return reopenNode(directory);
  }

  private static HostedNode reopenNode(DataDirectory directory) throws IOException {
    return Objects.requireNonNull(
        HostedNode.tryOpen(directory, SecretSource.NONE, NodeListener.NONE));
  }

  private static void setTime(HostedNode host, Instant time) throws IOException {
    host.getClock().setOverride(time);
    host.getNode().confirmWallClock();
  }

  private static List<HealthReport> listReports(Node node) {
    return node.getMessenger().listOutbox(null, 10).stream()
        .map(sent -> Objects.requireNonNull(HealthReport.parse(new String(sent.text(), UTF_8))))
        .toList();
  }
}
