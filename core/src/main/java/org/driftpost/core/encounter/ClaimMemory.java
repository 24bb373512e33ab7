package org.driftpost.core.encounter;

import org.jspecify.annotations.Nullable;

/**
 * Keeps the first routing claim of each side for later rounds. Otherwise a peer could average out
 * this phone's random claims, or claim each zone in turn to be shown all that the phone carries.
 */
final class ClaimMemory {
  private byte @Nullable [] ownClaim;
  private byte @Nullable [] peerClaim;

  byte[] resolveOwnClaim(byte[] freshClaim) {
    if (ownClaim == null) {
      ownClaim = freshClaim;
    }
    return ownClaim;
  }

  byte[] resolvePeerClaim(byte[] receivedClaim) {
    if (peerClaim == null) {
      peerClaim = receivedClaim;
    }
    return peerClaim;
  }

  void clear() {
    ownClaim = null;
    peerClaim = null;
  }
}
