package org.driftpost.core.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.InvalidAlgorithmParameterException;
import java.security.spec.AlgorithmParameterSpec;
import java.util.Objects;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.modes.AEADCipher;
import org.bouncycastle.crypto.modes.ChaCha20Poly1305;
import org.bouncycastle.crypto.modes.GCMSIVBlockCipher;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.jspecify.annotations.Nullable;

/** Runs an authenticated cipher on the host's provider, or else on BouncyCastle. */
enum Aead {
  AES_GCM_SIV,
  CHACHA20_POLY1305;

  static final int TAG_BYTES = 16;
  static final int NONCE_BYTES = 12;

  /** Returns the ciphertext and tag of the first {@code length} bytes of {@code input}. */
  byte[] seal(byte[] key, byte[] nonce, byte[] associatedData, byte[] input, int length) {
    return Objects.requireNonNull(
        process(true, key, nonce, associatedData, ByteBuffer.wrap(input, 0, length)));
  }

  /** Returns the plaintext, or null if the input is not authentic. */
  byte @Nullable [] open(byte[] key, byte[] nonce, byte[] associatedData, ByteBuffer input) {
    return input.remaining() < TAG_BYTES ? null : process(false, key, nonce, associatedData, input);
  }

  private byte @Nullable [] process(
      boolean encrypt, byte[] key, byte[] nonce, byte[] associatedData, ByteBuffer input) {
    Keys.checkLength("key", key);
    int length = input.remaining();
    byte[] output = new byte[encrypt ? length + TAG_BYTES : length - TAG_BYTES];
    try {
      Cipher cipher = initializeProviderCipher(encrypt, key, nonce);
      if (cipher != null) {
        if (associatedData.length > 0) {
          cipher.updateAAD(associatedData);
        }
        cipher.doFinal(input.array(), input.position(), length, output, 0);
        return output;
      }
      AEADCipher portable = this == AES_GCM_SIV ? new GCMSIVBlockCipher() : new ChaCha20Poly1305();
      portable.init(
          encrypt,
          new AEADParameters(new KeyParameter(key), TAG_BYTES * Byte.SIZE, nonce, associatedData));
      portable.doFinal(
          output, portable.processBytes(input.array(), input.position(), length, output, 0));
      return output;
    } catch (BadPaddingException | InvalidCipherTextException notAuthentic) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(this + " failed on " + length + " bytes", e);
    }
  }

  private @Nullable Cipher initializeProviderCipher(boolean encrypt, byte[] key, byte[] nonce)
      throws GeneralSecurityException {
    Backend backend = Backend.getCurrent();
    if (backend == null) {
      return null;
    }
    boolean siv = this == AES_GCM_SIV;
    Cipher cipher = siv ? backend.sivCipher : backend.chaChaCipher;
    AlgorithmParameterSpec parameters =
        siv ? new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce) : new IvParameterSpec(nonce);
    try {
      cipher.init(
          encrypt ? Cipher.ENCRYPT_MODE : Cipher.DECRYPT_MODE,
          new SecretKeySpec(key, siv ? "AES" : "ChaCha20"),
          parameters);
      return cipher;
    } catch (InvalidAlgorithmParameterException e) {
      // A provider refuses the key and nonce of its previous call, which is what it sees when a
      // persisted handshake is resumed by writing the same message again.
      return null;
    }
  }
}
