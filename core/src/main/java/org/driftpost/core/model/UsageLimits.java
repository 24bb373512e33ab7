package org.driftpost.core.model;

/**
 * What a phone may spend a day on others' messages: airtime, sending and receiving, on BLE or a
 * packet radio and on Wi-Fi, and bytes written to flash. It does less as it nears a limit.
 */
public record UsageLimits(int radioSeconds, int wifiSeconds, long flashBytes) {
  /** Far above the mean use, because the busiest phones are the travellers, who deliver most. */
  public static final UsageLimits DEFAULT = new UsageLimits(3600, 360, 400_000_000);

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
