package org.driftpost.core.link;

/**
 * What the host knows about a link: its largest frame, its nominal rate, and the share of the time
 * (above 0, at most 1) for which it may transmit.
 */
public record LinkProperties(int mtuBytes, int bytesPerSecond, double dutyCycle) {
  public LinkProperties(int mtuBytes, int bytesPerSecond) {
    this(mtuBytes, bytesPerSecond, 1);
  }
}
