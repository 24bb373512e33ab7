package org.driftpost.host.ble;

import org.jspecify.annotations.Nullable;

/** A reliable byte stream to one peer. No method blocks. */
public interface BleChannel {
  /** The default SDU size of BlueZ, and the limit for one {@link #write}. */
  int MAX_WRITE_BYTES = 672;

  enum State {
    CONNECTING,
    OPEN,
    CLOSED
  }

  State getState();

  /** Returns the next received bytes, split anywhere, or null. Closing does not discard them. */
  byte @Nullable [] pollReceivedBytes();

  /** Returns whether the channel is open and has free space for one {@link #write}. */
  boolean isWritable();

  /** Takes ownership of {@code bytes}. */
  void write(byte[] bytes);

  void close();
}
