package org.driftpost.replay.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Provider;
import java.util.stream.Stream;
import org.conscrypt.Conscrypt;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.crypto.Backend;

/** Selects the fastest cryptography that loads. Results are the same with every provider. */
public final class NativeCrypto {
  private NativeCrypto() {}

  public static void install() {
    if (Conscrypt.isAvailable()) {
      Provider provider = Conscrypt.newProvider();
      Backend.useProvider(provider);
      AddressPrf.useKeyLoadingProvider(provider);
      if (!hasVectorAes()) {
        AddressPrf.useBulkProvider(provider);
      }
    }
  }

  /** Returns whether the processor has what the JDK needs to encrypt four blocks at once. */
  private static boolean hasVectorAes() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      return lines.anyMatch(line -> line.contains(" vaes") && line.contains(" avx512"));
    } catch (IOException notLinux) {
      return false;
    }
  }
}
