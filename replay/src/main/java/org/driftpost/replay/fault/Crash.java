package org.driftpost.replay.fault;

/** Unwinds a node whose process ends inside a disk operation. No product code catches it. */
final class Crash extends Error {
  private static final long serialVersionUID = 1;

  Crash() {
    super("simulated crash", null, false, false);
  }
}
