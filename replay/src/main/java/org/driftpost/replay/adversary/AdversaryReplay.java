package org.driftpost.replay.adversary;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.replay.engine.LocalReplay;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.report.ReplayResult;
import org.driftpost.replay.scenario.Scenario;

/**
 * Replays a scenario twice, first with boxes that follow the protocol and log everything, then with
 * boxes that pose as phones, and measures what their pooled logs disclose.
 */
public final class AdversaryReplay {
  /**
   * The measurements.
   *
   * @param result that of the first run, which equals a replay without an adversary, with the
   *     violations of both
   * @param privacy the "privacy" object of report.json
   */
  public record Outcome(ReplayResult result, ObjectNode privacy) {}

  private final LocalReplay replay;
  private final Scenario scenario;
  private final RunSettings settings;
  private final NetworkFile network;
  private final Geography geography;
  private final ObjectNode privacy = JsonNodeFactory.instance.objectNode();

  private AdversaryReplay(LocalReplay replay, Scenario scenario, RunSettings settings) {
    this.replay = replay;
    this.scenario = scenario;
    this.settings = settings;
    network = NetworkFile.decode(settings.network());
    geography = new Geography(scenario, network);
  }

  public static Outcome run(LocalReplay replay, Scenario scenario, RunSettings settings)
      throws IOException, InterruptedException {
    AdversaryReplay adversary = new AdversaryReplay(replay, scenario, settings);
    ReplayResult result = adversary.runOnce(false);
    ReplayResult activeResult = adversary.runOnce(true);
    activeResult
        .getViolationTexts()
        .forEach(text -> result.recordViolation("with active boxes: " + text));
    return new Outcome(result, adversary.privacy);
  }

  private ReplayResult runOnce(boolean active) throws IOException, InterruptedException {
    BoxObserver observer = new BoxObserver(scenario, network, active, settings.seed());
    ReplayResult result = replay.run(scenario, settings, observer);
    // Parallel streams run in the pool that starts them, which keeps them within --threads.
    ForkJoinPool pool = new ForkJoinPool(replay.threadCount());
    try {
      pool.submit(() -> measure(observer.listSightings(), active)).join();
    } finally {
      pool.shutdown();
    }
    return result;
  }

  private void measure(List<Sighting> sightings, boolean active) {
    privacy.set(
        active ? "active_tracking" : "relay_tracking",
        new TrackingMetric(sightings, geography, scenario.getSettings().measureFromSeconds())
            .measure());
    if (!active) {
      privacy.set("sender_recipient", new ContactMetric(sightings, geography, scenario).measure());
    }
  }
}
