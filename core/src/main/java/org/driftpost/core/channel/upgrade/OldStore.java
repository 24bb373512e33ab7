package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** The decoded records of an earlier release that a store still has. */
final class OldStore {
  /** A {@code DEVICE_REPORT} record. A declined report or offer has the {@code reporterId} 0. */
  record Report(long keyHash, long reporterId) {}

  /** One device that a {@code SENT_REPORTS} record names. */
  record SentReport(long recipientId, long keyHash) {}

  private final RecordStore records;
  private final OldIdentity identity;
  private final Map<Long, OldChannel> channels = new LinkedHashMap<>();
  private final Map<Long, OldChannel> firstByDeviceId = new HashMap<>();
  private final Map<Long, OldGroup> groups = new LinkedHashMap<>();
  private final List<OldInboxEntry> inbox = new ArrayList<>();
  private final List<OldOutboxEntry> outbox = new ArrayList<>();
  private final List<Report> reports = new ArrayList<>();
  private final List<SentReport> sentReports = new ArrayList<>();
  private long restoreListNumber;

  /** A record that cannot be decoded is quarantined, as any other. */
  OldStore(RecordStore records, RandomSource random) {
    this.records = records;
    decodeAll(
        RecordType.CHANNEL,
        (input, id) -> {
          OldChannel channel = OldChannel.decode(input, records.getState(id));
          channel.splitCrossedInvitations().forEach(part -> channels.put(part.id(), part));
          if (isMergeable(channel)) {
            firstByDeviceId.putIfAbsent(channel.getDeviceId(), channels.get(channel.id()));
          }
        });
    decodeAll(
        RecordType.GROUP,
        (input, id) -> {
          OldGroup group = OldGroup.decode(input);
          if (channels.containsKey(group.channelId())) {
            groups.put(group.channelId(), group);
          }
        });
    decodeAll(
        RecordType.INBOX,
        (input, id) -> inbox.add(OldInboxEntry.decode(id, input, records.getState(id))));
    decodeAll(
        RecordType.OUTBOX,
        (input, id) -> outbox.add(OldOutboxEntry.decode(id, input, records.getState(id))));
    decodeAll(RecordType.DEVICE_REPORT, (input, id) -> decodeReport(input));
    decodeAll(RecordType.SENT_REPORTS, (input, id) -> decodeSentReports(input));
    identity = readIdentity(random);
    restoreListNumber = identity.restoreListNumber();
    // Once the identity is replaced, the number follows the version and the last list number.
    decodeAll(RecordType.MAILBOX, (input, id) -> restoreListNumber = input.getLong(1 + Long.BYTES));
    listHeldMessages();
    inbox.sort(Comparator.comparingLong(OldMessage::getListNumber));
    outbox.sort(Comparator.comparingLong(OldMessage::getListNumber));
    for (OldInboxEntry entry : inbox) {
      if (!entry.hasAnyFlag(OldInboxEntry.HIDDEN)) {
        addIfMissing(entry.channelId(), entry.channelName());
        addIfMissing(entry.groupId(), "");
      }
    }
    for (OldOutboxEntry entry : outbox) {
      if (!entry.hasAnyFlag(OldOutboxEntry.UNLISTED)) {
        addIfMissing(entry.channelId(), entry.channelName());
      }
    }
  }

  /** Stages that each message that was dated ahead is listed now, after every client's cursor. */
  private void listHeldMessages() {
    long listNumber = getLastListNumber();
    for (int index = 0; index < inbox.size(); index++) {
      OldInboxEntry entry = inbox.get(index);
      if (entry.hasAnyFlag(OldInboxEntry.HELD) && !entry.hasAnyFlag(OldInboxEntry.HIDDEN)) {
        long state = listNumber++ << Byte.SIZE | (entry.state() & 0xff & ~OldInboxEntry.HELD);
        records.setState(entry.recordId(), state);
        inbox.set(index, OldInboxEntry.decode(entry.recordId(), readBody(entry), state));
      }
    }
  }

  long getLastListNumber() {
    return Stream.concat(inbox.stream(), outbox.stream())
        .mapToLong(OldMessage::getListNumber)
        .reduce(identity.lastListNumber(), Math::max);
  }

  /** Returns whether the message was in a backup that an earlier release has restored. */
  boolean isFromBackup(OldMessage message) {
    return message.getListNumber() <= restoreListNumber;
  }

