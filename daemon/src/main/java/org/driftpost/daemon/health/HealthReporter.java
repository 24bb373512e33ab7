package org.driftpost.daemon.health;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.health.HealthReport.roundCoarsely;

import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.driftpost.core.Node;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.health.HealthReport;
import org.driftpost.host.loop.EventLoop;

/** Sends a relay's operator one health report per UTC day. Runs on the event loop. */
public final class HealthReporter {
  /** The relay's name for its channel to the operator. A relay without it sends nothing. */
  public static final String OPERATOR_CONTACT = "operator";

  /** Equal to the window of the airtime gauges, so that the samples cover the whole day. */
  private static final Duration CHECK_PERIOD = Duration.ofHours(1);

  private static final long DAY_SECONDS = Duration.ofDays(1).toSeconds();

  private final Clock clock;
  private final String softwareVersion;
  private final Map<Counter, Long> reportedTotals = new EnumMap<>(Counter.class);
  private long periodStartMillis;

  /** The busiest hour's share of the radio's airtime limit, or -1 without a radio. */
  private long peakAirtimePercent = -1;

  HealthReporter(Clock clock, String softwareVersion) {
    this.clock = clock;
    this.softwareVersion = softwareVersion;
    periodStartMillis = clock.getMonotonicMillis();
  }

  public static void attachTo(EventLoop loop, String softwareVersion) {
    HealthReporter reporter = new HealthReporter(loop.getClock(), softwareVersion);
    loop.addPeriodicTask(
        CHECK_PERIOD.toMillis(), node -> reporter.sendDueReport(node, loop.getGauges()));
  }

  void sendDueReport(Node node, Map<String, Long> gauges) {
    long limitMillis = gauges.getOrDefault("radio_airtime_limit_millis", 0L);
    if (limitMillis > 0) {
      long usedMillis = gauges.getOrDefault("radio_airtime_used_millis", 0L);
      peakAirtimePercent = Math.max(peakAirtimePercent, 100 * usedMillis / limitMillis);
    }
    NodeStatus status = node.getStatus();
    if (status.role() != Role.RELAY || !status.clockTrusted() || !isReportDue(node)) {
      return;
    }
    byte[] text = createReport(node, status).formatText().getBytes(UTF_8);
    node.getMessenger().send(OPERATOR_CONTACT, text, Envelope.MAX_TTL_SECONDS, null);
    periodStartMillis = clock.getMonotonicMillis();
    peakAirtimePercent = -1;
    for (Counter counter : Counter.values()) {
      reportedTotals.put(counter, node.getCounters().get(counter));
    }
  }

  /** The outbox records the last report, so a relay that restarts often still sends one a day. */
  private boolean isReportDue(Node node) {
    long today = clock.getWallMillis() / 1000 / DAY_SECONDS;
    return node.getMessenger().listContacts().stream()
            .anyMatch(contact -> contact.name().equals(OPERATOR_CONTACT))
        && node.getMessenger().listOutbox(OPERATOR_CONTACT, 1).stream()
            .noneMatch(message -> message.createdSeconds() / DAY_SECONDS == today);
  }

  private HealthReport createReport(Node node, NodeStatus status) {
    double hours = (clock.getMonotonicMillis() - periodStartMillis) / 3_600_000.0;
    long storagePercent = roundCoarsely(100 * status.usedBytes() / status.capacityBytes(), 10);
    long sentKilobytes = getIncrease(node, Counter.FRAME_BYTES_SENT) / 1000;
    Map<String, String> figures = new LinkedHashMap<>();
    figures.put(HealthReport.HOURS, Long.toString(Math.round(hours)));
    figures.put(HealthReport.STORAGE_PERCENT, Long.toString(storagePercent));
    figures.put(HealthReport.EVICTED, formatRounded(getIncrease(node, Counter.ENVELOPES_EVICTED)));
    figures.put(
        HealthReport.DECLINED, formatRounded(getIncrease(node, Counter.ENVELOPES_DECLINED)));
    figures.put(HealthReport.SENT_KILOBYTES, formatRounded(sentKilobytes));
    if (peakAirtimePercent >= 0) {
      figures.put(
          HealthReport.AIRTIME_PERCENT, Long.toString(roundCoarsely(peakAirtimePercent, 10)));
    }
    figures.put(HealthReport.CLOCK, status.peersDisagreeOnTime() ? "differs" : HealthReport.OK);
    figures.put(HealthReport.DISK, status.damagedRegionCount() > 0 ? "damaged" : HealthReport.OK);
    figures.put(HealthReport.NETWORK, Integer.toString(status.networkSerialNumber()));
    figures.put(HealthReport.VERSION, softwareVersion);
    boolean hasKeys = status.enrollment().state() != State.REVOKED;
    figures.put(HealthReport.KEYS, hasKeys ? HealthReport.OK : "missing");
    return new HealthReport(figures);
  }

  private long getIncrease(Node node, Counter counter) {
    return node.getCounters().get(counter) - reportedTotals.getOrDefault(counter, 0L);
  }

  private static String formatRounded(long count) {
    return Long.toString(roundCoarsely(count, 100));
  }
}
