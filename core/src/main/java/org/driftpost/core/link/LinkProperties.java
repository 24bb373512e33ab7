package org.driftpost.core.link;

/**
 * What the host knows about a link.
 *
 * @param mtuBytes the largest frame
 * @param bytesPerSecond the nominal rate
 * @param dutyCycle the share of the time (above 0, at most 1) for which the link may transmit
 */
public record LinkProperties(LinkKind kind, int mtuBytes, int bytesPerSecond, double dutyCycle) {
  /** From this rate a relay streams its cache, and no phone needs to request anything. */
  private static final int FAST_BYTES_PER_SECOND = 20_000;

  /** About the share of the time for which a phone would transmit without a duty cycle. */
  private static final double NEEDED_DUTY_CYCLE = 0.02;

  public LinkProperties(LinkKind kind, int mtuBytes, int bytesPerSecond) {
    this(kind, mtuBytes, bytesPerSecond, 1);
  }

  /** Returns the rate for airtime budgets, which a small duty cycle lowers. */
  public double getBudgetedBytesPerSecond() {
    return bytesPerSecond * Math.min(1, dutyCycle / NEEDED_DUTY_CYCLE);
  }

  public boolean isFast() {
    return bytesPerSecond >= FAST_BYTES_PER_SECOND;
  }
}
