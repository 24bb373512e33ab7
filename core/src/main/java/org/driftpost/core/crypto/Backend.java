package org.driftpost.core.crypto;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Provider;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import org.jspecify.annotations.Nullable;

/**
 * One thread's objects from the host's JCA provider. They are cached, because creating one costs
 * more than using it. Every result equals BouncyCastle's, so nodes may differ in their backends.
 */
public final class Backend {
  interface JcaFactory<T> {
    T create() throws GeneralSecurityException;
  }

  private static volatile @Nullable ThreadLocal<Backend> instances;

  final KeyFactory keyFactory;
  final KeyAgreement keyAgreement;
  final Cipher sivCipher;
  final Cipher chaChaCipher;

  private Backend(Provider provider) {
    try {
      keyFactory = KeyFactory.getInstance("XDH", provider);
      keyAgreement = KeyAgreement.getInstance("XDH", provider);
      sivCipher = Cipher.getInstance("AES/GCM-SIV/NoPadding", provider);
      chaChaCipher = Cipher.getInstance("ChaCha20/Poly1305/NoPadding", provider);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "provider " + provider.getName() + " lacks XDH, AES-GCM-SIV or ChaCha20-Poly1305", e);
    }
  }

  /**
   * Makes this process use {@code provider} (Conscrypt) for {@link X25519}, {@link Siv} and {@link
   * ChaChaPoly}. Null selects BouncyCastle, the default. Only the speed changes.
   */
  public static void useProvider(@Nullable Provider provider) {
    if (provider == null) {
      instances = null;
      return;
    }
    ThreadLocal<Backend> created = ThreadLocal.withInitial(() -> new Backend(provider));
    // An unsuitable provider fails here, before it replaces a working one.
    created.set(new Backend(provider));
    instances = created;
  }

  /** Returns the calling thread's instance, or null if BouncyCastle is in use. */
  static @Nullable Backend getCurrent() {
    ThreadLocal<Backend> current = instances;
    return current == null ? null : current.get();
  }

  /** Returns a cache of one object per thread, from the platform's default provider. */
  static <T> ThreadLocal<T> cachePerThread(JcaFactory<T> factory) {
    return ThreadLocal.withInitial(
        () -> {
          try {
            return factory.create();
          } catch (GeneralSecurityException e) {
            throw new IllegalStateException(
                "the platform lacks an algorithm: " + e.getMessage(), e);
          }
        });
  }
}
