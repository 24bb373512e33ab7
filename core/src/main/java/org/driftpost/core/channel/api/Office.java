package org.driftpost.core.channel.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The staff that a node manages; see docs/office.md. The node stores only the rows. Teams, lists
 * and introductions follow from them, and from which workers have used their cards. The contract is
 * that of {@link Messenger}, and a repeated call changes nothing.
 */
public interface Office extends KeyGrants {
  /** What the network file and the store allow. */
  enum State {
    ACTIVE,
    /** The node has restored a backup, and issues no fact before {@link #finishSync}. */
    AWAITING_SYNC,
    /** The network file does not name the node's key. Changes are refused. */
    UNLISTED,
    /** Changes are refused. */
    REVOKED
  }

  /** Each pair of a team has a channel, and each message goes to every member by itself. */
  int MAX_TEAM_MEMBERS = 64;

  int MAX_LIST_MEMBERS = 4000;

  State getState();

  /** Returns the name on the office's cards. */
  String getName();

  /** Returns the node's static key, by which a network file names an office. */
  byte[] getPublicKey();

  /** Returns the present staff, in no particular order. */
  List<StaffMember> listStaff();

  /** Returns the contact names of the parts of each list that has several, by the sheet's name. */
  Map<String, List<String>> listSplitLists();

  /** Returns the contact of the present worker with that ID, in any spelling; or null. */
  @Nullable Contact findWorker(String staffId);

  /** Returns the stored spelling of a present or a departed worker's ID, or null. */
  @Nullable String findStaffId(String staffId);

  /**
   * Adds or changes rows. A new or returning worker gets a card, and one who has left a group is
   * invited to it again. A crash or a full store keeps the first rows. A group that these rows move
   * to a new name, by {@link GroupRename#detect}, is renamed.
   */
  void putStaff(List<StaffEntry> entries);

  /**
   * Precedes the rows of a rename that takes several calls of {@link #putStaff}. The old name then
   * means the same group, until no row has it or the sync is finished. It skips an unknown old
   * name, and a new one that a row has.
   */
  void renameGroups(List<GroupRename> renames);

  /** Removes workers from every group, and retires their phones. It skips an unknown ID. */
  void removeStaff(List<String> staffIds);

  /**
   * States that the rows are those of the current sheet, which ends {@link State#AWAITING_SYNC}.
   * Refuses while a team has too many.
   */
  void finishSync();
}
