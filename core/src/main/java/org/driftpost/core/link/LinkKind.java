package org.driftpost.core.link;

/** The medium of a link, which decides the owner's limit to which its airtime is charged. */
public enum LinkKind {
  /** A packet radio, such as LoRa. */
  RADIO,
  BLE,
  WIFI
}
