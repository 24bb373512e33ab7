package org.driftpost.host.ble;

import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;

/** The BLE link as the app, the daemon and the replay all assume it. See docs/protocol/ble.md. */
public final class BleProfile {
  /** The rate is the lowest that has been reported for L2CAP between Android phones. */
  public static final LinkProperties LINK =
      new LinkProperties(LinkKind.BLE, FrameDecoder.MAX_FRAME_BYTES, 22_000);

  /** The length prefix of each frame. */
  public static final int FRAME_OVERHEAD_BYTES =
      BleChannel.MAX_WRITE_BYTES - FrameDecoder.MAX_FRAME_BYTES;

  /** The median time from coming into a phone's range to the first frame. */
  public static final double PHONE_DISCOVERY_SECONDS = 3.2;

  /** The median for a relay, which scans continuously. */
  public static final double RELAY_DISCOVERY_SECONDS = 2.0;

  /** Discovery times are about uniform within this share of their median, either way. */
  public static final double DISCOVERY_SPREAD = 0.7;

  private BleProfile() {}
}
