package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.text.TextCodec;

/** Writes a packet, and omits each option whose value {@link PacketDecoder} derives. */
final class PacketEncoder {
  /** The bits of the time from a packet's end to the reference time. */
  static final int SLACK_BITS = 14;

  private PacketEncoder() {}

  static void encode(Packet packet, ByteBuffer output, long referenceSeconds, long defaultStream) {
    long slackSeconds = referenceSeconds - packet.getEndSeconds();
    assert slackSeconds >>> SLACK_BITS == 0 : "slackSeconds " + slackSeconds + " exceeds its field";
    output.putShort((short) (packet.kind().ordinal() << SLACK_BITS | (int) slackSeconds));
    MessageHeader message = packet.message();
    if (message != null) {
      Fields.putVarint(output, message.sequence());
    }
    if (packet.kind() != Packet.Kind.RECEIPT) {
      byte[] encoded = packet.encodedBody();
      output.put(encoded == null ? TextCodec.encodePlain(packet.body()) : encoded);
    }
    if (message != null) {
      encodeTimes(packet, message, output);
      encodeIdentity(message, packet.body(), output, defaultStream);
    }
    encodeChannelOptions(packet, output);
  }

  private static void encodeTimes(Packet packet, MessageHeader message, ByteBuffer output) {
    long endSeconds = packet.getEndSeconds();
    long ttlSeconds = message.expirySeconds() - message.attemptSeconds();
    if (ttlSeconds != Envelope.MAX_TTL_SECONDS) {
      put24Bits(PacketOption.TTL, ttlSeconds, output);
    }
    if (message.expirySeconds() != endSeconds) {
      put24Bits(PacketOption.REMAINING_TIME, message.expirySeconds() - endSeconds, output);
    }
    putTime(
        PacketOption.SEALING_TIME,
        packet.sealedSeconds(),
        getDefaultSealedSeconds(message.attemptSeconds(), endSeconds),
        output);
    putTime(PacketOption.WRITING_TIME, message.writtenSeconds(), message.attemptSeconds(), output);
    putTime(PacketOption.ORDER_TIME, message.orderSeconds(), message.writtenSeconds(), output);
  }

  static long getDefaultSealedSeconds(long attemptSeconds, long endSeconds) {
    return Math.max(attemptSeconds, endSeconds - Envelope.MAX_TTL_SECONDS);
  }

  private static void encodeIdentity(
      MessageHeader message, byte[] text, ByteBuffer output, long defaultStream) {
    GroupOption group = message.group();
    if (message.id()
        != MessageHeader.computeId(
            message.stream(), message.sequence(), group, message.writtenSeconds(), text)) {
      PacketOption.MESSAGE_ID.putPrefix(output, Long.BYTES).putLong(message.id());
    }
    if (message.sequence() != 0 && message.stream() != defaultStream) {
      Fields.putStream(
          PacketOption.STREAM.putPrefix(output, Fields.STREAM_BYTES), message.stream());
    }
    if (group != null) {
      group.encode(PacketOption.GROUP.putPrefix(output, GroupOption.ENCODED_BYTES));
    }
    putFlag(PacketOption.EARLIER_COPY, message.hasEarlierCopy(), output);
    putFlag(PacketOption.URGENT, message.urgent(), output);
    Alarm alarm = message.alarm();
    putFlag(PacketOption.ALARM, alarm != null, output);
    Alarm.Coordinates position = alarm == null ? null : alarm.position();
    if (position != null) {
      AlarmFields.putPosition(
          PacketOption.POSITION.putPrefix(output, AlarmFields.POSITION_BYTES), position);
    }
  }

  private static void encodeChannelOptions(Packet packet, ByteBuffer output) {
    Packet.Status status = packet.status();
    if (status != null) {
      PacketOption.STATUS.putPrefix(output, status.getEncodedBytes() - 1);
      output.putShort((short) Zones.getHome(status.senderZones()));
      output.put((byte) status.recipientZonesDigest()).put((byte) status.previousEpochCount());
      if (Zones.getTrip(status.senderZones()) != Zones.NONE) {
        output.putShort((short) Zones.getTrip(status.senderZones()));
      }
    }
    putFlag(PacketOption.REPLY_REQUESTED, packet.replyRequested(), output);
    KeyShare share = packet.keyShare();
    if (share != null) {
      share.encode(PacketOption.KEY_SHARE.putPrefix(output, KeyShare.ENCODED_BYTES));
    }
    byte[] signature = packet.signature();
    if (signature != null) {
      PacketOption.SIGNATURE.putPrefix(output, signature.length).put(signature);
    }
    if (packet.textTableId() != NetworkTable.NO_ID) {
      put24Bits(PacketOption.TEXT_TABLE, packet.textTableId(), output);
    }
    putIds(PacketOption.ACKNOWLEDGMENTS, packet.acknowledgments(), output);
    putIds(PacketOption.REFUSALS, packet.refusals(), output);
  }

  private static void putFlag(PacketOption option, boolean isSet, ByteBuffer output) {
    if (isSet) {
      option.putPrefix(output, 0);
    }
  }

  private static void put24Bits(PacketOption option, long value, ByteBuffer output) {
    option.putPrefix(output, 3).put((byte) (value >>> Short.SIZE)).putShort((short) value);
  }

  private static void putTime(
      PacketOption option, long seconds, long defaultSeconds, ByteBuffer output) {
    if (seconds != defaultSeconds) {
      option.putPrefix(output, Integer.BYTES).putInt((int) seconds);
    }
  }

  private static void putIds(PacketOption option, int[] ids, ByteBuffer output) {
    if (ids.length > 0) {
      option.putPrefix(output, ids.length * Integer.BYTES).put(Pack.intToBigEndian(ids));
    }
  }
}
