package org.driftpost.core.node;

import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;

/**
 * When a relay last found its store damaged. The first commit removes the traces of damage, and may
 * be that of a command that reports nothing to the operator. The record's state is the time, or 0
 * until the clock is plausible.
 */
public final class DamageRecord {
  private static final byte VERSION = 1;

  private DamageRecord() {}

  /** Must precede the first commit. */
  static void stageIfDamaged(RecordStore records, NodeClock clock) {
    if (records.getDamagedRegionCount() > 0) {
      int[] ids = records.listIds(RecordType.DAMAGE);
      int id =
          ids.length > 0 ? ids[0] : records.tryPut(-1, RecordType.DAMAGE, new byte[] {VERSION});
      if (id >= 0) {
        records.setState(id, getTrustedSeconds(clock));
      }
    }
  }

  /** Returns 0 if no damage is known, or its time is not. May stage that time. */
  public static long readSeconds(RecordStore records, NodeClock clock) {
    int[] ids = records.listIds(RecordType.DAMAGE);
    if (ids.length == 0) {
      // A full store has no space for the record.
      return records.getDamagedRegionCount() > 0 ? getTrustedSeconds(clock) : 0;
    }
    if (records.getState(ids[0]) == 0) {
      records.setState(ids[0], getTrustedSeconds(clock));
    }
    return records.getState(ids[0]);
  }

  private static long getTrustedSeconds(NodeClock clock) {
    return clock.isTrusted() ? clock.getWallSeconds() : 0;
  }
}
