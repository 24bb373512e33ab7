package org.driftpost.core.encounter.relay;

import static org.driftpost.core.encounter.relay.BlockFormat.REQUEST_COUNT;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.driftpost.core.channel.Endpoint;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.platform.RandomSource;

/** Requests blocks in one round on a slow link: those with expected addresses, and decoys. */
final class BlockRequester {
  /** Bounds the work that following a chain of matches can cause. */
  private static final int MAX_FOLLOWING_COUNT = 4096;

  private final Endpoint endpoint;
  private final RandomSource random;
  private final LongPredicate limiter;
  private final LongArrayList addresses;
  private final int maxAddressCount;
  private final boolean anyPage;
  private final BitSet matchedAddresses = new BitSet();
  private final BitSet requestedPositions = new BitSet();

  /**
   * @param limiter counts a request for an address, and returns whether it is allowed
   * @param anyPage whether to request blocks of earlier pages too, which no decoy hides
   */
  BlockRequester(
      Endpoint endpoint,
      RandomSource random,
      LongPredicate limiter,
      LongArrayList addresses,
      boolean anyPage) {
    this.endpoint = endpoint;
    this.random = random;
    this.limiter = limiter;
    this.addresses = addresses;
    this.anyPage = anyPage;
    maxAddressCount = addresses.size() + MAX_FOLLOWING_COUNT;
  }

  /**
   * Returns the request for the latest page, which has blocks at {@code positions}, ascending.
   * Matches only replace decoys, and the order hides which they are.
   */
  byte[] createRequest(IndexTable indexes, IntArrayList positions) {
    int count = Math.min(REQUEST_COUNT, positions.size());
    TreeSet<Integer> chosen = new TreeSet<>();
    for (int i = 0; i < addresses.size() && chosen.size() < count; i++) {
      int position = indexes.findPosition(addresses.get(i));
      if (position >= 0 && !matchedAddresses.get(i)) {
        matchedAddresses.set(i);
        if (addresses.size() < maxAddressCount) {
          endpoint.collectFollowingAddresses(addresses.get(i), addresses);
        }
        if ((anyPage || position >= positions.get(0))
            && !requestedPositions.get(position)
            && limiter.test(addresses.get(i))) {
          chosen.add(position);
          requestedPositions.set(position);
        }
      }
    }
    while (chosen.size() < count) {
      chosen.add(positions.get(random.nextInt(positions.size())));
    }
    ByteBuffer request = ByteBuffer.allocate(1 + count * Short.BYTES).put(RecordKind.BLOCK_REQUEST);
    chosen.forEach(position -> request.putShort(position.shortValue()));
    return request.array();
  }
}
