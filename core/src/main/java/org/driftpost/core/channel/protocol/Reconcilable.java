package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.device.Device;
import org.jspecify.annotations.Nullable;

/**
 * A package above the protocol, as the reconciler drives it. Every method only stages, and may call
 * {@code ChannelStore.commitIfStagingIsFull}. One that is refused for lack of space is called again
 * later. Run twice, a method must change nothing the second time.
 */
public interface Reconcilable {
  /** Marks all its contacts and groups, at a start and after a restore or a clock correction. */
  default void markAll() {}

  default void reconcileContact(long contactId) {}

  default void reconcileGroup(long groupId) {}

  /** Follows {@code Changes.markDeviceStatus}: marks whatever depends on the device. */
  default void handleDeviceStatus(Device device) {}

  /** Called for each marked device while the node may deliver, before its items are collected. */
  default void reconcileDevice(long deviceId) {}

  /** Returns a notice to seal once, before the device's keys are erased; or null. */
  default byte @Nullable [] findLastNotice(long deviceId) {
    return null;
  }

  /** Called when a restore is detected, possibly on a full disk and without a trusted clock. */
  default void handleRestoreRequest() {}

  /** Called once {@code Identity} has the new incarnation, and again if a crash interrupts that. */
  default void handleRestore() {}

  /** Called before each command, packet and encounter, so it must be cheap if nothing is due. */
  default void runDueTasks() {}

  /** Seals envelopes of its own, after a command and before a round. Cheap if none is due. */
  default void sealDue() {}

  /** Replaces {@link #sealDue} while the node may not send, but still offers its envelopes. */
  default void withdrawObsolete() {}

  /** Called at a start, and when the confirmed time enters another day. */
  default void runDailyTasks() {}
}
