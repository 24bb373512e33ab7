package org.driftpost.core.encounter.relay;

import static org.driftpost.core.encounter.relay.BlockFormat.REQUEST_COUNT;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.driftpost.core.encounter.NodeParts;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;

/** Requests blocks in one round on a slow link: those with expected addresses, and decoys. */
final class BlockRequester {
  /** Bounds the work that following a chain of matches can cause. */
  private static final int MAX_FOLLOWING_COUNT = 4096;

  private final NodeParts node;
  private final LongPredicate limiter;
  private final LongArrayList addresses = new LongArrayList();
  private final int maxAddressCount;
  private final boolean anyPage;
  private final BitSet matchedAddresses = new BitSet();
  private final BitSet requestedPositions = new BitSet();

  /**
   * @param limiter counts a request for an address, and returns whether it is allowed
   * @param anyPage whether to request blocks of earlier pages too, which no decoy hides
   */
  BlockRequester(NodeParts node, LongPredicate limiter, boolean anyPage) {
    this.node = node;
    this.limiter = limiter;
    this.anyPage = anyPage;
    if (node.movement().isInReceivingZone()) {
      node.endpoint().collectExpectedAddresses(Role.RELAY, addresses);
      node.counters().add(Counter.ANNOUNCEMENTS_TESTED, 1);
      node.counters().add(Counter.ADDRESS_TESTS, addresses.size());
    }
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
          node.endpoint().collectFollowingAddresses(addresses.get(i), addresses);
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
      chosen.add(positions.get(node.random().nextInt(positions.size())));
    }
    ByteBuffer request = ByteBuffer.allocate(1 + count * Short.BYTES).put(RecordKind.BLOCK_REQUEST);
    chosen.forEach(position -> request.putShort(position.shortValue()));
    return request.array();
  }
}
