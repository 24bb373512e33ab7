package org.driftpost.core.keys;

/**
 * Which keys a node holds, for its owner.
 *
 * @param zone the zone of the enrollment code's home position, or -1
 * @param keyGeneration the generation that the network uses now
 */
public record EnrollmentStatus(State state, boolean courier, int zone, int keyGeneration) {
  public enum State {
    /** Every secret derives from the network key, so relays can learn who writes to whom. */
    NOT_REQUIRED,

    /** The node has no enrollment code. A phone then carries nothing. */
    MISSING,

    /** The phone has a one-time code, and has not yet had an encounter with its issuer. */
    PENDING,

    ENROLLED,

    /** The operator gave this node's code no keys of the newest generation: it needs a new code. */
    REVOKED
  }
}