  OldIdentity getIdentity() {
    return identity;
  }

  private void decodeAll(RecordType type, ObjIntConsumer<ByteBuffer> decoder) {
    records.forEach(
        type,
        (id, buffer, offset, length) ->
            decoder.accept(ByteBuffer.wrap(buffer, offset, length).slice(), id));
  }

  private void decodeReport(ByteBuffer input) {
    Fields.getVersion(input, 1);
    reports.add(new Report(input.getLong(), input.getLong()));
  }

  private void decodeSentReports(ByteBuffer input) {
    Fields.getVersion(input, 1);
    long recipientId = input.getLong();
    // The session's mark precedes the keys, and the time of its report follows each.
    for (input.getInt(); input.hasRemaining(); input.getInt()) {
      sentReports.add(new SentReport(recipientId, input.getLong()));
    }
  }

  /** Release 0.1.0 erased the record of a removed contact, and damage can do so too. */
  private void addIfMissing(long channelId, String name) {
    if (channelId != 0) {
      channels.computeIfAbsent(channelId, id -> OldChannel.createRemoved(id, name));
    }
  }

  Collection<OldChannel> getChannels() {
    return channels.values();
  }

  @Nullable OldChannel findChannel(long channelId) {
    return channels.get(channelId);
  }

  /**
   * As {@link #findChannel}, but an alias or a reconnection stands for its contact. So does a
   * further contact of one device, which release 0.3.0 added for each invitation.
   */
  @Nullable OldChannel findContact(long channelId) {
    OldChannel channel = channels.get(channelId);
    if (channel != null && channels.containsKey(channel.primaryId())) {
      return findContact(channel.primaryId());
    }
    return channel != null && isMergeable(channel)
        ? firstByDeviceId.get(channel.getDeviceId())
        : channel;
  }

  private static boolean isMergeable(OldChannel channel) {
    return !channel.isRemoved()
        && channel.primaryId() == 0
        && channel.referral() == null
        && channel.findDeviceKey() != null
        && !channel.hasRestriction(OldChannel.Restriction.Kind.UNCONFIRMED);
  }

  /** Each session holds a copy of the private key, so that damage does not lose it. */
  private OldIdentity readIdentity(RandomSource random) {
    List<OldIdentity> stored = new ArrayList<>();
    decodeAll(
        RecordType.IDENTITY,
        (input, id) -> stored.add(OldIdentity.decode(input, records.getState(id))));
    // Once the identity is replaced, only its key is needed.
    decodeAll(
        RecordType.DEVICE_IDENTITY,
        (input, id) -> {
          input.get();
          stored.add(OldIdentity.createLost(Fields.getBytes(input, Fields.KEY_BYTES)));
        });
    return !stored.isEmpty()
        ? stored.get(0)
        : OldIdentity.createLost(
            channels.values().stream()
                .map(channel -> channel.session().secrets().staticPrivateKey())
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> random.nextBytes(Fields.KEY_BYTES)));
  }

  Collection<OldGroup> getGroups() {
    return groups.values();
  }

  @Nullable OldGroup findGroup(long channelId) {
    return groups.get(channelId);
  }

  /** Returns the entries by their cursor numbers. */
  List<OldInboxEntry> getInbox() {
    return inbox;
  }

  /** Returns the entries by their cursor numbers. */
  List<OldOutboxEntry> getOutbox() {
    return outbox;
  }

  /** Returns the unacknowledged notices that have neither a number nor a group. */
  List<OldOutboxEntry> listPendingNotices() {
    List<OldOutboxEntry> notices = new ArrayList<>(outbox);
    notices.removeIf(
        entry ->
            !entry.hasAnyFlag(OldOutboxEntry.UNLISTED)
                || !entry.isUnfinished()
                || entry.sequence() != 0
                || entry.transmission().isForGroup());
    return notices;
  }

  List<Report> getReports() {
    return reports;
  }

  List<SentReport> getSentReports() {
    return sentReports;
  }

  byte[] readText(OldMessage message) {
    ByteBuffer body = readBody(message);
    Fields.getBytes(body, message.textOffset());
    return Fields.getVariable(body);
  }

  private ByteBuffer readBody(OldMessage message) {
    byte[] body = new byte[records.getLength(message.recordId())];
    records.read(message.recordId(), body, 0);
    return ByteBuffer.wrap(body);
  }
}
