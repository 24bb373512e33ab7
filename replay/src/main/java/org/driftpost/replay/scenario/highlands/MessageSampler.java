package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.floorMod;
import static java.lang.StrictMath.max;
import static java.lang.StrictMath.min;
import static java.lang.StrictMath.pow;
import static org.driftpost.replay.scenario.highlands.Slots.DAY_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.DAY_SECONDS;
import static org.driftpost.replay.scenario.highlands.Slots.SLOT_SECONDS;
import static org.driftpost.replay.scenario.highlands.Slots.WEEK_SECONDS;
import static org.driftpost.replay.scenario.highlands.Slots.isDaytime;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.replay.scenario.MessageRange;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;

/** Samples broadcasts and conversations. Replies do not depend on delivery. */
final class MessageSampler {
  // A row is one long that sorts by time: the time, the sender, the recipient and the size.
  private static final int TIME_SHIFT = 42;
  private static final int SENDER_SHIFT = 25;
  private static final int RECIPIENT_SHIFT = 8;
  static final int MAX_NODE = (1 << 17) - 1;

  private final Region region;
  private final Sampler random;
  private final ChannelGraph graph;
  private final long[] rows;
  private final Map<Long, Integer> broadcastByRow = new HashMap<>();
  private final int[] countByRange = new int[MessageRange.values().length];
  private int rowCount;
  private int broadcastCount;

  MessageSampler(Region region, ChannelGraph graph, int dailyCount) {
    this.region = region;
    this.graph = graph;
    random = region.random;
    rows = new long[dailyCount * DAY_COUNT];
  }

  /** Adds broadcasts and their replies until they are {@code share} of all messages. */
  void addBroadcasts(double share) {
    List<Resident> dispatchers = Resident.filter(region.residents, Resident.Occupation.DISPATCHER);
    dispatchers = dispatchers.stream().filter(this::hasRecipient).toList();
    while (rowCount < (int) (rows.length * share) && !dispatchers.isEmpty()) {
      addBroadcast(random.pickFrom(dispatchers));
    }
  }

  private boolean hasRecipient(Resident dispatcher) {
    return graph.workersByDispatcher.getOrDefault(dispatcher, List.of()).stream()
        .anyMatch(worker -> getWeight(dispatcher, worker) > 0);
  }

  private static double getWeight(Resident first, Resident second) {
    double weight = first.nearestRelay.messageWeight;
    return first.nearestRelay == second.nearestRelay
        ? weight
        : weight * second.nearestRelay.messageWeight;
  }

  /**
   * Adds the rest for a map, which may have one area, or one village in each. The share of such a
   * missing range goes to the other range between villages.
   */
  void addMapConversations() {
    boolean hasOtherArea = !listChannels(MessageRange.OTHER_AREA, false).isEmpty();
    boolean hasSameArea = !listChannels(MessageRange.SAME_AREA, false).isEmpty();
    addConversations(hasSameArea ? 0.2 : 0.6, hasOtherArea ? 0.4 : 0.6, false);
  }

  /**
   * Adds the rest: 20% to other areas, 40% within the area, and the others within the village. In a
   * {@code campaign} those shares exclude the broadcasts, and dispatchers have no conversations.
   */
  void addConversations(boolean campaign) {
    addConversations(0.2, 0.4, campaign);
  }

  private void addConversations(double otherAreaShare, double sameAreaShare, boolean campaign) {
    int[] broadcastCounts = campaign ? new int[countByRange.length] : countByRange.clone();
    int total = rows.length - (campaign ? rowCount : 0);
    int otherAreaCount =
        (int) (total * otherAreaShare) - broadcastCounts[MessageRange.OTHER_AREA.ordinal()];
    int sameAreaCount =
        (int) (total * sameAreaShare) - broadcastCounts[MessageRange.SAME_AREA.ordinal()];
    addConversations(MessageRange.OTHER_AREA, otherAreaCount, campaign);
    addConversations(MessageRange.SAME_AREA, sameAreaCount, campaign);
    addConversations(MessageRange.SAME_VILLAGE, rows.length - rowCount, campaign);
  }

  void write(ScenarioWriter out) throws IOException {
    Arrays.sort(rows, 0, rowCount);
    for (int index = 0; index < rowCount; index++) {
      long row = rows[index];
      int timeSeconds = (int) (row >> TIME_SHIFT);
      int sender = (int) (row >> SENDER_SHIFT) & MAX_NODE;
      int recipient = (int) (row >> RECIPIENT_SHIFT) & MAX_NODE;
      int sizeBytes = (int) row & 0xff;
      int broadcast = broadcastByRow.getOrDefault(row, MessageRow.NO_BROADCAST);
      out.writeMessage(new MessageRow(index, timeSeconds, sender, recipient, sizeBytes, broadcast));
    }
  }

