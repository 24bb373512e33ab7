package org.driftpost.replay.scenario.generate;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Random;
import org.driftpost.core.model.RefusedException;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;
import org.driftpost.replay.scenario.highlands.HighlandsProfile;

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
  CAMPS,
  HIGHLANDS,
  MONSOON,
  HARVEST,
  CAMPAIGN,
  SURVEY;

  private static final double MAX_SCALE = 30;
  private static final int FULL_AREA_COUNT = 20;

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

  /** Throws {@link RefusedException} unless this profile supports {@code scale}. */
  public void checkScale(double scale) {
    double minScale = isHighlands() ? HighlandsProfile.MIN_SCALE : Double.MIN_VALUE;
    double maxScale = isHighlands() ? HighlandsProfile.MAX_SCALE : MAX_SCALE;
    if (!(scale >= minScale && scale <= maxScale)) {
      String range = isHighlands() ? "from " + minScale + " to " : "above 0 and at most ";
      throw new RefusedException(
          "the scale of " + this + " must be " + range + maxScale + ", but is " + scale);
    }
  }

  /** Returns the scale that {@link #generate} writes: most profiles have only whole areas. */
  public double roundScale(double scale) {
    return isHighlands() ? scale : (double) countAreas(scale) / FULL_AREA_COUNT;
  }

  private static int countAreas(double scale) {
    return Math.max(1, (int) Math.round(FULL_AREA_COUNT * scale));
  }

  private boolean isHighlands() {
    return compareTo(HIGHLANDS) >= 0;
  }

  /** Writes a week. Scale 1 is 20 areas of 2,000 phones, and the smallest scenario is one area. */
  public void generate(Path outputDirectory, double scale, long seed) throws IOException {
    checkScale(scale);
    if (isHighlands()) {
      HighlandsProfile.valueOf(name()).generate(scale, seed, outputDirectory);
      return;
    }
    int areaCount = countAreas(scale);
    Sampler random = new Sampler(new Random(seed));
    try (ScenarioWriter out = new ScenarioWriter(outputDirectory)) {
      switch (this) {
        case EXPLORERS -> new Explorers(areaCount, random).write(out);
        case HERDERS -> new Herders(areaCount, random).write(out);
        case CAMPS -> new Camps(areaCount, random).write(out);
        default -> new ValleysGenerator(this, new ValleysMap(areaCount, random), random).write(out);
      }
      if (this == SLOW_RADIO) {
        out.setRadio(680, 0.05);
      }
      String name = this + "-scale" + scale + "-seed" + seed;
      out.finish(name, WEEK_SECONDS, 2 * DAY_SECONDS, 4 * DAY_SECONDS);
    }
  }
}
