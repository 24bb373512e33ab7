package org.driftpost.core.link;

/** The medium of a link, which decides the owner's limit to which its airtime is charged. */
public enum LinkKind {
  /** A packet radio, such as LoRa. */
  RADIO,
  BLE,
  WIFI,
  /** The peer is a gateway that the host has authenticated, and so is in another zone by design. */
  GATEWAY
}
