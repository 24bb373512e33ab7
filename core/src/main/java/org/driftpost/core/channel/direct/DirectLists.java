package org.driftpost.core.channel.direct;

import java.util.List;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.OutboxEntry;

/**
 * The part of announcement lists in direct delivery. An owner cannot offer thousands of channels,
 * so each member offers the owner's, and the owner then offers that member's.
 */
public interface DirectLists {
  /** Returns the owners of the lists that this node is a member of. */
  List<Channel> listOwners();

  /**
   * Returns an unstored copy of each list message that {@code contact} lacks and has no copy of.
   */
  List<OutboxEntry> createCopies(Channel contact);

  /** Returns whether such a copy may still be sent, after whatever the round has changed. */
  boolean isDue(OutboxEntry copy);
}
