package org.driftpost.core.channel.upgrade;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.driftpost.core.channel.device.SendStream;
import org.driftpost.core.channel.mailbox.GroupOrders;
import org.driftpost.core.channel.mailbox.MailboxState;
import org.driftpost.core.channel.mailbox.RecipientTable;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordBody;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;

/**
 * Converts the records of releases 0.1.0 to 0.4.0, before anything else reads the store. It can be
 * interrupted at any commit, and the next run continues:
 *
 * <ol>
 *   <li>It makes space, and drops the carried envelopes, which no node opens any more.
 *   <li>It adds the devices, contacts and facts. Until here the earlier release can still open the
 *       store, so a later run starts over.
 *   <li>One commit replaces the identity, and makes earlier releases refuse the store.
 *   <li>It replaces the messages one by one, so they need no space for a second copy.
 *   <li>It removes the other old records, by which it has interpreted the messages.
 * </ol>
 */
public final class Upgrade {
  /** In the order of their removal, in which no record precedes one that refers to it. */
  private static final List<RecordType> OLD_TYPES =
      List.of(
          RecordType.IDENTITY,
          RecordType.OUTBOX,
          RecordType.INBOX,
          RecordType.HELD_PACKET,
          RecordType.LOST_MESSAGES,
          RecordType.DEVICE_REPORT,
          RecordType.SENT_REPORTS,
          RecordType.GROUP,
          RecordType.CHANNEL);

  /** The carried envelopes, and what an interrupted second step has left. */
  private static final List<RecordType> DROPPED_TYPES =
      List.of(
          RecordType.ENVELOPE,
          RecordType.DEVICE,
          RecordType.INVITATION,
          RecordType.ACKNOWLEDGMENTS,
          RecordType.CONTACT,
          RecordType.GROUP_STATE,
          RecordType.FACT,
          RecordType.PEER_LOG,
          RecordType.GROUP_ORDER);

  /** More than the identity with its mirror, the mailbox's record and a channel's change take. */
  private static final int FIXED_BYTES = 8000;

  /** More than a conversation's recipient table takes, in all and for each member of a group. */
  private static final int TABLE_BYTES = 120;

  private static final int TABLE_MEMBER_BYTES = 60;

  private static final int MAX_STEPS_PER_COMMIT = 128;

  private final RecordStore records;
  private final ChannelStore target;
  private final OldStore old;
  private final OldIdentity identity;
  private final GroupConversion groups;
  private final InboxConversion inbox;
  private final OutboxConversion outbox;
  private int stepCount;

  private Upgrade(RecordStore records, RandomSource random) {
    this.records = records;
    target =
        new ChannelStore(
            records, (int bytes) -> records.getLiveBytes() + bytes <= records.getLiveLimitBytes());
    old = new OldStore(records, random);
    identity = old.getIdentity();
    groups = new GroupConversion(old, identity.privateKey());
    inbox = new InboxConversion(old);
    outbox = new OutboxConversion(old, groups);
  }

  /**
   * Opens the store, and upgrades it if an earlier release wrote it. Raises its capacity if the
   * upgrade needs that. Throws a {@link StorageException} if the disk is too full.
   *
   * @param cacheEraser deletes the files with further carried envelopes
   */
  public static RecordStore open(
      Supplier<RecordStore> opener, RandomSource random, Runnable cacheEraser) {
    RecordStore records = opener.get();
    try {
      while (records.hasAny(OLD_TYPES) && !new Upgrade(records, random).tryRun(cacheEraser)) {
        records = opener.get();
      }
    } catch (RefusedException noSpace) {
      throw new StorageException(
          "The disk is too full to upgrade the stored data, and nothing is lost. Free some space,"
              + " then start Driftpost again ("
              + noSpace.getMessage()
              + ")",
          noSpace);
    }
    return records;
  }

  /** Returns false if it has raised the capacity instead, so that the store must be reopened. */
  private boolean tryRun(Runnable cacheEraser) {
    boolean hasStarted = records.hasAny(List.of(RecordType.DEVICE_IDENTITY));
    if (records.isRollbackPossible()) {
      // The first commit ends the store's report of the damage.
      requestRestore(hasStarted);
    }
    if (!hasStarted) {
      if (!tryMakeSpace(cacheEraser)) {
        return false;
      }
      addContacts();
      replaceIdentity();
    }
    replaceMessages();
    removeAll(OLD_TYPES);
    records.eraseDeadRecords();
    return true;
  }

  private void requestRestore(boolean hasStarted) {
    RecordType type = hasStarted ? RecordType.DEVICE_IDENTITY : RecordType.IDENTITY;
    for (int id : records.listIds(type)) {
      records.setState(id, records.getState(id) | OldIdentity.RESTORE_PENDING);
    }
  }

