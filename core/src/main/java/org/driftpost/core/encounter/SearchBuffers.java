package org.driftpost.core.encounter;

import org.jspecify.annotations.Nullable;

/**
 * Holds the arrays of a large search, which all encounters share: an office's take 17 MB. A search
 * that acquires them takes them from the previous one, so none has to wait for a stalled link.
 */
public final class SearchBuffers {
  private static final int MIN_SHARED_ADDRESS_COUNT = 1 << 14;

  private @Nullable TestedAddresses shared;
  private @Nullable Object holder;

  /** Returns empty arrays. After filling them, the caller passes them to {@link #shareIfLarge}. */
  TestedAddresses acquire(Object newHolder) {
    if (shared == null) {
      return new TestedAddresses();
    }
    holder = newHolder;
    shared.clear();
    return shared;
  }

  void shareIfLarge(TestedAddresses filled, Object newHolder) {
    if (shared == null && filled.addresses.size() >= MIN_SHARED_ADDRESS_COUNT) {
      shared = filled;
      holder = newHolder;
    }
  }

  /** Returns whether no other search has taken {@code acquired} since. */
  boolean isValid(TestedAddresses acquired, Object expectedHolder) {
    return !acquired.equals(shared) || expectedHolder.equals(holder);
  }

  boolean isHeld() {
    return holder != null;
  }

  void release(Object formerHolder) {
    holder = formerHolder.equals(holder) ? null : holder;
  }
}
