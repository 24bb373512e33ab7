package org.driftpost.core.channel.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.text.TextCodec.BUILT_IN;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.text.TextCodec;
import org.driftpost.core.text.TextTrainer;
import org.junit.jupiter.api.Test;

class PacketTest {
  private static final long NOW_SECONDS = 1_800_000_000;
  private static final long STREAM = 0xabcdef012345L;
  private static final int OVERHEAD_BYTES = Envelope.HEADER_BYTES + Siv.OVERHEAD_BYTES;

  private static final Alarm.Coordinates POSITION = Alarm.Coordinates.fromDegrees(-3.37, 179.5);

  @Test
  void firstSendTakesFourBytesBesideItsText() {
    for (int length = 0; length <= Messenger.MAX_MESSAGE_BYTES; length++) {
      assertThat(createFirstSend(new byte[length]).getEncodedBytes(STREAM)).isEqualTo(4 + length);
    }
  }

  @Test
  void smallestEnvelopeHoldsAStatusAndTwoAcknowledgments() {
    Packet receipt =
        Packet.createReceipt(NOW_SECONDS)
            .withStatus(new Packet.Status(Zones.pack(1, -1), 2, 3))
            .withAnswers(new int[2], Packet.NO_IDS);

    assertThat(OVERHEAD_BYTES + receipt.getEncodedBytes(0))
        .isEqualTo(Envelope.getSizeClassBytes(0));
  }

  @Test
  void longestTextWithAllMandatoryOptionsFitsAnEnvelopeAndADirectSlot() {
    MessageHeader header =
        new MessageHeader(
            1,
            2,
            MessageHeader.MAX_SEQUENCE,
            3,
            4,
            5,
            9,
            true,
            true,
            null,
            new GroupOption(1, 1, 1));
    Packet packet = Packet.createMessage(header, new byte[Messenger.MAX_MESSAGE_BYTES], 6);

    assertThat(packet.getEncodedBytes(STREAM)).isLessThanOrEqualTo(Packet.MAX_BYTES);
    assertThat(OVERHEAD_BYTES + Packet.MAX_BYTES).isLessThanOrEqualTo(Envelope.MAX_BYTES);
  }

  @Test
  void longestAlarmFitsAnEnvelopeAndExceptInAListADirectSlot() {
    GroupOption group = new GroupOption(1, 1, 1);

    assertThat(getAlarmBytes(MessageHeader.MAX_SEQUENCE, null)).isLessThan(Packet.MAX_BYTES);
    assertThat(getAlarmBytes(0, group)).isLessThan(Packet.MAX_BYTES);
    assertThat(OVERHEAD_BYTES + getAlarmBytes(MessageHeader.MAX_SEQUENCE, group))
        .isLessThan(Envelope.MAX_BYTES);
  }

  @Test
  void alarmWithAPositionOutOfRangeArrivesWithoutIt() {
    Packet packet = createFirstSend(new byte[] {42});
    byte[] encoded =
        Fields.encode(
            output -> {
              packet.encode(output, packet.getEndSeconds(), STREAM);
              PacketOption.ALARM.putPrefix(output, 0);
              PacketOption.POSITION.putPrefix(output, 8).putInt(90_000_001).putInt(0);
            });

    Packet decoded =
        Packet.decode(ByteBuffer.wrap(encoded), packet.getEndSeconds(), STREAM, BUILT_IN);

    assertThat(decoded.getMessage().alarm()).isEqualTo(Alarm.WITHOUT_POSITION);
  }

  @Test
  void randomPacketsSurviveEncodingAloneAndTogether() {
    Random random = new Random(1);
    for (int run = 0; run < 2000; run++) {
      Packet packet = createRandomPacket(random);
      Packet notice =
          Packet.createNotice(new byte[] {1}, packet.getEndSeconds() - Envelope.MAX_TTL_SECONDS);
      List<Packet> packets = random.nextBoolean() ? List.of(packet) : List.of(packet, notice);
      long referenceSeconds = packet.getEndSeconds() + random.nextInt(1 << 14);

      byte[] plaintext =
          Fields.encode(output -> Packet.encodeAll(packets, output, referenceSeconds, STREAM));
      byte[] padded = Arrays.copyOf(plaintext, plaintext.length + random.nextInt(3));

      assertThat(Packet.decodeAll(ByteBuffer.wrap(padded), referenceSeconds, STREAM, BUILT_IN))
          .usingRecursiveComparison()
          .isEqualTo(packets);
    }
  }

  @Test
  void readerSkipsUnknownOptionsOfEachLength() {
    Packet packet = createFirstSend(new byte[] {42});
    int[] lengths = {0, 1, 3, 4, 6, 8, 64};
    ByteBuffer output = ByteBuffer.allocate(Envelope.MAX_BYTES);
    packet.encode(output, packet.getEndSeconds(), STREAM);
    for (int code = 0; code < lengths.length; code++) {
      output.put((byte) (31 << 3 | code)).put(new byte[lengths[code]]);
    }
    output.put((byte) (30 << 3 | 7)).put((byte) 2).putShort((short) 0);
    PacketOption.REPLY_REQUESTED.putPrefix(output, 0);

    assertThat(
            Packet.decode(
                ByteBuffer.wrap(output.array()), packet.getEndSeconds(), STREAM, BUILT_IN))
        .usingRecursiveComparison()
        .isEqualTo(packet.withReplyRequested(true));
  }

