package org.driftpost.host.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.text.Normalizer;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.io.CipherInputStream;
import org.bouncycastle.crypto.io.CipherOutputStream;
import org.bouncycastle.crypto.io.InvalidCipherTextIOException;
import org.bouncycastle.crypto.modes.AEADBlockCipher;
import org.bouncycastle.crypto.modes.GCMBlockCipher;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.Argon2Parameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;

/**
 * Seals bytes under a passphrase: version (1 byte), salt (16), nonce (12), then AES-256-GCM with
 * those 29 bytes as associated data. Version 1 fixes the Argon2id parameters below.
 */
public final class PassphraseCipher {
  /** The limits of a key file. A passphrase may be shorter. */
  public static final int MIN_KEY_BYTES = 16;

  public static final int MAX_SECRET_BYTES = 4096;

  private static final int KEY_BYTES = 32;
  private static final int VERSION = 1;
  private static final int SALT_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  static final int HEADER_BYTES = 1 + SALT_BYTES + NONCE_BYTES;
  static final int TAG_BYTES = 16;
  // Half of the smallest supported heap, 64 MB.
  private static final int MEMORY_KIBIBYTES = 32 * 1024;
  private static final int ITERATION_COUNT = 3;

  private final byte[] salt;
  private final SecretKeySpec key;

  private PassphraseCipher(byte[] secret, byte[] salt) {
    this.salt = salt;
    Argon2BytesGenerator generator = new Argon2BytesGenerator();
    generator.init(
        new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
            .withVersion(Argon2Parameters.ARGON2_VERSION_13)
            .withMemoryAsKB(MEMORY_KIBIBYTES)
            .withIterations(ITERATION_COUNT)
            .withParallelism(1)
            .withSalt(salt)
            .build());
    byte[] keyBytes = new byte[KEY_BYTES];
    generator.generateBytes(secret, keyBytes);
    key = new SecretKeySpec(keyBytes, "AES");
  }

  /** Keyboards differ in how they compose accented letters, so the result is in NFC. */
  public static byte[] encodePassphrase(String passphrase) {
    return Normalizer.normalize(passphrase, Normalizer.Form.NFC).getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Returns the passphrase in a file with {@code text}. An editor may add a mark and a line end.
   */
  public static String trimPassphraseFile(String text) {
    return text.replaceAll("\\A\uFEFF|[\r\n]+\\z", "");
  }

  /** Returns whether a key file or a passphrase file can give {@code secret}. */
  public static boolean canBeInFile(byte[] secret) {
    String passphrase = trimPassphraseFile(new String(secret, StandardCharsets.UTF_8));
    return secret.length <= MAX_SECRET_BYTES
        && (secret.length >= MIN_KEY_BYTES || Arrays.equals(secret, encodePassphrase(passphrase)));
  }

  public static byte[] seal(byte[] secret, byte[] plaintext) {
    return create(secret).encrypt(plaintext);
  }

  /** Decrypts {@code sealed}; {@code description} names it in errors. */
  public static byte[] open(byte[] secret, byte[] sealed, String description) {
    return createForSealed(secret, sealed, description).decrypt(sealed, description);
  }

  /** Derives a key under a new salt. */
  static PassphraseCipher create(byte[] secret) {
    return new PassphraseCipher(secret, new SecureRandomSource().nextBytes(SALT_BYTES));
  }

  /** Derives the key under the salt of {@code sealed}. */
  static PassphraseCipher createForSealed(byte[] secret, byte[] sealed, String description) {
    if (sealed.length < HEADER_BYTES + TAG_BYTES || sealed[0] != VERSION) {
      throw new MalformedDataException(description + " is damaged, or from a newer version");
    }
    return new PassphraseCipher(secret, Arrays.copyOfRange(sealed, 1, 1 + SALT_BYTES));
  }

  /** Returns whether {@link #createForSealed} would derive this instance's key. */
  boolean hasSaltOf(byte[] sealed) {
    return sealed.length >= HEADER_BYTES + TAG_BYTES
        && Arrays.equals(salt, Arrays.copyOfRange(sealed, 1, 1 + SALT_BYTES));
  }

  byte[] encrypt(byte[] plaintext) {
    byte[] header = createHeader();
    byte[] sealed = Arrays.copyOf(header, HEADER_BYTES + plaintext.length + TAG_BYTES);
    try {
      createCipher(Cipher.ENCRYPT_MODE, header)
          .doFinal(plaintext, 0, plaintext.length, sealed, HEADER_BYTES);
      return sealed;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES/GCM failed", e);
    }
  }

  /** Returns a stream that seals what it is given. Closing it ends the sealed bytes. */
  OutputStream startEncryption(OutputStream output) throws IOException {
    byte[] header = createHeader();
    output.write(header);
    return new CipherOutputStream(output, createStreamCipher(true, header));
  }

  /**
   * Returns the plaintext of the sealed bytes that follow {@code header} in {@code input}. It is
   * authentic only once its end has been read without an {@link InvalidCipherTextIOException}.
   */
  InputStream startDecryption(byte[] header, InputStream input) {
    return new CipherInputStream(input, createStreamCipher(false, header));
  }

  /** The platforms' GCM holds all the data in memory until its end. */
  private AEADBlockCipher createStreamCipher(boolean encrypts, byte[] header) {
    AEADBlockCipher cipher = GCMBlockCipher.newInstance(AESEngine.newInstance());
    byte[] nonce = Arrays.copyOfRange(header, 1 + SALT_BYTES, HEADER_BYTES);
    cipher.init(
        encrypts,
        new AEADParameters(
            new KeyParameter(key.getEncoded()), TAG_BYTES * Byte.SIZE, nonce, header));
    return cipher;
  }

  static RefusedException createRefusal(String description) {
    return new RefusedException("wrong passphrase or key, or " + description + " is damaged");
  }

  private byte[] createHeader() {
    byte[] header = new SecureRandomSource().nextBytes(HEADER_BYTES);
    header[0] = VERSION;
    System.arraycopy(salt, 0, header, 1, SALT_BYTES);
    return header;
  }

  byte[] decrypt(byte[] sealed, String description) {
    try {
      return createCipher(Cipher.DECRYPT_MODE, Arrays.copyOf(sealed, HEADER_BYTES))
          .doFinal(sealed, HEADER_BYTES, sealed.length - HEADER_BYTES);
    } catch (AEADBadTagException e) {
      throw createRefusal(description);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES/GCM failed", e);
    }
  }

  private Cipher createCipher(int mode, byte[] header) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        key,
        new GCMParameterSpec(TAG_BYTES * Byte.SIZE, header, 1 + SALT_BYTES, NONCE_BYTES));
    cipher.updateAAD(header);
    return cipher;
  }
}
