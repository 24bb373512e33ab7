package org.driftpost.core.policy;

/** Marks the constants that are still being measured. */
public final class Tuning {
  private Tuning() {}

  public static float get(String name, double value) {
    return (float) value;
  }
}
