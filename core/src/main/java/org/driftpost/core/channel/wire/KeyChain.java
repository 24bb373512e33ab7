package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.crypto.Kdf;

/** One key per epoch for one direction. A ratcheted chain can erase the keys of old epochs. */
public final class KeyChain {
  public static final int ENCODED_BYTES = Fields.KEY_BYTES + 2 + 1;

  /** The index of an epoch's direct address, which no envelope uses. */
  public static final long DIRECT_INDEX = -1;

  /** The cached key trails the latest one by more than the live epochs, so it serves them all. */
  private static final int CACHE_LAG_EPOCHS = 8;

  private final boolean ratcheted;
  private byte[] key;
  private int firstEpoch;

  /** A recently derived key, which spares a long ratchet after a jump of the clock. */
  private byte[] cachedKey;

  private int cachedEpoch;

  private KeyChain(byte[] key, int firstEpoch, boolean ratcheted) {
    this.key = key;
    this.firstEpoch = firstEpoch;
    this.ratcheted = ratcheted;
    cachedKey = key;
    cachedEpoch = firstEpoch;
  }

  /** Returns the chain whose key for {@code firstEpoch} derives from {@code secret}. */
  public static KeyChain createRatcheted(byte[] secret, String label, int firstEpoch) {
    return new KeyChain(Kdf.derive(secret, label), firstEpoch, true);
  }

  /** Returns a chain that has every epoch, so that a backup of any age can use it. */
  public static KeyChain createPermanent(byte[] secret, String label) {
    return new KeyChain(Kdf.derive(secret, label), 0, false);
  }

  /** Returns this ratcheted chain without the epochs before {@code epoch}. */
  public KeyChain copyFrom(int epoch) {
    return new KeyChain(deriveEpochKey(epoch), epoch, true);
  }

  public int getFirstEpoch() {
    return firstEpoch;
  }

  public boolean isRatcheted() {
    return ratcheted;
  }

  public byte[] deriveEpochKey(int epoch) {
    if (epoch < firstEpoch) {
      throw new IllegalArgumentException("epoch " + epoch + " precedes firstEpoch " + firstEpoch);
    }
    if (!ratcheted) {
      return Kdf.derive(key, "driftpost epoch", Pack.intToBigEndian(epoch));
    }
    boolean cached = cachedEpoch <= epoch;
    byte[] epochKey = cached ? cachedKey : key;
    for (int i = cached ? cachedEpoch : firstEpoch; i < epoch; i++) {
      if (i == epoch - CACHE_LAG_EPOCHS) {
        cachedKey = epochKey;
        cachedEpoch = i;
      }
      epochKey = Kdf.derive(epochKey, "driftpost ratchet");
    }
    return epochKey;
  }

  public static AddressPrf createAddressPrf(byte[] epochKey) {
    return new AddressPrf(Kdf.derive(epochKey, "driftpost address 2"));
  }

  public static byte[] deriveEnvelopeKey(byte[] epochKey) {
    return Kdf.derive(epochKey, "driftpost envelope 3");
  }

  /** Erases the keys before {@code epoch}, and returns whether there were any. */
  public boolean eraseBefore(int epoch) {
    if (!ratcheted || epoch <= firstEpoch) {
      return false;
    }
    key = deriveEpochKey(epoch);
    firstEpoch = epoch;
    cachedKey = key;
    cachedEpoch = epoch;
    return true;
  }

  public void encode(ByteBuffer output) {
    output.put(key).putShort((short) firstEpoch).put((byte) (ratcheted ? 1 : 0));
  }

  public static KeyChain decode(ByteBuffer input) {
    byte[] key = Fields.getBytes(input, Fields.KEY_BYTES);
    return new KeyChain(key, Fields.getUnsignedShort(input), input.get() != 0);
  }
}
