package org.driftpost.core.channel.device;

/** What the contacts and groups need of a device's keys. */
public enum KeyPolicy {
  /** Without keys and without an accepted invitation, it is connected by a pair handshake. */
  CONNECT,
  /** Its keys stay, but nothing is sent to it or opened. */
  PAUSE,
  ERASE
}
