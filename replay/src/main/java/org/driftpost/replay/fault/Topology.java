package org.driftpost.replay.fault;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.RandomSource;

/** The networks that runs use: relay sites in a row, each a zone of its own. */
final class Topology {
  private static final int SITE_SPACING_METRES = 5000;
  private static final int SITE_WORKER_COUNT = 200;
  private static final int DAILY_TRIP_COUNT = 5;

  private record Variant(
      Design design,
      int siteCount,
      int privacyDelaySeconds,
      int copyCount,
      double adjustmentProbability) {}

  /** Signing a file takes longer than a run's encounters, so runs share them. */
  private static final Map<Variant, NetworkFile> NETWORKS = new ConcurrentHashMap<>();

  private Topology() {}

  static Position getPosition(int site) {
    return new Position(site * SITE_SPACING_METRES, 0);
  }

  static NetworkFile drawNetwork(World world, int siteCount) {
    Variant variant =
        new Variant(
            world.drawChance(0.35) ? Design.BASELINE : Design.ZONED,
            siteCount,
            world.drawElement(List.of(0, 600, 4 * 3600)),
            world.drawElement(List.of(1, 2, 3, 16, 255)),
            world.drawElement(List.of(0.25, 1.0)));
    world.log(variant::toString);
    return NETWORKS.computeIfAbsent(variant, Topology::buildNetwork);
  }

  private static NetworkFile buildNetwork(Variant variant) {
    RandomSource random = new SplittableRandom(0)::nextLong;
    NetworkBuilder builder =
        new NetworkBuilder(random.nextBytes(32), random.nextBytes(32))
            .setDesign(variant.design)
            .set(Setting.PRIVACY_DELAY_SECONDS, variant.privacyDelaySeconds)
            .set(Setting.INITIAL_COPIES, variant.copyCount)
            .set(Setting.COUNTED_COPIES, Math.min(127, variant.copyCount))
            .set(Setting.ADJUSTMENT_PROBABILITY, variant.adjustmentProbability);
    for (int site = 0; site < variant.siteCount; site++) {
      builder.addRelay(new RelaySite("site" + site, getPosition(site), SITE_WORKER_COUNT));
      if (site > 0) {
        builder.addRoute(site - 1, site, DAILY_TRIP_COUNT);
      }
    }
    return builder.build();
  }
}
