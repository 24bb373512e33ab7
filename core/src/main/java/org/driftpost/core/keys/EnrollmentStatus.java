package org.driftpost.core.keys;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which keys a node holds, for its owner.
 *
 * @param zone the zone of the enrollment code's home position; -1 without a code, and on a relay
 * @param keyGeneration the generation that the network uses now
 * @param village the name of the home position's village, if the network file has it
 * @param acceptedCode the state of the last one-time code that this phone has accepted
 * @param issuedCodes the states of this phone's recent one-time codes by ID, oldest first
 * @param softwareOutdated whether the network file names a later protocol version than this one
 */
public record EnrollmentStatus(
    State state,
    boolean courier,
    int zone,
    int keyGeneration,
    @Nullable String village,
    @Nullable CodeState acceptedCode,
    Map<Long, CodeState> issuedCodes,
    boolean softwareOutdated) {
  /** Returns whether the node can create one-time codes. */
  public boolean canEnrollOthers() {
    return state == State.ENROLLED && !courier && zone >= 0;
  }

  /** Returns the state of the last one-time code that this phone has created. */
  public @Nullable CodeState issuedCode() {
    return issuedCodes.values().stream().reduce((older, newer) -> newer).orElse(null);
  }

  /** The progress of a one-time code, on either phone. The ordinal is stored. */
  public enum CodeState {
    WAITING,

    /** On the issuer: a phone has claimed the code, and has not yet confirmed its enrollment. */
    CLAIMED,

    FINISHED,

    /** On the claimant: the issuer has given the enrollment to another phone. */
    USED,

    EXPIRED
  }

  public enum State {
    /** Every secret derives from the network key, so relays can learn who writes to whom. */
    NOT_REQUIRED,

    /** The node has no enrollment code. A phone then carries nothing; a relay needs none. */
    MISSING,

    /** The phone has a one-time code, and has not yet had an encounter with its issuer. */
    PENDING,

    ENROLLED,

    /** The operator gave this node's code no keys of the newest generation: it needs a new code. */
    REVOKED
  }
}
