package org.driftpost.replay.forecast;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.SiteRoute;
import org.driftpost.replay.engine.ReplayResult;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.PathFinder;
import org.driftpost.replay.scenario.RowReader;
import org.driftpost.replay.scenario.Scenario;

/**
 * Estimates which routes hold messages back. Each lost message is divided among the routes of its
 * quickest path, in proportion to the time that it can expect to need for each.
 */
final class RouteLosses {
  static final String LOSS_KEY = "lost_share_of_offered";

  private static final double METRES_PER_DAY = 100_000;

  /** Keeps the wait at a closed route finite. */
  private static final double MIN_DAILY_TRIPS = 0.01;

  private final RelayLayout layout;
  private final List<SiteRoute> routes;
  private final PathFinder paths = new PathFinder();
  private final Map<Set<Integer>, Double> lostCountsByEnds = new HashMap<>();

  private RouteLosses(RelayLayout layout) {
    this.layout = layout;
    routes = layout.connectSites();
    routes.forEach(route -> paths.addEdge(route.first(), route.second(), estimateDays(route)));
  }

  /** Returns every route, in layout order. The relay of village i is {@code firstRelay + i}. */
  static ArrayNode estimate(
      RelayLayout layout, Scenario scenario, int firstRelay, ReplayResult result) {
    RouteLosses losses = new RouteLosses(layout);
    int offeredCount = 0;
    try (RowReader<MessageRow> messages = scenario.openMessages()) {
      for (MessageRow message; (message = messages.read()) != null; ) {
        if (scenario.getSettings().isMeasured(message.timeSeconds())) {
          offeredCount++;
          if (result.getOutcome(message.index()) < 0) {
            losses.addLoss(
                scenario.getNearestRelay(message.sender()) - firstRelay,
                scenario.getNearestRelay(message.recipient()) - firstRelay);
          }
        }
      }
    }
    return losses.toJson(Math.max(1, offeredCount));
  }

  private void addLoss(int origin, int destination) {
    for (int village = destination; village != origin; ) {
      int next = paths.getNextHop(village, origin);
      double share =
          paths.getEdges(village).getOrDefault(next, 0.0) / paths.getDistance(destination, origin);
      lostCountsByEnds.merge(Set.of(village, next), share, Double::sum);
      village = next;
    }
  }

  /** Returns the wait for a trip in the right direction, plus the trip. */
  private double estimateDays(SiteRoute route) {
    return 2 / Math.max(MIN_DAILY_TRIPS, Assumptions.getDailyTrips(layout, route))
        + layout.getLengthMetres(route) / METRES_PER_DAY;
  }

  private ArrayNode toJson(int offeredCount) {
    ArrayNode json = JsonNodeFactory.instance.arrayNode();
    for (SiteRoute route : routes) {
      double lostCount = lostCountsByEnds.getOrDefault(Set.of(route.first(), route.second()), 0.0);
      json.addObject()
          .put("from", layout.getName(route.first()))
          .put("to", layout.getName(route.second()))
          .put("daily_trips", Assumptions.getDailyTrips(layout, route))
          .put("listed", route.dailyTrips() > 0)
          .put("closed", layout.isClosed(route))
          .put("offered", offeredCount)
          .put(LOSS_KEY, lostCount / offeredCount);
    }
    return json;
  }
}
