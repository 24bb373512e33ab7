package org.driftpost.operator.health;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.host.api.Route;
import org.driftpost.host.health.HealthReport;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.RelayEntry;
import org.driftpost.operator.health.RelayHealth.DatedReport;
import org.jspecify.annotations.Nullable;

/** What the operator knows about one relay. {@code reasons} explains a warning. */
public record RelayHealth(
    String name, State state, @Nullable DatedReport latest, List<String> reasons) {
  RelayHealth(String name, State state, @Nullable DatedReport latest) {
    this(name, state, latest, List.of());
  }

  /** In the order in which relays are listed. */
  public enum State {
    SILENT("no recent report"),
    WARNING("see its reason in the table"),
    WAITING("no report yet"),
    OK("no problem reported"),
    UNPROVISIONED("not set up");

    final String meaning;

    State(String meaning) {
      this.meaning = meaning;
    }

    String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A report, and the time at which the relay wrote it. */
  public record DatedReport(Instant created, HealthReport report) {}

  /** Assesses the reports in the inbox of the operator's node. The worst states come first. */
  public static List<RelayHealth> assessRelays(
      NetworkDirectory directory, Duration silenceThreshold) throws IOException {
    Map<String, DatedReport> latestByContact = new HashMap<>();
    for (JsonNode message : directory.getNode().execute(Route.LIST_INBOX)) {
      HealthReport report = HealthReport.parse(message.path("text").asText());
      if (report != null) {
        // Reports overtake each other on the way.
        latestByContact.merge(
            message.path("from").asText(),
            new DatedReport(Instant.parse(message.path("created").asText()), report),
            BinaryOperator.maxBy(Comparator.comparing(DatedReport::created)));
      }
    }
    Instant now = directory.getNode().readTime();
    OperatorState state = directory.getState();
    int neededSerialNumber =
        state.network().getRelayEdition(now.getEpochSecond()).getSerialNumber();
    Map<Integer, Long> neededSeconds = directory.readEditionNeededSeconds();
    Instant cutoff = now.minus(silenceThreshold);
    return state.relays().stream()
        .map(
            relay ->
                assess(relay, latestByContact.get(relay.provision().toContactName()), cutoff)
                    .checkNetwork(
                        state.findZone(relay), neededSerialNumber, neededSeconds, silenceThreshold)
                    .checkKeyGeneration(state.network().getKeySchedule(), silenceThreshold))
        .sorted(Comparator.comparing(RelayHealth::state))
        .toList();
  }

  /** A relay is silent if neither its last report nor its provisioning follows {@code cutoff}. */
  static RelayHealth assess(RelayEntry relay, @Nullable DatedReport latest, Instant cutoff) {
    String name = relay.name();
    if (!relay.provision().finished() && latest == null) {
      return new RelayHealth(name, State.UNPROVISIONED, null);
    }
    if (latest == null) {
      boolean overdue = relay.provision().issuedSeconds() < cutoff.getEpochSecond();
      return new RelayHealth(name, overdue ? State.SILENT : State.WAITING, null);
    }
    if (latest.created().isBefore(cutoff)) {
      return new RelayHealth(name, State.SILENT, latest);
    }
    RelayHealth health = new RelayHealth(name, State.OK, latest);
    for (String figure : List.of(HealthReport.CLOCK, HealthReport.DISK, HealthReport.KEYS)) {
      String value = latest.report().getFigure(figure);
      health = health.addWarningIf(!value.equals(HealthReport.OK), figure + " " + value);
    }
    return health;
  }

  private RelayHealth addWarningIf(boolean failing, String reason) {
    return failing
        ? new RelayHealth(
            name,
            State.WARNING,
            latest,
            Stream.concat(reasons.stream(), Stream.of(reason)).toList())
        : this;
  }

  /**
   * A relay refuses every phone if it is in another zone than its village, and may if it lacks an
   * update. Each edition gets {@code updateTimeout} to reach it, from its time in {@code
   * neededSeconds}.
   */
  RelayHealth checkNetwork(
      int expectedZone,
      int neededSerialNumber,
      Map<Integer, Long> neededSeconds,
      Duration updateTimeout) {
    if (state == State.SILENT || latest == null) {
      return this;
    }
    long zone = latest.report().getNumber(HealthReport.ZONE);
    long serialNumber = latest.report().getNumber(HealthReport.NETWORK);
    long cutoffSeconds = latest.created().minus(updateTimeout).getEpochSecond();
    if (serialNumber >= neededSerialNumber) {
      return addWarningIf(
          zone >= 0 && zone != expectedZone, "its village is in zone " + expectedZone);
    }
    boolean overdue =
        neededSeconds.entrySet().stream()
            .anyMatch(
                needed -> needed.getKey() > serialNumber && needed.getValue() < cutoffSeconds);
    return addWarningIf(overdue, "lacks network file " + neededSerialNumber);
  }

  /** Each generation gets {@code updateTimeout} from its start to reach the relay. */
  RelayHealth checkKeyGeneration(KeySchedule schedule, Duration updateTimeout) {
    if (state == State.SILENT || latest == null) {
      return this;
    }
    long number = latest.report().getNumber(HealthReport.GENERATION);
    long cutoffSeconds = latest.created().minus(updateTimeout).getEpochSecond();
    boolean failing =
        number >= 0
            && schedule.generations().stream()
                .anyMatch(
                    needed -> needed.number() > number && needed.startSeconds() < cutoffSeconds);
    return addWarningIf(failing, "lacks a key generation");
  }

  public boolean needsAttention() {
    return state == State.SILENT || state == State.WARNING;
  }

  public ObjectNode toJson() {
    ObjectNode object = createObject().put("name", name).put("state", state.getLabel());
    object.put("reported", latest == null ? null : latest.created().toString());
    reasons.forEach(object.putArray("reasons")::add);
    ObjectNode figures = object.putObject("figures");
    if (latest != null) {
      for (Map.Entry<String, String> figure : latest.report().figures().entrySet()) {
        if (figure.getValue().matches("\\d{1,18}")
            && !figure.getKey().equals(HealthReport.VERSION)) {
          figures.put(figure.getKey(), Long.parseLong(figure.getValue()));
        } else {
          figures.put(figure.getKey(), figure.getValue());
        }
      }
    }
    return object;
  }
}
