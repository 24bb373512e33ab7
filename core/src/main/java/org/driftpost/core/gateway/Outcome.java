package org.driftpost.core.gateway;

/** What a gateway has done with a copy. The ordinal is part of the packet format. */
enum Outcome {
  /** The copy is on disk. */
  STORED,
  /** The envelope has been delivered. Its vaccine takes the place of the address. */
  VACCINATED,
  /** The gateway has no space for this sender's copies now. */
  FULL,
  /** The expiry or the zone is implausible by the gateway's clock and network file. */
  REJECTED
}
