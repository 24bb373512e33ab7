package org.driftpost.replay.forecast;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.SiteRoute;
import org.driftpost.replay.engine.ReplayResult;
import org.driftpost.replay.scenario.MessageRow;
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

  private record Arrival(int village, double days, int route) {}

  private final RelayLayout layout;
  private final List<SiteRoute> routes;
  private final List<List<Integer>> routesByVillage = new ArrayList<>();
  private final Map<Integer, Arrival[]> arrivalsByOrigin = new HashMap<>();
  private final double[] lostCounts;

  private RouteLosses(RelayLayout layout) {
    this.layout = layout;
    routes = layout.connectSites();
    lostCounts = new double[routes.size()];
    layout.getRows().forEach(row -> routesByVillage.add(new ArrayList<>()));
    for (int route = 0; route < routes.size(); route++) {
      routesByVillage.get(routes.get(route).first()).add(route);
      routesByVillage.get(routes.get(route).second()).add(route);
    }
  }

  /**
   * Returns every route, in the order of the layout. Village i has the relay node {@code
   * firstRelay} + i.
   */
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
    Arrival[] arrivals = arrivalsByOrigin.computeIfAbsent(origin, this::findQuickestPaths);
    for (int village = destination; village != origin; ) {
      int route = arrivals[village].route();
      lostCounts[route] += estimateDays(route) / arrivals[destination].days();
      village = getOtherEnd(route, village);
    }
  }

  /** Runs Dijkstra's algorithm. */
  private Arrival[] findQuickestPaths(int origin) {
    Arrival[] arrivals = new Arrival[routesByVillage.size()];
    PriorityQueue<Arrival> queue = new PriorityQueue<>(Comparator.comparingDouble(Arrival::days));
    for (queue.add(new Arrival(origin, 0, -1)); !queue.isEmpty(); ) {
      Arrival next = queue.remove();
      if (arrivals[next.village()] == null) {
        arrivals[next.village()] = next;
        for (int route : routesByVillage.get(next.village())) {
          queue.add(
              new Arrival(
                  getOtherEnd(route, next.village()), next.days() + estimateDays(route), route));
        }
      }
    }
    return arrivals;
  }

  /** Returns the wait for a trip in the right direction, plus the trip. */
  private double estimateDays(int route) {
    return 2 / Math.max(MIN_DAILY_TRIPS, Assumptions.getDailyTrips(layout, routes.get(route)))
        + layout.getLengthMetres(routes.get(route)) / METRES_PER_DAY;
  }

  private int getOtherEnd(int route, int village) {
    return routes.get(route).first() + routes.get(route).second() - village;
  }

  private ArrayNode toJson(int offeredCount) {
    ArrayNode json = JsonNodeFactory.instance.arrayNode();
    for (int index = 0; index < routes.size(); index++) {
      SiteRoute route = routes.get(index);
      json.addObject()
          .put("from", layout.getName(route.first()))
          .put("to", layout.getName(route.second()))
          .put("daily_trips", Assumptions.getDailyTrips(layout, route))
          .put("listed", route.dailyTrips() > 0)
          .put("offered", offeredCount)
          .put(LOSS_KEY, lostCounts[index] / offeredCount);
    }
    return json;
  }
}
