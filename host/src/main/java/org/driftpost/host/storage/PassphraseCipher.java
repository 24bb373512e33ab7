package org.driftpost.host.storage;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;

/**
 * Seals bytes under a passphrase: version (1 byte), salt (16), nonce (12), then AES-256-GCM with
 * those 29 bytes as associated data. Version 1 fixes the Argon2id parameters below.
 */
final class PassphraseCipher {
  static final int KEY_BYTES = 32;

  private static final int VERSION = 1;
  private static final int SALT_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int HEADER_BYTES = 1 + SALT_BYTES + NONCE_BYTES;
  private static final int TAG_BYTES = 16;
  // Half of the smallest supported heap, 64 MB.
  private static final int MEMORY_KIBIBYTES = 32 * 1024;
  private static final int ITERATION_COUNT = 3;

  private PassphraseCipher() {}

  static byte[] seal(byte[] secret, byte[] plaintext) {
    byte[] header = new byte[HEADER_BYTES];
    new SecureRandom().nextBytes(header);
    header[0] = VERSION;
    try {
      byte[] ciphertext = createCipher(Cipher.ENCRYPT_MODE, secret, header).doFinal(plaintext);
      return ByteBuffer.allocate(HEADER_BYTES + ciphertext.length)
          .put(header)
          .put(ciphertext)
          .array();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES/GCM failed", e);
    }
  }

  /** Decrypts {@code sealed}; {@code description} names it in errors. */
  static byte[] open(byte[] secret, byte[] sealed, String description) {
    if (sealed.length < HEADER_BYTES + TAG_BYTES || sealed[0] != VERSION) {
      throw new MalformedDataException(description + " is damaged, or from a newer version");
    }
    try {
      return createCipher(Cipher.DECRYPT_MODE, secret, Arrays.copyOf(sealed, HEADER_BYTES))
          .doFinal(sealed, HEADER_BYTES, sealed.length - HEADER_BYTES);
    } catch (AEADBadTagException e) {
      throw new RefusedException("wrong passphrase or key, or " + description + " is damaged");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES/GCM failed", e);
    }
  }

  private static Cipher createCipher(int mode, byte[] secret, byte[] header)
      throws GeneralSecurityException {
    Argon2BytesGenerator generator = new Argon2BytesGenerator();
    generator.init(
        new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
            .withVersion(Argon2Parameters.ARGON2_VERSION_13)
            .withMemoryAsKB(MEMORY_KIBIBYTES)
            .withIterations(ITERATION_COUNT)
            .withParallelism(1)
            .withSalt(Arrays.copyOfRange(header, 1, 1 + SALT_BYTES))
            .build());
    byte[] key = new byte[KEY_BYTES];
    generator.generateBytes(secret, key);
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(key, "AES"),
        new GCMParameterSpec(TAG_BYTES * Byte.SIZE, header, 1 + SALT_BYTES, NONCE_BYTES));
    cipher.updateAAD(header);
    return cipher;
  }
}
