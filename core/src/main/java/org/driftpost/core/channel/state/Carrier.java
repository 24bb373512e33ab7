package org.driftpost.core.channel.state;

/** What the channels need from the rest of the node. Calls stage changes and do not commit. */
public interface Carrier {
  /** How an envelope of this node is routed. */
  enum Priority {
    /** Its loss costs little. */
    CONTROL,
    ORDINARY,
    /** As an ordinary one, and flooded as well. */
    URGENT
  }

  /** Evicts other nodes' envelopes until {@code recordBytes} fit; returns false if they cannot. */
  boolean reserveSpace(int recordBytes);

  /** Starts to carry an envelope of this node. */
  void addOwnEnvelope(byte[] envelope, Priority priority);

  /**
   * Returns whether a node that has just loaded still holds an envelope of its own, and if so
   * applies {@code priority} again, which was not part of the commit.
   */
  boolean reloadOwnEnvelope(long address, Priority priority);

  /** Returns whether this node holds an envelope of its own that no peer has taken. */
  default boolean holdsUnsentEnvelope(long address) {
    return false;
  }

  /** Returns the store space that this node's own envelopes take. */
  default long computeOwnEnvelopeBytes() {
    return 0;
  }

  /**
   * Withdraws this node's envelopes that expire after {@code seconds}. Returns whether there was
   * any.
   */
  default boolean removeOwnEnvelopesAfter(long seconds) {
    return false;
  }

  /** Withdraws an envelope of this node. Does nothing if the node no longer holds it. */
  void removeOwnEnvelope(long address);

  /**
   * Starts to spread the proof that an envelope to or from this node is no longer needed. It must
   * not leave before the next commit. Its envelope expires by {@code expirySeconds}.
   */
  void addOwnVaccine(byte[] vaccine, long expirySeconds);

  /** Returns whether the node lacks the position fix without which peers take no envelope. */
  default boolean needsPosition() {
    return false;
  }

  /** Returns whether this node is a relay, whose only contact is its operator. */
  default boolean isRelay() {
    return false;
  }

  /** Returns false for a node that only sends, and so never gets an answer. */
  default boolean receivesEnvelopes() {
    return true;
  }

  /** Returns the zone that relays address if this node is enrolled in it, and otherwise -1. */
  default int getOwnOfficeZone() {
    return -1;
  }

  /** Returns the zone of a moved office if this node is a blind relay, and otherwise -1. */
  default int getReportZone() {
    return -1;
  }

  /** Returns the most heap that the node may use. */
  default long getHeapBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns the holder number of the phone's village code, also of a revoked one; or -1. */
  default int getVillageHolder() {
    return -1;
  }

  /**
   * Stages the enrollment in a sealed {@code KeyGrant}, and ignores one that does not open. Returns
   * false if the node cannot decide or store that now.
   */
  default boolean applyKeyGrant(byte[] sealed, byte[] staticPrivateKey) {
    return true;
  }

  /** Returns the home zone, or -1 while it is unknown. */
  int getHomeZone();

  /** Returns the zone of a stated trip, or -1. */
  int getTripZone();
}
