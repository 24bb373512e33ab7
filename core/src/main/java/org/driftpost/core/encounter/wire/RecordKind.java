package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;

/** The first byte of each record of an encounter. */
public final class RecordKind {
  public static final byte HELLO = 1;
  public static final byte CLAIM = 2;
  public static final byte PAGE = 3;
  public static final byte REQUEST = 4;

  /** Followed by one envelope. */
  public static final byte REPLY = 5;

  public static final byte BATCH = 6;
  public static final byte ACKNOWLEDGMENT = 7;
  public static final byte CONFIRMATION = 8;

  /** Followed by a record of the direct exchange. */
  public static final byte DIRECT = 9;

  /** Extension i has the kind {@code FIRST_EXTENSION + i}. Unknown kinds are ignored. */
  public static final byte FIRST_EXTENSION = 64;

  private RecordKind() {}

  /** Returns {@code body} behind the byte {@code kind}. */
  public static byte[] createRecord(int kind, byte[] body) {
    return ByteBuffer.allocate(1 + body.length).put((byte) kind).put(body).array();
  }

  static byte[] readRemaining(ByteBuffer body) {
    byte[] bytes = new byte[body.remaining()];
    body.get(bytes);
    return bytes;
  }
}
