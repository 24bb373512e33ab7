package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.driftpost.core.channel.device.HandshakeKeys;
import org.driftpost.core.channel.device.SendStream;
import org.driftpost.core.channel.mailbox.GroupOrders;
import org.driftpost.core.channel.mailbox.MailboxState;
import org.driftpost.core.channel.mailbox.RecipientTable;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;

/**
 * Converts the records of releases 0.1.0 to 0.4.0, before anything else reads the store. It can be
 * interrupted at any commit, and the next run continues:
 *
 * <ol>
 *   <li>It checks the space, and drops the carried envelopes, which no node opens any more.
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

  /** What an interrupted second step has left. */
  private static final List<RecordType> ADDED_TYPES =
      List.of(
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

  private static final int MAX_ITEMS_PER_COMMIT = 1024;
  private static final byte NODE_RECORD_VERSION = 2;

  private final RecordStore records;
  private final ChannelStore target;
  private final OldStore old;
  private final OldIdentity identity;
  private final GroupConversion groups;
  private final InboxConversion inbox;
  private final OutboxConversion outbox;

  private Upgrade(RecordStore records, RandomSource random) {
    this.records = records;
    target =
        new ChannelStore(
            records, (int bytes) -> records.getLiveBytes() + bytes <= records.getLiveLimitBytes());
    old = new OldStore(records);
    identity = old.readIdentity(random);
    groups = new GroupConversion(old, identity.privateKey());
    inbox = new InboxConversion(old);
    outbox = new OutboxConversion(old, groups);
  }

  /**
   * Does nothing unless an earlier release wrote {@code records}. Throws a {@link StorageException}
   * if the store or the disk is too full, before any change that the earlier release would miss.
   *
   * @param cacheEraser deletes the files with further carried envelopes
   */
  public static void run(RecordStore records, RandomSource random, Runnable cacheEraser) {
    if (!records.hasAny(OLD_TYPES)) {
      return;
    }
    Upgrade upgrade = new Upgrade(records, random);
    boolean hasStarted = records.hasAny(List.of(RecordType.DEVICE_IDENTITY));
    if (records.isRollbackPossible()) {
      // The first commit ends the store's report of the damage.
      upgrade.requestRestore(hasStarted);
    }
    try {
      if (!hasStarted) {
        upgrade.addContacts(cacheEraser);
        upgrade.replaceIdentity();
      }
      upgrade.replaceMessages();
    } catch (RefusedException noSpace) {
      throw new StorageException(
          "The store's upgrade has stopped, and continues once there is space: "
              + noSpace.getMessage(),
          noSpace);
    }
    upgrade.removeAll(OLD_TYPES);
    records.eraseDeadRecords();
  }

  private void requestRestore(boolean hasStarted) {
    RecordType type = hasStarted ? RecordType.DEVICE_IDENTITY : RecordType.IDENTITY;
    for (int id : records.listIds(type)) {
      records.setState(id, records.getState(id) | OldIdentity.RESTORE_PENDING);
    }
  }

  private void addContacts(Runnable cacheEraser) {
    List<NewRecord> added = new DeviceConversion(old, identity.privateKey(), inbox).createRecords();
    added.addAll(new ContactConversion(old, groups, identity.privateKey()).createRecords());
    long neededBytes = computeMessageGrowthBytes() + FIXED_BYTES;
    for (NewRecord record : added) {
      neededBytes += records.getChargedBytes(record.type(), record.body().length);
    }
    List<RecordType> droppedTypes = new ArrayList<>(ADDED_TYPES);
    droppedTypes.add(RecordType.ENVELOPE);
    long freeBytes = records.getLiveLimitBytes() - records.getLiveBytes();
    for (RecordType type : droppedTypes) {
      for (int id : records.listIds(type)) {
        freeBytes += records.getChargedBytes(type, records.getLength(id));
      }
    }
    if (neededBytes > freeBytes) {
      throw createRefusal(
          neededBytes - freeBytes, "more within the store's capacity: delete messages with it");
    }
    cacheEraser.run();
    if (!records.hasDiskSpace() || !records.hasDiskSpaceFor(neededBytes)) {
      throw createRefusal(neededBytes, "on the disk, and space to compact: free some");
    }
    removeAll(droppedTypes);
    runInParts(
        added,
        record -> {
          reserveStaging(record.body().length);
          target.put(-1, record.type(), record.body(), 0);
        });
    runInParts(new ArrayList<>(old.getGroups()), this::addGroupOrder);
  }

  private static StorageException createRefusal(long bytes, String remedy) {
    return new StorageException(
        "The earlier release can still open this store. Its upgrade needs "
            + bytes
            + " bytes "
            + remedy
            + ", then try again",
        null);
  }

  private long computeMessageGrowthBytes() {
    long bytes = (long) inbox.listEntries().size() * InboxConversion.MAX_GROWTH_BYTES;
    for (OldSentMessage message : outbox.listMessages()) {
      bytes += outbox.computeMaxGrowthBytes(message);
    }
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
    byte[] seed =
        Kdf.derive(
            identity.privateKey(),
            "driftpost upgraded stream",
            ByteBuffer.allocate(Long.BYTES).putLong(group.channelId()).array());
    SendStream stream = new SendStream(HandshakeKeys.deriveStream(seed, true), 0, 0);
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
        Stream.concat(old.getInbox().stream(), old.getOutbox().stream())
            .mapToLong(OldMessage::getListNumber)
            .reduce(identity.lastListNumber(), Math::max),
        identity.restoreListNumber(),
        identity.retentionDays(),
        identity.urgentSeconds(),
        identity.deduplicationFloorSeconds(),
        identity.resendFloorSeconds());
    for (int id : records.listIds(RecordType.NODE)) {
      byte[] body = target.readBody(id).array();
      body[0] = NODE_RECORD_VERSION;
      records.replace(id, body);
    }
    records.commit();
  }

  private void replaceMessages() {
    // First, because a later run could not tell which message a remaining notice belongs to.
    runInParts(outbox.listUnusedRecordIds(), records::remove);
    Map<Long, RecipientTable> tables = RecipientTable.loadAll(target);
    runInParts(
        outbox.listMessages(),
        message -> {
          reserveStaging((int) outbox.computeMaxGrowthBytes(message));
          outbox.convertMessage(message, tables, target);
        });
    runInParts(inbox.listEntries(), entry -> inbox.convertEntry(entry, target));
  }

  /**
   * Runs {@code step} for each item, and commits in between. The first commits are small, so a
   * process that is killed soon after each start still advances.
   */
  private <T> void runInParts(List<T> items, Consumer<T> step) {
    for (int start = 0, end; start < items.size(); start = end) {
      end = Math.min(items.size(), start + Math.min(start + 1, MAX_ITEMS_PER_COMMIT));
      target.removeInParts(items.subList(start, end), step);
      records.commit();
    }
  }

  /** Commits if a record of about {@code bodyLength} might not fit in the staged changes. */
  private void reserveStaging(int bodyLength) {
    if (!records.canStage(FIXED_BYTES + 2 * bodyLength)) {
      records.commit();
    }
  }

  private void removeAll(List<RecordType> types) {
    for (RecordType type : types) {
      runInParts(
          Arrays.stream(records.listIds(type)).boxed().collect(Collectors.toList()),
          records::remove);
    }
  }
}
