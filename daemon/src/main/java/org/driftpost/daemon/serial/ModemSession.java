package org.driftpost.daemon.serial;

import java.io.IOException;

/**
 * The protocol spoken over one opening of a serial port. It performs no I/O of its own, and an
 * {@link IOException} asks for the port to be opened again. Not thread-safe.
 *
 * <p>The default methods are plain KISS, which leaves the modem's own settings as they are.
 */
interface ModemSession {
  /** Takes an encoded KISS frame for the modem. */
  interface Output {
    void write(byte[] bytes) throws IOException;
  }

  ModemSession KISS = new ModemSession() {};

  /** Handles a frame from the modem that is not data. */
  default void handleCommand(int command, byte[] payload, long nowMillis) throws IOException {}

  /** Sends what is due, and returns the time of the next call at the latest. */
  default long poll(Output output, long nowMillis) throws IOException {
    return Long.MAX_VALUE;
  }

  default boolean isConfigured() {
    return true;
  }

  /** Returns whether the modem can take a data frame. */
  default boolean isReady() {
    return true;
  }

  default void transmitFrame(Output output, byte[] frame, long nowMillis) throws IOException {
    output.write(KissCodec.encodeFrame(KissCodec.DATA, frame));
  }

  /** Returns the last bytes to write before the port closes. */
  default byte[] encodeShutdown() {
    return new byte[0];
  }
}
