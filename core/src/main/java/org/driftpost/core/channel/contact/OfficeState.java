package org.driftpost.core.channel.contact;

import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;

/** Whether this node may issue an office's facts and key grants. */
public final class OfficeState {
  private static final int VERSION = 1;

  private final ChannelStore store;
  private final Identity identity;
  private final DeviceRules rules;
  private int recordId = -1;

  /** The incarnation in which the staff last matched a sheet. */
  private long syncedIncarnation;

  OfficeState(ChannelStore store, Identity identity, DeviceRules rules) {
    this.store = store;
    this.identity = identity;
    this.rules = rules;
    store.forEach(
        RecordType.OFFICE,
        (input, id) -> {
          Fields.getVersion(input, VERSION);
          syncedIncarnation = input.getLong();
          recordId = id;
        });
  }

  Office.State getState() {
    if (!rules.offices().isAuthorized(rules.ownId())) {
      return rules.offices().isRevoked(rules.ownId())
          ? Office.State.REVOKED
          : Office.State.UNLISTED;
    }
    return syncedIncarnation == identity.getIncarnation() && !identity.isRestorePending()
        ? Office.State.ACTIVE
        : Office.State.AWAITING_SYNC;
  }

  public boolean isActive() {
    return getState() == Office.State.ACTIVE;
  }

  /** Returns whether this node has created the group as an office, and must not act for it. */
  boolean isPaused(Roster roster) {
    return roster.isOwnStaffGroup() && !isActive();
  }

  void markSynced() {
    store.requireSpace(0);
    syncedIncarnation = identity.getIncarnation();
    byte[] body = Fields.encode(output -> output.put((byte) VERSION).putLong(syncedIncarnation));
    recordId = store.put(recordId, RecordType.OFFICE, body, 0);
  }
}
