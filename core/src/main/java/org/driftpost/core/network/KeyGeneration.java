package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Siv;
import org.jspecify.annotations.Nullable;

/**
 * The public part of one generation of the worker and zone keys. Immutable.
 *
 * @param startSeconds the Unix time from which nodes prove, sign and wrap with this generation
 * @param zonePublicKeys the Ed25519 public keys, concatenated in the order of zone IDs
 * @param records sealed {@link KeySet}s, by holder number
 */
public record KeyGeneration(
    int number, long startSeconds, byte[] zonePublicKeys, SortedMap<Integer, byte[]> records) {
  /** The record under this number is for every worker: see {@link #openCatchUpRecord}. */
  static final int CATCH_UP_HOLDER = Integer.MAX_VALUE;

  private static final String RECORD_LABEL = "key record";

  /** Creates a generation without public keys and records. */
  public KeyGeneration(int number, long startSeconds) {
    this(number, startSeconds, new byte[0], new TreeMap<>());
  }

  /** The secrets depend on the number and the start. */
  public boolean hasSameKeys(KeyGeneration other) {
    return number == other.number && startSeconds == other.startSeconds;
  }

  /** Returns whether a file has published this generation. */
  boolean isIssued() {
    return zonePublicKeys.length > 0;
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
    byte[] plaintext = decryptRecord(holderNumber, holderKey);
    return plaintext == null ? null : KeySet.decode(plaintext);
  }

  private byte @Nullable [] decryptRecord(int holderNumber, byte[] key) {
    return unsealRecord(key, records.get(holderNumber));
  }

  static byte @Nullable [] unsealRecord(byte[] key, byte @Nullable [] record) {
    return record == null ? null : Siv.open(Kdf.derive(key, RECORD_LABEL), new byte[0], record);
  }

  static byte[] sealRecord(byte[] key, byte[] plaintext) {
    return Siv.seal(Kdf.derive(key, RECORD_LABEL), new byte[0], plaintext);
  }

  /**
   * Returns the old worker secrets with which a phone that has missed rotations identifies itself:
   * that of generation 0, and those of the last file of release 0.2.0, which had no such record.
   */
  public List<KeySet> openCatchUpRecord(byte[] workerSecret) {
    byte[] plaintext = decryptRecord(CATCH_UP_HOLDER, workerSecret);
    return plaintext == null
        ? new ArrayList<>()
        : KeySet.decodeAll(new FieldReader("catch-up record", plaintext));
  }

  /** Returns this generation with only its public keys. */
  public KeyGeneration removeRecords() {
    return new KeyGeneration(number, startSeconds, zonePublicKeys, new TreeMap<>());
  }

  public FieldWriter encode(FieldWriter writer) {
    writer.writeUnsigned(number).writeUnsigned(startSeconds).writeLengthPrefixed(zonePublicKeys);
    return writer.writeMap(records);
  }

  public static KeyGeneration decode(FieldReader reader) {
    return new KeyGeneration(
        reader.readUnsigned("generation", Integer.MAX_VALUE),
        reader.readLong(),
        reader.readLengthPrefixed(),
        reader.readMap("holder number"));
  }
}
