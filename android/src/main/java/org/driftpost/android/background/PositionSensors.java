package org.driftpost.android.background;

import org.jspecify.annotations.Nullable;

/** The phone's motion sensor and satellite receiver. Both wake the event loop when they report. */
interface PositionSensors {
  record Fix(double latitude, double longitude) {}

  /** Arms the motion sensor for one event. Returns false if the phone has none. */
  boolean watchMotion();

  /** Returns whether the motion sensor has fired since the last call. */
  boolean pollMotion();

  /** Switches the receiver on. Returns false if it is unavailable. */
  boolean startReceiver();

  @Nullable Fix pollFix();

  void stopReceiver();

  void stopWatchingMotion();
}
