package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.Position;

/** Keys and sites for tests. */
public final class NetworkFixtures {
  public static final byte[] SIGNING_KEY = createKey(1);
  public static final byte[] NETWORK_KEY = createKey(2);

  private NetworkFixtures() {}

  public static byte[] createKey(int seed) {
    return Sha256.hash(new byte[] {(byte) seed});
  }

  public static RelaySite createSite(int xMetres, int yMetres, int workerCount) {
    return new RelaySite(xMetres + "/" + yMetres, new Position(xMetres, yMetres), workerCount);
  }

  public static List<RelaySite> createRandomSites(int siteCount, int extentMetres, long seed) {
    Random random = new Random(seed);
    List<RelaySite> sites = new ArrayList<>();
    for (int i = 0; i < siteCount; i++) {
      sites.add(
          createSite(
              random.nextInt(extentMetres), random.nextInt(extentMetres), random.nextInt(260)));
    }
    return sites;
  }

  /** Returns one zone per site, each adjoining the previous one. */
  public static NetworkBuilder createBuilder(List<RelaySite> sites) {
    NetworkBuilder builder = new NetworkBuilder(SIGNING_KEY, NETWORK_KEY);
    sites.forEach(builder::addRelay);
    for (int site = 1; site < sites.size(); site++) {
      builder.addRoute(site - 1, site, 1);
    }
    return builder;
  }

  /** Returns a line of zones that have two sites each, 10 km apart, of 200 workers. */
  public static NetworkBuilder createPairedBuilder(int siteCount) {
    NetworkBuilder builder = new NetworkBuilder(SIGNING_KEY, NETWORK_KEY);
    for (int site = 0; site < siteCount; site++) {
      builder.addRelay(createSite(site * 10_000, 0, 200), site / 2);
      builder.addRoute(Math.max(0, site - 1), site, 50);
    }
    return builder;
  }
}
