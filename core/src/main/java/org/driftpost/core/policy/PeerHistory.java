package org.driftpost.core.policy;

import static org.driftpost.core.model.Durations.DAY_SECONDS;

import java.nio.ByteBuffer;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.store.RecordBody;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;

/** When a phone last had links with residents. It never leaves the device. */
final class PeerHistory {
  /** A phone is isolated after this many privacy delays: 12 hours by default. */
  private static final int ISOLATION_DELAY_COUNT = 3;

  /** The times are stored once they have moved by this share of the isolation period. */
  private static final int SAVE_DIVISOR = 8;

  /** The night, in which a phone may meet nobody, lasts from 21:00 to 06:00 local time. */
  private static final int NIGHT_SECONDS = 9 * 3600;

  /** From {@link Setting#NIGHT_HOUR_UTC}, which is 02:00 local time, to the end of the night. */
  private static final int MORNING_OFFSET_HOURS = 4;

  private static final byte VERSION = 2;
  private static final int VERSION_1_BYTES = 20;

  private final RecordStore records;
  private final NodeClock clock;
  private final long isolationSeconds;
  private final int morningSeconds;
  private int recordId = -1;

  /** The last link with a resident that had lately been near a relay. */
  private long relayVisitorSeconds;

  private long residentSeconds;
  private long savedSeconds;

  PeerHistory(RecordStore records, NodeClock clock, NetworkFile network) {
    this.records = records;
    this.clock = clock;
    isolationSeconds = (long) ISOLATION_DELAY_COUNT * network.getInt(Setting.PRIVACY_DELAY_SECONDS);
    morningSeconds = (network.getInt(Setting.NIGHT_HOUR_UTC) + MORNING_OFFSET_HOURS) * 3600;
    records.forEach(RecordType.PEER_HISTORY, this::load);
    if (savedSeconds == 0) {
      recordLink(LinkClass.RESIDENT, true);
    }
  }

  /** Records a link whose peer proved at least the worker key. */
  void recordLink(LinkClass peerClass, boolean relayVisitor) {
    if (peerClass != LinkClass.RESIDENT) {
      return;
    }
    boolean wasWithoutResidents = isWithoutResidents();
    residentSeconds = clock.getNowSeconds();
    boolean firstVisitor = relayVisitor && isWithoutRelayVisitors();
    if (relayVisitor) {
      relayVisitorSeconds = residentSeconds;
    }
    if (Math.abs(residentSeconds - savedSeconds) > isolationSeconds / SAVE_DIVISOR
        || wasWithoutResidents
        || firstVisitor) {
      savedSeconds = residentSeconds;
      ByteBuffer body = ByteBuffer.allocate(1 + 2 * Long.BYTES);
      body.put(VERSION).putLong(relayVisitorSeconds).putLong(residentSeconds);
      recordId = records.tryPut(recordId, RecordType.PEER_HISTORY, body.array());
    }
  }

  /** Returns whether no phone could lately have taken an envelope to this zone's relays. */
  boolean isWithoutPhones() {
    return Math.abs(clock.getNowSeconds() - residentSeconds) >= isolationSeconds;
  }

  /** Returns whether the residents of the isolation period had all stayed away from the relays. */
  boolean isWithoutRelayVisitors() {
    return Math.abs(clock.getNowSeconds() - relayVisitorSeconds) >= isolationSeconds;
  }

  boolean isWithoutResidents() {
    return Math.abs(toDaytimeSeconds(clock.getNowSeconds()) - toDaytimeSeconds(residentSeconds))
        >= isolationSeconds;
  }

  /** Converts Unix time to a clock that stops at night. */
  private long toDaytimeSeconds(long seconds) {
    long sinceMorning = seconds - morningSeconds;
    int daytimeSeconds = DAY_SECONDS - NIGHT_SECONDS;
    return sinceMorning / DAY_SECONDS * daytimeSeconds
        + Math.min(sinceMorning % DAY_SECONDS, daytimeSeconds);
  }

  /** A record of version 1 has neither time, so the isolation period starts anew. */
  private void load(int id, byte[] buffer, int offset, int length) {
    if (length != VERSION_1_BYTES || buffer[offset] != 1) {
      ByteBuffer body = RecordBody.open(buffer, offset, length, VERSION);
      // Release 0.3.0 stored the last link with any worker here, which errs toward privacy.
      relayVisitorSeconds = body.getLong();
      residentSeconds = body.getLong();
      savedSeconds = residentSeconds;
    }
    recordId = id;
  }
}
