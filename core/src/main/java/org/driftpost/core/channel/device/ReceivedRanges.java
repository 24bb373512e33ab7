package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;

/** The sequence numbers that have arrived in each of a device's streams. */
public final class ReceivedRanges {
  /** Records that a handshake or a reset has stated {@code stream} as the device's default one. */
  void addDefaultStream(long stream, int lastSequence) {}

  void encode(ByteBuffer output) {}

  static ReceivedRanges decode(ByteBuffer input) {
    return new ReceivedRanges();
  }
}
