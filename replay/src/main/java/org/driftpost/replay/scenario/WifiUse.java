package org.driftpost.replay.scenario;

/** Which of a scenario's Wi-Fi encounters use Wi-Fi. The others use the radio. */
public enum WifiUse {
  ALL,
  WITH_RELAYS,
  NONE
}
