package org.driftpost.core.model;

/**
 * What a phone may spend a day on others' messages: airtime, sending and receiving, on slow and on
 * fast links, and bytes written to flash. It does less as it nears a limit.
 */
public record UsageLimits(int radioSeconds, int wifiSeconds, long flashBytes) {
  /** The airtime limits bind only the busiest phones: the mean is well under half of them. */
  public static final UsageLimits DEFAULT = new UsageLimits(3600, 360, 50_000_000);

  public UsageLimits {
    if (radioSeconds < 1 || wifiSeconds < 1 || flashBytes < 1) {
      throw new RefusedException(
          "each limit must be positive, but radioSeconds is "
              + radioSeconds
              + ", wifiSeconds "
              + wifiSeconds
              + " and flashBytes "
              + flashBytes);
    }
  }
}
