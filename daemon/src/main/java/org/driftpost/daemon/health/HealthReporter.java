package org.driftpost.daemon.health;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.health.HealthReport.roundCoarsely;

import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.driftpost.core.Node;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.health.HealthReport;
import org.driftpost.host.loop.EventLoop;

/**
 * Sends a relay's operator one health report per UTC day, and one at once for a new warning. Runs
 * on the event loop.
 */
public final class HealthReporter {
  /** The relay's name for its channel to the operator. A relay without it sends nothing. */
  public static final String OPERATOR_CONTACT = NetworkFile.OPERATOR_CONTACT;

  /** Short, so that the visitors who cause a warning can take its report. */
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(10);

  private static final long DAY_SECONDS = Duration.ofDays(1).toSeconds();

  /** A report waits until the counts cover this long, since many relays are off at night. */
  private static final Duration MIN_PERIOD = Duration.ofHours(4);

  /** The encounters after which the visitors' clocks are evidence. */
  private static final int MIN_ENCOUNTER_COUNT = 3;

  /** Compaction removes the traces of damage, but the disk is as bad as before. */
  private static final int DAMAGE_WARNING_DAYS = 30;

  private static final String DIFFERS = "differs";
  private static final String DAMAGED = "damaged";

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
    if (status.role() != Role.RELAY
        || !status.clockTrusted()
        || node.getMessenger().listContacts().stream()
            .noneMatch(contact -> contact.name().equals(OPERATOR_CONTACT))) {
      return;
    }
    // The outbox has the last report, and so what the relay knew before a restart.
    HealthReport last = new HealthReport(Map.of());
    long lastDay = 0;
    for (SentMessage message : node.getMessenger().listOutbox(OPERATOR_CONTACT, 1)) {
      last =
          Objects.requireNonNullElse(HealthReport.parse(new String(message.text(), UTF_8)), last);
      lastDay = message.createdSeconds() / DAY_SECONDS;
    }
    HealthReport report = createReport(node, status, last);
    if (!isReportDue(report, last, Math.abs(getDay() - lastDay))) {
      return;
    }
    byte[] text = report.formatText().getBytes(UTF_8);
    node.getMessenger().send(OPERATOR_CONTACT, text, Envelope.MAX_TTL_SECONDS, null);
    periodStartMillis = clock.getMonotonicMillis();
    peakAirtimePercent = -1;
    for (Counter counter : Counter.values()) {
      reportedTotals.put(counter, node.getCounters().get(counter));
    }
  }

  private boolean isReportDue(HealthReport report, HealthReport last, long dayCount) {
    boolean newWarning =
        Stream.of(HealthReport.CLOCK, HealthReport.DISK)
            .filter(name -> last.getFigure(name).equals(HealthReport.OK))
            .anyMatch(name -> !report.getFigure(name).equals(HealthReport.OK));
    boolean longEnough = clock.getMonotonicMillis() - periodStartMillis >= MIN_PERIOD.toMillis();
    return newWarning || dayCount > 1 || (dayCount == 1 && longEnough);
  }

  private long getDay() {
    return clock.getWallMillis() / 1000 / DAY_SECONDS;
  }

  private HealthReport createReport(Node node, NodeStatus status, HealthReport last) {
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
    boolean clockDiffers =
        node.getCounters().get(Counter.ENCOUNTERS) < MIN_ENCOUNTER_COUNT
            ? last.getFigure(HealthReport.CLOCK).equals(DIFFERS)
            : status.peersDisagreeOnTime();
    figures.put(HealthReport.CLOCK, clockDiffers ? DIFFERS : HealthReport.OK);
    long damageDay =
        Math.max(
            node.getLastDamageSeconds() / DAY_SECONDS, last.getNumber(HealthReport.DAMAGE_DAY));
    boolean damaged = Math.abs(getDay() - damageDay) < DAMAGE_WARNING_DAYS;
    figures.put(HealthReport.DISK, damaged ? DAMAGED : HealthReport.OK);
    if (damaged) {
      figures.put(HealthReport.DAMAGE_DAY, Long.toString(damageDay));
    }
    figures.put(HealthReport.NETWORK, Integer.toString(status.networkSerialNumber()));
    figures.put(HealthReport.VERSION, softwareVersion);
    boolean hasKeys = status.enrollment().state() != State.REVOKED;
    figures.put(HealthReport.KEYS, hasKeys ? HealthReport.OK : "missing");
    figures.put(HealthReport.GENERATION, Integer.toString(status.enrollment().keyGeneration()));
    figures.put(HealthReport.ZONE, Integer.toString(status.currentZone()));
    return new HealthReport(figures);
  }

  private long getIncrease(Node node, Counter counter) {
    return node.getCounters().get(counter) - reportedTotals.getOrDefault(counter, 0L);
  }

  private static String formatRounded(long count) {
    return Long.toString(roundCoarsely(count, 100));
  }
}
