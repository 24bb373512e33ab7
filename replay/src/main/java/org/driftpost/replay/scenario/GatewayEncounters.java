package org.driftpost.replay.scenario;

import static org.driftpost.replay.scenario.LinkType.INTERNET;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.driftpost.core.link.LinkKind;
import org.jspecify.annotations.Nullable;

/**
 * Adds the gateways' encounters to those of encounters.csv. A gateway meets every phone that meets
 * its relay, and each other gateway once an hour.
 */
final class GatewayEncounters extends RowReader<EncounterRow> {
  private static final int BYTES_PER_SECOND = 250_000;
  private static final int CYCLE_SECONDS = 3_600;
  private static final int MAX_ENCOUNTER_SECONDS = 60;

  private final RowReader<EncounterRow> listedRows;
  private final int[] gateways;
  private final Map<Integer, Integer> gatewayByRelay = new HashMap<>();
  private final ArrayDeque<EncounterRow> pendingRows = new ArrayDeque<>();

  /** A cycle is a round-robin tournament, in each round of which a gateway has at most one peer. */
  private final int roundSeconds;

  private int roundCount;

  GatewayEncounters(Scenario scenario, RowReader<EncounterRow> listedRows) {
    super(listedRows::close);
    this.listedRows = listedRows;
    gateways = scenario.listGateways();
    for (int gateway : gateways) {
      gatewayByRelay.put(scenario.getNearestRelay(gateway), gateway);
    }
    roundSeconds = Math.max(1, CYCLE_SECONDS / gateways.length);
  }

  /**
   * Returns a link on which a gateway sends at most half of {@code dailyBytes}, at an even rate.
   */
  static LinkSettings createLink(long dailyBytes) {
    double dutyCycle = Math.min(1, dailyBytes / 2.0 / 86_400 / BYTES_PER_SECOND);
    return new LinkSettings(
        LinkKind.GATEWAY, BYTES_PER_SECOND, 1_200, 60, 0, 0, 0, 1, dutyCycle, 0, 0);
  }

  @Override
  protected @Nullable EncounterRow computeNext() {
    EncounterRow row = pendingRows.isEmpty() ? listedRows.read() : null;
    if (row != null) {
      while (roundCount * roundSeconds <= row.startSeconds()) {
        addRound(roundCount++);
      }
      pendingRows.add(row);
      addVisit(row, row.nodeA(), row.nodeB());
      addVisit(row, row.nodeB(), row.nodeA());
    }
    return pendingRows.poll();
  }

  /** Pairs the gateways whose indexes add up to {@code round}, modulo their number. */
  private void addRound(int round) {
    int startSeconds = round * roundSeconds;
    int endSeconds = startSeconds + Math.min(roundSeconds, MAX_ENCOUNTER_SECONDS);
    for (int index = 0; index < gateways.length; index++) {
      int peerIndex = Math.floorMod(round - index, gateways.length);
      if (index < peerIndex) {
        pendingRows.add(
            new EncounterRow(
                startSeconds, endSeconds, gateways[index], gateways[peerIndex], INTERNET, null));
      }
    }
  }

  private void addVisit(EncounterRow row, int visitor, int host) {
    Integer gateway = gatewayByRelay.get(host);
    if (gateway != null) {
      pendingRows.add(
          new EncounterRow(
              row.startSeconds(), row.endSeconds(), visitor, gateway, row.link(), row.position()));
    }
  }
}
