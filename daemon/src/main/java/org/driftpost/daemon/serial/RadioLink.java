package org.driftpost.daemon.serial;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.encounter.Encounter;
import org.jspecify.annotations.Nullable;

/** One encounter on the shared channel, whose frames start with its random link ID. */
final class RadioLink {
  /** The first two bytes of the beacon that was answered, and a random byte. */
  static final int ID_BYTES = 3;

  /** Shorter than a beacon and every other frame, yet long enough for direwolf. */
  static final int CLOSE_FRAME_BYTES = 16;

  private final int id;
  private final Encounter encounter;
  private final ChannelAccess access;
  private final long handshakeDeadlineMillis;
  private byte @Nullable [] sessionKey;
  private long lastBusyMillis;
  private int lastFrameBytes;
  private long lastTransmitMillis = Long.MIN_VALUE;
  private long readyMillis = Long.MIN_VALUE;

  /** The probes and acknowledgments sent since the peer's last frame. */
  private int unansweredCount;

  /** Whether the peer is expected to send next: its last frame was full, or a handshake's. */
  private boolean peerHasMore = true;

  RadioLink(int id, Encounter encounter, ChannelAccess access, long handshakeDeadlineMillis) {
    this.access = access;
    this.id = id;
    this.encounter = encounter;
    this.handshakeDeadlineMillis = handshakeDeadlineMillis;
  }

  static int readId(byte[] frame) {
    return ByteBuffer.wrap(frame).getInt() >>> Byte.SIZE;
  }

  int getId() {
    return id;
  }

  /** Returns the secret shared with the peer, or null during the handshake. */
  byte @Nullable [] getSessionKey() {
    if (sessionKey == null) {
      sessionKey = encounter.deriveSessionKey();
    }
    return sessionKey;
  }

  void handleFrame(byte[] frame, long nowMillis) {
    if (frame.length != CLOSE_FRAME_BYTES) {
      encounter.handleFrame(
          Arrays.copyOfRange(frame, ID_BYTES, frame.length), frame.length - ID_BYTES);
      recordActivity(frame, nowMillis);
      unansweredCount = 0;
      peerHasMore = frame.length == RadioSettings.MTU_BYTES || getSessionKey() == null;
      // A frame that is too early to be a reply has held this side's frame back in the modem.
      readyMillis =
          access.isTooEarlyForReply(frame.length, lastFrameBytes, lastTransmitMillis, nowMillis)
              ? access.scheduleAfterTransmit(lastFrameBytes, peerHasMore, nowMillis)
              : access.scheduleAfterReceive(frame.length, nowMillis);
    } else if (MessageDigest.isEqual(frame, createCloseFrame())) {
      close();
    }
  }

  byte @Nullable [] pollFrame(long nowMillis) {
    byte[] buffer = new byte[RadioSettings.MTU_BYTES - ID_BYTES];
    int length = nowMillis < readyMillis ? 0 : encounter.pollTransmit(buffer);
    if (length == 0) {
      return null;
    }
    byte[] frame = prependId(buffer, length);
    recordActivity(frame, nowMillis);
    // A frame that is not full asks for an acknowledgment.
    boolean expectsReply = peerHasMore || frame.length < RadioSettings.MTU_BYTES;
    readyMillis = access.scheduleAfterTransmit(frame.length, expectsReply, nowMillis);
    if (!ChannelAccess.isDataFrame(frame)) {
      unansweredCount++;
      readyMillis =
          Math.max(readyMillis, nowMillis + access.getProbeBackoffMillis(unansweredCount));
    }
    access.recordLinkFrame(frame, nowMillis);
    lastFrameBytes = frame.length;
    lastTransmitMillis = nowMillis;
    return frame;
  }

  /** Returns the end of the pause after the link's last frame. */
  long getReadyMillis() {
    return readyMillis;
  }

  /** Returns the frame that ends the link at the peer, or null during the handshake. */
  byte @Nullable [] createCloseFrame() {
    byte[] key = getSessionKey();
    return key == null
        ? null
        : prependId(Kdf.derive(key, "driftpost/1/radio/close"), CLOSE_FRAME_BYTES - ID_BYTES);
  }

  /** Handles due timeouts, and returns whether the link is still open. */
  boolean handleTimeouts(long nowMillis) {
    if (getSessionKey() == null && nowMillis >= handshakeDeadlineMillis) {
      return false;
    }
    if (!encounter.isClosed() && encounter.getDeadlineMillis() <= nowMillis) {
      encounter.handleTimeout();
    }
    return !encounter.isClosed();
  }

  long getDeadlineMillis() {
    return Math.min(
        encounter.getDeadlineMillis(),
        getSessionKey() == null ? handshakeDeadlineMillis : Long.MAX_VALUE);
  }

  /** Returns the time of the last frame that was more than a probe or an acknowledgment. */
  long getLastBusyMillis() {
    return lastBusyMillis;
  }

  boolean isIdle() {
    return encounter.isIdle();
  }

  void close() {
    encounter.close();
  }

  private void recordActivity(byte[] frame, long nowMillis) {
    if (ChannelAccess.isDataFrame(frame)) {
      lastBusyMillis = nowMillis;
    }
  }

  private byte[] prependId(byte[] body, int length) {
    ByteBuffer frame = ByteBuffer.allocate(ID_BYTES + length);
    return frame.putShort((short) (id >>> Byte.SIZE)).put((byte) id).put(body, 0, length).array();
  }
}
