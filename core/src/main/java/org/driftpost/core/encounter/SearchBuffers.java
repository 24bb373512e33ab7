package org.driftpost.core.encounter;

import org.jspecify.annotations.Nullable;

/**
 * Keeps the arrays of a large search for the next one. An office's take 17 MB, and as garbage they
 * would fill the old generation every few encounters.
 */
public final class SearchBuffers {
  private static final int MIN_KEPT_ADDRESS_COUNT = 1 << 16;

  private @Nullable TestedAddresses spare;

  TestedAddresses acquire() {
    TestedAddresses acquired = spare == null ? new TestedAddresses() : spare;
    spare = null;
    return acquired;
  }

  /** The caller must not use {@code released} afterwards. */
  void release(TestedAddresses released) {
    if (released.addresses.buffer.length >= MIN_KEPT_ADDRESS_COUNT) {
      released.clear();
      spare = released;
    }
  }
}
