package org.driftpost.operator.health;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Locale;
import java.util.stream.Stream;
import org.driftpost.host.api.Json;
import org.driftpost.host.health.HealthReport;
import org.driftpost.operator.directory.RelayEntry;
import org.jspecify.annotations.Nullable;

/** What the operator knows about one relay. */
public record RelayHealth(String name, State state, @Nullable DatedReport latest) {
  /** In the order in which relays are listed. */
  public enum State {
    SILENT("no recent report"),
    WARNING("check its clock, disk or keys"),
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

  /** A relay is silent if neither its last report nor its provisioning follows {@code cutoff}. */
  static RelayHealth assess(RelayEntry relay, @Nullable DatedReport latest, Instant cutoff) {
    String name = relay.name();
    if (!relay.hasProvision()) {
      return new RelayHealth(name, State.UNPROVISIONED, null);
    }
    if (latest == null) {
      boolean overdue = relay.provision().issuedSeconds() < cutoff.getEpochSecond();
      return new RelayHealth(name, overdue ? State.SILENT : State.WAITING, null);
    }
    if (latest.created().isBefore(cutoff)) {
      return new RelayHealth(name, State.SILENT, latest);
    }
    boolean healthy =
        Stream.of(HealthReport.CLOCK, HealthReport.DISK, HealthReport.KEYS)
            .map(latest.report()::getFigure)
            .allMatch(HealthReport.OK::equals);
    return new RelayHealth(name, healthy ? State.OK : State.WARNING, latest);
  }

  public boolean needsAttention() {
    return state == State.SILENT || state == State.WARNING;
  }

  public ObjectNode toJson() {
    ObjectNode object = Json.createObject().put("name", name).put("state", state.getLabel());
    object.put("reported", latest == null ? null : latest.created().toString());
    ObjectNode figures = object.putObject("figures");
    if (latest != null) {
      latest
          .report()
          .figures()
          .forEach(
              (figure, value) -> {
                if (value.matches("\\d{1,18}") && !figure.equals(HealthReport.VERSION)) {
                  figures.put(figure, Long.parseLong(value));
                } else {
                  figures.put(figure, value);
                }
              });
    }
    return object;
  }
}
