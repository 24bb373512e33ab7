package org.driftpost.android.background;

import android.bluetooth.le.ScanFilter;
import android.os.ParcelUuid;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.driftpost.host.ble.Advertisement;

/**
 * Decides whether the controller or Android filters a scan. The controller's filter lets the CPU
 * sleep, but firmware that mismatched it would silently find nobody. So an active phone, which must
 * find its peers, relies on it only while it has recently given a result. Thread-safe.
 */
final class ScanFilters {
  /**
   * Android matches in software if there are more filters than the controller has slots, which are
   * counted in one byte. A scan without a filter would instead stop when the screen goes off.
   */
  private static final int SOFTWARE_FILTER_COUNT = 256;

  /**
   * About 45 minutes. Another app's scan can let results pass a faulty filter, so trust expires.
   */
  static final int TRUSTED_SCAN_COUNT = 10;

  private final ScanFilter filter =
      new ScanFilter.Builder()
          .setServiceData(
              new ParcelUuid(Advertisement.SERVICE_UUID), new byte[] {Advertisement.VERSION})
          .build();
  private final AtomicInteger remainingTrustedCount = new AtomicInteger();

  /** Returns the filters of the next scan. */
  List<ScanFilter> selectFilters(boolean active) {
    boolean trusted = remainingTrustedCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
    return Collections.nCopies(active && !trusted ? SOFTWARE_FILTER_COUNT : 1, filter);
  }

  /** Records that a scan with {@code filters} has found a peer. */
  void handleResult(List<ScanFilter> filters) {
    if (filters.size() < SOFTWARE_FILTER_COUNT) {
      remainingTrustedCount.set(TRUSTED_SCAN_COUNT);
    }
  }
}
