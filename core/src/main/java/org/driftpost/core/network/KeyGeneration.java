package org.driftpost.core.network;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.driftpost.core.crypto.Ed25519;
import org.jspecify.annotations.Nullable;

/** The public part of one generation of the network, worker and zone keys. Immutable. */
public final class KeyGeneration {
  private final int number;
  private final long startSeconds;

  /** The Ed25519 public keys, concatenated in the order of zone IDs. */
  private final byte[] zonePublicKeys;

  /** Sealed {@link KeySet}s, by holder number. */
  final SortedMap<Integer, byte[]> records;

  KeyGeneration(
      int number, long startSeconds, byte[] zonePublicKeys, SortedMap<Integer, byte[]> records) {
    this.number = number;
    this.startSeconds = startSeconds;
    this.zonePublicKeys = zonePublicKeys;
    this.records = records;
  }

  public int getNumber() {
    return number;
  }

  /** Returns the Unix time from which nodes prove, sign and wrap with this generation. */
  public long getStartSeconds() {
    return startSeconds;
  }

  /** Returns whether the key of {@code zone} made {@code signature}; false for an unknown zone. */
  public boolean verifySignature(int zone, byte[] message, byte[] signature) {
    if (zone < 0 || zone >= zonePublicKeys.length / Ed25519.KEY_BYTES) {
      return false;
    }
    int offset = zone * Ed25519.KEY_BYTES;
    byte[] publicKey = Arrays.copyOfRange(zonePublicKeys, offset, offset + Ed25519.KEY_BYTES);
    return Ed25519.verify(publicKey, message, signature);
  }

  /** Returns the holder's secrets, or null if the file has no record for it. */
  public @Nullable KeySet openRecord(int holderNumber, byte[] holderKey) {
    byte[] record = records.get(holderNumber);
    return record == null ? null : KeySet.openRecord(holderKey, record);
  }

  void encode(FieldWriter writer) {
    writer.writeUnsigned(number).writeUnsigned(startSeconds).writeLengthPrefixed(zonePublicKeys);
    writer.writeUnsigned(records.size());
    records.forEach((holder, record) -> writer.writeUnsigned(holder).writeLengthPrefixed(record));
  }

  static KeyGeneration decode(FieldReader reader) {
    KeyGeneration generation =
        new KeyGeneration(
            reader.readUnsigned("generation", Integer.MAX_VALUE),
            reader.readLong(),
            reader.readLengthPrefixed(),
            new TreeMap<>());
    for (int remaining = reader.readCount("key record count"); remaining > 0; remaining--) {
      int holder = reader.readUnsigned("holder number", Integer.MAX_VALUE);
      generation.records.put(holder, reader.readLengthPrefixed());
    }
    return generation;
  }
}
