package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.LogSummary;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * A group's keys, and what this node has decided about it. Its name is in the contact record with
 * the same ID, and its members follow from its log. {@link GroupStore#save} follows each change.
 */
final class GroupRecord {
  /** The {@link #acceptedLeaveCount} of a group that is not accepted, or is removed. */
  static final int NOT_ACCEPTED = -1;

  private static final int VERSION = 1;
  private static final int LIST = 1;
  private static final int LEAVING = 2;
  private static final int DENIED = 4;
  private static final int HAS_SUMMARY = 8;
  private static final int UNTRUSTED = 16;
  private static final int MANAGED = 32;
  private static final int CLOSED = 64;
  private static final int LEAVING_FIRST_BIND = 128;

  /** The ID of its conversation. */
  final long id;

  final LogId logId;
  final boolean isList;

  /** Whether an office derives it from its staff sheet. The office is no member of such a team. */
  boolean isManaged;

  /**
   * At that office, the name in the sheet; empty if no row can name it, as after a member has
   * returned it. At a worker, the name in the header with {@link #nameVersion}.
   */
  String sheetName = "";

  /** At that office, the name before a rename, while rows still have it; otherwise empty. */
  String formerSheetName = "";

  /** Orders the names that an office has given to any of its groups; 0 if it is unknown. */
  long nameVersion;

  /** Whether it is an office's full team, which has a next part and takes no new message. */
  boolean isClosed;

  /** Numbers the groups with one {@link #sheetName}, from 1. */
  int partNumber;

  /** From which the creator derives its private key. */
  int tag;

  /** Empty until the creator states it. */
  byte[] signatureKey = new byte[0];

  /** Empty unless this node owns an imported group whose facts stay provisional. */
  byte[] importedPrivateKey = new byte[0];

  /** Empty for a list. */
  byte[] creatorKey = new byte[0];

  /** What another member calls the creator, for a node that has no contact for it. */
  String creatorName = "";

  /** The device whose header has added the group, or 0. */
  long sourceDeviceId;

  /** How many Leave facts this node had when its owner accepted the group. */
  int acceptedLeaveCount = NOT_ACCEPTED;

  /** Whether the owner has left, and a Bind that this covers may still be unknown. */
  boolean isLeaving;

  /** Whether a restored backup has a leave, but not this node's first Bind, which that covers. */
  boolean isLeavingFirstBind;

  /** From the latest header; null at the creator, and until its first one. */
  @Nullable LogSummary summary;

  /** Whether that header, from the creator, says that this node is no member. */
  boolean isDenied;

  /** When this node began to ask for the facts that a restore has lost; 0 once it has them. */
  long catchUpSeconds;

  /** When this node last learned of a Leave, or accepted the group. */
  long leaveSeconds;

  /** When this node last asked a member other than the creator to complete the log. */
  long pullSeconds;

  /** Since when a member has awaited the facts that replace its provisional ones, or 0. */
  long provisionalSeconds;

  /**
   * The owner has removed a provisional member whose key is unknown, so each Bind up to this
   * position whose device has no contact may be that member's. 0 if there is no such member.
   */
  long unknownBlockPosition;

  /**
   * Null while the creator is trusted. Otherwise the devices that were active before that, or that
   * the owner has accepted since.
   */
  @Nullable Set<Long> trustedDeviceIds;

  /** Not stored: {@link TeamFreezes} computes it. */
  TeamFreeze.Effect freezeEffect = TeamFreeze.Effect.NONE;

  /** The index of each imported subject in {@link GroupHead#importedMembers}. */
  final Map<Long, Integer> importedIndexes = new LinkedHashMap<>(0);

  GroupRecord(long id, LogId logId, boolean isList) {
    this.id = id;
    this.logId = logId;
    this.isList = isList;
  }

  /** Returns the first {@link #nameVersion} of a second. Time orders them across a restore. */
  static long toNameVersion(long seconds) {
    return seconds << Short.SIZE;
  }

  long getNameSeconds() {
    return nameVersion >>> Short.SIZE;
  }

  /** Returns the 32 bits by which a message's copy names the group. */
  int getShortId() {
    return (int) logId.id();
  }

  void addImportedSubject(long subject) {
    importedIndexes.putIfAbsent(subject, importedIndexes.size());
  }

  boolean isCatchingUp() {
    return catchUpSeconds != 0;
  }

  void encode(ByteBuffer output) {
    int flags =
        (isList ? LIST : 0)
            | (isLeaving ? LEAVING : 0)
            | (isLeavingFirstBind ? LEAVING_FIRST_BIND : 0)
            | (isDenied ? DENIED : 0)
            | (isManaged ? MANAGED : 0)
            | (isClosed ? CLOSED : 0)
            | (summary != null ? HAS_SUMMARY : 0)
            | (trustedDeviceIds != null ? UNTRUSTED : 0);
    output.put((byte) VERSION).put((byte) flags).putLong(id);
    output.putLong(logId.issuerId()).putLong(logId.id()).putInt(tag).putLong(sourceDeviceId);
    Fields.putVariable(output, signatureKey);
    Fields.putVariable(output, importedPrivateKey);
    Fields.putVariable(output, creatorKey);
    Fields.putString(output, creatorName);
    output.putInt(acceptedLeaveCount).putInt((int) catchUpSeconds).putInt((int) leaveSeconds);
    output.putInt((int) pullSeconds).putInt((int) provisionalSeconds);
    Fields.putVarints(output, unknownBlockPosition);
    Ids.encode(output, importedIndexes.keySet());
    if (summary != null) {
      summary.encode(output);
    }
    if (trustedDeviceIds != null) {
      Ids.encode(output, trustedDeviceIds);
    }
    if (isManaged) {
      Fields.putString(output, sheetName);
      Fields.putVarints(output, partNumber, nameVersion);
      Fields.putString(output, formerSheetName);
    }
  }

  static GroupRecord decode(ByteBuffer input) {
    Fields.getVersion(input, VERSION);
    int flags = input.get();
    GroupRecord group =
        new GroupRecord(
            input.getLong(), new LogId(input.getLong(), input.getLong()), (flags & LIST) != 0);
    group.isLeaving = (flags & LEAVING) != 0;
    group.isLeavingFirstBind = (flags & LEAVING_FIRST_BIND) != 0;
    group.isDenied = (flags & DENIED) != 0;
    group.tag = input.getInt();
    group.sourceDeviceId = input.getLong();
    group.signatureKey = Fields.getVariable(input);
    group.importedPrivateKey = Fields.getVariable(input);
    group.creatorKey = Fields.getVariable(input);
    group.creatorName = Fields.getString(input);
    group.acceptedLeaveCount = input.getInt();
    group.catchUpSeconds = Fields.getSeconds(input);
    group.leaveSeconds = Fields.getSeconds(input);
    group.pullSeconds = Fields.getSeconds(input);
    group.provisionalSeconds = Fields.getSeconds(input);
    group.unknownBlockPosition = Fields.getLongVarint(input);
    Ids.decode(input).forEach(group::addImportedSubject);
    group.summary = (flags & HAS_SUMMARY) != 0 ? LogSummary.decode(input) : null;
    group.trustedDeviceIds =
        (flags & UNTRUSTED) != 0 ? new LinkedHashSet<>(Ids.decode(input)) : null;
    group.isClosed = (flags & CLOSED) != 0;
    group.isManaged = (flags & MANAGED) != 0;
    if (group.isManaged) {
      group.sheetName = Fields.getString(input);
      group.partNumber = Fields.getVarint(input);
    }
    if (group.isManaged && input.hasRemaining()) {
      group.nameVersion = Fields.getLongVarint(input);
      group.formerSheetName = Fields.getString(input);
    }
    return group;
  }
}
