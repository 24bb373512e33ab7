package org.driftpost.core.encounter;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.driftpost.core.channel.Endpoint;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/** The recipient's side of one announcement: tests addresses, and mixes matches with decoys. */
final class Requester {
  /** Bounds the work that following a chain of matches can cause. */
  private static final int MAX_FOLLOWING_TESTS = 4096;

  /** In an announcement with a smaller margin, too many addresses match by chance. */
  private static final int MIN_MARGIN_BITS = 8;

  private final Endpoint endpoint;
  private final Counters counters;
  private final RandomSource random;
  private final AddressPrf salt;
  private final LongArrayList addresses = new LongArrayList();

  /** What the peer knows each address by: itself, or at a blind relay its tag. */
  private final LongArrayList names = new LongArrayList();

  private final LongArrayList hashes = new LongArrayList();
  private final BitSet matchedAddresses = new BitSet();
  private @Nullable AddressPrf tags;
  private int maxTestCount;

  Requester(Endpoint endpoint, Counters counters, RandomSource random, AddressPrf salt) {
    this.endpoint = endpoint;
    this.counters = counters;
    this.random = random;
    this.salt = salt;
  }

  /** Makes the requests real. Without this call they hold only decoys. */
  void expectMessages(Role announcer, @Nullable AddressPrf siteTags) {
    tags = siteTags;
    endpoint.collectExpectedAddresses(announcer, addresses);
    maxTestCount = addresses.size() + MAX_FOLLOWING_TESTS;
    counters.add(Counter.ANNOUNCEMENTS_TESTED, 1);
  }

  /** Returns the request to a phone for the latest page: all matches, and a decoy half the time. */
  byte @Nullable [] requestAll(ValueTable table, Page page, boolean withDecoys) {
    IntArrayList positions = new IntArrayList();
    findMatches(table, (address, position) -> positions.add(position));
    positions.resize(Math.min(positions.size(), Request.MAX_ENTRY_COUNT - 1));
    if (withDecoys && random.nextInt(2) == 0) {
      addDecoy(positions, table, page);
    }
    return encode(positions, table);
  }

  private void addDecoy(IntArrayList positions, ValueTable table, Page page) {
    int pageSize = page.values().length;
    int position = table.getSize() - 1 - random.nextInt(Math.max(1, pageSize));
    if (pageSize > 0 && !positions.contains(position)) {
      positions.add(position);
    }
  }

  /** Reports the index in {@link #addresses} and the position of each new match. */
  private void findMatches(ValueTable table, ValueTable.MatchHandler handler) {
    if (table.getSize() > 1L << (table.valueBits - MIN_MARGIN_BITS)) {
      return;
    }
    for (int i = 0; i < addresses.size(); i++) {
      if (i == hashes.size()) {
        hashNewAddresses();
      }
      int position = table.find(Page.getValue(hashes.buffer[i], table.valueBits));
      if (position != ValueTable.ABSENT && !matchedAddresses.get(i)) {
        matchedAddresses.set(i);
        handler.handleMatch(i, position);
        if (addresses.size() < maxTestCount) {
          endpoint.collectFollowingAddresses(addresses.get(i), addresses);
        }
      }
    }
  }

  private void hashNewAddresses() {
    int start = hashes.size();
    int count = addresses.size() - start;
    counters.add(Counter.ADDRESS_TESTS, count);
    names.add(addresses.buffer, start, count);
    if (tags != null) {
      tags.apply(names.buffer, start, count, names.buffer, start);
    }
    hashes.resize(addresses.size());
    salt.apply(names.buffer, start, count, hashes.buffer, start);
  }

  /** Sorts the entries, so that their order does not tell matches from decoys. */
  private static byte @Nullable [] encode(IntArrayList positions, ValueTable table) {
    long[] entries =
        Arrays.stream(positions.toArray())
            .mapToLong(
                position -> Request.toEntry(position / Page.ENTRY_COUNT, table.getValue(position)))
            .sorted()
            .distinct()
            .toArray();
    return entries.length == 0 ? null : new Request(entries).encode();
  }
}
