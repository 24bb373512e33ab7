package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.crypto.AddressPrf;

/**
 * The sending end of a {@link KeyChain}: it counts the addresses used in each {@link AddressSpace}.
 */
public final class SendChain {
  /** The addresses of one space. It bounds the recipient's bitmap. */
  public static final int MAX_INDEX_COUNT = 1 << 20;

  /** Counts are kept for several epochs, because a corrected clock returns to an earlier one. */
  private static final int MAX_COUNTED_SPACES = 128;

  public final KeyChain keys;

  /** Pairs of a space and its count, the most recently added last. */
  private int[] counts = new int[0];

  private int directEpoch = -1;
  private long directAddress;

  public SendChain(KeyChain keys) {
    this.keys = keys;
  }

  /** Returns the epoch to send in, which is late if the contact's clock started the chain. */
  public int getEpoch(long nowSeconds) {
    return Math.max(Epochs.getEpoch(nowSeconds), keys.getFirstEpoch());
  }

  public int getCount(int space) {
    int offset = findSpace(space);
    return offset < 0 ? 0 : counts[offset + 1];
  }

  public void setCount(int space, int count) {
    int offset = findSpace(space);
    if (offset < 0) {
      int start = counts.length < 2 * MAX_COUNTED_SPACES ? 0 : 2;
      counts = Arrays.copyOfRange(counts, start, counts.length + 2);
      offset = counts.length - 2;
      counts[offset] = space;
    }
    counts[offset + 1] = count;
  }

  /** Stops sending in each space that has a count, whose next addresses may have been used. */
  public void exhaustCountedSpaces() {
    for (int offset = 0; offset < counts.length; offset += 2) {
      counts[offset + 1] = MAX_INDEX_COUNT;
    }
  }

  void clearCounts() {
    counts = new int[0];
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
    int[] previous = counts;
    counts = new int[0];
    for (int offset = 0; offset < previous.length; offset += 2) {
      if (AddressSpace.getEpoch(previous[offset]) >= epoch) {
        setCount(previous[offset], previous[offset + 1]);
      }
    }
    return keys.eraseBefore(epoch);
  }

  int getEncodedBytes() {
    return KeyChain.ENCODED_BYTES + 1 + counts.length * Integer.BYTES;
  }

  void encode(ByteBuffer output) {
    keys.encode(output);
    output.put((byte) (counts.length / 2));
    for (int offset = 0; offset < counts.length; offset += 2) {
      output.putInt(counts[offset]).putInt(counts[offset + 1]);
    }
  }

  static SendChain decode(ByteBuffer input) {
    SendChain chain = new SendChain(KeyChain.decode(input));
    for (int remaining = Fields.getUnsignedByte(input); remaining > 0; remaining--) {
      chain.setCount(input.getInt(), input.getInt());
    }
    return chain;
  }

  private int findSpace(int space) {
    for (int offset = 0; offset < counts.length; offset += 2) {
      if (counts[offset] == space) {
        return offset;
      }
    }
    return -1;
  }
}
