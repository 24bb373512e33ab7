package org.driftpost.core.network;

import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * A village's new holder, for one phone of a revoked one. Opening it needs the phone's static key,
 * which a dismissed colleague lacks, and the old holder key, which an office that lists a false
 * device lacks. The operator signs it, since the two together could otherwise forge one.
 */
public record KeyGrant(int holderNumber, byte[] holderKey, Position home) {
  public static final int MAX_SEALED_BYTES = 200;

  private static final int HEADER_BYTES = Integer.BYTES + X25519.KEY_BYTES;
  private static final int HOLDER_KEY_BYTES = 32;

  /** Returns the same bytes for the same arguments, so a repeat makes no office send again. */
  public static byte[] seal(
      byte[] signingKey, ZoneMap map, int oldHolderNumber, KeyHolder holder, byte[] deviceKey) {
    OperatorSecrets secrets = new OperatorSecrets(signingKey);
    byte[] oldHolderKey =
        secrets.deriveHolderKey(new KeyHolder(oldHolderNumber, holder.kind(), holder.positions()));
    byte[] oldNumber = Pack.intToBigEndian(oldHolderNumber);
    byte[] ephemeralKey = Kdf.derive(signingKey, "key grant ephemeral key", oldNumber, deviceKey);
    byte[] plaintext =
        new FieldWriter()
            .writeUnsigned(holder.number())
            .writeBytes(secrets.deriveHolderKey(holder))
            .writePosition(map.findSitePosition(holder.positions().get(0)))
            .toByteArray();
    byte[] header = Arrays.concatenate(oldNumber, X25519.generatePublicKey(ephemeralKey));
    byte[] key = deriveKey(oldHolderKey, X25519.agree(ephemeralKey, deviceKey), deviceKey);
    byte[] signed = Arrays.concatenate(header, Siv.seal(key, header, plaintext));
    return Arrays.concatenate(
        signed, SignaturePurpose.KEY_GRANT.sign(signingKey, Arrays.concatenate(signed, deviceKey)));
  }

  /**
   * Returns the number of the holder that {@code sealed} replaces, or -1 if it is not authentic.
   */
  public static int verifyGrant(byte[] sealed, byte[] signerKey, byte[] deviceKey) {
    int signedLength = sealed.length - Ed25519.SIGNATURE_BYTES;
    boolean isAuthentic =
        signedLength > HEADER_BYTES
            && sealed.length <= MAX_SEALED_BYTES
            && SignaturePurpose.KEY_GRANT.verify(
                signerKey,
                Arrays.concatenate(Arrays.copyOf(sealed, signedLength), deviceKey),
                Arrays.copyOfRange(sealed, signedLength, sealed.length));
    return isAuthentic ? getOldHolderNumber(sealed) : -1;
  }

  /** {@code sealed} must have passed {@link #verifyGrant}. */
  public static int getOldHolderNumber(byte[] sealed) {
    return Pack.bigEndianToInt(sealed, 0);
  }

  /** Returns null unless the operator has sealed it for both keys. */
  public static @Nullable KeyGrant open(
      byte[] sealed, byte[] signerKey, byte[] oldHolderKey, byte[] devicePrivateKey) {
    byte[] deviceKey = X25519.generatePublicKey(devicePrivateKey);
    if (verifyGrant(sealed, signerKey, deviceKey) < 0) {
      return null;
    }
    byte[] ephemeralKey = Arrays.copyOfRange(sealed, Integer.BYTES, HEADER_BYTES);
    byte[] plaintext =
        Siv.open(
            deriveKey(oldHolderKey, X25519.agree(devicePrivateKey, ephemeralKey), deviceKey),
            Arrays.copyOf(sealed, HEADER_BYTES),
            Arrays.copyOfRange(sealed, HEADER_BYTES, sealed.length - Ed25519.SIGNATURE_BYTES));
    if (plaintext == null) {
      return null;
    }
    FieldReader reader = new FieldReader("key grant", plaintext);
    return new KeyGrant(
        reader.readUnsigned("holder number", Integer.MAX_VALUE),
        reader.readBytes(HOLDER_KEY_BYTES),
        reader.readPosition());
  }

  private static byte[] deriveKey(byte[] oldHolderKey, byte[] sharedSecret, byte[] deviceKey) {
    return Kdf.derive(oldHolderKey, "key grant", sharedSecret, deviceKey);
  }
}
