package org.driftpost.core.keys;

import org.jspecify.annotations.Nullable;

/**
 * Which keys a node holds, for its owner.
 *
 * @param zone the zone of the enrollment code's home position; -1 without a code, and on a relay
 * @param keyGeneration the generation that the network uses now
 * @param village the name of the home position's village, if the network file has it
 */
public record EnrollmentStatus(
    State state, boolean courier, int zone, int keyGeneration, @Nullable String village) {
  /** Returns whether the node can create one-time codes. */
  public boolean canEnrollOthers() {
    return state == State.ENROLLED && !courier && zone >= 0;
  }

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
