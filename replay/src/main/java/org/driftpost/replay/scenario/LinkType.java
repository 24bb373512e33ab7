package org.driftpost.replay.scenario;

import java.util.List;

/** The kinds of link in a scenario. */
public enum LinkType {
  RADIO,
  WIFI,
  /** Between a gateway and the hub. */
  INTERNET;

  /** The links that a scenario's files may name. */
  public static final List<LinkType> LOCAL_TYPES = List.of(RADIO, WIFI);
}
