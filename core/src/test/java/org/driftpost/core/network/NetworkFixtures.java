package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.Position;

/** Keys and sites for this package's tests. */
final class NetworkFixtures {
  static final byte[] SIGNING_KEY = createKey(1);
  static final byte[] NETWORK_KEY = createKey(2);

  private NetworkFixtures() {}

  static byte[] createKey(int seed) {
    return Sha256.hash(new byte[] {(byte) seed});
  }

  static RelaySite createSite(int xMetres, int yMetres, int workerCount) {
    return new RelaySite(xMetres + "/" + yMetres, new Position(xMetres, yMetres), workerCount);
  }

  static List<RelaySite> createRandomSites(int siteCount, int extentMetres, long seed) {
    Random random = new Random(seed);
    List<RelaySite> sites = new ArrayList<>();
    for (int i = 0; i < siteCount; i++) {
      sites.add(
          createSite(
              random.nextInt(extentMetres), random.nextInt(extentMetres), random.nextInt(260)));
    }
    return sites;
  }

  static NetworkBuilder createBuilder(List<RelaySite> sites) {
    NetworkBuilder builder = new NetworkBuilder(SIGNING_KEY, NETWORK_KEY);
    sites.forEach(builder::addRelay);
    return builder;
  }
}
