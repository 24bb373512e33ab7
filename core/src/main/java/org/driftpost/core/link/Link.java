package org.driftpost.core.link;

import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/** An encrypted, reliable, ordered stream of records in each direction, over lossy frames. */
public final class Link {
  public static final int MAX_RECORD_BYTES = 8192;

  /** The layer above the link. */
  public interface Handler {
    /** Called once, before any record. {@code initiator} is true on exactly one side. */
    void handleEstablished(byte[] handshakeHash, boolean initiator);

    /** Receives the peer's next record. The buffer is valid only during the call. */
    void handleRecord(byte[] buffer, int offset, int length);

    /** Returns the next record to send, or null. Called only when a frame has room for it. */
    byte @Nullable [] pollRecord();
  }

  public Link(
      boolean initiator,
      byte[] networkKey,
      LinkProperties properties,
      Clock clock,
      RandomSource random,
      Handler handler) {}

  /** Returns whether the frame was authentic. Any other frame is ignored. */
  public boolean handleFrame(byte[] frame, int length) {
    throw new UnsupportedOperationException();
  }

  /** Writes the next frame and returns its length, or 0 if there is nothing to send now. */
  public int pollTransmit(byte[] frame) {
    throw new UnsupportedOperationException();
  }

  /** Returns the monotonic time at which {@link #handleTimeout} is due. */
  public long getDeadlineMillis() {
    throw new UnsupportedOperationException();
  }

  public void handleTimeout() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether the link is established, and all that it took to send is acknowledged. */
  public boolean isIdle() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether the peer has been silent for the link timeout. */
  public boolean isClosed() {
    throw new UnsupportedOperationException();
  }
}
