package org.driftpost.host.ble;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A Bluetooth LE controller that scans, advertises and opens L2CAP channels. All calls come from
 * the event loop's thread, and none waits for a peer. An implementation wakes the loop when a poll
 * method, or one of its channels, has something new.
 */
public interface BleRadio extends Closeable {
  /** A received advertisement. Only the radio that reported {@code address} interprets it. */
  record ScanReport(Object address, Advertisement advertisement, int rssiDbm) {}

  /** Returns whether the radio scans without pause. It then finds a peer sooner than a phone. */
  boolean isScanningContinuously();

  /**
   * Scans, listens and advertises {@code token}, from a new address if the platform allows it. The
   * advertisement must end after {@code durationMillis} even if the host is asleep, since the token
   * would otherwise link two addresses. A phone scans more if the token {@link
   * Advertisement#isActive is active}.
   */
  void restart(long token, int durationMillis);

  /**
   * Advertises the same token for {@code remainingMillis}. From Android 13, any incoming connection
   * silently ends an advertisement that has a duration.
   */
  default void resumeAdvertising(int remainingMillis) {}

  /**
   * Pauses the scan for other peers during a dial, if it would delay the connect. Linux connects
   * only at a peer's next scan report, and its discovery reports each peer once in 10.24 s. The
   * transport repeats the current value. A restart ends the pause.
   */
  default void setDialing(boolean dialing) {}

  /** Returns false if the last restart failed, or the radio has stopped since. */
  boolean isRunning();

  /** Resets a controller that may be stuck, if the platform allows it. The radio then stops. */
  default void resetController() {}

  /** Returns whether peers can discover this device. Some controllers can only scan. */
  boolean isAdvertising();

  @Nullable ScanReport pollScanReport();

  /** Returns a channel that a peer has opened. The caller closes it. */
  @Nullable BleChannel pollAcceptedChannel();

  /** Starts to open a channel, which is closed if the attempt fails. */
  BleChannel connect(ScanReport peer) throws IOException;
}
