package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;

/** The facts that a device has acknowledged. */
public final class AcknowledgedFacts {
  /** Called when the device states another incarnation. */
  void clear() {}

  void encode(ByteBuffer output) {}

  static AcknowledgedFacts decode(ByteBuffer input) {
    return new AcknowledgedFacts();
  }
}
