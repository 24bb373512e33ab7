package org.driftpost.replay.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.MessageRange;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.RowReader;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioSettings;

/**
 * The earliest possible delivery of a sample of the measured messages: every device forwards
 * everything at once, without limits, losses or faults. One pass over the encounters moves one bit
 * per message.
 */
final class FloodingBound {
  private static final int WORD_COUNT = 32;
  private static final int SAMPLE_SIZE = WORD_COUNT * Long.SIZE;

  private final Scenario scenario;
  private final List<MessageRow> sample = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private final int[] delays = new int[SAMPLE_SIZE];
  private final ArrayDeque<Integer> changedNodes = new ArrayDeque<>();

  /** By node, a bit for each message that it holds. */
  private final long[][] held;

  /** By node. A message also spreads over the encounters that are still open. */
  private final List<List<EncounterRow>> openEncounters = new ArrayList<>();

  private int offeredCount;
  private int createdCount;
  private int deliveredCount;

  FloodingBound(Scenario scenario) {
    this.scenario = scenario;
    held = new long[scenario.getNodeCount()][WORD_COUNT];
    Arrays.fill(delays, -1);
    for (int node = 0; node < held.length; node++) {
      openEncounters.add(new ArrayList<>());
    }
  }

  /** Offers a message to the reservoir sample. */
  void add(MessageRow message) {
    int index = random.nextInt(++offeredCount);
    if (sample.size() < SAMPLE_SIZE) {
      sample.add(message);
    } else if (index < SAMPLE_SIZE) {
      sample.set(index, message);
    }
  }

  ObjectNode compute() {
    sample.sort(Comparator.comparingInt(MessageRow::index));
    ScenarioSettings settings = scenario.getSettings();
    int ttlSeconds = settings.messageTtlSeconds();
    int endSeconds = Math.min(settings.measureToSeconds() + ttlSeconds, settings.durationSeconds());
    try (RowReader<EncounterRow> rows = scenario.openEncounters()) {
      rows.readWhile(
          row -> deliveredCount < sample.size() && row.startSeconds() < endSeconds,
          this::addEncounter);
    }
    createMessagesUntil(endSeconds);
    DelayDistribution.ByRange ranges = new DelayDistribution.ByRange();
    for (int i = 0; i < sample.size(); i++) {
      MessageRange range = scenario.getRange(sample.get(i).sender(), sample.get(i).recipient());
      ranges.add(range, delays[i] < ttlSeconds ? delays[i] : -1);
    }
    return ranges.toJson(ttlSeconds);
  }

  private void createMessagesUntil(int timeSeconds) {
    while (createdCount < sample.size() && sample.get(createdCount).timeSeconds() <= timeSeconds) {
      MessageRow message = sample.get(createdCount);
      held[message.sender()][createdCount / Long.SIZE] |= 1L << createdCount;
      createdCount++;
      spreadFrom(message.sender(), message.timeSeconds());
    }
  }

  private void addEncounter(EncounterRow row) {
    createMessagesUntil(row.startSeconds());
    if (createdCount > 0 || row.endSeconds() >= sample.get(0).timeSeconds()) {
      openEncounters.get(row.nodeA()).add(row);
      openEncounters.get(row.nodeB()).add(row);
      spreadFrom(row.nodeA(), row.startSeconds());
      spreadFrom(row.nodeB(), row.startSeconds());
    }
  }

  private void spreadFrom(int firstNode, int timeSeconds) {
    changedNodes.add(firstNode);
    while (!changedNodes.isEmpty()) {
      int node = changedNodes.poll();
      List<EncounterRow> open = openEncounters.get(node);
      open.removeIf(row -> row.endSeconds() < timeSeconds);
      for (EncounterRow row : open) {
        int peer = row.nodeA() == node ? row.nodeB() : row.nodeA();
        if (copyMessages(node, peer, timeSeconds)) {
          changedNodes.add(peer);
        }
      }
    }
  }

  private boolean copyMessages(int giver, int receiver, int timeSeconds) {
    boolean changed = false;
    for (int word = 0; word < WORD_COUNT; word++) {
      for (long added = held[giver][word] & ~held[receiver][word]; added != 0; added &= added - 1) {
        int index = word * Long.SIZE + Long.numberOfTrailingZeros(added);
        if (sample.get(index).recipient() == receiver) {
          delays[index] = timeSeconds - sample.get(index).timeSeconds();
          deliveredCount++;
        }
        changed = true;
      }
      held[receiver][word] |= held[giver][word];
    }
    return changed;
  }
}
