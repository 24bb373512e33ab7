package org.driftpost.replay.report;

import com.carrotsearch.hppc.IntArrayList;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import org.driftpost.replay.scenario.MessageRange;
import org.jspecify.annotations.Nullable;

/** The delays of a group of offered messages. An undelivered message is infinitely late. */
final class DelayDistribution {
  private static final int HOUR_SECONDS = 3600;
  private static final int[] PERCENTILES = {10, 25, 50, 75, 90, 99};

  private final IntArrayList delays = new IntArrayList();
  private int offeredCount;

  /** The delays of all messages of a group, and of those of each range. */
  static final class ByRange {
    private final List<DelayDistribution> groups =
        Figures.RANGES.stream().map(range -> new DelayDistribution()).toList();

    void add(MessageRange range, int delaySeconds) {
      groups.get(0).add(delaySeconds);
      groups.get(1 + range.ordinal()).add(delaySeconds);
    }

    ObjectNode toJson(int ttlSeconds) {
      ObjectNode json = JsonNodeFactory.instance.objectNode();
      groups.forEach(group -> json.set(Figures.RANGES.get(json.size()), group.toJson(ttlSeconds)));
      return json;
    }
  }

  /** Adds a message; a negative delay means that it was not delivered. */
  void add(int delaySeconds) {
    offeredCount++;
    if (delaySeconds >= 0) {
      delays.add(delaySeconds);
    }
  }

  /** Returns the counts and the shares of {@link #toJson}. */
  ObjectNode toShares(int ttlSeconds) {
    return toJson(ttlSeconds).remove(List.of("delay_s", "within_hours"));
  }

  /** Returns the figures of the group. A share of no messages, and an infinite delay, are null. */
  ObjectNode toJson(int ttlSeconds) {
    int[] sorted = delays.toArray();
    Arrays.sort(sorted);
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("offered", offeredCount).put("delivered", sorted.length);
    json.put("within_24h", getShareWithin(sorted, 24 * HOUR_SECONDS));
    json.put("within_ttl", getShareWithin(sorted, ttlSeconds));
    ObjectNode percentiles = json.putObject("delay_s");
    for (int percentile : PERCENTILES) {
      int rank = (int) (((long) offeredCount * percentile + 99) / 100);
      percentiles.put(
          "p" + percentile,
          rank >= 1 && rank <= sorted.length ? Integer.valueOf(sorted[rank - 1]) : null);
    }
    ArrayNode curve = json.putArray("within_hours");
    for (int hour = 0; offeredCount > 0 && (hour - 1) * HOUR_SECONDS < ttlSeconds; hour++) {
      curve.add(getShareWithin(sorted, hour * HOUR_SECONDS));
    }
    return json;
  }

  private @Nullable Double getShareWithin(int[] sorted, int limitSeconds) {
    int low = 0;
    int high = sorted.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] <= limitSeconds) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return offeredCount == 0 ? null : (double) low / offeredCount;
  }
}
