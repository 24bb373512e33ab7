package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.platform.RandomSource;

/** The sending end of a {@link KeyChain}: it counts the used addresses of each address space. */
public final class SendChain {
  /** The addresses of one space. It bounds the recipient's bitmap. */
  public static final int MAX_INDEX_COUNT = CountMarker.FIRST_INDEX;

  /** The addresses of one space of a recovery chain, which are all tested and never retired. */
  public static final int RECOVERY_INDEX_COUNT = 4;

  /** Further addresses for answers and notices, which only a node with a recent reset tests. */
  public static final int ANSWER_INDEX_COUNT = 12;

  /**
   * Addresses after those, for when carriers hold earlier resets at the others. A node tests them
   * in a space in which it has seen {@link #CROWDED_INDEX_COUNT} addresses in use.
   */
  public static final int OVERFLOW_INDEX_COUNT = 256;

  public static final int FIRST_OVERFLOW_INDEX = RECOVERY_INDEX_COUNT + ANSWER_INDEX_COUNT;
  public static final int CROWDED_INDEX_COUNT = RECOVERY_INDEX_COUNT - 1;

  /** Counts are kept for several epochs, because a corrected clock returns to an earlier one. */
  private static final int MAX_COUNTED_SPACES = 128;

  /** What a search leaves for two zones in each live epoch, and for replies to other devices. */
  private static final int RESERVED_SPACE_COUNT = 16;

  /** A stored count has the state of its {@link MarkerSchedule} above this many bits. */
  private static final int COUNT_BITS = 24;

  public final KeyChain keys;

  /** By address space, the most recently added last. Immutable until the first is set. */
  private Map<Integer, Integer> counts = Collections.emptyMap();

  /** Immutable while it is empty, as it is for most chains. */
  private Map<Integer, MarkerSchedule> markers = Collections.emptyMap();

  private int directEpoch = -1;
  private long directAddress;

  /** The latest overflow index, and the odd step to the next one. Not stored. */
  private int overflowOffset;

  private int overflowStep;

  public SendChain(KeyChain keys) {
    this.keys = keys;
  }

  /** Returns the epoch to send in, which is late if the contact's clock started the chain. */
  public int getEpoch(long nowSeconds) {
    return Math.max(Epochs.getEpoch(nowSeconds), keys.getFirstEpoch());
  }

  public int getCount(int space) {
    return counts.getOrDefault(space, 0);
  }

  /** Returns whether the chain has used an address in an epoch that is not erased. */
  public boolean hasUsedAddress() {
    return !counts.isEmpty();
  }

  /** Returns the latest epoch with a used address, or the chain's first one if that is later. */
  public int getLastUsedEpoch() {
    return counts.keySet().stream()
        .mapToInt(AddressSpace::getEpoch)
        .reduce(keys.getFirstEpoch(), Math::max);
  }

  /** Returns the addresses used in {@code epoch}, in all zones. */
  public int getEpochCount(int epoch) {
    return counts.keySet().stream()
        .mapToInt(space -> AddressSpace.getEpoch(space) == epoch ? getCount(space) : 0)
        .sum();
  }

  /** Returns whether a search of {@code zoneCount} zones would displace no count that is in use. */
  public boolean canAddSpaces(int zoneCount) {
    return counts.size() + zoneCount <= MAX_COUNTED_SPACES - RESERVED_SPACE_COUNT;
  }

  public void setCount(int space, int count) {
    counts = counts.isEmpty() ? new LinkedHashMap<>(2) : counts;
    counts.put(space, count);
    if (counts.size() > MAX_COUNTED_SPACES) {
      counts.remove(counts.keySet().iterator().next());
      markers.keySet().retainAll(counts.keySet());
    }
  }

  /** Returns the used spaces in which an envelope can be unexpired at {@code nowSeconds}. */
  public int[] listLiveSpaces(long nowSeconds) {
    int firstEpoch = Math.max(Epochs.getOldestLiveEpoch(nowSeconds), keys.getFirstEpoch());
    return counts.keySet().stream()
        .mapToInt(Integer::intValue)
        .filter(
            space ->
                AddressSpace.getEpoch(space) >= firstEpoch
                    && AddressSpace.getEpoch(space) <= getEpoch(nowSeconds))
        .toArray();
  }

  /** Passes each address of a ratcheted chain at which an envelope can be unexpired. */
  public void forEachUsedAddress(long nowSeconds, LongConsumer visitor) {
    for (int space : listLiveSpaces(nowSeconds)) {
      forEachAddress(space, getCount(space), visitor);
    }
  }

  /** Passes the first {@code count} addresses of {@code space}. */
  public void forEachAddress(int space, int count, LongConsumer visitor) {
    AddressPrf prf = KeyChain.createAddressPrf(keys.deriveEpochKey(AddressSpace.getEpoch(space)));
    for (int index = 0; index < count; index++) {
      visitor.accept(
          AddressSpace.computeAddress(space, prf.apply(AddressSpace.getPrfInput(space, index))));
    }
  }

