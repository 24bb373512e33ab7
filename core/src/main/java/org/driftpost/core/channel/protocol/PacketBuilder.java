package org.driftpost.core.channel.protocol;

import java.util.Objects;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.KeyUpdater;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.device.ZoneState;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.KeyShare;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.text.TextCodec;
import org.driftpost.core.time.NodeClock;

/** Creates packets, and fills the space that they leave with what the peer should know. */
public record PacketBuilder(
    NodeClock clock,
    ZoneResolver zones,
    KeyUpdater keyUpdater,
    Receipts receipts,
    TextCodec codec) {
  /** Returns the default stream of the packets on the channel's send chain. */
  public static long getDefaultStream(Channel channel) {
    Device device = channel.findDevice();
    return device == null ? 0 : device.getSendStream().getId();
  }

  /** Returns a packet that only describes this node now. */
  public Packet createReceipt(Channel channel) {
    return addHeader(channel, Packet.createReceipt(clock.getNowSeconds()))
        .withStatus(createStatus(channel));
  }

  Packet createNotice(Channel channel, byte[] body) {
    return addHeader(channel, Packet.createNotice(body, clock.getNowSeconds()))
        .withStatus(createStatus(channel));
  }

  public Packet createHandshake(Channel channel, byte[] message) {
    return addHeader(channel, Packet.createHandshake(message, clock.getNowSeconds()))
        .withStatus(createStatus(channel));
  }

  /**
   * Returns the packet of an item that {@code channel} carries for its device. Beside the tables
   * that every member of the network has, it may use those up to {@code tableId}.
   */
  public Packet createItemPacket(Channel channel, DueItem due, int tableId) {
    Device device = Objects.requireNonNull(channel.findDevice());
    return addHeader(
        channel,
        due.traffic()
            .createPacket(device, due.item(), clock.getNowSeconds())
            .compressText(codec, tableId));
  }

  private static Packet addHeader(Channel channel, Packet packet) {
    channel.markSealed(packet.sealedSeconds());
    return packet.withReplyRequested(
        channel.getZones().isUpdatePending()
            || channel.getSession().getState() == Session.State.ANSWERED);
  }

  private Packet.Status createStatus(Channel channel) {
    return new Packet.Status(
        zones.getOwnZones(),
        Zones.getDigest(channel.getZones().getPeer()),
        Packet.Status.UNKNOWN_COUNT);
  }

  public int getStatusBytes(Channel channel) {
    return createStatus(channel).getEncodedBytes();
  }

  /** Returns the size at which {@code packet} saves the envelopes that would otherwise follow. */
  public int getPreferredBytes(Channel channel, Packet packet, boolean withReceipts) {
    return packet.getEncodedBytes(getDefaultStream(channel))
        + (packet.status() == null && needsStatus(channel, packet) ? getStatusBytes(channel) : 0)
        + (keyUpdater.isShareDue(channel.getSession()) ? KeyShare.OPTION_BYTES : 0)
        + (withReceipts && channel instanceof Device device ? receipts.getPendingBytes(device) : 0);
  }

  /**
   * Adds options, the most valuable first, up to {@code maxBytes}. The caller saves the channel if
   * the packet gets a key share.
   */
  public Receipts.Filled fillPacket(
      Channel channel, Packet bare, int maxBytes, boolean withReceipts) {
    Device device = channel instanceof Device own ? own : null;
    int receiptBytes = withReceipts && device != null ? receipts.getPendingBytes(device) : 0;
    int spareBytes = maxBytes - bare.getEncodedBytes(getDefaultStream(channel));
    int statusBytes = bare.status() == null ? getStatusBytes(channel) : 0;
    boolean hasStatus =
        statusBytes == 0 || (needsStatus(channel, bare) && statusBytes <= spareBytes);
    spareBytes -= hasStatus ? statusBytes : 0;
    Packet packet = bare;
    Session session = channel.getSession();
    if (KeyShare.OPTION_BYTES <= spareBytes - (keyUpdater.isShareDue(session) ? 0 : receiptBytes)) {
      packet = packet.withKeyShare(keyUpdater.takeShare(session));
      spareBytes -= packet.keyShare() == null ? 0 : KeyShare.OPTION_BYTES;
    }
    if (!hasStatus && statusBytes <= spareBytes - receiptBytes) {
      hasStatus = true;
      spareBytes -= statusBytes;
    }
    if (hasStatus) {
      packet = packet.withStatus(createStatus(channel));
    }
    if (codec.getStatedId() != NetworkTable.NO_ID
        && Packet.TEXT_TABLE_OPTION_BYTES <= spareBytes - receiptBytes) {
      packet = packet.withTextTableId(codec.getStatedId());
      spareBytes -= Packet.TEXT_TABLE_OPTION_BYTES;
    }
    if (device != null && hasStatus) {
      device.getReplies().setReplyPending(false);
    }
    return withReceipts && device != null
        ? receipts.fillPacket(device, packet, spareBytes)
        : new Receipts.Filled(packet, Packet.NO_IDS);
  }

  /** Returns the size class in which {@code packet} and its options follow {@code earlierBytes}. */
  int selectSizeClass(Channel channel, int earlierBytes, Packet packet, boolean growsForReceipts) {
    int preferredBytes = earlierBytes + getPreferredBytes(channel, packet, growsForReceipts);
    int sizeClass = Sealer.selectSizeClass(packet, preferredBytes);
    if (sizeClass == Envelope.SIZE_CLASS_COUNT - 1
        && packet.kind() == Packet.Kind.MESSAGE
        && !keyUpdater.isShareDue(channel.getSession())) {
      // The step to the largest class costs more than a receipt of its own.
      int packetBytes = earlierBytes + packet.getEncodedBytes(getDefaultStream(channel));
      return Math.max(sizeClass - 1, Sealer.selectSizeClass(packet, packetBytes));
    }
    return sizeClass;
  }

  boolean needsStatus(Channel channel, Packet packet) {
    ZoneState state = channel.getZones();
    return packet.replyRequested()
        || (channel instanceof Device device && device.getReplies().isReplyPending())
        || state.getAnnounced() != zones.getOwnZones()
        || state.hasFormerZoneAfter(Epochs.getEpoch(packet.sealedSeconds()));
  }
}
