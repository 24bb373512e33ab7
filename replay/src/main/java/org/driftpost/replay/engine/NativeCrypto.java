package org.driftpost.replay.engine;

import org.conscrypt.Conscrypt;
import org.driftpost.core.crypto.Backend;

/** Selects the fastest cryptography that loads. Results are the same with every provider. */
public final class NativeCrypto {
  private NativeCrypto() {}

  public static void install() {
    if (Conscrypt.isAvailable()) {
      Backend.useProvider(Conscrypt.newProvider());
    }
  }
}
