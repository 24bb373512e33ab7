package org.driftpost.cli.node;

import java.security.Provider;
import org.conscrypt.Conscrypt;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.crypto.Backend;
import org.driftpost.host.loop.DaemonLog;

/** Moves a daemon's cryptography to BoringSSL, which gives the same bytes as BouncyCastle. */
final class NativeCryptoLoader {
  private NativeCryptoLoader() {}

  /**
   * Returns at once. The node runs on BouncyCastle until the library has loaded, or if it fails.
   */
  static void startLoading(DaemonLog log) {
    Thread loader = new Thread(() -> loadLibrary(log), "native-crypto");
    loader.setDaemon(true);
    loader.start();
  }

  private static void loadLibrary(DaemonLog log) {
    try {
      Conscrypt.checkAvailability();
      Provider provider = Conscrypt.newProvider();
      Backend.useProvider(provider);
      AddressPrf.useKeyLoadingProvider(provider);
    } catch (UnsatisfiedLinkError e) {
      log.logInfo("using portable cryptography, because Conscrypt did not load: " + e.getMessage());
    }
  }
}
