package org.driftpost.host.storage;

import java.security.SecureRandom;
import org.driftpost.core.platform.RandomSource;

/**
 * The operating system's randomness. It keeps no state on disk, and the JDK discards bytes that it
 * has buffered after 100 ms, so a cloned disk image repeats nothing.
 */
public final class SecureRandomSource implements RandomSource {
  private final SecureRandom random = new SecureRandom();

  @Override
  public long nextLong() {
    return random.nextLong();
  }

  @Override
  public byte[] nextBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
