package org.driftpost.core.channel.device;

import com.carrotsearch.hppc.LongHashSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.crypto.AddressPrf;
import org.jspecify.annotations.Nullable;

/** The retired and outstanding addresses of one {@link AddressSpace} of a {@link ReceiveChain}. */
public final class ReceiveWindow {
  /** The stored bitmap covers this many indexes. Of the earlier gaps, only the first is stored. */
  private static final int MAX_GAP_DISTANCE = 2000;

  /** In the stored count: the first gap precedes the bitmap, and its index follows it. */
  private static final int HAS_DISTANT_GAP = 1 << 30;

  /** More than carriers hold for one space, so that no envelope is handled again and again. */
  private static final int MAX_HANDLED_COUNT = 2 * SendChain.OVERFLOW_INDEX_COUNT;

  public final ReceiveChain chain;
  public final int space;

  /** The indexes in [{@code testedStart}, {@code testedEnd}) are part of every address test. */
  int testedStart;

  int testedEnd;

  /** The outstanding indexes below this one are tested against arriving envelopes. */
  int localEnd;

  /** One bit for each handled marker. Not stored. */
  private int retiredMarkers;

  private @Nullable BitSet retired;
  private @Nullable AddressPrf addressPrf;

  /** 0 until it is computed. */
  private long directAddress;

  /** The hashes of the envelopes that a recovery chain has handled. Not stored. */
  private @Nullable LongHashSet handledHashes;

  /** One bit for each of the first indexes at which such an envelope was. Not stored. */
  private int handledIndexes;

  /** How many addresses the contact is known to have used. */
  int knownCount;

  /** Whether the contact has stated the final count of this epoch. */
  boolean complete;

  ReceiveWindow(ReceiveChain chain, int space) {
    this.chain = chain;
    this.space = space;
  }

  public int getTestedStart() {
    return testedStart;
  }

  public int getTestedEnd() {
    return testedEnd;
  }

  public int getLocalEnd() {
    return localEnd;
  }

  public int getKnownCount() {
    return knownCount;
  }

  public boolean isComplete() {
    return complete;
  }

  public int getEpoch() {
    return AddressSpace.getEpoch(space);
  }

  public long computeAddress(int index) {
    return toAddress(computeSecret(AddressSpace.getPrfInput(space, index)));
  }

  public long[] computeAddresses(int[] indexes) {
    long[] addresses = new long[indexes.length];
    Arrays.setAll(addresses, position -> AddressSpace.getPrfInput(space, indexes[position]));
    getAddressPrf().applyOnce(addresses);
    Arrays.setAll(addresses, position -> toAddress(addresses[position]));
    return addresses;
  }

  /** Returns whether nothing has arrived in it, and nothing is stated about it. */
  boolean isIdle() {
    return knownCount == 0 && !complete && retiredMarkers == 0 && handledHashes == null;
  }

  /** A list's addresses have no known preimage, so that no member can vaccinate a message. */
  private long toAddress(long secret) {
    return chain.kind == ReceiveChain.Kind.LIST
        ? secret
        : AddressSpace.computeAddress(space, secret);
  }

  public byte[] createVaccine(int index) {
    return AddressSpace.createVaccine(space, computeSecret(AddressSpace.getPrfInput(space, index)));
  }

  private long computeSecret(long input) {
    long[] values = {input};
    getAddressPrf().applyOnce(values);
    return values[0];
  }

  public boolean isRetired(int index) {
    return CountMarker.isMarkerIndex(index)
        ? (retiredMarkers & getMarkerBit(index)) != 0
        : retired != null && retired.get(index);
  }

  /** Returns the highest outstanding index below {@code index}, or -1. */
  public int findGapBelow(int index) {
    return retired == null ? index - 1 : retired.previousClearBit(index - 1);
  }

  /** Returns the first index of the earliest run of at least {@code minCount} gaps, or -1. */
  public int findGapRun(int minCount) {
    for (int start = findGapFrom(0); start + minCount <= knownCount; ) {
      int end = retired == null ? -1 : retired.nextSetBit(start);
      if (end < 0 || end - start >= minCount) {
        return start;
      }
      start = findGapFrom(end);
    }
    return -1;
  }

  private int findGapFrom(int index) {
    return retired == null ? index : retired.nextClearBit(index);
  }

