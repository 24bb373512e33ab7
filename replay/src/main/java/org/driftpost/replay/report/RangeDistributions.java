package org.driftpost.replay.report;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import org.driftpost.replay.scenario.MessageRange;

/** The delays of all messages of a group, and of those of each range. */
final class RangeDistributions {
  private final DelayDistribution all = new DelayDistribution();
  private final DelayDistribution[] byRange = new DelayDistribution[MessageRange.values().length];

  RangeDistributions() {
    Arrays.setAll(byRange, range -> new DelayDistribution());
  }

  void add(MessageRange range, int delaySeconds) {
    all.add(delaySeconds);
    byRange[range.ordinal()].add(delaySeconds);
  }

  ObjectNode toJson(int ttlSeconds) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.set("all", all.toJson(ttlSeconds));
    for (MessageRange range : MessageRange.values()) {
      json.set(ReportWriter.toKey(range), byRange[range.ordinal()].toJson(ttlSeconds));
    }
    return json;
  }
}
