package org.driftpost.replay.scenario.generate;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.replay.scenario.ScenarioSettings;

/**
 * The synthetic scenarios. Equal arguments give equal files, and per-device rates do not depend on
 * the scale.
 */
public enum Profile {
  VALLEYS,
  SPARSE,
  SLOW_RADIO,
  RELOCATION,
  SURGE,
  EXPLORERS,
  HERDERS,
  CAMPS;

  public static final double MAX_SCALE = 30;

  static final int HOUR_SECONDS = 3_600;
  static final int DAY_SECONDS = 86_400;
  static final int DAY_COUNT = 7;
  static final int WEEK_SECONDS = DAY_COUNT * DAY_SECONDS;
  static final int PHONES_PER_AREA = 2_000;

  /** Returns the name on the command line, such as "slow-radio". */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Writes a week. Scale 1 is 20 areas of 2,000 phones, and the smallest scenario is one area. */
  public void generate(Path outputDirectory, double scale, long seed) throws IOException {
    int areaCount = Math.max(1, (int) Math.round(20 * scale));
    Sampler random = new Sampler(seed);
    try (ScenarioWriter out = new ScenarioWriter(outputDirectory)) {
      switch (this) {
        case EXPLORERS -> new Explorers(areaCount, random).write(out);
        case HERDERS -> new Herders(areaCount, random).write(out);
        case CAMPS -> new Camps(areaCount, random).write(out);
        default -> new ValleysGenerator(this, areaCount, random).write(out);
      }
      out.finish(
          new ScenarioSettings(
              this + "-scale" + scale + "-seed" + seed,
              WEEK_SECONDS,
              Envelope.MAX_TTL_SECONDS,
              2 * DAY_SECONDS,
              4 * DAY_SECONDS,
              ScenarioWriter.createLinks(
                  this == SLOW_RADIO ? 680 : ScenarioWriter.RADIO_BYTES_PER_SECOND)));
    }
  }
}