  private List<ChannelGraph.ResidentPair> listChannels(
      MessageRange range, boolean withoutDispatchers) {
    return graph.channels.stream()
        .filter(pair -> getWeight(pair.first(), pair.second()) > 0)
        .filter(pair -> ChannelGraph.getRange(pair.first(), pair.second()) == range)
        .filter(
            pair ->
                !withoutDispatchers || pair.first().occupation != Resident.Occupation.DISPATCHER)
        .toList();
  }

  private void addConversations(MessageRange range, int count, boolean withoutDispatchers) {
    List<ChannelGraph.ResidentPair> candidates = listChannels(range, withoutDispatchers);
    // A channel's activity has a Pareto distribution of shape 1.3, capped at 100.
    double[] weights = new double[candidates.size()];
    Arrays.setAll(weights, index -> min(100, pow(1 - random.nextDouble(), -1 / 1.3) - 0.9));
    for (int index = 0; index < weights.length; index++) {
      weights[index] *= getWeight(candidates.get(index).first(), candidates.get(index).second());
    }
    Sampler.accumulate(weights);
    for (int limit = min(rows.length, rowCount + count);
        rowCount < limit && !candidates.isEmpty(); ) {
      addConversation(candidates.get(random.sampleIndex(weights)));
    }
  }

  /** One text goes to 100 to 600 workers, at 1 to 4 a second, and 30% of them reply. */
  private void addBroadcast(Resident dispatcher) {
    List<Resident> workers = graph.workersByDispatcher.getOrDefault(dispatcher, List.of());
    int startSeconds = sampleSendSeconds();
    int sizeBytes = random.nextInt(80, 231);
    int sendsPerSecond = random.nextInt(1, 5);
    int count = min(workers.size(), random.nextInt(100, 600));
    int offset = random.nextInt(workers.size());
    for (int index = 0; index < count; index++) {
      Resident worker = workers.get((offset + index) % workers.size());
      int timeSeconds = startSeconds + index / sendsPerSecond;
      double weight = worker.nearestRelay.messageWeight;
      if ((weight == 1 || random.nextBoolean(weight))
          && tryAdd(timeSeconds, dispatcher, worker, sizeBytes)) {
        broadcastByRow.put(rows[rowCount - 1], broadcastCount);
        if (random.nextBoolean(0.3)) {
          int replySeconds = sampleReplySeconds(timeSeconds, dispatcher, worker);
          tryAdd(replySeconds, worker, dispatcher, sampleSize());
        }
      }
    }
    broadcastCount++;
  }

  /** The two sides write bursts in turn. */
  private void addConversation(ChannelGraph.ResidentPair pair) {
    boolean forward = random.nextBoolean(0.5);
    int timeSeconds = sampleSendSeconds();
    do {
      Resident sender = forward ? pair.first() : pair.second();
      Resident recipient = forward ? pair.second() : pair.first();
      do {
        if (!tryAdd(timeSeconds, sender, recipient, sampleSize())) {
          return;
        }
        timeSeconds += random.nextInt(8, 120);
      } while (random.nextBoolean(0.35));
      timeSeconds = sampleReplySeconds(timeSeconds, sender, recipient);
      forward = !forward;
    } while (random.nextBoolean(0.45));
  }

  private int sampleSize() {
    return (int) max(16, min(230, random.sampleLogNormal(95, 0.6)));
  }

  /** The load has a peak in the morning, and a larger one in the evening. */
  private int sampleSendSeconds() {
    double hour =
        random.nextBoolean(0.45)
            ? random.nextDouble(5.5, 21.5)
            : (random.nextBoolean(0.45) ? 7.5 : 18.5) + 1.2 * random.source.nextGaussian();
    return random.nextInt(DAY_COUNT) * DAY_SECONDS + floorMod((int) (hour * 3_600), DAY_SECONDS);
  }

  private int sampleReplySeconds(int sendSeconds, Resident sender, Resident recipient) {
    double medianHours =
        switch (ChannelGraph.getRange(sender, recipient)) {
          case SAME_VILLAGE -> 1.5;
          case SAME_AREA -> 10;
          case OTHER_AREA -> 26;
        };
    int delaySeconds = (int) min(3 * DAY_SECONDS, random.sampleLogNormal(medianHours * 3_600, 0.9));
    int timeSeconds = sendSeconds + 60 + delaySeconds;
    while (!isDaytime(timeSeconds / SLOT_SECONDS)) {
      timeSeconds += random.nextInt(3_600, 6 * 3_600);
    }
    return timeSeconds;
  }

  /** A time after the week wraps around, which keeps the load stationary. */
  private boolean tryAdd(int timeSeconds, Resident sender, Resident recipient, int sizeBytes) {
    int wrappedSeconds = timeSeconds % WEEK_SECONDS;
    if (rowCount == rows.length || !sender.poweredSlots.get(wrappedSeconds / SLOT_SECONDS)) {
      return false;
    }
    rows[rowCount++] =
        (long) wrappedSeconds << TIME_SHIFT
            | (long) sender.node << SENDER_SHIFT
            | (long) recipient.node << RECIPIENT_SHIFT
            | sizeBytes;
    countByRange[ChannelGraph.getRange(sender, recipient).ordinal()]++;
    return true;
  }
}
