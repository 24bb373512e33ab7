package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;

/**
 * The streams of a contact or a list, and their gaps. A key is a stream's rank above a sequence
 * number.
 *
 * @param streams those of the current session, and then those of earlier ones with the same device
 * @param gaps the runs of missing messages that are shown, in ascending order
 */
record OldReceiveOrder(List<Stream> streams, List<Gap> gaps) {
  record Stream(long id, long rank, int lastSequence) {
    static Stream decode(ByteBuffer input) {
      return new Stream(
          Fields.getLongVarint(input), Fields.getLongVarint(input), Fields.getVarint(input));
    }
  }

  record Gap(long firstKey, long lastKey) {}

  static final OldReceiveOrder EMPTY = new OldReceiveOrder(List.of(), List.of());

  /** Set in the stream count of version 2 if a time follows each stream. */
  private static final int HAS_TIMES = 0x80;

  /** {@code version} is that of the channel record, from 2. */
  static OldReceiveOrder decode(ByteBuffer input, int version) {
    if (version == 2) {
      return decodeVersion2(input);
    }
    long firstShownKey = Fields.getLongVarint(input);
    OldFields.skipVarints(input, 1);
    List<Stream> streams = decodeStreams(input);
    List<Gap> gaps = new ArrayList<>(0);
    long lastKey = 0;
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      // Version 4 stores each key as its distance from the previous one.
      long firstKey = (version > 3 ? lastKey : 0) + Fields.getLongVarint(input);
      lastKey = (version > 3 ? firstKey : 0) + Fields.getLongVarint(input);
      if (lastKey >= firstShownKey) {
        gaps.add(new Gap(Math.max(firstKey, firstShownKey), lastKey));
      }
    }
    if (version > 3) {
      streams.addAll(decodeStreams(input));
      OldFields.skipVarints(input, 1);
    }
    return new OldReceiveOrder(streams, gaps);
  }

  /** Reads a key that is stored as its rank and its sequence number. */
  static long decodeKey(ByteBuffer input) {
    return Fields.getLongVarint(input) << Integer.SIZE | Fields.getLongVarint(input);
  }

  private static OldReceiveOrder decodeVersion2(ByteBuffer input) {
    int header = Fields.getUnsignedByte(input);
    List<Stream> streams = new ArrayList<>();
    for (int remaining = header & ~HAS_TIMES; remaining > 0; remaining--) {
      streams.add(Stream.decode(input));
      OldFields.skipVarints(input, (header & HAS_TIMES) != 0 ? 1 : 0);
    }
    int gapCount = Fields.getUnsignedByte(input);
    return new OldReceiveOrder(
        streams, OldFields.getList(gapCount, () -> new Gap(decodeKey(input), decodeKey(input))));
  }

  private static List<Stream> decodeStreams(ByteBuffer input) {
    return OldFields.getList(Fields.getVarint(input), () -> Stream.decode(input));
  }
}
