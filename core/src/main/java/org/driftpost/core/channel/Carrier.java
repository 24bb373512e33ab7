package org.driftpost.core.channel;

/** What the channels need from the rest of the node. Calls stage changes and do not commit. */
public interface Carrier {
  /** Evicts strangers' envelopes until {@code recordBytes} fit; returns false if they cannot. */
  boolean reserveSpace(int recordBytes);

  /** Starts to carry an envelope of this node; {@code control} if its loss costs little. */
  void addOwnEnvelope(byte[] envelope, boolean control);

  /** Returns the home zone, or -1 while it is unknown. */
  int getHomeZone();

  /** Returns the zone of a stated trip, or -1. */
  int getTripZone();
}
