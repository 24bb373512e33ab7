package org.driftpost.core.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** The APK that the operator has released, as the network file describes it. Immutable. */
public final class AppRelease {
  public static final int SEGMENT_BYTES = 64 * 1024;
  public static final int MAX_SEGMENT_COUNT = 256;
  public static final int MAX_BYTES = MAX_SEGMENT_COUNT * SEGMENT_BYTES;

  /** A segment's hash only has to resist a second preimage. */
  private static final int SEGMENT_HASH_BYTES = 16;

  private final int length;
  private final int versionCode;
  private final String versionName;
  private final byte[] hash;
  private final byte[] certificateHash;
  private final byte[] segmentHashes;

  private AppRelease(
      int length,
      int versionCode,
      String versionName,
      byte[] hash,
      byte[] certificateHash,
      byte[] segmentHashes) {
    this.length = length;
    this.versionCode = versionCode;
    this.versionName = versionName;
    this.hash = hash;
    this.certificateHash = certificateHash;
    this.segmentHashes = segmentHashes;
  }

  /** Describes {@code apk}, which is signed with the encoded {@code certificate}. */
  public static AppRelease create(
      byte[] apk, int versionCode, String versionName, byte[] certificate) {
    checkLength(apk.length);
    FieldWriter segmentHashes = new FieldWriter();
    for (int index = 0; index < countSegments(apk.length); index++) {
      segmentHashes.writeBytes(hashSegment(copySegment(apk, index)));
    }
    return new AppRelease(
        apk.length,
        versionCode,
        versionName,
        Sha256.hash(apk),
        Sha256.hash(certificate),
        segmentHashes.toByteArray());
  }

  public static void checkLength(long length) {
    if (length < 1 || length > MAX_BYTES) {
      throw new RefusedException(
          "the APK has " + length + " bytes; it must have from 1 to " + MAX_BYTES);
    }
  }

  public static int countSegments(int length) {
    return (length + SEGMENT_BYTES - 1) / SEGMENT_BYTES;
  }

  public static byte[] copySegment(byte[] apk, int index) {
    return Arrays.copyOfRange(
        apk, index * SEGMENT_BYTES, Math.min(apk.length, (index + 1) * SEGMENT_BYTES));
  }

  /** Returns null without a release, and for one beyond the size limit, whose file stays valid. */
  static @Nullable AppRelease decode(FieldReader reader) {
    long length = reader.hasRemaining() ? reader.readLong() : 0;
    if (length < 1 || length > MAX_BYTES) {
      return null;
    }
    return new AppRelease(
        (int) length,
        reader.readUnsigned("version code", Integer.MAX_VALUE),
        new String(reader.readLengthPrefixed(), UTF_8),
        reader.readBytes(Sha256.HASH_BYTES),
        reader.readBytes(Sha256.HASH_BYTES),
        reader.readBytes(countSegments((int) length) * SEGMENT_HASH_BYTES));
  }

  FieldWriter encode() {
    FieldWriter writer = new FieldWriter().writeUnsigned(length).writeUnsigned(versionCode);
    writer.writeLengthPrefixed(versionName.getBytes(UTF_8));
    return writer.writeBytes(hash).writeBytes(certificateHash).writeBytes(segmentHashes);
  }

  /** Returns the first 8 bytes of {@link #getHash}. */
  public long getId() {
    return Pack.bigEndianToLong(hash, 0);
  }

  /** Returns the SHA-256 of the APK. */
  public byte[] getHash() {
    return hash.clone();
  }

  /** Returns the SHA-256 of the APK's certificate, which only the operator's commands use. */
  public byte[] getCertificateHash() {
    return certificateHash.clone();
  }

  public boolean hasSameCertificate(AppRelease other) {
    return Arrays.equals(certificateHash, other.certificateHash);
  }

  public int getLength() {
    return length;
  }

  public int getVersionCode() {
    return versionCode;
  }

  public String getVersionName() {
    return versionName;
  }

  public int getSegmentCount() {
    return countSegments(length);
  }

  public int getSegmentLength(int index) {
    return Math.min(SEGMENT_BYTES, length - index * SEGMENT_BYTES);
  }

  /** Returns false also for an {@code index} that is out of range. */
  public boolean matchesSegment(int index, byte[] segment) {
    int start = index * SEGMENT_HASH_BYTES;
    return index >= 0
        && index < getSegmentCount()
        && Arrays.equals(
            hashSegment(segment),
            Arrays.copyOfRange(segmentHashes, start, start + SEGMENT_HASH_BYTES));
  }

  private static byte[] hashSegment(byte[] segment) {
    return Arrays.copyOf(Sha256.hash(segment), SEGMENT_HASH_BYTES);
  }
}
