package org.driftpost.replay.adversary;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.platform.RandomSource;

/** Chooses the envelopes that a posing box gives to a phone. */
final class Plants {
  static final int COUNT = 20;

  /**
   * A trial spans a day. Longer lives or more copies only fill the stores, with other plants too.
   */
  private static final int LIFETIME_SECONDS = 30 * 3600;

  private static final int MANY_COPIES = 100;
  private static final int MANY_COPIES_COUNT = 12;

  private Plants() {}

  /**
   * Returns a batch of random bytes in the form of envelopes. A phone announces one only in its
   * destination, and keeps a single copy if it is the best carrier or lives there. So the nearest
   * zones get a single copy each. The other plants have many copies, of which the phone keeps some
   * through several handoffs, and offers them again.
   *
   * @param claimedZone the zone that the phone may enter next, or -1
   */
  static byte[] createBatch(
      ZoneMap zones, int zone, int claimedZone, long nowSeconds, RandomSource random) {
    List<Integer> nearby = new ArrayList<>(List.of(zone));
    if (claimedZone >= 0 && claimedZone != zone) {
      nearby.add(claimedZone);
    }
    for (int i = 0; i < nearby.size() && nearby.size() < COUNT; i++) {
      listNeighbors(zones, nearby.get(i)).stream()
          .filter(neighbor -> !nearby.contains(neighbor))
          .forEach(nearby::add);
    }
    List<byte[]> items = new ArrayList<>();
    // With a second one for this zone, the next visit here is recognized beyond a false match.
    items.add(createItem(zone, 1, nowSeconds, random));
    for (int i = 1; i <= MANY_COPIES_COUNT; i++) {
      items.add(createItem(nearby.get(i % nearby.size()), MANY_COPIES, nowSeconds, random));
    }
    for (int i = 0; items.size() < COUNT; i++) {
      items.add(createItem(nearby.get(i % nearby.size()), 1, nowSeconds, random));
    }
    return Batch.encode(items);
  }

  /** Returns the adjoining zones, the busiest route first. */
  static List<Integer> listNeighbors(ZoneMap zones, int zone) {
    return Arrays.stream(zones.getNeighbors(zone))
        .boxed()
        .sorted(Comparator.comparingInt(neighbor -> -zones.getDailyTrips(zone, neighbor)))
        .toList();
  }

  private static byte[] createItem(
      int destination, int count, long nowSeconds, RandomSource random) {
    byte[] envelope =
        Envelope.create(0, random.nextLong(), nowSeconds + LIFETIME_SECONDS, destination);
    byte[] body = random.nextBytes(envelope.length - Envelope.HEADER_BYTES);
    System.arraycopy(body, 0, envelope, Envelope.HEADER_BYTES, body.length);
    return ByteBuffer.allocate(1 + envelope.length).put((byte) count).put(envelope).array();
  }
}
