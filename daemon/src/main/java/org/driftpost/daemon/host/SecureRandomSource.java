package org.driftpost.daemon.host;

import java.security.SecureRandom;
import org.driftpost.core.platform.RandomSource;

/** The operating system's randomness, with no buffer of its own that a VM clone would repeat. */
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
