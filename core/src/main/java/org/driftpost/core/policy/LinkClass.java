package org.driftpost.core.policy;

/** What the peer of a link has proved. Each direction has its own class. */
public enum LinkClass {
  /** Nothing, or that it is in another zone. */
  RELAY,
  /** The worker key: it is not a relay. */
  WORKER,
  /** Also the key of this node's current zone. */
  RESIDENT
}
