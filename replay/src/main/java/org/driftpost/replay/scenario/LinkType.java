package org.driftpost.replay.scenario;

/** The kinds of link in a scenario. */
public enum LinkType {
  RADIO,
  WIFI
}
