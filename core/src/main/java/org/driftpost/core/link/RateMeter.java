package org.driftpost.core.link;

/**
 * Measures one BLE link, whose nominal rate is the lowest known between phones. Nothing carries
 * over to another link, since a peer could mark a phone by slowing it down.
 */
public final class RateMeter {
  /** Long enough that the frames of one send window do not pass for a higher rate. */
  private static final long INTERVAL_MILLIS = 3000;

  /** The 2M PHY carries at most about eight times the nominal rate. */
  private static final int MAX_MULTIPLE = 8;

  private final LinkProperties nominal;
  private LinkProperties measured;
  private long intervalStartMillis = Long.MIN_VALUE / 2;
  private long intervalBytes;

  public RateMeter(LinkProperties nominal) {
    this.nominal = nominal;
    measured = nominal;
  }

  /**
   * Returns the link with the highest whole multiple of its nominal rate that it has sustained. A
   * lower rate cannot be told from a link that has nothing to send.
   */
  public LinkProperties getMeasuredLink() {
    return measured;
  }

  /** Counts a frame of either direction. */
  public void recordFrame(int length, long nowMillis) {
    if (nominal.kind() != LinkKind.BLE) {
      return;
    }
    long elapsedMillis = nowMillis - intervalStartMillis;
    if (elapsedMillis >= INTERVAL_MILLIS) {
      long multiple = intervalBytes * 1000 / elapsedMillis / nominal.bytesPerSecond();
      int bytesPerSecond = (int) Math.min(MAX_MULTIPLE, multiple) * nominal.bytesPerSecond();
      if (bytesPerSecond > measured.bytesPerSecond()) {
        measured =
            new LinkProperties(
                nominal.kind(), nominal.mtuBytes(), bytesPerSecond, nominal.dutyCycle());
      }
      intervalStartMillis = nowMillis;
      intervalBytes = 0;
    }
    intervalBytes += length;
  }
}
