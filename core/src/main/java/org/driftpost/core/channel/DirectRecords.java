package org.driftpost.core.channel;

import java.nio.ByteBuffer;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Siv;
import org.jspecify.annotations.Nullable;

/** The records and keys of direct delivery; see docs/protocol/channels.md. */
final class DirectRecords {
  static final byte OFFER = 0;
  static final byte RECEIPTS = 1;
  static final byte PACKETS = 2;

  static final int OFFER_ENTRY_COUNT = 12;

  /** Each handshake step adds chains, and with them an offer. Slots must fit in a byte. */
  static final int MAX_OFFER_COUNT = 8;

  /**
   * The address space and index of the envelope that carries the same message, before each packet.
   */
  static final int PACKET_PREFIX_BYTES = 4 + 4 + 1;

  static final int NO_INDEX = -1;

  private DirectRecords() {}

  static byte[] seal(byte type, int slot, byte[] key, ByteBuffer plaintext) {
    byte[] ciphertext = Siv.seal(key, new byte[] {type}, Fields.toArray(plaintext));
    return ByteBuffer.allocate(2 + ciphertext.length)
        .put(type)
        .put((byte) slot)
        .put(ciphertext)
        .array();
  }

  /** Returns the plaintext, or null if {@code ciphertext} is not authentic. */
  static @Nullable ByteBuffer open(byte type, byte[] key, byte[] ciphertext) {
    byte[] plaintext = Siv.open(key, new byte[] {type}, ciphertext);
    return plaintext == null ? null : ByteBuffer.wrap(plaintext);
  }

  static byte[] deriveKey(byte[] epochKey, byte[] offerSalt, byte[] answerSalt) {
    return Kdf.derive(epochKey, "driftpost direct", offerSalt, answerSalt);
  }

  /** Maps direct addresses to values whose low 32 bits are the entries of an offer. */
  static long[] computeEntries(byte[] offerSalt, long[] addresses, int count) {
    long[] entries = new long[count];
    new AddressPrf(Kdf.derive(offerSalt, "driftpost direct offer"))
        .apply(addresses, 0, count, entries, 0);
    return entries;
  }

  static void putPacket(ByteBuffer output, Packet packet) {
    output.putInt((int) packet.getEndSeconds()).putShort((short) packet.getEncodedBytes());
    packet.encode(output, packet.getEndSeconds());
  }

  static @Nullable Packet getPacket(ByteBuffer input) {
    try {
      long endSeconds = Fields.getSeconds(input);
      return Packet.decode(
          ByteBuffer.wrap(Fields.getBytes(input, Fields.getUnsignedShort(input))), endSeconds);
    } catch (java.nio.BufferUnderflowException e) {
      return null;
    }
  }
}
