package org.driftpost.core.channel.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.Buffer;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The big-endian fields that the channel layer's packets and records share. */
public final class Fields {
  public static final int KEY_BYTES = 32;
  public static final int MAX_VARINT_BYTES = 5;
  public static final long[] NO_LONGS = new long[0];

  private Fields() {}

  public static int getUnsignedByte(ByteBuffer input) {
    return input.get() & 0xff;
  }

  public static int getUnsignedShort(ByteBuffer input) {
    return input.getShort() & 0xffff;
  }

  public static long getSeconds(ByteBuffer input) {
    return input.getInt() & 0xffffffffL;
  }

  public static byte[] getBytes(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  /** Writes at most 255 bytes after their length. */
  public static void putVariable(ByteBuffer output, byte[] bytes) {
    output.put((byte) bytes.length).put(bytes);
  }

  public static byte[] getVariable(ByteBuffer input) {
    return getBytes(input, getUnsignedByte(input));
  }

  public static void skipVariable(ByteBuffer input) {
    int length = getUnsignedByte(input);
    if (length > input.remaining()) {
      throw new BufferUnderflowException();
    }
    ((Buffer) input).position(input.position() + length);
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
    int[] values = count == 0 ? Packet.NO_IDS : new int[count];
    for (int i = 0; i < count; i++) {
      values[i] = input.getInt();
    }
    return values;
  }

  static int getVarintBytes(int value) {
    return Math.max(1, (Integer.SIZE - Integer.numberOfLeadingZeros(value) + 6) / 7);
  }

  public static void putVarint(ByteBuffer output, int value) {
    putLongVarint(output, Integer.toUnsignedLong(value));
  }

  /** Writes unsigned LEB128. */
  public static void putLongVarint(ByteBuffer output, long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      output.put((byte) (rest | 0x80));
    }
    output.put((byte) rest);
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

  public static void putVarints(ByteBuffer output, int... values) {
    for (int value : values) {
      putVarint(output, value);
    }
  }

  /** Writes at most 255 values after their count. */
  public static void putIntList(ByteBuffer output, int[] values) {
    output.put((byte) values.length);
    for (int value : values) {
      output.putInt(value);
    }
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
    if (version < 1 || version > latestVersion) {
      throw new MalformedDataException(
          "the record has version " + version + ", expected 1 to " + latestVersion);
    }
    return version;
  }
}
