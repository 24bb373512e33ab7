package org.driftpost.replay.fault;

/** A broken promise. It ends the run. */
final class Violation extends Error {
  private static final long serialVersionUID = 1;

  /** {@code check} is a name from the tables of docs/fault-tests.md. */
  Violation(String check, String description) {
    super(check + ": " + description);
  }
}
