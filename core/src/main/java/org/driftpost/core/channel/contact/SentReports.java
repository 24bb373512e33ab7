package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.MessageComposer;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Notice;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordType;

/**
 * The keys that this node has reported to each contact, in one {@code SENT_REPORTS} record each. A
 * contact that restores a backup or changes its device gets them again. Every method only stages.
 */
public final class SentReports implements ChannelService {
  private static final int VERSION = 1;

  /** Bounds the record, and the notices after one restore. */
  private static final int MAX_KEY_COUNT = 60;

  /**
   * @param sessionMark identifies the state of the contact's node that got the reports; 0 if
   *     unknown
   * @param secondsByKeyHash when the owner last reported each key, the latest first
   */
  private record Reports(int recordId, int sessionMark, Map<Long, Long> secondsByKeyHash) {}

  private final ChannelContext context;
  private final MessageComposer composer;
  private final Map<Long, Reports> byContactId = new LinkedHashMap<>();

  public SentReports(ChannelContext context, MessageComposer composer) {
    this.context = context;
    this.composer = composer;
    store().forEach(RecordType.SENT_REPORTS, this::loadReports);
  }

  @Override
  public ChannelContext context() {
    return context;
  }

  private void loadReports(ByteBuffer input, int recordId) {
    Fields.getVersion(input, VERSION);
    long contactId = input.getLong();
    int sessionMark = input.getInt();
    Map<Long, Long> secondsByKeyHash = new LinkedHashMap<>();
    while (input.hasRemaining()) {
      secondsByKeyHash.put(input.getLong(), Fields.getSeconds(input));
    }
    byContactId.put(contactId, new Reports(recordId, sessionMark, secondsByKeyHash));
  }

  /** Reports {@code keyHashes} to {@code recipient}, or refuses before any change. */
  void sendReport(Channel recipient, long[] keyHashes) {
    composer.sendNotices(new Channel[] {recipient}, createReport(keyHashes));
    Reports earlier = byContactId.get(recipient.id);
    Map<Long, Long> merged = new LinkedHashMap<>();
    Arrays.stream(keyHashes).forEach(hash -> merged.put(hash, clock().getNowSeconds()));
    if (earlier != null) {
      earlier
          .secondsByKeyHash()
          .forEach(
              (hash, seconds) -> {
                if (merged.size() < MAX_KEY_COUNT) {
                  merged.putIfAbsent(hash, seconds);
                }
              });
    }
    int sessionMark = earlier == null ? recipient.session.computeDataMark() : earlier.sessionMark();
    saveReports(recipient, sessionMark, merged);
  }

  /** Repeats the reports to each contact that may have lost them, also after an unblock. */
  void runDueTasks() {
    for (Map.Entry<Long, Reports> entry : new ArrayList<>(byContactId.entrySet())) {
      Channel recipient = channels().find(entry.getKey());
      if (recipient == null || (recipient.removed && recipient.restriction == null)) {
        store().records.remove(entry.getValue().recordId());
        byContactId.remove(entry.getKey());
      } else if (!recipient.removed) {
        channels().runIsolated(recipient, () -> repeatReports(recipient, entry.getValue()));
      }
    }
  }

  private void repeatReports(Channel recipient, Reports reports) {
    int sessionMark = recipient.session.computeDataMark();
    if (sessionMark == 0 || sessionMark == reports.sessionMark()) {
      return;
    }
    DeviceIndex devices = new DeviceIndex(channels());
    Map<Long, Long> secondsByKeyHash = new LinkedHashMap<>(reports.secondsByKeyHash());
    secondsByKeyHash.keySet().removeIf(hash -> isInUse(hash, devices));
    store().commitIfStagingIsFull();
    try {
      sendRepeats(
          recipient, reports.sessionMark() == 0 ? Collections.emptyMap() : secondsByKeyHash);
      saveReports(recipient, sessionMark, secondsByKeyHash);
    } catch (RefusedException heldOrFull) {
      // The mark still differs, so the next scan tries again.
    }
  }

  /** Returns whether the owner has connected to that device again. */
  static boolean isInUse(long keyHash, DeviceIndex devices) {
    Channel contact = devices.find(keyHash);
    byte[] key = contact == null ? null : contact.session.peerStaticKey;
    return contact != null && key != null && Fields.hash64(key) == keyHash && contact.isOpen();
  }

  private static Notice createReport(long... keyHashes) {
    return new Notice(Notice.Type.REPLACEMENT, null, "", keyHashes);
  }

  /** Each repeat states the time of its report, because only a later decline answers it. */
  private void sendRepeats(Channel recipient, Map<Long, Long> secondsByKeyHash) {
    Notice[] notices =
        secondsByKeyHash.entrySet().stream()
            .map(report -> createReport(report.getKey()).copyAsRepeat(report.getValue()))
            .toArray(Notice[]::new);
    Channel[] recipients = new Channel[notices.length];
    Arrays.fill(recipients, recipient);
    composer.sendNotices(recipients, notices);
  }

  private void saveReports(Channel recipient, int sessionMark, Map<Long, Long> secondsByKeyHash) {
    Reports earlier = byContactId.get(recipient.id);
    byte[] body =
        Fields.encode(
            output -> {
              output.put((byte) VERSION).putLong(recipient.id).putInt(sessionMark);
              secondsByKeyHash.forEach(
                  (hash, seconds) -> output.putLong(hash).putInt(seconds.intValue()));
            });
    int recordId =
        store().put(earlier == null ? -1 : earlier.recordId(), RecordType.SENT_REPORTS, body, 0);
    byContactId.put(recipient.id, new Reports(recordId, sessionMark, secondsByKeyHash));
  }
}
