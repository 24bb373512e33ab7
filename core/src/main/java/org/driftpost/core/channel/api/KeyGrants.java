package org.driftpost.core.channel.api;

import java.util.List;

/**
 * An office's part in the revocation of a village: it lists its workers' phones for the operator,
 * and forwards what she has sealed for each. Both are refused unless the office is active.
 */
public interface KeyGrants {
  /** Where a phone stands in a revocation. */
  enum GrantState {
    /** It has not yet said with which code it is enrolled, or needs none. */
    UNKNOWN,
    /** The office's network file does not revoke its code, and no grant is open. */
    CURRENT,
    /** Its code is revoked, and the office has no grant for it. */
    NEEDS_GRANT,
    /** It has not confirmed the new code. */
    FORWARDED
  }

  /** {@code holderNumber} is that of the phone's code, as it last stated; or -1. */
  record StaffDevice(StaffEntry entry, byte[] deviceKey, int holderNumber, GrantState state) {}

  record SealedGrant(byte[] deviceKey, byte[] sealed) {}

  /** Returns the phones of the present staff, without those that are replaced or held. */
  List<StaffDevice> listDevices();

  /**
   * Stores each grant that fits a listed phone and its present code, and repeats it until that
   * phone has it. Returns how many fit. One without the operator's signature refuses the whole
   * call.
   */
  int forwardGrants(List<SealedGrant> grants);
}
