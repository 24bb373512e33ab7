package org.driftpost.core.channel.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.envelope.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * The plaintext of an envelope or of a direct slot; see docs/protocol/channels.md. A few mandatory
 * bytes are followed by tagged options, most of which use space that would otherwise be padding.
 */
public final class Packet {
  /** What the body holds. The ordinal is the wire code. */
  public enum Kind {
    /** No body: only options. */
    RECEIPT,
    MESSAGE,
    /** A message to the contact's node, which its owner does not read. */
    NOTICE,
    HANDSHAKE;

    public boolean hasMessageId() {
      return this == MESSAGE || this == NOTICE;
    }
  }

  /**
   * How far ahead of this node's clock a message may be dated and still be shown. A restored node
   * can therefore tell which messages its earlier state may have shown.
   */
  public static final int MAX_LEAD_SECONDS = 15 * 60;

  /** The {@link #previousEpochCount} that states nothing. */
  public static final int UNKNOWN_COUNT = 255;

  /** The largest {@link #sequence}, which takes 3 bytes. */
  public static final int MAX_SEQUENCE = (1 << 21) - 1;

  /** The longest text with every option that it cannot do without, unless it is signed. */
  static final int MAX_BYTES =
      (2 + 3 + 1 + Messenger.MAX_MESSAGE_BYTES)
          + (4 + 5 + 9) // TTL, sealing time, ID
          + (3 + 5 + 1 + 1) // stream, its time, former stream, repeat
          + 5 // recipient's instance
          + GroupOption.OPTION_BYTES
          + Origin.OPTION_BYTES;

  public static final int[] NO_IDS = new int[0];

  private static final int SLACK_BITS = 14;
  private static final int MAX_ID_COUNT = 63;

  private static final int TAG_STATUS = 1;
  private static final int TAG_TRIP = 2;
  private static final int TAG_REPLY_REQUESTED = 3;
  private static final int TAG_TTL = 4;
  private static final int TAG_SEALING_TIME = 5;
  private static final int TAG_MESSAGE_ID = 6;
  private static final int TAG_STREAM = 7;
  private static final int TAG_KEY_SHARE = 8;
  private static final int TAG_RECIPIENT_INSTANCE = 9;
  private static final int TAG_GROUP = 10;
  private static final int TAG_SIGNATURE = 11;
  private static final int TAG_STREAM_TIME = 20;
  private static final int TAG_REPEAT = 21;
  private static final int TAG_ORIGIN = 28;
  private static final int TAG_FORMER_STREAM = 29;
  private static final int TAG_MERGES_CONTACTS = 30;
  private static final int TAG_ACKNOWLEDGED_ORIGIN = 34;

  // The low 6 bits of these tags count the IDs that follow.
  private static final int TAG_ACKNOWLEDGMENTS = 0x80;
  private static final int TAG_REFUSALS = 0xc0;

  public final Kind kind;
  public long sealedSeconds;
  public boolean replyRequested;

  /** Whether the next three fields are present. */
  public boolean hasStatus;

  public int senderZones = Zones.UNKNOWN;

  /** The digest of the recipient's zones, as the sender knows them. */
  public int recipientZonesDigest;

  public int previousEpochCount = UNKNOWN_COUNT;

  /** Whether {@link #messageId} is transmitted. Otherwise the recipient derives it. */
  public boolean hasExplicitId;

  public long messageId;

  /** The sender's generation when it wrote the message; see {@link Generations}. */
  public long stream;

  /** Whether an earlier session of the channel numbered the message. */
  public boolean hasFormerStream;

  /** In a handshake, whether the sender keeps one contact for each device, unlike release 0.3.0. */
  public boolean mergesContacts;

  /** Set if the owner has sent the message before. */
  public @Nullable Origin origin;

  /** Whether {@link #origin} is itself a resend. Its time is then encoded as 0. */
  public boolean isOriginAResend;

  /** Whether the recipient's device has acknowledged an earlier send of the message. */
  public boolean wasAcknowledged;

  /** Whether the owner has sent the message at this position before. */
  public boolean isRepeat;

  /** The message's position in the order of writing, from 1; 0 if it has none. */
  public int sequence;

  /** The recipient's instance that the sender knew before any copy left, or 0. */
  public int recipientInstance;

  /** Not transmitted: whether it came under keys that an earlier disk of this node may have had. */
  public boolean hasEarlierKeys;

  /** Not transmitted: the most by which the sender's clock is ahead, as far as that matters. */
  public long maxSenderLeadSeconds = MAX_LEAD_SECONDS;

  public long createdSeconds;
  public long expirySeconds;
  public byte[] body = new byte[0];
  public @Nullable KeyShare keyShare;

  public @Nullable GroupOption group;

  /** By the owner of an announcement list. */
  public byte @Nullable [] signature;

