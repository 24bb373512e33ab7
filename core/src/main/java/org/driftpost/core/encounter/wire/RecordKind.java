package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.model.MalformedDataException;

/** The first byte of each record of an encounter. docs/protocol/encounter.md has the layouts. */
public final class RecordKind {
  public static final byte HELLO = 1;
  public static final byte CLAIM = 2;
  public static final byte PAGE = 3;
  public static final byte REQUEST = 4;
  public static final byte REPLY = 5;
  public static final byte BATCH = 6;
  public static final byte ACKNOWLEDGMENT = 7;
  public static final byte CONFIRMATION = 8;
  public static final byte DIRECT = 9;
  public static final byte OFFER = 10;
  public static final byte OFFER_ANSWER = 11;
  public static final byte COPIES = 12;
  public static final byte VACCINES = 13;

  /** The sender has nothing more to start in this round. */
  public static final byte END = 14;

  // Between a phone and a blind relay.
  public static final byte VISIT = 15;
  public static final byte INDEXES = 16;
  public static final byte UPLOAD_REQUEST = 17;
  public static final byte UPLOAD = 18;
  public static final byte BLOCK = 19;
  public static final byte BLOCK_REQUEST = 20;
  public static final byte REPORT = 21;

  /** The addresses of copies that the sender received and did not store. */
  public static final byte DECLINED = 23;

  /** The coarse time of a phone whose hello has none. */
  public static final byte TIME = 27;

  public static final byte SIGNATURE = 32;
  public static final byte QUERY = 33;

  /** A record of the transfer of the app's release. */
  public static final byte RELEASE = 34;

  // Between two residents of Revision.EXTENDED.
  public static final byte COMPACT_OFFER = 35;
  public static final byte COMPACT_ANSWER = 36;
  public static final byte EXTENDED_QUERY = 37;
  public static final byte COMPACT_COPIES = 38;

  // The HintLevels of the compact offer, or of the compact answer, that follows.
  public static final byte OFFER_HINTS = 40;
  public static final byte ANSWER_HINTS = 41;

  /** Extension i has the kind {@code FIRST_EXTENSION + i}. Unknown kinds are ignored. */
  public static final byte FIRST_EXTENSION = 64;

  private RecordKind() {}

  /** Returns {@code body} behind the byte {@code kind}. */
  public static byte[] createRecord(int kind, byte[] body) {
    return ByteBuffer.allocate(1 + body.length).put((byte) kind).put(body).array();
  }

  public static byte[] createLongRecord(byte kind, long[] values) {
    ByteBuffer record = ByteBuffer.allocate(1 + values.length * Long.BYTES);
    record.put(kind).asLongBuffer().put(values);
    return record.array();
  }

  /** Reads the rest of {@code body}, which must consist of 64-bit values. */
  public static long[] readLongs(ByteBuffer body) {
    if (body.remaining() % Long.BYTES != 0) {
      throw new MalformedDataException(body.remaining() + " bytes are not whole 64-bit values");
    }
    long[] values = new long[body.remaining() / Long.BYTES];
    body.asLongBuffer().get(values);
    return values;
  }

  public static byte[] readBytes(ByteBuffer body, int length) {
    byte[] bytes = new byte[length];
    body.get(bytes);
    return bytes;
  }
}