  private boolean tryMakeSpace(Runnable cacheEraser) {
    long[] addedBytes = {computeMessageGrowthBytes() + FIXED_BYTES};
    forEachAddedRecord((type, body) -> addedBytes[0] += records.getChargedBytes(type, body.length));
    cacheEraser.run();
    if (!records.hasDiskSpace() || !records.hasDiskSpaceFor(addedBytes[0])) {
      throw new RefusedException("it needs at least " + addedBytes[0] + " bytes");
    }
    removeAll(DROPPED_TYPES);
    long missingBytes = records.getLiveBytes() + addedBytes[0] - records.getLiveLimitBytes();
    if (missingBytes > 0) {
      // Up to an eighth of a capacity is kept for compaction.
      records.raiseCapacity(records.getCapacityBytes() + missingBytes * 8 / 7 + FIXED_BYTES);
    }
    return missingBytes <= 0;
  }

  private void forEachAddedRecord(BiConsumer<RecordType, byte[]> writer) {
    new DeviceConversion(old, identity.privateKey(), inbox).forEachRecord(writer);
    new ContactConversion(old, groups, identity.privateKey()).forEachRecord(writer);
  }

  private void addContacts() {
    forEachAddedRecord((type, body) -> runStep(body.length, () -> target.put(-1, type, body, 0)));
    old.getGroups().forEach(group -> runStep(0, () -> addGroupOrder(group)));
    target.commitNow();
  }

  private long computeMessageGrowthBytes() {
    long bytes = (long) inbox.getEntryCount() * InboxConversion.MAX_GROWTH_BYTES;
    bytes +=
        IntStream.range(0, outbox.getMessageCount()).mapToLong(outbox::computeMaxGrowthBytes).sum();
    bytes +=
        TABLE_BYTES * old.getOutbox().stream().map(OldOutboxEntry::channelId).distinct().count();
    for (OldGroup group : old.getGroups()) {
      bytes += TABLE_BYTES + (long) group.members().size() * TABLE_MEMBER_BYTES;
    }
    return bytes;
  }

  /** A team's next message follows this node's latest one, and a list's starts a new stream. */
  private void addGroupOrder(OldGroup group) {
    long latestKey = Math.max(group.lastOrderKey(), outbox.getLatestKey(group.channelId()));
    SendStream stream = DeviceConversion.createOwnStream(identity.privateKey(), group.channelId());
    GroupOrders.putRecord(target, -1, group.channelId(), stream, latestKey);
  }

  private void replaceIdentity() {
    boolean isRestorePending =
        identity.isRestorePending()
            || Arrays.stream(records.listIds(RecordType.IDENTITY))
                .anyMatch(id -> (records.getState(id) & OldIdentity.RESTORE_PENDING) != 0);
    // A contact that has yet to learn of a restore learns it from another incarnation.
    boolean hasUnconfirmedRestore =
        old.getChannels().stream()
            .map(OldChannel::session)
            .anyMatch(each -> each.secrets().rootKey() != null && each.recovery().isUnconfirmed());
    records.removeAll(RecordType.IDENTITY);
    Identity.insertRecord(
        target,
        identity.privateKey(),
        hasUnconfirmedRestore ? identity.restoreSeconds() << Generations.RANDOM_BITS : 0,
        identity.restoreSeconds(),
        isRestorePending);
    MailboxState.insertRecord(
        target,
        old.getLastListNumber(),
        identity.restoreListNumber(),
        identity.retentionDays(),
        identity.urgentSeconds(),
        identity.deduplicationFloorSeconds(),
        identity.resendFloorSeconds(),
        // A contact that has restored a backup too may no longer know of this node's restore.
        identity.restoreSeconds() == 0
            ? 0
            : identity.restoreSeconds() + OldMember.MAX_CLOCK_LEAD_SECONDS);
    for (int id : records.listIds(RecordType.NODE)) {
      byte[] body = target.readBody(id).array();
      body[0] = RecordBody.NODE_VERSION;
      records.replace(id, body);
    }
    target.commitNow();
  }

  private void replaceMessages() {
    // First, because a later run could not tell which message a remaining notice belongs to.
    removeRecords(outbox.listUnusedRecordIds());
    Map<Long, RecipientTable> tables = RecipientTable.loadAll(target);
    for (int index = outbox.getMessageCount() - 1; index >= 0; index--) {
      int next = index;
      runStep(
          outbox.computeMaxGrowthBytes(index), () -> outbox.convertMessage(next, tables, target));
    }
    IntStream.range(0, inbox.getEntryCount())
        .forEach(index -> runStep(0, () -> inbox.convertEntry(index, target)));
  }

  private void removeAll(List<RecordType> types) {
    types.forEach(type -> removeRecords(records.listIds(type)));
    target.commitNow();
  }

  private void removeRecords(int[] ids) {
    Arrays.stream(ids).forEach(id -> runStep(0, () -> records.remove(id)));
  }

  /**
   * Stages {@code step}, which adds about {@code bodyLength} bytes, and commits now and then. The
   * first commits are small, so a process that is killed soon after each start still advances.
   */
  private void runStep(int bodyLength, Runnable step) {
    if (!records.canStage(FIXED_BYTES + 2 * bodyLength)) {
      target.commitNow();
    }
    step.run();
    stepCount++;
    if (Integer.bitCount(stepCount) == 1 || stepCount % MAX_STEPS_PER_COMMIT == 0) {
      target.commitNow();
      // On a nearly full disk this compacts the log, which the replaced records have filled.
      records.hasDiskSpace();
    }
  }
}
