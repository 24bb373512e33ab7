package org.driftpost.replay.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.driftpost.replay.scenario.Scenario;

/**
 * The parts of a report that follow from the scenario alone. Each reads the whole trace, so they
 * are computed in the background, while the replay runs.
 */
public final class ScenarioAnalysis {
  final Scenario scenario;
  private final CompletableFuture<Whereabouts> whereabouts;
  private final CompletableFuture<ObjectNode> floodingBound;

  public ScenarioAnalysis(Scenario scenario) {
    this.scenario = scenario;
    whereabouts = startTask(() -> new Whereabouts(scenario));
    floodingBound = startTask(() -> computeFloodingBound(scenario));
  }

  Whereabouts getWhereabouts() {
    return getResult(whereabouts);
  }

  ObjectNode getFloodingBound() {
    return getResult(floodingBound);
  }

  private static ObjectNode computeFloodingBound(Scenario scenario) {
    FloodingBound bound = new FloodingBound(scenario);
    scenario
        .openMessages()
        .readAll(
            message -> {
              if (scenario.getSettings().isMeasured(message.timeSeconds())) {
                bound.add(message);
              }
            });
    return bound.compute();
  }

  private static <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(
        task, body -> new DefaultThreadFactory("report", true).newThread(body).start());
  }

  /** Rethrows what the task threw, such as the error for a bad row of the scenario. */
  private static <T> T getResult(CompletableFuture<T> result) {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
