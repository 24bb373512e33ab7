package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.text.TextCodec;
import org.jspecify.annotations.Nullable;

/**
 * What one end of a channel tells the other; see docs/protocol/messages.md. The plaintext of an
 * envelope holds one or more packets. Immutable: no caller changes the arrays.
 *
 * <p>Each codec method takes the {@code defaultStream} of the chain that carries the packet, which
 * is the stream that the chain's handshake, reset or list key has stated.
 *
 * @param sealedSeconds the sender's time when it created the packet
 * @param encodedBody {@code body} as a {@link TextCodec} has written it; null stands for the plain
 *     form
 * @param message null unless the kind is {@code MESSAGE}
 * @param signature by the owner of an announcement list
 * @param acknowledgments the low 32 bits of the IDs of applied packets
 * @param refusals the same for messages that the recipient will never deliver
 * @param textTableId the sender's {@link TextCodec#getStatedId}, or {@link NetworkTable#NO_ID}
 */
public record Packet(
    Kind kind,
    long sealedSeconds,
    byte[] body,
    byte @Nullable [] encodedBody,
    @Nullable MessageHeader message,
    @Nullable Status status,
    boolean replyRequested,
    @Nullable KeyShare keyShare,
    byte @Nullable [] signature,
    int[] acknowledgments,
    int[] refusals,
    int textTableId) {
  /** What the body holds. The ordinal is the wire code. */
  public enum Kind {
    /** No body: only options. */
    RECEIPT,
    MESSAGE,
    /**
     * For the node, not for its owner. The first byte is a code: 0-7 of the mailbox, 8-15 of the
     * protocol, 16-47 of facts, 48-63 of lists.
     */
    NOTICE,
    HANDSHAKE;

    public boolean hasId() {
      return this == MESSAGE || this == NOTICE;
    }
  }

  /**
   * The zones of both ends, as the sender knows them.
   *
   * @param previousEpochCount the envelopes to this zone in the previous epoch, or {@link
   *     #UNKNOWN_COUNT}
   */
  public record Status(int senderZones, int recipientZonesDigest, int previousEpochCount) {
    public static final int UNKNOWN_COUNT = 255;

    /** With its tag. */
    public int getEncodedBytes() {
      return 1 + 4 + (Zones.getTrip(senderZones) == Zones.NONE ? 0 : 2);
    }
  }

  /**
   * The longest message with every option that it cannot do without, unless it is signed or a
   * list's alarm.
   */
  public static final int MAX_BYTES = 299;

  public static final int TEXT_TABLE_OPTION_BYTES =
      PacketOption.getEncodedBytes(NetworkTable.ID_BYTES);

  /** The code of the notice that a person has acknowledged an alarm. */
  public static final byte ALARM_ACKNOWLEDGMENT_CODE = 2;

  public static final int[] NO_IDS = new int[0];

  private static final int MAX_ID_COUNT = 255 / Integer.BYTES;
  private static final byte[] NO_BODY = new byte[0];

  public static Packet createReceipt(long sealedSeconds) {
    return create(Kind.RECEIPT, sealedSeconds, NO_BODY, null);
  }

  /** {@code sealedSeconds} must precede the header's expiry. */
  public static Packet createMessage(MessageHeader header, byte[] text, long sealedSeconds) {
    return create(Kind.MESSAGE, sealedSeconds, text, header);
  }

  public static Packet createNotice(byte[] body, long sealedSeconds) {
    return create(Kind.NOTICE, sealedSeconds, body, null);
  }

  public static Packet createHandshake(byte[] body, long sealedSeconds) {
    return create(Kind.HANDSHAKE, sealedSeconds, body, null);
  }

  private static Packet create(
      Kind kind, long sealedSeconds, byte[] body, @Nullable MessageHeader message) {
    return new Packet(
        kind,
        sealedSeconds,
        body,
        null,
        message,
        null,
        false,
        null,
        null,
        NO_IDS,
        NO_IDS,
        NetworkTable.NO_ID);
  }

  /** Compresses the text of a message, for a recipient with that stated table. */
  public Packet compressText(TextCodec codec, int recipientTableId) {
    byte[] encoded = message == null ? null : codec.encode(body, recipientTableId);
    return new Packet(
        kind,
        sealedSeconds,
        body,
        encoded,
        message,
        status,
        replyRequested,
        keyShare,
        signature,
        acknowledgments,
        refusals,
        textTableId);
  }

  public Packet withTextTableId(int id) {
    return new Packet(
        kind,
        sealedSeconds,
        body,
        encodedBody,
        message,
        status,
        replyRequested,
        keyShare,
        signature,
        acknowledgments,
        refusals,
        id);
  }

  public Packet withStatus(@Nullable Status newStatus) {
    return copy(newStatus, replyRequested, keyShare, signature, acknowledgments, refusals);
  }

  public Packet withReplyRequested(boolean requested) {
    return copy(status, requested, keyShare, signature, acknowledgments, refusals);
  }

  public Packet withKeyShare(@Nullable KeyShare share) {
    return copy(status, replyRequested, share, signature, acknowledgments, refusals);
  }

  public Packet withSignature(byte @Nullable [] newSignature) {
    return copy(status, replyRequested, keyShare, newSignature, acknowledgments, refusals);
  }

  /** Each array has at most as many IDs as {@link #getIdCapacity} allows. */
  public Packet withAnswers(int[] acknowledgedIds, int[] refusedIds) {
    return copy(status, replyRequested, keyShare, signature, acknowledgedIds, refusedIds);
  }

  private Packet copy(
      @Nullable Status newStatus,
      boolean requested,
      @Nullable KeyShare share,
      byte @Nullable [] newSignature,
      int[] acknowledgedIds,
      int[] refusedIds) {
    return new Packet(
        kind,
        sealedSeconds,
        body,
        encodedBody,
        message,
        newStatus,
        requested,
        share,
        newSignature,
        acknowledgedIds,
        refusedIds,
        textTableId);
  }

  public MessageHeader getMessage() {
    return Objects.requireNonNull(message, "the packet is no message");
  }

  /** Returns the ID of a message or a notice. An answer carries its low 32 bits. */
  public long getId() {
    return message != null ? message.id() : computeNoticeId(body);
  }

  public boolean isAlarmOrAcknowledgment() {
    return kind == Kind.MESSAGE
        ? getMessage().alarm() != null
        : getNoticeCode() == ALARM_ACKNOWLEDGMENT_CODE;
  }

  public static long computeNoticeId(byte[] body) {
    return Fields.hash64(body);
  }

  /** Returns the first byte of a notice, or -1 for any other packet. */
  public int getNoticeCode() {
    return kind == Kind.NOTICE && body.length > 0 ? body[0] & 0xff : -1;
  }

  /** Returns the exact time at which the packet becomes useless. Its message may live longer. */
  public long getEndSeconds() {
    long limitSeconds = sealedSeconds + Envelope.MAX_TTL_SECONDS;
    return message == null ? limitSeconds : Math.min(limitSeconds, message.expirySeconds());
  }

  /** Returns how many IDs one list can hold in {@code spareBytes}. */
  public static int getIdCapacity(int spareBytes) {
    int count = Math.max(0, Math.min(MAX_ID_COUNT, (spareBytes - 1) / Integer.BYTES));
    return count > 0 && getIdListBytes(count) > spareBytes ? count - 1 : count;
  }

  public static int getIdListBytes(int count) {
    return count == 0 ? 0 : PacketOption.getEncodedBytes(count * Integer.BYTES);
  }

  public int getEncodedBytes(long defaultStream) {
    return Fields.encode(output -> encode(output, getEndSeconds(), defaultStream)).length;
  }

  /** {@code referenceSeconds} follows {@link #getEndSeconds} by at most 16,383 s. */
  public void encode(ByteBuffer output, long referenceSeconds, long defaultStream) {
    PacketEncoder.encode(this, output, referenceSeconds, defaultStream);
  }

  /** Writes the plaintext of an envelope. Each packet but the first takes one further byte. */
  public static void encodeAll(
      List<Packet> packets, ByteBuffer output, long referenceSeconds, long defaultStream) {
    for (int index = 0; index < packets.size(); index++) {
      if (index > 0) {
        PacketOption.NEXT_PACKET.putPrefix(output, 0);
      }
      packets.get(index).encode(output, referenceSeconds, defaultStream);
    }
  }

  /**
   * Returns the packets that fill the rest of {@code input}, or none if one is malformed or needs a
   * table that {@code codec} lacks.
   */
  public static List<Packet> decodeAll(
      ByteBuffer input, long referenceSeconds, long defaultStream, TextCodec codec) {
    return PacketDecoder.decodeAll(input, referenceSeconds, defaultStream, codec);
  }

  /** As {@link #decodeAll}, but returns null unless there is exactly one packet. */
  public static @Nullable Packet decode(
      ByteBuffer input, long referenceSeconds, long defaultStream, TextCodec codec) {
    List<Packet> packets = decodeAll(input, referenceSeconds, defaultStream, codec);
    return packets.size() == 1 ? packets.get(0) : null;
  }

  /** Returns what a list's owner signs: all that a member takes from the packet. */
  public byte[] encodeSignedContent() {
    Packet content = create(kind, sealedSeconds, body, message);
    return Fields.encode(
        output -> content.encode(output.putInt((int) getEndSeconds()), getEndSeconds(), 0));
  }
}
