package org.driftpost.core.channel.state;

import com.carrotsearch.hppc.LongHashSet;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.crypto.AddressPrf;
import org.jspecify.annotations.Nullable;

/** The retired and outstanding addresses of one {@link AddressSpace} of a {@link ReceiveChain}. */
public final class ReceiveWindow {
  /** A gap further than this below the highest known index is given up; a re-send fills it. */
  private static final int MAX_GAP_DISTANCE = 2000;

  private static final int MAX_HANDLED_COUNT = 64;

  public final ReceiveChain chain;
  public final int space;

  /** The indexes in [{@code testedStart}, {@code testedEnd}) are part of every address test. */
  public int testedStart;

  public int testedEnd;

  private @Nullable BitSet retired;
  private @Nullable AddressPrf addressPrf;
  private long directAddress;

  // Most windows contribute one address to every ranking; this spares their key schedule.
  private long cachedAddress;
  private int cachedIndex = -1;

  /** The hashes of the envelopes that a recovery chain has handled. Not stored. */
  private @Nullable LongHashSet handledHashes;

  /** How many addresses the contact is known to have used. */
  public int knownCount;

  /** Whether the contact has stated the final count of this epoch. */
  public boolean complete;

  ReceiveWindow(ReceiveChain chain, int space) {
    this.chain = chain;
    this.space = space;
  }

  public int getEpoch() {
    return AddressSpace.getEpoch(space);
  }

  public long computeAddress(int index) {
    if (index != cachedIndex) {
      cachedAddress = toAddress(computeSecret(index));
      cachedIndex = index;
    }
    return cachedAddress;
  }

  /** A list's addresses have no known preimage, so that no member can vaccinate a message. */
  public long toAddress(long secret) {
    return chain.kind == ReceiveChain.Kind.LIST
        ? secret
        : AddressSpace.computeAddress(space, secret);
  }

  public byte[] createVaccine(int index) {
    return AddressSpace.createVaccine(space, computeSecret(index));
  }

  private long computeSecret(int index) {
    return getAddressPrf().apply(AddressSpace.getPrfInput(space, index));
  }

  public boolean isRetired(int index) {
    return index < knownCount - MAX_GAP_DISTANCE || (retired != null && retired.get(index));
  }

  /** Returns the highest outstanding index below {@code index}, or -1. */
  public int findGapBelow(int index) {
    int gap = retired == null ? index - 1 : retired.previousClearBit(index - 1);
    return gap < knownCount - MAX_GAP_DISTANCE ? -1 : gap;
  }

  public void retire(int index) {
    if (retired == null) {
      retired = new BitSet();
    }
    retired.set(index);
    complete &= index < knownCount;
    knownCount = Math.max(knownCount, index + 1);
  }

  /** Returns whether the window's addresses stay outstanding after their use. */
  public boolean isReusable() {
    return chain.kind.isPermanent();
  }

  public boolean hasHandled(long envelopeHash) {
    return handledHashes != null && handledHashes.contains(envelopeHash);
  }

  public void markHandled(long envelopeHash) {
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

  public AddressPrf getAddressPrf() {
    if (addressPrf == null) {
      addressPrf = KeyChain.createAddressPrf(deriveEpochKey());
      directAddress = addressPrf.apply(KeyChain.DIRECT_INDEX);
    }
    return addressPrf;
  }

  public long getDirectAddress() {
    getAddressPrf();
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
    for (int gap = findGapBelow(knownCount); gap >= 0; gap = findGapBelow(gap)) {
      gaps.set(knownCount - 1 - gap);
    }
    output.putInt(space).putInt(knownCount << 1 | (complete ? 1 : 0));
    Fields.putVariable(output, gaps.toByteArray());
  }

  void decode(ByteBuffer input) {
    int word = input.getInt();
    knownCount = word >>> 1;
    complete = (word & 1) != 0;
    BitSet gaps = BitSet.valueOf(Fields.getVariable(input));
    if (knownCount > 0) {
      retired = new BitSet();
      retired.set(0, knownCount);
      for (int bit = gaps.nextSetBit(0); bit >= 0; bit = gaps.nextSetBit(bit + 1)) {
        retired.clear(knownCount - 1 - bit);
      }
    }
  }
}
