package org.driftpost.core.channel.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.store.RecordBody;
import org.jspecify.annotations.Nullable;

/** The big-endian fields that the channel layer's packets and records share. */
public final class Fields {
  public static final int KEY_BYTES = 32;
  public static final int STREAM_BYTES = 6;
  public static final long[] NO_LONGS = new long[0];

  private static final byte[] NO_BYTES = new byte[0];
  private static final int INITIAL_CAPACITY = 1024;

  private Fields() {}

  /** Returns what {@code writer} writes. It runs again with a larger buffer if that overflows. */
  public static byte[] encode(Consumer<ByteBuffer> writer) {
    for (int capacity = INITIAL_CAPACITY; ; capacity *= 8) {
      ByteBuffer output = ByteBuffer.allocate(capacity);
      try {
        writer.accept(output);
        return toArray(output);
      } catch (BufferOverflowException overflow) {
        // Only a large group, or a channel with many chains, needs a second attempt.
      }
    }
  }

  public static int getUnsignedByte(ByteBuffer input) {
    return input.get() & 0xff;
  }

  public static int getUnsignedShort(ByteBuffer input) {
    return input.getShort() & 0xffff;
  }

  public static long getSeconds(ByteBuffer input) {
    return input.getInt() & 0xffffffffL;
  }

  public static ByteBuffer putStream(ByteBuffer output, long stream) {
    return output.putInt((int) (stream >>> Short.SIZE)).putShort((short) stream);
  }

  public static long getStream(ByteBuffer input) {
    return Integer.toUnsignedLong(input.getInt()) << Short.SIZE | getUnsignedShort(input);
  }

  public static byte[] getBytes(ByteBuffer input, int length) {
    checkRemaining(input, length);
    byte[] bytes = length == 0 ? NO_BYTES : new byte[length];
    input.get(bytes);
    return bytes;
  }

  /** Precedes an allocation, whose size a malformed length would otherwise set. */
  private static void checkRemaining(ByteBuffer input, long length) {
    if (length < 0 || length > input.remaining()) {
      throw new BufferUnderflowException();
    }
  }

  /** Writes at most 255 bytes after their length. */
  public static void putVariable(ByteBuffer output, byte[] bytes) {
    output.put((byte) bytes.length).put(bytes);
  }

  public static byte[] getVariable(ByteBuffer input) {
    return getBytes(input, getUnsignedByte(input));
  }

  /** Writes null as an empty field. */
  public static void putOptional(ByteBuffer output, byte @Nullable [] bytes) {
    putVariable(output, bytes == null ? new byte[0] : bytes);
  }

  public static byte @Nullable [] getOptional(ByteBuffer input) {
    byte[] bytes = getVariable(input);
    return bytes.length == 0 ? null : bytes;
  }

  public static void putString(ByteBuffer output, String text) {
    putVariable(output, text.getBytes(UTF_8));
  }

  public static String getString(ByteBuffer input) {
    return new String(getVariable(input), UTF_8);
  }

  /** Returns the bytes written so far. */
  public static byte[] toArray(ByteBuffer output) {
    return Arrays.copyOf(output.array(), output.position());
  }

  public static long hash64(byte[] bytes) {
    return Sha256.hash64(bytes, 0, bytes.length);
  }

  public static int[] getInts(ByteBuffer input, int count) {
    checkRemaining(input, (long) count * Integer.BYTES);
    int[] values = count == 0 ? Packet.NO_IDS : new int[count];
    Arrays.setAll(values, index -> input.getInt());
    return values;
  }

  public static void putVarint(ByteBuffer output, int value) {
    putVarints(output, Integer.toUnsignedLong(value));
  }

  public static int getVarint(ByteBuffer input) {
    return (int) getLongVarint(input);
  }

  public static long getLongVarint(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        break;
      }
    }
    return value;
  }

  /** Writes each value as unsigned LEB128. A negative one takes 10 bytes. */
  public static void putVarints(ByteBuffer output, long... values) {
    for (long value : values) {
      for (; value >>> 7 != 0; value >>>= 7) {
        output.put((byte) (value | 0x80));
      }
      output.put((byte) value);
    }
  }

  /** Writes at most 255 values after their count. */
  public static void putIntList(ByteBuffer output, int[] values) {
    output.put((byte) values.length).put(Pack.intToBigEndian(values));
  }

  public static int[] getIntList(ByteBuffer input) {
    return getInts(input, getUnsignedByte(input));
  }

  /** Writes at most 255 values after their count. */
  public static void putLongList(ByteBuffer output, long[] values) {
    output.put((byte) values.length).put(Pack.longToBigEndian(values));
  }

  public static long[] getLongList(ByteBuffer input) {
    int count = getUnsignedByte(input);
    long[] values = count == 0 ? Fields.NO_LONGS : new long[count];
    Arrays.setAll(values, index -> input.getLong());
    return values;
  }

  /** Reads the first byte of a record, whose versions 1 to {@code latestVersion} are known. */
  public static int getVersion(ByteBuffer input, int latestVersion) {
    int version = getUnsignedByte(input);
    RecordBody.checkVersion(version, 1, latestVersion);
    return version;
  }
}
