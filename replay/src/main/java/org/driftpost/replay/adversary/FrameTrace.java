package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.ShortArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.replay.engine.EncounterHook;
import org.driftpost.replay.scenario.LinkSettings;

/** The lengths and the order of the frames on one phone's side of a link with another phone. */
final class FrameTrace {
  /** The leading features, which describe the whole link. */
  static final int TOTAL_COUNT = 7;

  /** A burst is a run of frames in one direction. Earlier ones have the handshake and proofs. */
  private static final int FIRST_BURST = 4;

  private static final int BURST_COUNT = 10;

  /** The first short frames end the first runs of records, so their lengths vary the least. */
  private static final int LEADING_LENGTH_COUNT = 6;

  private static final int MAX_SHORT_LENGTH_COUNT = 64;
  private static final int FEATURE_COUNT = TOTAL_COUNT + BURST_COUNT + LEADING_LENGTH_COUNT;

  final int peer;
  final int timeSeconds;
  final boolean tunnelled;

  private final LinkSettings link;
  private final int airtimeMillis;

  // Even indexes count sent bytes, and odd ones received bytes.
  private final int[] totalBytes = new int[2];
  private final int[] burstBytes = new int[BURST_COUNT];

  /** Of the short frames that the phone sent from {@link #FIRST_BURST} on. */
  private final ShortArrayList shortLengths = new ShortArrayList(0);

  private int burstIndex = -1;
  private int lastDirection = -1;
  private int shortFrameCount;

  FrameTrace(EncounterHook.Side side, LinkSettings link) {
    this.link = link;
    peer = side.peerIndex();
    timeSeconds = side.slice().timeSeconds();
    tunnelled = Tunnels.isTunnel(side.slice());
    airtimeMillis = side.slice().airtimeMillis();
  }

  /** Returns the mean of each feature over {@code traces}, or -1 for each if there are none. */
  static float[] computeMeans(Stream<FrameTrace> traces) {
    List<float[]> rows = traces.map(FrameTrace::computeFeatures).toList();
    float[] means = new float[FEATURE_COUNT];
    Arrays.fill(means, rows.isEmpty() ? -1 : 0);
    for (float[] row : rows) {
      for (int i = 0; i < means.length; i++) {
        means[i] += row[i] / rows.size();
      }
    }
    return means;
  }

  /** Returns the lengths of the short frames. Equal copies in an equal order can repeat them. */
  static IntHashSet listShortLengths(List<FrameTrace> traces) {
    IntHashSet lengths = new IntHashSet();
    for (FrameTrace trace : traces) {
      for (short length : trace.shortLengths.toArray()) {
        lengths.add(length);
      }
    }
    return lengths;
  }

  private float[] computeFeatures() {
    float rate = link.bytesPerSecond();
    float sum = totalBytes[0] + totalBytes[1] + 1f;
    FloatArrayList row = FloatArrayList.from(rate, totalBytes[0] / rate, totalBytes[1] / rate);
    row.add(totalBytes[0] / sum, sum / rate / (airtimeMillis + 1), burstIndex, shortFrameCount);
    Arrays.stream(burstBytes).forEach(bytes -> row.add(bytes / rate));
    for (int i = 0; i < LEADING_LENGTH_COUNT; i++) {
      row.add(i < shortLengths.size() ? shortLengths.get(i) : 0);
    }
    return row.toArray();
  }

  void addFrame(boolean sent, int length) {
    int direction = sent ? 0 : 1;
    burstIndex += direction == lastDirection ? 0 : 1;
    lastDirection = direction;
    totalBytes[direction] += length;
    if (sent && length < link.mtuBytes()) {
      shortFrameCount++;
      if (burstIndex >= FIRST_BURST && shortLengths.size() < MAX_SHORT_LENGTH_COUNT) {
        shortLengths.add((short) length);
      }
    }
    if (burstIndex >= FIRST_BURST && burstIndex < FIRST_BURST + BURST_COUNT) {
      burstBytes[(burstIndex - FIRST_BURST) / 2 * 2 + direction] += length;
    }
  }
}
