package org.driftpost.core.policy;

import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.Platform;

/**
 * Releases the {@link CopyIndex#QUARANTINED} copies at a random time. A peer that could choose when
 * a phone offers an envelope would tunnel it to a visitor, and see from the number of bytes whether
 * the visitor holds that address.
 */
final class Quarantine {
  // The shortest and the longest delay, as fractions of the privacy delay: 15 and 60 minutes by
  // default.
  private static final int MIN_DELAY_DIVISOR = 16;
  private static final int MAX_DELAY_DIVISOR = 4;

  private static final long NOT_SCHEDULED = Long.MAX_VALUE;

  private final CopyStore copies;
  private final Platform platform;
  private final long privacyDelayMillis;

  /** The time is not stored, so a start releases the loaded copies. */
  private long releaseMillis = Long.MIN_VALUE;

  Quarantine(CopyStore copies, NetworkFile network, Platform platform) {
    this.copies = copies;
    this.platform = platform;
    privacyDelayMillis = network.getInt(Setting.PRIVACY_DELAY_SECONDS) * 1000L;
  }

  /** Keeps a pending release, so that further copies cannot postpone it. */
  void scheduleRelease() {
    releaseIfDue();
    long minMillis = privacyDelayMillis / MIN_DELAY_DIVISOR;
    long rangeMillis = privacyDelayMillis / MAX_DELAY_DIVISOR - minMillis;
    long delayMillis = minMillis + (long) (platform.random().nextDouble() * rangeMillis);
    if (releaseMillis == NOT_SCHEDULED) {
      releaseMillis = platform.clock().getMonotonicMillis() + delayMillis;
    }
  }

  void releaseIfDue() {
    if (platform.clock().getMonotonicMillis() >= releaseMillis) {
      releaseCopies();
    }
  }

  void releaseCopies() {
    releaseMillis = NOT_SCHEDULED;
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      for (int slot = 0; slot < index.getSize(); slot++) {
        index.setFlag(slot, CopyIndex.QUARANTINED, false);
      }
    }
  }
}
