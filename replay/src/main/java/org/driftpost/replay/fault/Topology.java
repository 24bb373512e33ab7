package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import org.driftpost.core.keys.Enroller;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.jspecify.annotations.Nullable;

/** A network that runs use, with its keys: relay sites in a row, each a zone of its own. */
final class Topology {
  private static final int SITE_SPACING_METRES = 5000;
  private static final int SITE_WORKER_COUNT = 200;
  private static final int DAILY_TRIP_COUNT = 5;
  private static final int KEYRING_STORAGE_BYTES = 100_000;

  private record Variant(
      Design design,
      int siteCount,
      int privacyDelaySeconds,
      int copyCount,
      double adjustmentProbability) {}

  /** Signing a file takes longer than a run's encounters, so runs share them. */
  private static final Map<Variant, Topology> TOPOLOGIES = new ConcurrentHashMap<>();

  final NetworkFile network;

  /** By site; empty if all keys derive from the network key. */
  private final List<EnrollmentCode> codes = new ArrayList<>();

  private final List<Keyring> keyrings = new ArrayList<>();

  private Topology(Variant variant) {
    RandomSource random = new SplittableRandom(0)::nextLong;
    byte[] signingKey = random.nextBytes(32);
    NetworkBuilder builder =
        new NetworkBuilder(signingKey, random.nextBytes(32))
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
    network = builder.build();
    for (int site = 0; site < variant.siteCount; site++) {
      if (!network.areKeysDerived()) {
        codes.add(new KeyAuthority(signingKey, network).issueVillageCode(getPosition(site)));
      }
      keyrings.add(createKeyring(findCode(site)));
    }
  }

  static Position getPosition(int site) {
    return new Position(site * SITE_SPACING_METRES, 0);
  }

  static Topology draw(World world, int siteCount) {
    Variant variant =
        new Variant(
            world.drawChance(0.25) ? Design.BASELINE : Design.ZONED,
            siteCount,
            world.drawElement(List.of(0, 600, 600, 4 * 3600, 4 * 3600)),
            world.drawElement(List.of(1, 2, 3, 16, 255)),
            world.drawElement(List.of(0.25, 1.0)));
    world.log(variant::toString);
    return TOPOLOGIES.computeIfAbsent(variant, Topology::new);
  }

  /** Returns the code of the village at {@code site}, or null if phones need none. */
  @Nullable EnrollmentCode findCode(int site) {
    return codes.isEmpty() ? null : codes.get(site);
  }

  /** Returns the keys of a phone that lives at {@code site}. */
  Keyring getKeyring(int site) {
    return keyrings.get(site);
  }

  private Keyring createKeyring(@Nullable EnrollmentCode code) {
    World world = new World(0, null);
    RecordStore records =
        RecordStore.create(
            new FaultyStorage(world, KEYRING_STORAGE_BYTES, false),
            KEYRING_STORAGE_BYTES,
            NodeListener.NONE);
    if (code != null) {
      new Enroller(
              records,
              new Keyring(records, network, Role.PHONE),
              () -> world.nowMillis / 1000,
              world.createRandomSource())
          .stageCode(code, recordBytes -> true);
      records.commit();
    }
    return new Keyring(records, network, Role.PHONE);
  }
}
