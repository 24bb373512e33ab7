package org.driftpost.core.channel.list;

import org.driftpost.core.channel.device.Device;

/**
 * A member's device that may have the key of a list. Its record precedes the key's notice, and the
 * record's state is the latest key version that it has acknowledged.
 *
 * @param sessionMark changes when the device restores a backup or reconnects. It then loses the
 *     key, which its original may still have
 * @param firstVersion the first of the unbroken run of keys that it has been given
 * @param firstEpoch the first epoch that it has of that key
 * @param startSequence the last message that it does not miss
 * @param membershipPosition the membership to which {@code startSequence} applies
 */
record KeyHolder(
    int recordId,
    long deviceId,
    int sessionMark,
    long firstVersion,
    int firstEpoch,
    int startSequence,
    long membershipPosition) {
  boolean isCurrent(Device device) {
    return sessionMark == device.computeSessionMark();
  }

  /** Returns whether it has been given the key of {@code epoch} in the chain {@code version}. */
  boolean canOpen(long version, int epoch) {
    return version > firstVersion || (version == firstVersion && epoch >= firstEpoch);
  }
}
