package org.driftpost.core.channel.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.text.TextCodec;
import org.jspecify.annotations.Nullable;

/** Reads one packet. It ignores unknown options, and the bytes beyond a known option's fields. */
final class PacketDecoder {
  private final Packet.Kind kind;
  private final long endSeconds;
  private final int sequence;
  private final byte[] body;
  private final byte @Nullable [] encodedBody;
  private final Map<PacketOption, ByteBuffer> values = new EnumMap<>(PacketOption.class);

  private PacketDecoder(ByteBuffer input, long referenceSeconds, TextCodec codec) {
    int head = Fields.getUnsignedShort(input);
    kind = Packet.Kind.values()[head >>> PacketEncoder.SLACK_BITS];
    endSeconds = referenceSeconds - (head & ((1 << PacketEncoder.SLACK_BITS) - 1));
    sequence = kind == Packet.Kind.MESSAGE ? Fields.getVarint(input) : 0;
    ByteBuffer start = input.duplicate();
    body = kind == Packet.Kind.RECEIPT ? new byte[0] : codec.decode(input);
    int bodyBytes = input.position() - start.position();
    boolean isCompressed =
        bodyBytes > 0 && (start.get(start.position()) & 0xff) > TextCodec.MAX_PLAIN_BYTES;
    encodedBody = isCompressed ? Fields.getBytes(start, bodyBytes) : null;
    while (input.hasRemaining() && !has(PacketOption.END) && !has(PacketOption.NEXT_PACKET)) {
      int firstByte = Fields.getUnsignedByte(input);
      values.put(PacketOption.fromFirstByte(firstByte), PacketOption.readValue(firstByte, input));
    }
  }

  static List<Packet> decodeAll(
      ByteBuffer input, long referenceSeconds, long defaultStream, TextCodec codec) {
    List<Packet> packets = new ArrayList<>(1);
    try {
      PacketDecoder decoder;
      do {
        decoder = new PacketDecoder(input, referenceSeconds, codec);
        Packet packet = decoder.createPacket(defaultStream);
        if (!decoder.isValid(packet)) {
          return new ArrayList<>(0);
        }
        packets.add(packet);
      } while (decoder.has(PacketOption.NEXT_PACKET));
      return packets;
    } catch (BufferUnderflowException unreadable) {
      return new ArrayList<>(0);
    }
  }

  private Packet createPacket(long defaultStream) {
    MessageHeader message = kind == Packet.Kind.MESSAGE ? createHeader(defaultStream) : null;
    long sealedSeconds =
        message == null
            ? endSeconds - Envelope.MAX_TTL_SECONDS
            : read(
                PacketOption.SEALING_TIME,
                Fields::getSeconds,
                PacketEncoder.getDefaultSealedSeconds(message.attemptSeconds(), endSeconds));
    return new Packet(
        kind,
        sealedSeconds,
        body,
        encodedBody,
        message,
        find(PacketOption.STATUS, PacketDecoder::readStatus),
        has(PacketOption.REPLY_REQUESTED),
        find(PacketOption.KEY_SHARE, KeyShare::decode),
        find(PacketOption.SIGNATURE, value -> Fields.getBytes(value, Ed25519.SIGNATURE_BYTES)),
        read(PacketOption.ACKNOWLEDGMENTS, PacketDecoder::readIds, Packet.NO_IDS),
        read(PacketOption.REFUSALS, PacketDecoder::readIds, Packet.NO_IDS),
        read(PacketOption.TEXT_TABLE, PacketDecoder::read24Bits, NetworkTable.NO_ID));
  }

  private MessageHeader createHeader(long defaultStream) {
    long expirySeconds =
        endSeconds + read(PacketOption.REMAINING_TIME, PacketDecoder::read24Bits, 0);
    long attemptSeconds =
        expirySeconds - read(PacketOption.TTL, PacketDecoder::read24Bits, Envelope.MAX_TTL_SECONDS);
    long writtenSeconds = read(PacketOption.WRITING_TIME, Fields::getSeconds, attemptSeconds);
    long stream = sequence == 0 ? 0 : read(PacketOption.STREAM, Fields::getStream, defaultStream);
    GroupOption group = find(PacketOption.GROUP, GroupOption::decode);
    Long explicitId = find(PacketOption.MESSAGE_ID, ByteBuffer::getLong);
    return new MessageHeader(
        explicitId != null
            ? explicitId
            : MessageHeader.computeId(stream, sequence, group, writtenSeconds, body),
        stream,
        sequence,
        writtenSeconds,
        read(PacketOption.ORDER_TIME, Fields::getSeconds, writtenSeconds),
        attemptSeconds,
        expirySeconds,
        has(PacketOption.EARLIER_COPY),
        has(PacketOption.URGENT),
        has(PacketOption.ALARM) ? readAlarm() : null,
        group);
  }

  private Alarm readAlarm() {
    ByteBuffer position = values.get(PacketOption.POSITION);
    return new Alarm(position == null ? null : AlarmFields.getPosition(position));
  }

  private boolean isValid(Packet packet) {
    MessageHeader message = packet.message();
    return body.length <= Messenger.MAX_MESSAGE_BYTES
        && packet.sealedSeconds() > 0
        && (message == null || message.isValid());
  }

  private boolean has(PacketOption option) {
    return values.containsKey(option);
  }

  private <T> @Nullable T find(PacketOption option, Function<ByteBuffer, T> reader) {
    ByteBuffer value = values.get(option);
    return value == null ? null : reader.apply(value);
  }

  private <T> T read(PacketOption option, Function<ByteBuffer, T> reader, T defaultValue) {
    T value = find(option, reader);
    return value == null ? defaultValue : value;
  }

  private static Packet.Status readStatus(ByteBuffer value) {
    int home = Fields.getUnsignedShort(value);
    int digest = Fields.getUnsignedByte(value);
    int count = Fields.getUnsignedByte(value);
    int trip = value.hasRemaining() ? Fields.getUnsignedShort(value) : Zones.NONE;
    return new Packet.Status(Zones.pack(home, trip), digest, count);
  }

  private static int read24Bits(ByteBuffer value) {
    return Fields.getUnsignedByte(value) << Short.SIZE | Fields.getUnsignedShort(value);
  }

  private static int[] readIds(ByteBuffer value) {
    return Fields.getInts(value, value.remaining() / Integer.BYTES);
  }
}
