package org.driftpost.replay.fault;

import org.jspecify.annotations.Nullable;

/** A broken promise. It ends the run. */
final class Violation extends Error {
  private static final long serialVersionUID = 1;

  /** {@code check} is a name from the tables of docs/fault-tests.md. */
  @SuppressWarnings("AnnotateFormatMethod") // Callers pass their own format parameters on.
  Violation(String check, String format, @Nullable Object... arguments) {
    super(check + ": " + format.formatted(arguments));
  }

  static void failIf(boolean broken, String check, String format, @Nullable Object... arguments) {
    if (broken) {
      throw new Violation(check, format, arguments);
    }
  }
}
