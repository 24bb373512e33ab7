package org.driftpost.replay.scenario.generate;

import static org.driftpost.replay.scenario.generate.Profile.DAY_SECONDS;
import static org.driftpost.replay.scenario.generate.Profile.HOUR_SECONDS;

import com.carrotsearch.hppc.DoubleArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;

/** Uneven traffic: log-normal channel activity, days of unequal load, and bursts of messages. */
final class Traffic {
  /** The relative load of each hour of the day. */
  static final double[] HOURLY_LOAD = {
    1, 1, 1, 1, 2, 5, 12, 16, 12, 9, 8, 9, 12, 10, 8, 8, 10, 14, 18, 20, 16, 9, 4, 2
  };

  private final Sampler random;
  private final double[] hourlyLoad;
  private final Set<Long> pairs = new HashSet<>();
  private final List<int[]> channels = new ArrayList<>();
  private final DoubleArrayList weights = new DoubleArrayList();

  Traffic(Sampler random, double[] hourlyLoad) {
    this.random = random;
    this.hourlyLoad = hourlyLoad;
  }

  /** Adds a channel unless it exists or is a loop. {@code activity} scales its traffic. */
  void addChannel(int nodeA, int nodeB, double activity) {
    if (nodeA != nodeB
        && pairs.add(((long) Math.min(nodeA, nodeB) << 32) | Math.max(nodeA, nodeB))) {
      channels.add(new int[] {nodeA, nodeB});
      weights.add(activity * random.sampleLogNormal(1, 1.4));
    }
  }

  /** Writes the channels, and about {@code dailyCount} messages a day until {@code endSeconds}. */
  void write(ScenarioWriter out, double dailyCount, int endSeconds, int medianBytes)
      throws IOException {
    for (int[] channel : channels) {
      out.writeChannel(channel[0], channel[1]);
    }
    double[] channelWeights = Sampler.accumulate(weights.toArray());
    for (int dayStart = 0; dayStart < endSeconds; dayStart += DAY_SECONDS) {
      int length = Math.min(DAY_SECONDS, endSeconds - dayStart);
      double[] hourWeights =
          Sampler.accumulate(Arrays.copyOf(hourlyLoad, (length - 1) / HOUR_SECONDS + 1));
      double count = dailyCount * random.sampleLogNormal(1, 0.15) * length / DAY_SECONDS;
      List<MessageRow> rows = new ArrayList<>();
      while (rows.size() < count) {
        int[] channel = channels.get(random.sampleIndex(channelWeights));
        int side = random.nextInt(2);
        int second =
            random.sampleIndex(hourWeights) * HOUR_SECONDS
                + random.nextInt(Math.min(length, HOUR_SECONDS));
        for (boolean more = true; more && second < length; more = random.nextBoolean(0.45)) {
          int size = random.sampleMessageSize(medianBytes);
          rows.add(new MessageRow(0, dayStart + second, channel[side], channel[1 - side], size));
          second += 5 + (int) random.sampleExponential(90);
        }
      }
      out.writeMessages(rows);
    }
  }
}