  /** Returns the used spaces of {@code spaceZone} whose keys this chain has. */
  public int[] listUsedSpaces(int spaceZone) {
    return counts.keySet().stream()
        .mapToInt(Integer::intValue)
        .filter(space -> AddressSpace.getZone(space) == spaceZone)
        .filter(space -> AddressSpace.getEpoch(space) >= keys.getFirstEpoch())
        .toArray();
  }

  public MarkerSchedule getMarkerSchedule(int space) {
    markers = markers.isEmpty() ? new HashMap<>() : markers;
    return markers.computeIfAbsent(space, unused -> new MarkerSchedule());
  }

  /** Makes new markers due, because this node has erased its copies of the earlier ones. */
  public void forgetMarkers() {
    markers.values().forEach(MarkerSchedule::forgetLatest);
  }

  public int takeIndex(int space) {
    int index = getCount(space);
    setCount(space, index + 1);
    return index;
  }

  /** Returns what a status in {@code space} states about the previous epoch. */
  public int getPreviousEpochCount(int space) {
    return Math.min(getCount(AddressSpace.addEpochs(space, -1)), Packet.Status.UNKNOWN_COUNT);
  }

  /** Returns {@code space}, or the next epoch's if only that has an unused recovery index. */
  public int selectRecoverySpace(int space) {
    int next = AddressSpace.addEpochs(space, 1);
    return isExhausted(space) && !isExhausted(next) ? next : space;
  }

  public boolean isExhausted(int recoverySpace) {
    return Integer.numberOfTrailingZeros(~getCount(recoverySpace)) >= RECOVERY_INDEX_COUNT;
  }

  /**
   * Returns a random index of a recovery chain, and avoids those that it remembers using while
   * there are others. The count of such a chain's space is the set of used indexes.
   */
  public int drawRecoveryIndex(int space, RandomSource random) {
    if (isExhausted(space)) {
      setCount(space, 0);
      setCount(AddressSpace.addEpochs(space, 1), 0);
    }
    return drawUnusedIndex(space, 0, RECOVERY_INDEX_COUNT, random);
  }

  /** The same for the further indexes, so that a notice does not replace a pending answer. */
  public int drawAnswerIndex(int space, RandomSource random) {
    if (Integer.bitCount(getCount(space) >>> RECOVERY_INDEX_COUNT) == ANSWER_INDEX_COUNT) {
      setCount(space, getCount(space) & ((1 << RECOVERY_INDEX_COUNT) - 1));
    }
    return drawUnusedIndex(space, RECOVERY_INDEX_COUNT, ANSWER_INDEX_COUNT, random);
  }

  /** Returns the overflow indexes in a random cycle, which differs from that of a lost disk. */
  public int drawOverflowIndex(RandomSource random) {
    if (overflowStep == 0) {
      overflowOffset = random.nextInt(OVERFLOW_INDEX_COUNT);
      overflowStep = random.nextInt(OVERFLOW_INDEX_COUNT) | 1;
    }
    overflowOffset = (overflowOffset + overflowStep) % OVERFLOW_INDEX_COUNT;
    return FIRST_OVERFLOW_INDEX + overflowOffset;
  }

  private int drawUnusedIndex(int space, int firstIndex, int count, RandomSource random) {
    int used = getCount(space);
    int offset = random.nextInt(count);
    while ((used & (1 << (firstIndex + offset))) != 0) {
      offset = (offset + 1) % count;
    }
    setCount(space, used | 1 << (firstIndex + offset));
    return firstIndex + offset;
  }

  public long getDirectAddress(int epoch) {
    if (epoch != directEpoch) {
      AddressPrf prf = KeyChain.createAddressPrf(keys.deriveEpochKey(epoch));
      directAddress = prf.apply(KeyChain.DIRECT_INDEX);
      directEpoch = epoch;
    }
    return directAddress;
  }

  /** Erases the keys and counts before {@code epoch}, and returns whether there were any keys. */
  public boolean eraseBefore(int epoch) {
    return eraseBefore(epoch, false);
  }

  boolean eraseBefore(int epoch, boolean keepsKeys) {
    counts.keySet().removeIf(space -> AddressSpace.getEpoch(space) < epoch);
    markers.keySet().retainAll(counts.keySet());
    return !keepsKeys && keys.eraseBefore(epoch);
  }

  public int getEncodedBytes() {
    return KeyChain.ENCODED_BYTES + 1 + counts.size() * 2 * Integer.BYTES;
  }

  public void encode(ByteBuffer output) {
    keys.encode(output);
    output.put((byte) counts.size());
    counts.forEach(
        (space, count) -> {
          MarkerSchedule schedule = markers.get(space);
          output
              .putInt(space)
              .putInt((schedule == null ? 0 : schedule.encodeState(count)) << COUNT_BITS | count);
        });
  }

  public static SendChain decode(ByteBuffer input) {
    SendChain chain = new SendChain(KeyChain.decode(input));
    for (int remaining = Fields.getUnsignedByte(input); remaining > 0; remaining--) {
      int space = input.getInt();
      int word = input.getInt();
      chain.setCount(space, word & ((1 << COUNT_BITS) - 1));
      if (word >>> COUNT_BITS != 0) {
        chain.getMarkerSchedule(space).decodeState(word >>> COUNT_BITS, chain.getCount(space));
      }
    }
    return chain;
  }
}
