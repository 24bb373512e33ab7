package org.driftpost.replay.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.ReplayResult;
import org.driftpost.replay.engine.Usage;
import org.driftpost.replay.scenario.Scenario;

/** How fast the workers' phones get the app's release, from the start of the run. */
final class ReleaseFigures {
  private ReleaseFigures() {}

  /** Adds nothing to the report of a run without a release. */
  static void addTo(ObjectNode report, Scenario scenario, ReplayResult result) {
    DelayDistribution delays = new DelayDistribution();
    for (NodeLog log : result.logs) {
      if (scenario.getNode(log.node).isCarried()) {
        delays.add((int) log.getUsage(Usage.RELEASE_COMPLETION) - 1);
      }
    }
    ObjectNode figures = delays.toJson(scenario.getSettings().durationSeconds());
    if (figures.path("delivered").asInt() > 0) {
      ObjectNode release = report.putObject("release");
      release.set("phones", figures.get("offered"));
      release.set("complete_share", figures.get("within_ttl"));
      release.setAll(figures.retain(List.of("delay_s", "within_hours")));
    }
  }
}