  /** Not transmitted: the epoch and index of the address of the packet's envelope. */
  public int envelopeEpoch;

  public int envelopeIndex;

  /** The low 32 bits of the IDs of delivered messages. */
  public int[] acknowledgments = NO_IDS;

  /** The same for messages that the recipient will never deliver. */
  public int[] refusals = NO_IDS;

  public Packet(Kind kind) {
    this.kind = kind;
  }

  /** Returns the exact time at which the packet becomes useless. */
  public long getEndSeconds() {
    return kind.hasMessageId() ? expirySeconds : sealedSeconds + Envelope.MAX_TTL_SECONDS;
  }

  /** Returns the ID of the message's first send. */
  public long getFirstId() {
    return origin == null ? messageId : origin.messageId();
  }

  /** Returns whether the packet is a resend that states the ID and the time of its first send. */
  public boolean hasFirstSendAsOrigin() {
    return origin != null && !isOriginAResend;
  }

  public long getWrittenSeconds() {
    return origin == null ? createdSeconds : origin.createdSeconds();
  }

  /** Returns how many IDs one list can hold in {@code spareBytes}. */
  public static int getIdCapacity(int spareBytes) {
    return Math.max(0, Math.min(MAX_ID_COUNT, (spareBytes - 1) / Integer.BYTES));
  }

  public static int getIdListBytes(int count) {
    return count == 0 ? 0 : 1 + count * Integer.BYTES;
  }

  public int getStatusBytes() {
    return 1 + 4 + (hasTrip() ? 1 + 2 : 0);
  }

  public int getEncodedBytes() {
    return Fields.encode(output -> encode(output, getEndSeconds())).length;
  }

  /** {@code referenceSeconds} follows {@link #getEndSeconds} by at most 4 hours. */
  public void encode(ByteBuffer output, long referenceSeconds) {
    long slackSeconds = referenceSeconds - getEndSeconds();
    assert slackSeconds >>> SLACK_BITS == 0 : "slackSeconds " + slackSeconds + " exceeds its field";
    output.putShort((short) (kind.ordinal() << SLACK_BITS | (int) slackSeconds));
    if (kind.hasMessageId()) {
      Fields.putVarint(output, sequence);
    }
    if (kind != Kind.RECEIPT) {
      Fields.putVariable(output, body);
    }
    if (hasStatus) {
      output.put((byte) TAG_STATUS).putShort((short) Zones.getHome(senderZones));
      output.put((byte) recipientZonesDigest).put((byte) previousEpochCount);
      if (hasTrip()) {
        output.put((byte) TAG_TRIP).putShort((short) Zones.getTrip(senderZones));
      }
    }
    if (replyRequested) {
      output.put((byte) TAG_REPLY_REQUESTED);
    }
    if (kind.hasMessageId()) {
      encodeMessageOptions(output);
    }
    if (keyShare != null) {
      keyShare.encode(output.put((byte) TAG_KEY_SHARE));
    }
    putIds(output, TAG_ACKNOWLEDGMENTS, acknowledgments);
    putIds(output, TAG_REFUSALS, refusals);
    // Release 0.3.0 stops reading at the first of the following tags.
    if (origin != null) {
      output.put((byte) (wasAcknowledged ? TAG_ACKNOWLEDGED_ORIGIN : TAG_ORIGIN));
      (isOriginAResend ? new Origin(origin.messageId(), 0) : origin).encode(output);
    }
    if (hasFormerStream) {
      output.put((byte) TAG_FORMER_STREAM);
    }
    if (mergesContacts) {
      output.put((byte) TAG_MERGES_CONTACTS);
    }
  }

  /** Returns the packet that fills the rest of {@code input}, or null if it is malformed. */
  public static @Nullable Packet decode(ByteBuffer input, long referenceSeconds) {
    return decode(input, referenceSeconds, id -> false);
  }

  /** Also reads a message that release 0.2.0 sealed for a team that passes the predicate. */
  public static @Nullable Packet decode(
      ByteBuffer input, long referenceSeconds, IntPredicate isShortTeamId) {
    try {
      int head = Fields.getUnsignedShort(input);
      Packet packet = new Packet(Kind.values()[head >>> SLACK_BITS]);
      packet.expirySeconds = referenceSeconds - (head & ((1 << SLACK_BITS) - 1));
      packet.createdSeconds = packet.expirySeconds - Envelope.MAX_TTL_SECONDS;
      if (packet.kind.hasMessageId()) {
        packet.sequence = Fields.getVarint(input);
      }
      if (packet.kind != Kind.RECEIPT) {
        packet.body = Fields.getVariable(input);
      }
      // Options end at the padding's first zero, or at a tag of a later release.
      for (boolean known = true; known && input.hasRemaining(); ) {
        known = packet.decodeOption(Fields.getUnsignedByte(input), input, isShortTeamId);
      }
      packet.sealedSeconds =
          packet.sealedSeconds == 0 ? packet.createdSeconds : packet.sealedSeconds;
      boolean valid =
          packet.body.length <= Messenger.MAX_MESSAGE_BYTES
              && packet.sequence >= 0
              && packet.sequence <= MAX_SEQUENCE
              && packet.createdSeconds > 0
              && packet.expirySeconds - packet.createdSeconds <= Envelope.MAX_TTL_SECONDS;
      return valid ? packet : null;
    } catch (BufferUnderflowException e) {
      return null;
    }
  }

