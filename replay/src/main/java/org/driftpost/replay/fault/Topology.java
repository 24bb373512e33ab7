package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/** A network that runs use, with its keys: relay sites in a row, each a zone of its own. */
final class Topology {
  static final int SHORT_DELAY_SECONDS = 600;

  private static final int SITE_SPACING_METRES = 5000;
  private static final int SITE_WORKER_COUNT = 200;
  private static final int DAILY_TRIP_COUNT = 5;

  private record Variant(
      Design design,
      int siteCount,
      int privacyDelaySeconds,
      int copyCount,
      double adjustmentProbability,
      boolean hasGateways) {}

  /** Signing a file takes longer than a run's encounters, so runs share them. */
  private static final Map<Variant, Topology> TOPOLOGIES = new ConcurrentHashMap<>();

  final NetworkFile network;
  final byte[] signingKey;

  /** By site; empty if all keys derive from the network key. */
  private final List<EnrollmentCode> codes = new ArrayList<>();

  private Topology(Variant variant) {
    RandomSource random = new SplittableRandom(0)::nextLong;
    signingKey = random.nextBytes(32);
    NetworkBuilder builder =
        new NetworkBuilder(signingKey, random.nextBytes(32))
            .setDesign(variant.design)
            .set(Setting.PRIVACY_DELAY_SECONDS, variant.privacyDelaySeconds)
            .set(Setting.INITIAL_COPIES, variant.copyCount)
            .set(Setting.COUNTED_COPIES, Math.min(127, variant.copyCount))
            .set(Setting.ADJUSTMENT_PROBABILITY, variant.adjustmentProbability);
    for (int site = 0; site < variant.siteCount; site++) {
      builder.addRelay(new RelaySite("site" + site, getPosition(site), SITE_WORKER_COUNT));
      if (variant.hasGateways) {
        builder.addGateway(site);
        builder.addGatewayKey(
            new KeyHolder(site, KeyHolder.Kind.COURIER, List.of(getPosition(site))));
      }
      if (site > 0) {
        builder.addRoute(site - 1, site, DAILY_TRIP_COUNT);
      }
    }
    network = builder.build();
    for (int site = 0; site < variant.siteCount && !network.areKeysDerived(); site++) {
      codes.add(new KeyAuthority(signingKey, network).issueVillageCode(getPosition(site)));
    }
  }

  static Position getPosition(int site) {
    return new Position(site * SITE_SPACING_METRES, 0);
  }

  int getZone(int site) {
    return network.getZoneMap().findZone(getPosition(site));
  }

  static Topology draw(SimulationContext context, int siteCount) {
    Design design = context.drawChance(0.25) ? Design.BASELINE : Design.ZONED;
    int delaySeconds = context.drawElement(List.of(0, 600, 600, 4 * 3600, 4 * 3600));
    int copyCount = context.drawElement(List.of(1, 2, 3, 16, 255));
    double adjustment = context.drawElement(List.of(0.25, 1.0));
    return get(context, new Variant(design, siteCount, delaySeconds, copyCount, adjustment, false));
  }

  /** Returns a network with enrolled phones and a delay of {@link #SHORT_DELAY_SECONDS}. */
  static Topology getEnrolled(SimulationContext context, int siteCount, boolean hasGateways) {
    return get(
        context, new Variant(Design.ZONED, siteCount, SHORT_DELAY_SECONDS, 4, 0.25, hasGateways));
  }

  private static Topology get(SimulationContext context, Variant variant) {
    context.log("%s", variant);
    return TOPOLOGIES.computeIfAbsent(variant, Topology::new);
  }

  /** Returns the code of a courier that stays at {@code site}. */
  EnrollmentCode issueGatewayCode(int site) {
    return new KeyAuthority(signingKey, network).issueCourierCode(site, site);
  }

  /** Returns the code of the village at {@code site}, or null if phones need none. */
  @Nullable EnrollmentCode findCode(int site) {
    return codes.isEmpty() ? null : codes.get(site);
  }
}
