package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.text.TextCodec;
import org.jspecify.annotations.Nullable;

/** The records and keys of direct delivery; see docs/protocol/channels.md. */
public final class DirectRecords {
  public static final byte OFFER = 0;
  public static final byte RECEIPTS = 1;
  public static final byte PACKETS = 2;
  public static final byte SUMMARY = 3;
  public static final byte REQUEST = 4;
  public static final int OFFER_ENTRY_COUNT = 12;
  public static final int OFFER_BYTES = 1 + OFFER_ENTRY_COUNT * Integer.BYTES;

  /** Each handshake step adds chains, and with them an offer. Entry numbers must fit in a byte. */
  public static final int MAX_OFFER_COUNT = 8;

  /** The type, the number of the offer's entry, and the tag. */
  public static final int SEALED_OVERHEAD_BYTES = 2 + Siv.OVERHEAD_BYTES;

  /** The time that precedes a packet, in place of an envelope's expiry. */
  public static final int REFERENCE_BYTES = 4;

  /** The address space and index of the message's envelope, a length, and the reference time. */
  public static final int ITEM_PREFIX_BYTES = 4 + 4 + 2 + REFERENCE_BYTES;

  public static final int NO_INDEX = -1;

  /** Set in an item's index if a copy of that envelope has left its author. */
  public static final int HAS_LEFT = 1 << 30;

  private DirectRecords() {}

  public static byte[] seal(byte type, int entry, byte[] key, byte[] plaintext) {
    byte[] ciphertext = Siv.seal(key, new byte[] {type}, plaintext);
    return org.bouncycastle.util.Arrays.concatenate(new byte[] {type, (byte) entry}, ciphertext);
  }

  /** Returns the plaintext, or null if {@code ciphertext} is not authentic. */
  public static @Nullable ByteBuffer open(byte type, byte[] key, byte[] ciphertext) {
    byte[] plaintext = Siv.open(key, new byte[] {type}, ciphertext);
    return plaintext == null ? null : ByteBuffer.wrap(plaintext);
  }

  public static byte[] deriveKey(byte[] epochKey, byte[] offerSalt, byte[] answerSalt) {
    return Kdf.derive(epochKey, "driftpost direct", offerSalt, answerSalt);
  }

  /** Maps direct addresses to values whose low 32 bits are the entries of an offer. */
  public static long[] computeEntries(byte[] offerSalt, long[] addresses, int count) {
    return hashAddresses(offerSalt, "offer", addresses, count);
  }

  /** Each {@code purpose} has its own key, so that a peer cannot compare two kinds of record. */
  static long[] hashAddresses(byte[] offerSalt, String purpose, long[] addresses, int count) {
    long[] hashes = new long[count];
    new AddressPrf(Kdf.derive(offerSalt, "driftpost direct " + purpose))
        .apply(addresses, 0, count, hashes, 0);
    return hashes;
  }

  public static void putPacket(ByteBuffer output, Packet packet, long defaultStream) {
    long endSeconds = packet.getEndSeconds();
    packet.encode(output.putInt((int) endSeconds), endSeconds, defaultStream);
  }

  /** Returns the packet that fills the rest of {@code input}, or null if it is malformed. */
  public static @Nullable Packet getPacket(ByteBuffer input, long defaultStream, TextCodec codec) {
    if (input.remaining() < REFERENCE_BYTES) {
      return null;
    }
    long referenceSeconds = Fields.getSeconds(input);
    return Packet.decode(input, referenceSeconds, defaultStream, codec);
  }

  /** Returns the bytes after a 16-bit length, or null if that is 0 or exceeds the input. */
  public static @Nullable ByteBuffer getFramed(ByteBuffer input) {
    int length = input.remaining() < Short.BYTES ? 0 : Fields.getUnsignedShort(input);
    return length == 0 || length > input.remaining()
        ? null
        : ByteBuffer.wrap(Fields.getBytes(input, length));
  }
}
