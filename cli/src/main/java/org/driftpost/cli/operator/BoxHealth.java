package org.driftpost.cli.operator;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Locale;
import org.driftpost.cli.operator.OperatorState.Provision;
import org.driftpost.daemon.health.HealthReport;
import org.driftpost.host.api.Json;
import org.jspecify.annotations.Nullable;

/** What the operator knows about one box. */
record BoxHealth(String name, State state, @Nullable DatedReport latest) {
  /** In the order in which boxes are listed. */
  enum State {
    SILENT,
    WARNING,
    WAITING,
    OK,
    UNPROVISIONED;

    String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A report, and the time at which the box wrote it. */
  record DatedReport(Instant created, HealthReport report) {}

  /** A box is silent if neither its last report nor its provisioning follows {@code cutoff}. */
  static BoxHealth assess(
      String name, @Nullable Provision provision, @Nullable DatedReport latest, Instant cutoff) {
    if (provision == null) {
      return new BoxHealth(name, State.UNPROVISIONED, null);
    }
    if (latest == null) {
      boolean overdue = provision.issuedSeconds() < cutoff.getEpochSecond();
      return new BoxHealth(name, overdue ? State.SILENT : State.WAITING, null);
    }
    if (latest.created().isBefore(cutoff)) {
      return new BoxHealth(name, State.SILENT, latest);
    }
    boolean healthy =
        latest.report().getFigure(HealthReport.CLOCK).equals(HealthReport.OK)
            && latest.report().getFigure(HealthReport.DISK).equals(HealthReport.OK);
    return new BoxHealth(name, healthy ? State.OK : State.WARNING, latest);
  }

  ObjectNode toJson() {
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
