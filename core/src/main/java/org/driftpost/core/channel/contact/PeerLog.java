package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.fact.Inventory;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.wire.Fields;

/** What one incarnation of a device has of one log. {@link PeerLogStore#save} follows a change. */
final class PeerLog {
  /** An inventory that is due to the device. The ordinal is stored. */
  enum DueInventory {
    NONE,
    REPLY,
    REQUEST
  }

  /** No position, and no incarnation. */
  static final long NONE = -1;

  /** The {@link #headerPosition} of a device that has asked for the header. */
  static final long REQUESTED = -2;

  private static final int VERSION = 1;

  final long deviceId;
  final LogId logId;

  /** The label of the device's incarnation to which the other fields apply. */
  final long peerIncarnation;

  Inventory acknowledged = Inventory.EMPTY;

  /** The head of the latest header that it has acknowledged. */
  long headerPosition = NONE;

  /** The {@link GroupHeader#nameVersion} of that header. */
  long nameVersion;

  /** Whether it has asked for what it lacks, and has yet to get all of that. */
  boolean isServed;

  DueInventory dueInventory = DueInventory.NONE;

  /** This node's incarnation when the device last acknowledged a request. */
  long askedIncarnation = NONE;

  /** The device's own incarnation, as its last inventory has stated it. A reply repeats it. */
  long statedIncarnation;

  /** This node's incarnation when it last got an inventory that was written for it. */
  long answeredIncarnation = NONE;

  PeerLog(long deviceId, LogId logId, long peerIncarnation) {
    this.deviceId = deviceId;
    this.logId = logId;
    this.peerIncarnation = peerIncarnation;
  }

  void encode(ByteBuffer output) {
    output.put((byte) VERSION).putLong(deviceId).putLong(logId.issuerId()).putLong(logId.id());
    Fields.putVarints(
        output,
        peerIncarnation,
        headerPosition - REQUESTED,
        askedIncarnation + 1,
        answeredIncarnation + 1,
        statedIncarnation);
    acknowledged.encode(output.put((byte) (isServed ? 1 : 0)).put((byte) dueInventory.ordinal()));
    if (nameVersion != 0) {
      Fields.putVarints(output, nameVersion);
    }
  }

  static PeerLog decode(ByteBuffer input) {
    Fields.getVersion(input, VERSION);
    PeerLog peer =
        new PeerLog(
            input.getLong(),
            new LogId(input.getLong(), input.getLong()),
            Fields.getLongVarint(input));
    peer.headerPosition = Fields.getLongVarint(input) + REQUESTED;
    peer.askedIncarnation = Fields.getLongVarint(input) - 1;
    peer.answeredIncarnation = Fields.getLongVarint(input) - 1;
    peer.statedIncarnation = Fields.getLongVarint(input);
    peer.isServed = input.get() != 0;
    peer.dueInventory = DueInventory.values()[input.get()];
    peer.acknowledged = Inventory.decode(input);
    peer.nameVersion = input.hasRemaining() ? Fields.getLongVarint(input) : 0;
    return peer;
  }
}