  @Test
  void compressedTextKeepsItsIdAndTheOptionsAfterIt() {
    Packet plain = createFirstSend("we need water and food for the clinic".getBytes(UTF_8));
    Packet packet = plain.compressText(BUILT_IN, NetworkTable.NO_ID).withTextTableId(0xabcdef);
    byte[] encoded = Fields.encode(output -> packet.encode(output, packet.getEndSeconds(), STREAM));

    assertThat(encoded.length).isLessThan(plain.getEncodedBytes(STREAM) * 2 / 3);
    assertThat(Packet.decode(ByteBuffer.wrap(encoded), packet.getEndSeconds(), STREAM, BUILT_IN))
        .usingRecursiveComparison()
        .isEqualTo(packet);
  }

  @Test
  void textWithAnUnknownTableIsNotShown() {
    byte[] text = "zqxj".repeat(20).getBytes(UTF_8);
    NetworkTable table = new NetworkTable(TextTrainer.trainTable(List.of(text, text), 100), false);
    Packet packet =
        createFirstSend(text).compressText(new TextCodec(List.of(table)), table.getId());
    byte[] encoded = Fields.encode(output -> packet.encode(output, packet.getEndSeconds(), STREAM));

    assertThat(Packet.decode(ByteBuffer.wrap(encoded), packet.getEndSeconds(), STREAM, BUILT_IN))
        .isNull();
  }

  @Test
  void idCapacityIsTheLargestCountThatFits() {
    for (int spareBytes = 0; spareBytes < 250; spareBytes++) {
      int count = Packet.getIdCapacity(spareBytes);

      assertThat(Packet.getIdListBytes(count)).isLessThanOrEqualTo(spareBytes);
      assertThat(Packet.getIdListBytes(count + 1)).isGreaterThan(spareBytes);
    }
  }

  private static int getAlarmBytes(int sequence, GroupOption group) {
    MessageHeader header =
        new MessageHeader(1, 2, sequence, 3, 4, 5, 900_000, true, true, new Alarm(POSITION), group);
    return Packet.createMessage(header, new byte[Messenger.MAX_MESSAGE_BYTES], 6)
        .getEncodedBytes(STREAM);
  }

  private static Packet createFirstSend(byte[] text) {
    long id = MessageHeader.computeId(STREAM, 1, null, NOW_SECONDS, text);
    long expirySeconds = NOW_SECONDS + Messenger.DEFAULT_TTL_SECONDS;
    MessageHeader header =
        new MessageHeader(
            id,
            STREAM,
            1,
            NOW_SECONDS,
            NOW_SECONDS,
            NOW_SECONDS,
            expirySeconds,
            false,
            false,
            null,
            null);
    return Packet.createMessage(header, text, NOW_SECONDS);
  }

  private static Packet createRandomPacket(Random random) {
    byte[] text = new byte[random.nextInt(Messenger.MAX_MESSAGE_BYTES + 1)];
    random.nextBytes(text);
    int sequence = drawOrZero(random, MessageHeader.MAX_SEQUENCE);
    long stream = sequence == 0 ? 0 : STREAM + drawOrZero(random, 99);
    GroupOption group = random.nextBoolean() ? null : new GroupOption(random.nextLong(), 1, -2);
    long attemptSeconds = NOW_SECONDS + drawOrZero(random, 1_000_000);
    int ttlSeconds =
        random.nextBoolean()
            ? Messenger.DEFAULT_TTL_SECONDS
            : 1 + random.nextInt(Messenger.MAX_TTL_SECONDS);
    MessageHeader header =
        new MessageHeader(
            MessageHeader.computeId(stream, sequence, group, NOW_SECONDS, text)
                + drawOrZero(random, 99),
            stream,
            sequence,
            NOW_SECONDS,
            NOW_SECONDS + drawOrZero(random, 99),
            attemptSeconds,
            attemptSeconds + ttlSeconds,
            random.nextBoolean(),
            random.nextBoolean(),
            random.nextBoolean() ? null : new Alarm(random.nextBoolean() ? null : POSITION),
            group);
    int zones = Zones.pack(random.nextInt(9), random.nextInt(3) - 1);
    return Packet.createMessage(header, text, attemptSeconds + drawOrZero(random, ttlSeconds))
        .withStatus(random.nextBoolean() ? null : new Packet.Status(zones, 200, 255))
        .withReplyRequested(random.nextBoolean())
        .withKeyShare(random.nextBoolean() ? null : new KeyShare(new byte[32], 1, 3))
        .withSignature(random.nextBoolean() ? null : new byte[64])
        .withAnswers(
            random.ints(random.nextInt(20)).toArray(), random.ints(random.nextInt(3)).toArray());
  }

  private static int drawOrZero(Random random, int bound) {
    return random.nextBoolean() ? 0 : random.nextInt(bound);
  }
}
