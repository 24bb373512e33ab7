package org.driftpost.replay.scenario.generate;

import static org.driftpost.replay.scenario.generate.Profile.DAY_SECONDS;
import static org.driftpost.replay.scenario.generate.Profile.HOUR_SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.RefusedException;
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;

/**
 * Converts a recorded contact trace to a scenario of phones without positions, and adds seeded
 * traffic.
 *
 * @param unitSeconds the unit of the times that are numbers
 * @param instantSeconds the length given to a zero-length contact
 * @param dailyMessages the mean number of messages that a phone sends in a day
 */
public record TraceImporter(
    TraceFormat format,
    LinkType link,
    double unitSeconds,
    int instantSeconds,
    double dailyMessages,
    long seed) {
  private static final int MAX_MESSAGE_COUNT = 100_000_000;

  /** Writes the scenario, unless the trace is malformed, and returns a summary. */
  public String importTrace(Path file, Path outputDirectory) throws IOException {
    if (!LinkType.LOCAL_TYPES.contains(link)) {
      throw new RefusedException("--link must be radio or wifi");
    }
    RecordedTrace trace = new RecordedTrace(file, format, unitSeconds);
    if (ScenarioWriter.wouldReplace(outputDirectory, file)) {
      throw new RefusedException("the scenario would replace " + file + "; choose another --out");
    }
    int nodeCount = trace.listIds().size();
    List<EncounterRow> rows = trace.listEncounters(link, instantSeconds);
    int durationSeconds = rows.stream().mapToInt(EncounterRow::endSeconds).max().orElseThrow();
    // A short trace still gets a message for each phone.
    double dailyCount = nodeCount * Math.max(dailyMessages, (double) DAY_SECONDS / durationSeconds);
    if (dailyCount * durationSeconds / DAY_SECONDS > MAX_MESSAGE_COUNT) {
      throw new RefusedException(
          "%s messages a day for %s phones exceed the limit of %s in all"
              .formatted(dailyMessages, nodeCount, MAX_MESSAGE_COUNT));
    }
    // People write at the hours at which the trace shows them to be active.
    double[] hourlyLoad = new double[DAY_SECONDS / HOUR_SECONDS];
    Arrays.fill(hourlyLoad, rows.size() / 200.0);
    rows.forEach(row -> hourlyLoad[row.startSeconds() % DAY_SECONDS / HOUR_SECONDS]++);

    try (ScenarioWriter out = new ScenarioWriter(outputDirectory)) {
      for (int node = 0; node < nodeCount; node++) {
        out.writeNode(DeviceKind.PHONE, 0, null);
      }
      out.writeEncounters(rows);
      createTraffic(rows, nodeCount, hourlyLoad).write(out, dailyCount, durationSeconds, 80);
      int measureToSeconds =
          Math.max(durationSeconds - Envelope.MAX_TTL_SECONDS, (durationSeconds + 1) / 2);
      out.finish(String.valueOf(file.getFileName()), durationSeconds, 0, measureToSeconds);
    }
    String duration =
        durationSeconds < 3 * HOUR_SECONDS
            ? "only " + durationSeconds + " seconds (set --time-unit if the times are steps)"
            : String.format(Locale.ROOT, "%.1f days", (double) durationSeconds / DAY_SECONDS);
    return nodeCount + " phones and " + rows.size() + " encounters over " + duration;
  }

  /** Half of a phone's channels go to people that it meets, by how often, and half to anyone. */
  private Traffic createTraffic(List<EncounterRow> rows, int nodeCount, double[] hourlyLoad) {
    List<List<Integer>> peers =
        Stream.<List<Integer>>generate(ArrayList::new).limit(nodeCount).toList();
    for (EncounterRow row : rows) {
      peers.get(row.nodeA()).add(row.nodeB());
      peers.get(row.nodeB()).add(row.nodeA());
    }
    Sampler random = new Sampler(new Random(seed));
    Traffic traffic = new Traffic(random, hourlyLoad);
    for (int node = 0; node < nodeCount; node++) {
      for (int count = (int) (1 + 2 * random.sampleLogNormal(1, 0.8)); count > 0; count--) {
        traffic.addChannel(node, random.pickFrom(peers.get(node)), 1);
        traffic.addChannel(node, random.nextInt(nodeCount), 1);
      }
    }
    return traffic;
  }
}