  public void retire(int index) {
    if (retired == null) {
      retired = new BitSet();
    }
    retired.set(index);
    raiseKnownCount(index + 1);
  }

  /** Retires the marker at {@code index}, which states {@code usedCount}. */
  public void retireMarker(int index, int usedCount) {
    retiredMarkers |= getMarkerBit(index);
    raiseKnownCount(usedCount);
  }

  private static int getMarkerBit(int index) {
    return 1 << (index - CountMarker.FIRST_INDEX);
  }

  private void raiseKnownCount(int count) {
    complete &= count <= knownCount;
    knownCount = Math.max(knownCount, count);
  }

  public void setLocalEnd(int end) {
    localEnd = end;
  }

  /** Returns whether the window's addresses stay outstanding after their use. */
  public boolean isReusable() {
    return chain.kind.isPermanent();
  }

  public boolean hasHandled(long envelopeHash) {
    return handledHashes != null && handledHashes.contains(envelopeHash);
  }

  /** Returns whether the contact may have found the space's first addresses occupied. */
  public boolean isCrowded() {
    return Integer.bitCount(handledIndexes) >= SendChain.CROWDED_INDEX_COUNT;
  }

  public void markHandled(long envelopeHash, int index) {
    handledIndexes |= index < SendChain.FIRST_OVERFLOW_INDEX ? 1 << index : 0;
    if (handledHashes == null || handledHashes.size() == MAX_HANDLED_COUNT) {
      handledHashes = new LongHashSet();
    }
    handledHashes.add(envelopeHash);
  }

  public void setTestedRange(int start, int end) {
    testedStart = start;
    testedEnd = end;
  }

  public void widenTestedRange(int start, int end) {
    setTestedRange(Math.min(testedStart, start), Math.max(testedEnd, end));
  }

  public void setFinalCount(int count) {
    complete = count >= knownCount;
    knownCount = Math.max(knownCount, count);
  }

  private AddressPrf getAddressPrf() {
    if (addressPrf == null) {
      addressPrf = KeyChain.createAddressPrf(deriveEpochKey());
    }
    return addressPrf;
  }

  public long getDirectAddress() {
    if (directAddress == 0) {
      directAddress = computeSecret(KeyChain.DIRECT_INDEX);
    }
    return directAddress;
  }

  public byte[] deriveEpochKey() {
    return chain.keys.deriveEpochKey(getEpoch());
  }

  /** Returns whether the keys of this window still exist. */
  public boolean isLive() {
    return chain.isLive() && getEpoch() >= chain.keys.getFirstEpoch();
  }

  /** Writes the space, the count and a bitmap of the gaps below it, unless nothing is known. */
  void encode(ByteBuffer output) {
    if (knownCount == 0 && !complete) {
      return;
    }
    BitSet gaps = new BitSet();
    int bitmapStart = Math.max(0, knownCount - MAX_GAP_DISTANCE);
    for (int gap = findGapBelow(knownCount); gap >= bitmapStart; gap = findGapBelow(gap)) {
      gaps.set(knownCount - 1 - gap);
    }
    int firstGap = findGapFrom(0);
    int flags = (firstGap < bitmapStart ? HAS_DISTANT_GAP : 0) | (complete ? 1 : 0);
    output.putInt(space).putInt(knownCount << 1 | flags);
    Fields.putVariable(output, gaps.toByteArray());
    if (firstGap < bitmapStart) {
      output.putInt(firstGap);
    }
  }

  void decode(ByteBuffer input) {
    int word = input.getInt();
    knownCount = (word & ~HAS_DISTANT_GAP) >>> 1;
    complete = (word & 1) != 0;
    BitSet gaps = BitSet.valueOf(Fields.getVariable(input));
    if (knownCount > 0) {
      retired = new BitSet();
      retired.set(0, knownCount);
      if ((word & HAS_DISTANT_GAP) != 0) {
        // Some of these were retired. The inbox detects a message that arrives again.
        retired.clear(input.getInt(), knownCount - MAX_GAP_DISTANCE);
      }
      for (int bit = gaps.nextSetBit(0); bit >= 0; bit = gaps.nextSetBit(bit + 1)) {
        retired.clear(knownCount - 1 - bit);
      }
    }
  }
}
