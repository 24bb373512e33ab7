package org.driftpost.core.channel.protocol;

/** What a device has said about an item. */
public enum Answer {
  /** A receipt, or the vaccine of one of its envelopes. */
  ACKNOWLEDGED,
  REFUSED
}
