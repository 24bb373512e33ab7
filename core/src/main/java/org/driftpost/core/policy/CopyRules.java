package org.driftpost.core.policy;

import java.util.function.IntToDoubleFunction;

/**
 * The constants of a design for the copies that a node creates and keeps.
 *
 * @param caching whether the node keeps cache copies and vaccines
 * @param control applies to an envelope whose loss costs little
 * @param countCap the most copies that the node keeps of one envelope
 * @param meanVaccineDelaySeconds how long the node keeps its own vaccine from every link
 */
public record CopyRules(
    boolean caching, NewCopy message, NewCopy control, int countCap, int meanVaccineDelaySeconds) {
  /** A new envelope. An {@code adjusted} count is changed secretly, so that it marks no author. */
  public record NewCopy(int count, boolean adjusted, IntToDoubleFunction weightsByZone) {
    public float getWeight(int destination) {
      return (float) weightsByZone.applyAsDouble(destination);
    }
  }
}
