package org.driftpost.replay.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.core.model.Position;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.Nights;
import org.driftpost.replay.scenario.Scenario;

/** Where each phone lives and spends its nights, by the trace's positions. Immutable. */
final class Whereabouts {
  /** A home farther than this from every relay is far. */
  static final int FAR_METRES = 2_000;

  /** A phone is away if its encounters just before and after a night are this far from home. */
  static final int AWAY_METRES = 5_000;

  /** The circumstances of a message. The first that applies counts. */
  enum Circumstance {
    RECIPIENT_AWAY,
    RECIPIENT_FAR,
    SENDER_AWAY,
    SENDER_FAR,
    BOTH_NEAR_RELAY
  }

  /** A node's consecutive encounters whose nearest relay is {@code relay}. */
  private record Stay(int relay, int startSeconds, int lastSeconds) {}

  private final Scenario scenario;
  private final List<List<Stay>> staysByNode;
  private final BitSet[] awayNights;

  Whereabouts(Scenario scenario) {
    this.scenario = scenario;
    awayNights = new BitSet[scenario.getNodeCount()];
    Arrays.setAll(awayNights, node -> new BitSet());
    staysByNode = Stream.<List<Stay>>generate(ArrayList::new).limit(awayNights.length).toList();
    int[] lastAwaySeconds = new int[awayNights.length];
    Arrays.fill(lastAwaySeconds, -1);
    scenario.readSightings(Integer.MAX_VALUE, sighting -> addSighting(sighting, lastAwaySeconds));
  }

  Circumstance classify(MessageRow message) {
    if (isAway(message.recipient(), message)) {
      return Circumstance.RECIPIENT_AWAY;
    }
    if (isFar(message.recipient())) {
      return Circumstance.RECIPIENT_FAR;
    }
    if (isAway(message.sender(), message)) {
      return Circumstance.SENDER_AWAY;
    }
    return isFar(message.sender()) ? Circumstance.SENDER_FAR : Circumstance.BOTH_NEAR_RELAY;
  }

  /** Returns whether {@code node} was in the village of {@code position} between the two times. */
  boolean isInVillage(int node, Position position, int fromSeconds, int toSeconds) {
    int relay = scenario.findNearestRelay(position);
    List<Stay> stays = staysByNode.get(node);
    return stays.isEmpty()
        ? relay == scenario.getNearestRelay(node)
        : stays.stream()
            .anyMatch(
                stay ->
                    stay.relay == relay
                        && Math.max(stay.startSeconds, fromSeconds)
                            <= Math.min(stay.lastSeconds, toSeconds));
  }

  private void addSighting(Scenario.Sighting sighting, int[] lastAwaySeconds) {
    int node = sighting.node();
    int timeSeconds = sighting.timeSeconds();
    List<Stay> stays = staysByNode.get(node);
    boolean continues = !stays.isEmpty() && stays.get(stays.size() - 1).relay == sighting.relay();
    int startSeconds = continues ? stays.remove(stays.size() - 1).startSeconds : timeSeconds;
    stays.add(new Stay(sighting.relay(), startSeconds, timeSeconds));
    Position home = scenario.getNode(node).position();
    boolean away = home != null && home.getDistanceMetres(sighting.position()) > AWAY_METRES;
    if (away && lastAwaySeconds[node] >= 0) {
      awayNights[node].set(
          Nights.countUntil(lastAwaySeconds[node]), Nights.countUntil(timeSeconds));
    }
    lastAwaySeconds[node] = away ? timeSeconds : -1;
  }

  /** Returns whether the phone was away in the night before the send, or in the one after it. */
  private boolean isAway(int node, MessageRow message) {
    int nextNight = Nights.countUntil(message.timeSeconds());
    return awayNights[node].get(nextNight) || awayNights[node].get(Math.max(0, nextNight - 1));
  }

  private boolean isFar(int node) {
    int relay = scenario.getNearestRelay(node);
    return relay >= 0
        && scenario.getHome(node).getDistanceMetres(scenario.getHome(relay)) > FAR_METRES;
  }
}
