package org.driftpost.replay.scenario;

import static org.driftpost.replay.scenario.LinkType.INTERNET;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.driftpost.core.link.LinkKind;
import org.jspecify.annotations.Nullable;

/**
 * Adds the encounters of stationary couriers to those of encounters.csv. Each meets every phone
 * that meets its relay, and a gateway also dials the hub every ten minutes while it has a signal.
 */
final class GatewayEncounters extends RowReader<EncounterRow> {
  private static final int BYTES_PER_SECOND = 250_000;
  private static final int DAY_SECONDS = 86_400;

  /**
   * All gateways dial at once, and get what the others sent in the previous cycle, so no connection
   * depends on a concurrent one. A real gateway stays connected, and is 1.5 cycles faster.
   */
  private static final int CYCLE_SECONDS = 600;

  private static final int MAX_ENCOUNTER_SECONDS = 30;

  /** The golden ratio's fraction, whose multiples spread the gateways' online hours evenly. */
  private static final double PHASE_STEP = 0.6180339887498949;

  private final RowReader<EncounterRow> listedRows;
  private final int[] gateways;
  private final int hub;
  private final double uptimeShare;
  private final Map<Integer, Integer> courierByRelay = new HashMap<>();
  private final ArrayDeque<EncounterRow> pendingRows = new ArrayDeque<>();

  private int nextCycleSeconds;

  GatewayEncounters(Scenario scenario, double uptimeShare, RowReader<EncounterRow> listedRows) {
    super(listedRows::close);
    this.listedRows = listedRows;
    this.uptimeShare = uptimeShare;
    gateways = scenario.listGateways();
    hub = scenario.findHub();
    for (int courier : scenario.listNodes(node -> scenario.getNode(node).isStationaryCourier())) {
      courierByRelay.put(scenario.getNearestRelay(courier), courier);
    }
  }

  /**
   * Returns a link on which a gateway sends at most half of {@code dailyBytes}, at an even rate.
   */
  static LinkSettings createLink(long dailyBytes) {
    double dutyCycle = Math.min(1, dailyBytes / 2.0 / DAY_SECONDS / BYTES_PER_SECOND);
    return new LinkSettings(
        LinkKind.WIFI, BYTES_PER_SECOND, 1_200, 60, 0, 0, 0, 1, dutyCycle, 0, 0);
  }

  @Override
  protected @Nullable EncounterRow computeNext() {
    EncounterRow row = pendingRows.isEmpty() ? listedRows.read() : null;
    if (row != null) {
      for (; nextCycleSeconds <= row.startSeconds(); nextCycleSeconds += CYCLE_SECONDS) {
        for (int index = 0; index < gateways.length; index++) {
          addConnection(index, nextCycleSeconds);
        }
      }
      pendingRows.add(row);
      addVisit(row, row.nodeA(), row.nodeB());
      addVisit(row, row.nodeB(), row.nodeA());
    }
    return pendingRows.poll();
  }

  /** A gateway has its signal in one period of each day. */
  private void addConnection(int index, int startSeconds) {
    if (((double) startSeconds / DAY_SECONDS + index * PHASE_STEP) % 1 < uptimeShare) {
      int seconds = Math.max(1, Math.min(MAX_ENCOUNTER_SECONDS, CYCLE_SECONDS / gateways.length));
      pendingRows.add(
          new EncounterRow(
              startSeconds, startSeconds + seconds, gateways[index], hub, INTERNET, null));
    }
  }

  private void addVisit(EncounterRow row, int visitor, int host) {
    Integer courier = courierByRelay.get(host);
    if (courier != null) {
      pendingRows.add(
          new EncounterRow(
              row.startSeconds(), row.endSeconds(), visitor, courier, row.link(), row.position()));
    }
  }
}
