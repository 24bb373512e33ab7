package org.driftpost.core.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.InvalidAlgorithmParameterException;
import java.security.spec.AlgorithmParameterSpec;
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
    byte[] output = new byte[length + TAG_BYTES];
    sealInto(key, nonce, associatedData, ByteBuffer.wrap(input, 0, length), output);
    return output;
  }

  /** Writes the ciphertext and tag to the start of {@code output}, which is another array. */
  void sealInto(byte[] key, byte[] nonce, byte[] associatedData, ByteBuffer input, byte[] output) {
    if (!tryProcess(true, key, nonce, associatedData, input, output)) {
      throw new IllegalStateException(this + " refused to seal " + input.remaining() + " bytes");
    }
  }

  /** Returns the plaintext, or null if the input is not authentic. */
  byte @Nullable [] open(byte[] key, byte[] nonce, byte[] associatedData, ByteBuffer input) {
    byte[] output = new byte[Math.max(0, input.remaining() - TAG_BYTES)];
    return tryOpenInto(key, nonce, associatedData, input, output) ? output : null;
  }

  /** Writes the plaintext to the start of {@code output}; returns whether it is authentic. */
  boolean tryOpenInto(
      byte[] key, byte[] nonce, byte[] associatedData, ByteBuffer input, byte[] output) {
    return input.remaining() >= TAG_BYTES
        && tryProcess(false, key, nonce, associatedData, input, output);
  }

  private boolean tryProcess(
      boolean encrypt,
      byte[] key,
      byte[] nonce,
      byte[] associatedData,
      ByteBuffer input,
      byte[] output) {
    Keys.checkLength("key", key);
    int length = input.remaining();
    try {
      Cipher cipher = initializeProviderCipher(encrypt, key, nonce);
      if (cipher != null) {
        if (associatedData.length > 0) {
          cipher.updateAAD(associatedData);
        }
        cipher.doFinal(input.array(), input.position(), length, output, 0);
        return true;
      }
      AEADCipher portable = this == AES_GCM_SIV ? new GCMSIVBlockCipher() : new ChaCha20Poly1305();
      portable.init(
          encrypt,
          new AEADParameters(new KeyParameter(key), TAG_BYTES * Byte.SIZE, nonce, associatedData));
      portable.doFinal(
          output, portable.processBytes(input.array(), input.position(), length, output, 0));
      return true;
    } catch (BadPaddingException | InvalidCipherTextException notAuthentic) {
      return false;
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
