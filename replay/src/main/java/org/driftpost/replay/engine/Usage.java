package org.driftpost.replay.engine;

import org.driftpost.replay.scenario.LinkType;

/** What the replay measures on a device, outside its node. Airtime is sending plus receiving. */
public enum Usage {
  INITIATED_ENCOUNTERS,
  REENROLLMENTS,
  RADIO_MICROS,
  WIFI_MICROS,
  INTERNET_MICROS,
  /** The frames that were sent, and those that arrived. */
  FRAME_BYTES,
  APPENDED_BYTES,
  FILE_SYNCS,
  /** One more than the second at which the device had the whole release of the app, or 0. */
  RELEASE_COMPLETION;

  public static Usage getAirtime(LinkType link) {
    return switch (link) {
      case RADIO -> RADIO_MICROS;
      case WIFI -> WIFI_MICROS;
      case INTERNET -> INTERNET_MICROS;
    };
  }
}
