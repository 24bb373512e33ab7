package org.driftpost.daemon;

/** The version that {@code --version} prints and a relay's health report states. */
public final class Version {
  public static final String NUMBER = "0.6.0";

  private Version() {}
}
