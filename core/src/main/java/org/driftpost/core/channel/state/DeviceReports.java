package org.driftpost.core.channel.state;

import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.cursors.ObjectCursor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * The devices that contacts have reported as replaced, one {@code DEVICE_REPORT} record each. A
 * report names a static key, so it also applies to a contact that gets that key later. Every method
 * only stages.
 */
public final class DeviceReports {
  private static final int VERSION = 1;

  /** A declined report has the {@code reporterId} 0. */
  private record Report(int recordId, long reporterId, long declinedSeconds) {}

  private final ChannelStore store;

  /** Keyed by the hash of the static key. */
  private final LongObjectHashMap<Report> byKeyHash = new LongObjectHashMap<>();

  DeviceReports(ChannelStore store) {
    this.store = store;
    store.forEach(RecordType.DEVICE_REPORT, this::loadReport);
  }

  private void loadReport(ByteBuffer input, int recordId) {
    Fields.getVersion(input, VERSION);
    byKeyHash.put(input.getLong(), new Report(recordId, input.getLong(), Fields.getSeconds(input)));
  }

  /** Returns the ID of the contact or team that first reported {@code staticKey}, or 0. */
  public long findReporterId(byte @Nullable [] staticKey) {
    Report report =
        staticKey == null || byKeyHash.isEmpty() ? null : byKeyHash.get(Fields.hash64(staticKey));
    return report == null ? 0 : report.reporterId();
  }

  public int countReports(long reporterId) {
    int count = 0;
    for (ObjectCursor<Report> cursor : byKeyHash.values()) {
      count += cursor.value.reporterId() == reporterId ? 1 : 0;
    }
    return count;
  }

  /** Returns whether the owner has declined a report of {@code keyHash} at or after that time. */
  public boolean isDeclinedSince(long keyHash, long seconds) {
    return isDeclined(keyHash) && byKeyHash.get(keyHash).declinedSeconds() >= seconds;
  }

  private boolean isDeclined(long keyHash) {
    Report report = byKeyHash.get(keyHash);
    return report != null && report.reporterId() == 0;
  }

  /** Keeps an earlier report of {@code keyHash} unless declined. The caller has reserved space. */
  public void addReport(long keyHash, long reporterId) {
    if (!byKeyHash.containsKey(keyHash) || isDeclined(keyHash)) {
      saveReport(keyHash, reporterId, 0);
    }
  }

  /** The caller has reserved space. */
  public void declineReport(byte[] staticKey, long nowSeconds) {
    if (findReporterId(staticKey) != 0) {
      saveReport(Fields.hash64(staticKey), 0, nowSeconds);
    }
  }

  /** Records that the owner has declined {@code staticKey} as a contact's next device. */
  public void declineOffer(byte[] staticKey) {
    saveReport(computeOfferHash(staticKey), 0, 0);
  }

  public boolean isOfferDeclined(byte[] staticKey) {
    return isDeclined(computeOfferHash(staticKey));
  }

  /** Differs from the hash under which a report of the same device is declined. */
  private static long computeOfferHash(byte[] staticKey) {
    return ~Fields.hash64(staticKey);
  }

  /** Follows a restore, which may have lost a report that came after a decline. */
  public void removeDeclined() {
    long[] keyHashes = byKeyHash.keys().toArray();
    // The map's order varies between runs.
    Arrays.sort(keyHashes);
    for (long keyHash : keyHashes) {
      if (isDeclined(keyHash)) {
        store.records.remove(byKeyHash.remove(keyHash).recordId());
      }
    }
  }

  private void saveReport(long keyHash, long reporterId, long declinedSeconds) {
    Report earlier = byKeyHash.get(keyHash);
    byte[] body =
        Fields.encode(
            output ->
                output
                    .put((byte) VERSION)
                    .putLong(keyHash)
                    .putLong(reporterId)
                    .putInt((int) declinedSeconds));
    int recordId =
        store.put(earlier == null ? -1 : earlier.recordId(), RecordType.DEVICE_REPORT, body, 0);
    byKeyHash.put(keyHash, new Report(recordId, reporterId, declinedSeconds));
  }
}
