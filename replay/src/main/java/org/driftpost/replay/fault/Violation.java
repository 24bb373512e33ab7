package org.driftpost.replay.fault;

/** A broken promise. It ends the run. */
final class Violation extends Error {
  private static final long serialVersionUID = 1;

  /** {@code promise} is P1 to P6, "vaccine", "cache", "liveness" or "store". */
  Violation(String promise, String description) {
    super(promise + ": " + description);
  }
}
