package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.LongStream;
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
   * @param keyHashes the latest first
   */
  private record Reports(int recordId, int sessionMark, long[] keyHashes) {}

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
    byContactId.put(
        input.getLong(), new Reports(recordId, input.getInt(), Fields.getLongList(input)));
  }

  /** Reports {@code keyHashes} to {@code recipient}, or refuses before any change. */
  void sendReport(Channel recipient, long[] keyHashes) {
    sendNotices(recipient, keyHashes, false);
    Reports earlier = byContactId.get(recipient.id);
    long[] merged =
        LongStream.concat(
                Arrays.stream(keyHashes),
                Arrays.stream(earlier == null ? Fields.NO_LONGS : earlier.keyHashes()))
            .distinct()
            .limit(MAX_KEY_COUNT)
            .toArray();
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
    long[] keyHashes =
        Arrays.stream(reports.keyHashes()).filter(hash -> !isInUse(hash, devices)).toArray();
    store().commitIfStagingIsFull();
    try {
      sendNotices(recipient, reports.sessionMark() == 0 ? Fields.NO_LONGS : keyHashes, true);
      saveReports(recipient, sessionMark, keyHashes);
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

  private void sendNotices(Channel recipient, long[] keyHashes, boolean isRepeat) {
    int step = Notice.MAX_REPLACED_KEYS;
    Notice[] notices = new Notice[(keyHashes.length + step - 1) / step];
    for (int index = 0; index < notices.length; index++) {
      int end = Math.min(keyHashes.length, (index + 1) * step);
      notices[index] =
          new Notice(
              Notice.Type.REPLACEMENT,
              null,
              "",
              Arrays.copyOfRange(keyHashes, index * step, end),
              isRepeat,
              0);
    }
    Channel[] recipients = new Channel[notices.length];
    Arrays.fill(recipients, recipient);
    composer.sendNotices(recipients, notices);
  }

  private void saveReports(Channel recipient, int sessionMark, long[] keyHashes) {
    Reports earlier = byContactId.get(recipient.id);
    byte[] body =
        Fields.encode(
            output ->
                Fields.putLongList(
                    output.put((byte) VERSION).putLong(recipient.id).putInt(sessionMark),
                    keyHashes));
    int recordId =
        store().put(earlier == null ? -1 : earlier.recordId(), RecordType.SENT_REPORTS, body, 0);
    byContactId.put(recipient.id, new Reports(recordId, sessionMark, keyHashes));
  }
}
