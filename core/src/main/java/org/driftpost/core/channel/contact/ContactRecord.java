package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.fact.Binding;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * The owner's label for a person or a group, and the owner's decisions about it. {@link
 * ContactStore#save} follows each change.
 */
final class ContactRecord {
  /** The ordinal is stored. */
  enum Status {
    /** Only facts name it, and it has no question for the owner. Its name is not reserved. */
    UNLISTED,
    /** Only facts name it, and the owner can accept it. */
    INTRODUCED,
    ACCEPTED,
    /** It labels a history, and may block a device. */
    REMOVED
  }

  /** The {@link #unblockSerial} while the block lasts. */
  static final int STILL_BLOCKED = Integer.MAX_VALUE;

  private static final int VERSION = 1;

  /** In the byte of the status. */
  private static final int HAS_EARLIER_BLOCKS = 0x40;

  private static final int HAS_MISBOUND_DEVICES = 0x20;

  private static final int MAX_EARLIER_BLOCK_COUNT = 16;

  /** Random and nonzero. Messages and drafts refer to it. */
  final long id;

  Status status;
  String name;

  /** The names from before a reconnection or a merge, which commands still accept. */
  final List<String> formerNames = new ArrayList<>(0);

  /** The IDs of the contacts that were merged into this one. */
  final List<Long> aliasIds = new ArrayList<>(0);

  /** What this node's facts call the person. New facts use the first. */
  final List<Long> subjects = new ArrayList<>(1);

  /** 0 while it has none. */
  long deviceId;

  /** The devices that the owner has replaced, the latest first. */
  final List<Long> formerDeviceIds = new ArrayList<>(0);

  /**
   * The devices that it had because another worker used its card. They never were this person's,
   * and so are no former devices.
   */
  final List<Long> misboundDeviceIds = new ArrayList<>(0);

  /**
   * The device that has used its outdated invitation, or 0. The owner, or a lost disk, may have
   * replaced or blocked that device since the invitation, so the owner decides.
   */
  long claimantId;

  /** The handshake by which its device has used the latest invitation; 0 once a fact states it. */
  long usedHandshakeId;

  /** The Bind from which it has its device; null after an invitation. */
  @Nullable Fact origin;

  /** The contact that vouched for its device or offered the group, or 0. */
  long introducerId;

  final List<Long> dismissedFactIds = new ArrayList<>(0);

  /** Its pending invitations by ID, each with the name that the contact takes if it succeeds. */
  final Map<Long, String> namesByInvitationId = new LinkedHashMap<>(0);

  /** Of the request that created its invitation; 0 for none. */
  long idempotencyKeyHash;

  /** The node's count of decisions at the contact's latest invitation or replacement. */
  int invitationSerial;

  /** That count after the latest block and unblock; 0 if it was never blocked. */
  int blockSerial;

  int unblockSerial;

  /** The two serials of each earlier block, the oldest first. */
  private int[] earlierBlockSerials = new int[0];

  /** This node's incarnation at the latest block. */
  long blockIncarnation;

  /** The device whose card the owner has accepted for this contact, or 0. */
  long officeDeviceId;

  /** The {@link CardSuffix#workerTag} of that card. */
  int workerTag;

  /** The office has not answered that card. It is stored as an even tag, since all tags are odd. */
  boolean isCardPending;

  /** At an office, the worker's row. It stays after a departure. */
  @Nullable StaffEntry staffEntry;

  /** The office's incarnation when it last voided the worker's phone or card. */
  long replacementIncarnation;

  ContactRecord(long id, Status status, String name) {
    this.id = id;
    this.status = status;
    this.name = name;
    subjects.add(id);
  }

  boolean isAccepted() {
    return status == Status.ACCEPTED;
  }

  boolean isPending() {
    return status == Status.UNLISTED || status == Status.INTRODUCED;
  }

  boolean isListed() {
    return status == Status.INTRODUCED || status == Status.ACCEPTED;
  }

  boolean isBlocked() {
    return unblockSerial == STILL_BLOCKED;
  }

  /** Beyond the limit, the two oldest blocks count as one, which withholds more, never less. */
  void startBlock(int serial) {
    if (blockSerial != 0) {
      int[] serials = Arrays.copyOf(earlierBlockSerials, earlierBlockSerials.length + 2);
      serials[serials.length - 2] = blockSerial;
      serials[serials.length - 1] = Math.min(unblockSerial, serial);
      if (serials.length > 2 * MAX_EARLIER_BLOCK_COUNT) {
        serials[2] = serials[0];
        serials = Arrays.copyOfRange(serials, 2, serials.length);
      }
      earlierBlockSerials = serials;
    }
    blockSerial = serial;
    unblockSerial = STILL_BLOCKED;
  }

  /** Returns whether it was blocked when the node's count of decisions was {@code serial}. */
  boolean wasBlockedAt(int serial) {
    for (int index = 0; index < earlierBlockSerials.length; index += 2) {
      if (earlierBlockSerials[index] <= serial && serial < earlierBlockSerials[index + 1]) {
        return true;
      }
    }
    return blockSerial <= serial && serial < unblockSerial;
  }

  /** Returns the node's count of decisions after the latest about this contact. */
  int getLatestSerial() {
    return Math.max(invitationSerial, isBlocked() ? blockSerial : unblockSerial);
  }

  boolean hasAcceptedCard() {
    return isAccepted() && deviceId != 0 && officeDeviceId == deviceId;
  }

  boolean hasDevices() {
    return deviceId != 0 || !formerDeviceIds.isEmpty();
  }

  /** Returns the row of a worker who has not departed, or null. */
  @Nullable StaffEntry findPresentEntry() {
    return isAccepted() ? staffEntry : null;
  }

  long getSubject() {
    return subjects.get(0);
  }

  /** Lets new facts and cards use {@code subject}, if it is one of {@link #subjects}. */
  void preferSubject(long subject) {
    if (subjects.remove((Long) subject)) {
      subjects.add(0, subject);
    }
  }

  Binding getBinding() {
    return new Binding(deviceId, formerDeviceIds, dismissedFactIds, origin);
  }

  void dismiss(Collection<Fact> facts) {
    facts.stream()
        .map(Fact::getId)
        .filter(id -> !dismissedFactIds.contains(id))
        .forEach(dismissedFactIds::add);
  }

  /** Returns its present and former devices. */
  List<Long> listDeviceIds() {
    List<Long> deviceIds = new ArrayList<>(formerDeviceIds);
    if (deviceId != 0) {
      deviceIds.add(0, deviceId);
    }
    return deviceIds;
  }

  void encode(ByteBuffer output) {
    boolean hasEarlierBlocks = earlierBlockSerials.length > 0;
    output.put((byte) VERSION).putLong(id);
    int flags =
        (hasEarlierBlocks ? HAS_EARLIER_BLOCKS : 0)
            | (misboundDeviceIds.isEmpty() ? 0 : HAS_MISBOUND_DEVICES);
    output.put((byte) (status.ordinal() | flags));
    if (hasEarlierBlocks) {
      Fields.putIntList(output, earlierBlockSerials);
    }
    Fields.putString(output, name);
    if (!misboundDeviceIds.isEmpty()) {
      Ids.encode(output, misboundDeviceIds);
    }
    output.putLong(deviceId).putLong(introducerId);
    Fields.putVarints(output, claimantId, usedHandshakeId, invitationSerial);
    Fields.putVarints(output, blockSerial, unblockSerial, blockIncarnation, formerNames.size());
    formerNames.forEach(formerName -> Fields.putString(output, formerName));
    List.of(aliasIds, subjects, formerDeviceIds, dismissedFactIds, namesByInvitationId.keySet())
        .forEach(ids -> Ids.encode(output, ids));
    namesByInvitationId.values().forEach(nextName -> Fields.putString(output, nextName));
    List<String> row = staffEntry == null ? List.of() : staffEntry.toFields();
    Fields.putVarints(output, idempotencyKeyHash, officeDeviceId, row.size());
    row.forEach(field -> Fields.putString(output, field));
    if (officeDeviceId != 0 || staffEntry != null) {
      Fields.putVarints(
          output.putInt(isCardPending ? workerTag & ~1 : workerTag | 1), replacementIncarnation);
    }
    if (origin != null) {
      origin.encodeStored(output);
    }
  }

  static ContactRecord decode(ByteBuffer input) {
    Fields.getVersion(input, VERSION);
    long id = input.getLong();
    int flags = input.get();
    int[] earlierBlocks = (flags & HAS_EARLIER_BLOCKS) == 0 ? new int[0] : Fields.getIntList(input);
    ContactRecord contact =
        new ContactRecord(
            id,
            Status.values()[flags & ~(HAS_EARLIER_BLOCKS | HAS_MISBOUND_DEVICES)],
            Fields.getString(input));
    contact.earlierBlockSerials = earlierBlocks;
    if ((flags & HAS_MISBOUND_DEVICES) != 0) {
      contact.misboundDeviceIds.addAll(Ids.decode(input));
    }
    contact.deviceId = input.getLong();
    contact.introducerId = input.getLong();
    contact.claimantId = Fields.getLongVarint(input);
    contact.usedHandshakeId = Fields.getLongVarint(input);
    contact.invitationSerial = Fields.getVarint(input);
    contact.blockSerial = Fields.getVarint(input);
    contact.unblockSerial = Fields.getVarint(input);
    contact.blockIncarnation = Fields.getLongVarint(input);
    for (int count = Fields.getVarint(input); count > 0; count--) {
      contact.formerNames.add(Fields.getString(input));
    }
    contact.subjects.clear();
    List.of(contact.aliasIds, contact.subjects, contact.formerDeviceIds, contact.dismissedFactIds)
        .forEach(ids -> ids.addAll(Ids.decode(input)));
    for (long invitationId : Ids.decode(input)) {
      contact.namesByInvitationId.put(invitationId, Fields.getString(input));
    }
    contact.idempotencyKeyHash = Fields.getLongVarint(input);
    contact.officeDeviceId = Fields.getLongVarint(input);
    List<String> row = new ArrayList<>(0);
    for (int count = Fields.getVarint(input); count > 0; count--) {
      row.add(Fields.getString(input));
    }
    contact.staffEntry = row.isEmpty() ? null : StaffEntry.fromFields(row);
    if (contact.officeDeviceId != 0 || contact.staffEntry != null) {
      int storedTag = input.getInt();
      contact.workerTag = storedTag | 1;
      contact.isCardPending = contact.officeDeviceId != 0 && (storedTag & 1) == 0;
      contact.replacementIncarnation = Fields.getLongVarint(input);
    }
    contact.origin = input.hasRemaining() ? Fact.decodeStored(input) : null;
    return contact;
  }
}
