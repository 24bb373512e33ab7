package org.driftpost.android.node;

import android.security.keystore.KeyGenParameterSpec;
import android.security.keystore.KeyProperties;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyStore;
import java.security.ProviderException;
import java.security.SecureRandom;
import java.util.Collections;
import javax.crypto.Cipher;
import javax.crypto.KeyGenerator;
import javax.crypto.spec.GCMParameterSpec;
import org.driftpost.host.storage.KeyWrapper;

/**
 * Wraps the store's keys under an AES-GCM key that never leaves the Android Keystore. The result is
 * the key's ID (8 bytes), the nonce (12) and the ciphertext. Each wrap uses a new key and the old
 * one is destroyed, so that an earlier key file that survives in flash is useless.
 *
 * <p>The key needs no user authentication, since the node runs while the screen is locked.
 *
 * @param aliasPrefix the wrapper owns every key whose alias starts with it
 */
public record KeystoreKeyWrapper(String aliasPrefix) implements KeyWrapper {
  private static final String PROVIDER = "AndroidKeyStore";
  private static final String TRANSFORMATION = "AES/GCM/NoPadding";
  private static final int KEY_BITS = 256;
  private static final int TAG_BITS = 128;
  private static final int NONCE_BYTES = 12;
  private static final int HEADER_BYTES = Long.BYTES + NONCE_BYTES;

  @Override
  public byte[] wrap(byte[] keys) throws IOException {
    long keyId = new SecureRandom().nextLong();
    try {
      Cipher cipher = Cipher.getInstance(TRANSFORMATION);
      cipher.init(Cipher.ENCRYPT_MODE, generateKey(getAlias(keyId)));
      byte[] ciphertext = cipher.doFinal(keys);
      return ByteBuffer.allocate(HEADER_BYTES + ciphertext.length)
          .putLong(keyId)
          .put(cipher.getIV())
          .put(ciphertext)
          .array();
    } catch (GeneralSecurityException | ProviderException e) {
      throw new IOException("the Keystore cannot encrypt the store's keys", e);
    }
  }

  @Override
  public byte[] unwrap(byte[] wrapped) throws IOException {
    try {
      Key key =
          wrapped.length < HEADER_BYTES + TAG_BITS / Byte.SIZE
              ? null
              : loadKeyStore().getKey(getAlias(wrapped), null);
      if (key == null) {
        throw new IOException("the Keystore has no key for this store");
      }
      Cipher cipher = Cipher.getInstance(TRANSFORMATION);
      cipher.init(
          Cipher.DECRYPT_MODE,
          key,
          new GCMParameterSpec(TAG_BITS, wrapped, Long.BYTES, NONCE_BYTES));
      return cipher.doFinal(wrapped, HEADER_BYTES, wrapped.length - HEADER_BYTES);
    } catch (GeneralSecurityException | ProviderException e) {
      throw new IOException("the Keystore cannot decrypt the store's keys", e);
    }
  }

  @Override
  public void handleStored(byte[] wrapped) throws IOException {
    destroyKeysExcept(getAlias(wrapped));
  }

  /** Makes the store unreadable at once and for good. */
  public void destroyKeys() throws IOException {
    destroyKeysExcept("");
  }

  private void destroyKeysExcept(String keptAlias) throws IOException {
    try {
      KeyStore keyStore = loadKeyStore();
      for (String alias : Collections.list(keyStore.aliases())) {
        if (alias.startsWith(aliasPrefix) && !alias.equals(keptAlias)) {
          keyStore.deleteEntry(alias);
        }
      }
    } catch (GeneralSecurityException | ProviderException e) {
      throw new IOException("the Keystore cannot delete a key", e);
    }
  }

  private String getAlias(byte[] wrapped) {
    return getAlias(ByteBuffer.wrap(wrapped).getLong());
  }

  private String getAlias(long keyId) {
    return aliasPrefix + Long.toHexString(keyId);
  }

  private static Key generateKey(String alias) throws GeneralSecurityException {
    KeyGenerator generator = KeyGenerator.getInstance(KeyProperties.KEY_ALGORITHM_AES, PROVIDER);
    generator.init(
        new KeyGenParameterSpec.Builder(
                alias, KeyProperties.PURPOSE_ENCRYPT | KeyProperties.PURPOSE_DECRYPT)
            .setKeySize(KEY_BITS)
            .setBlockModes(KeyProperties.BLOCK_MODE_GCM)
            .setEncryptionPaddings(KeyProperties.ENCRYPTION_PADDING_NONE)
            .build());
    return generator.generateKey();
  }

  private static KeyStore loadKeyStore() throws GeneralSecurityException, IOException {
    KeyStore keyStore = KeyStore.getInstance(PROVIDER);
    keyStore.load(null);
    return keyStore;
  }
}