  private void encodeMessageOptions(ByteBuffer output) {
    if (expirySeconds - createdSeconds != Envelope.MAX_TTL_SECONDS) {
      output.putInt(TAG_TTL << 24 | (int) (expirySeconds - createdSeconds));
    }
    if (sealedSeconds != createdSeconds) {
      output.put((byte) TAG_SEALING_TIME).putInt((int) sealedSeconds);
    }
    if (hasExplicitId) {
      output.put((byte) TAG_MESSAGE_ID).putLong(messageId);
    }
    if (stream != 0) {
      output.put((byte) TAG_STREAM).putShort((short) stream);
    }
    if (Generations.getSeconds(stream) != 0) {
      output.put((byte) TAG_STREAM_TIME).putInt((int) Generations.getSeconds(stream));
    }
    if (isRepeat) {
      output.put((byte) TAG_REPEAT);
    }
    if (recipientInstance != 0) {
      output.put((byte) TAG_RECIPIENT_INSTANCE).putInt(recipientInstance);
    }
    if (group != null) {
      group.encode(output.put((byte) TAG_GROUP));
    }
    if (signature != null) {
      output.put((byte) TAG_SIGNATURE).put(signature);
    }
  }

  private boolean decodeOption(int tag, ByteBuffer input, IntPredicate isShortTeamId) {
    switch (tag < TAG_ACKNOWLEDGMENTS ? tag : tag & ~MAX_ID_COUNT) {
      case TAG_STATUS -> {
        hasStatus = true;
        senderZones = Zones.pack(Fields.getUnsignedShort(input), Zones.NONE);
        recipientZonesDigest = Fields.getUnsignedByte(input);
        previousEpochCount = Fields.getUnsignedByte(input);
      }
      case TAG_TRIP ->
          senderZones = Zones.pack(Zones.getHome(senderZones), Fields.getUnsignedShort(input));
      case TAG_REPLY_REQUESTED -> replyRequested = true;
      case TAG_TTL ->
          createdSeconds =
              expirySeconds
                  - (Fields.getUnsignedByte(input) << 16 | Fields.getUnsignedShort(input));
      case TAG_SEALING_TIME -> sealedSeconds = Fields.getSeconds(input);
      case TAG_MESSAGE_ID -> {
        hasExplicitId = true;
        messageId = input.getLong();
      }
      case TAG_STREAM -> stream |= Fields.getUnsignedShort(input);
      case TAG_STREAM_TIME -> stream |= Fields.getSeconds(input) << Generations.RANDOM_BITS;
      case TAG_REPEAT -> isRepeat = true;
      case TAG_ORIGIN, TAG_ACKNOWLEDGED_ORIGIN -> {
        Origin decoded = Origin.decode(input);
        isOriginAResend = decoded.createdSeconds() == 0;
        origin = isOriginAResend ? new Origin(decoded.messageId(), createdSeconds) : decoded;
        wasAcknowledged = tag == TAG_ACKNOWLEDGED_ORIGIN;
      }
      case TAG_FORMER_STREAM -> hasFormerStream = true;
      case TAG_MERGES_CONTACTS -> mergesContacts = true;
      case TAG_RECIPIENT_INSTANCE -> recipientInstance = input.getInt();
      case TAG_GROUP -> group = GroupOption.decode(input, isShortTeamId);
      case TAG_SIGNATURE -> signature = Fields.getBytes(input, Ed25519.SIGNATURE_BYTES);
      case TAG_KEY_SHARE -> keyShare = KeyShare.decode(input);
      case TAG_ACKNOWLEDGMENTS -> acknowledgments = Fields.getInts(input, tag & MAX_ID_COUNT);
      case TAG_REFUSALS -> refusals = Fields.getInts(input, tag & MAX_ID_COUNT);
      default -> {
        return false;
      }
    }
    return true;
  }

  private static void putIds(ByteBuffer output, int tag, int[] ids) {
    assert ids.length <= MAX_ID_COUNT : ids.length + " IDs exceed one list";
    if (ids.length > 0) {
      output.put((byte) (tag | ids.length)).put(Pack.intToBigEndian(ids));
    }
  }

  private boolean hasTrip() {
    return Zones.getTrip(senderZones) != Zones.NONE;
  }
}
