package org.driftpost.core.channel;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.driftpost.core.envelope.Envelope;
import org.jspecify.annotations.Nullable;

/** The plaintext of an envelope or of a direct record; see docs/protocol/channels.md. */
final class Packet {
  /** What the body holds. The ordinal is the wire code. */
  enum Kind {
    /** No body: only acknowledgments and zones. */
    RECEIPT,
    MESSAGE,
    INTRODUCTION,
    HANDSHAKE;

    boolean hasMessageId() {
      return this == MESSAGE || this == INTRODUCTION;
    }
  }

  /** The {@link #previousEpochCount} that states nothing. */
  static final int UNKNOWN_COUNT = 255;

  static final int ACKNOWLEDGMENT_BYTES = 4;

  private static final int KIND_MASK = 0x07;
  private static final int HAS_TRIP = 0x08;
  private static final int HAS_CREATION_TIME = 0x10;
  private static final int HAS_TTL = 0x20;
  private static final int REPLY_REQUESTED = 0x40;

  /** Flags, sealing time, home zone, zone digest, previous count and acknowledgment count. */
  private static final int FIXED_BYTES = 1 + 4 + 2 + 1 + 1 + 1;

  final Kind kind;
  long sealedSeconds;
  int senderZones = Zones.UNKNOWN;

  /** The digest of the recipient's zones, as the sender knows them. */
  int recipientZonesDigest;

  int previousEpochCount = UNKNOWN_COUNT;
  boolean replyRequested;
  long messageId;
  long createdSeconds;
  long expirySeconds;
  byte[] body = new byte[0];

  /** The low 32 bits of the IDs of delivered messages. */
  int[] acknowledgments = new int[0];

  Packet(Kind kind) {
    this.kind = kind;
  }

  int getEncodedBytes() {
    int flags = getFlags();
    return FIXED_BYTES
        + ((flags & HAS_TRIP) != 0 ? 2 : 0)
        + (kind.hasMessageId() ? 8 : 0)
        + ((flags & HAS_CREATION_TIME) != 0 ? 4 : 0)
        + ((flags & HAS_TTL) != 0 ? 3 : 0)
        + (kind == Kind.RECEIPT ? 0 : 1 + body.length)
        + acknowledgments.length * ACKNOWLEDGMENT_BYTES;
  }

  void encode(ByteBuffer output) {
    int flags = getFlags();
    output.put((byte) flags).putInt((int) sealedSeconds);
    output.putShort((short) Zones.getHome(senderZones));
    if ((flags & HAS_TRIP) != 0) {
      output.putShort((short) Zones.getTrip(senderZones));
    }
    output.put((byte) recipientZonesDigest).put((byte) previousEpochCount);
    if (kind.hasMessageId()) {
      output.putLong(messageId);
    }
    if ((flags & HAS_CREATION_TIME) != 0) {
      output.putInt((int) createdSeconds);
    }
    if ((flags & HAS_TTL) != 0) {
      long ttlSeconds = expirySeconds - createdSeconds;
      output.put((byte) (ttlSeconds >>> 16)).putShort((short) ttlSeconds);
    }
    if (kind != Kind.RECEIPT) {
      Fields.putVariable(output, body);
    }
    output.put((byte) acknowledgments.length);
    for (int acknowledgment : acknowledgments) {
      output.putInt(acknowledgment);
    }
  }

  /** Returns the packet, or null if it is malformed or of an unknown kind. Ignores padding. */
  static @Nullable Packet decode(ByteBuffer input) {
    try {
      int flags = Fields.getUnsignedByte(input);
      if ((flags & KIND_MASK) >= Kind.values().length) {
        return null;
      }
      Packet packet = decodeFields(input, flags);
      boolean valid =
          packet.body.length <= Messenger.MAX_MESSAGE_BYTES
              && packet.expirySeconds - packet.createdSeconds <= Envelope.MAX_TTL_SECONDS;
      return valid ? packet : null;
    } catch (BufferUnderflowException e) {
      return null;
    }
  }

  @SuppressWarnings("EnumOrdinal") // Kind documents that its order is on the wire.
  private static Packet decodeFields(ByteBuffer input, int flags) {
    Packet packet = new Packet(Kind.values()[flags & KIND_MASK]);
    packet.replyRequested = (flags & REPLY_REQUESTED) != 0;
    packet.sealedSeconds = Fields.getSeconds(input);
    int home = Fields.getUnsignedShort(input);
    int trip = (flags & HAS_TRIP) != 0 ? Fields.getUnsignedShort(input) : Zones.NONE;
    packet.senderZones = Zones.pack(home, trip);
    packet.recipientZonesDigest = Fields.getUnsignedByte(input);
    packet.previousEpochCount = Fields.getUnsignedByte(input);
    if (packet.kind.hasMessageId()) {
      packet.messageId = input.getLong();
    }
    packet.createdSeconds =
        (flags & HAS_CREATION_TIME) != 0 ? Fields.getSeconds(input) : packet.sealedSeconds;
    int ttlSeconds =
        (flags & HAS_TTL) != 0
            ? Fields.getUnsignedByte(input) << 16 | Fields.getUnsignedShort(input)
            : Envelope.MAX_TTL_SECONDS;
    packet.expirySeconds = packet.createdSeconds + ttlSeconds;
    if (packet.kind != Kind.RECEIPT) {
      packet.body = Fields.getVariable(input);
    }
    packet.acknowledgments = new int[Fields.getUnsignedByte(input)];
    for (int i = 0; i < packet.acknowledgments.length; i++) {
      packet.acknowledgments[i] = input.getInt();
    }
    return packet;
  }

  @SuppressWarnings("EnumOrdinal")
  private int getFlags() {
    boolean hasMessageId = kind.hasMessageId();
    return kind.ordinal()
        | (Zones.getTrip(senderZones) != Zones.NONE ? HAS_TRIP : 0)
        | (hasMessageId && createdSeconds != sealedSeconds ? HAS_CREATION_TIME : 0)
        | (hasMessageId && expirySeconds - createdSeconds != Envelope.MAX_TTL_SECONDS ? HAS_TTL : 0)
        | (replyRequested ? REPLY_REQUESTED : 0);
  }
}
