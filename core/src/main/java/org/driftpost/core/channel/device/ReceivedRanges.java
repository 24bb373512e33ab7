package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.OrderKeys;

/**
 * Which numbers of one device's streams have not arrived. It serves only to show gaps: a message's
 * ID decides whether it is a duplicate. Its owner saves it after each change.
 *
 * <p>A {@code groupId} is that of a list, or {@link #PRIVATE}. A {@code seconds} is the logical
 * second of the message, or else the author's time when it named the number.
 */
public final class ReceivedRanges {
  public static final long PRIVATE = 0;

  /** Beyond these limits for one conversation and for one stream, the oldest is forgotten. */
  private static final int MAX_STREAM_COUNT = 8;

  private static final int MAX_RANGE_COUNT = 1000;

  /** Consecutive missing messages, and the order key of the last number before their successor. */
  public record Gap(long orderKey, long count) {}

  /** Numbers that have not arrived. They are cancelled while {@code voidCounter} is odd. */
  private record Range(int first, int last, long seconds, int voidCounter) {}

  private static final class Stream {
    final long groupId;
    final long id;
    final List<Range> ranges = new ArrayList<>(0);
    int lastSequence;

    /**
     * The membership for which its start was stated, which is 0 for a private stream; or negative.
     * The other numbers of an unstated stream were for another device, and so may be those of a
     * stream that was stated for an earlier membership.
     */
    long statedPosition = -1;

    Stream(long groupId, long id) {
      this.groupId = groupId;
      this.id = id;
    }

    void extend(int sequence, long seconds) {
      if (sequence > lastSequence) {
        ranges.add(new Range(lastSequence + 1, sequence, seconds, 0));
        lastSequence = sequence;
      }
    }

    /** Gives {@code sequence} a range of its own, and returns its index; -1 if it has arrived. */
    int isolate(int sequence, long seconds) {
      extend(sequence, seconds);
      ranges.subList(0, Math.max(0, ranges.size() - MAX_RANGE_COUNT)).clear();
      int index = ranges.size() - 1;
      while (index >= 0 && ranges.get(index).first() > sequence) {
        index--;
      }
      if (index < 0 || ranges.get(index).last() < sequence) {
        return -1;
      }
      Range range = ranges.get(index);
      ranges.set(index, new Range(sequence, sequence, range.seconds(), range.voidCounter()));
      if (sequence < range.last()) {
        ranges.add(index + 1, new Range(sequence + 1, range.last(), range.seconds(), 0));
      }
      if (range.first() < sequence) {
        ranges.add(index++, new Range(range.first(), sequence - 1, range.seconds(), 0));
      }
      return index;
    }

    void collectGaps(List<Gap> gaps) {
      long count = 0;
      for (int index = 0; index < ranges.size(); index++) {
        Range range = ranges.get(index);
        count += range.voidCounter() % 2 == 0 ? range.last() - range.first() + 1 : 0;
        boolean endsRun =
            index == ranges.size() - 1 || ranges.get(index + 1).first() > range.last() + 1;
        if (endsRun && count > 0) {
          gaps.add(new Gap(OrderKeys.pack(range.seconds(), range.last()), count));
          count = 0;
        }
      }
    }
  }

  private final List<Stream> streams = new ArrayList<>(1);

  /** Records that a handshake or a reset has stated {@code stream}, and its latest number or 0. */
  public void markStated(long stream, int lastSequence, long seconds) {
    getOrAddStream(PRIVATE, stream).statedPosition = 0;
    markWritten(PRIVATE, stream, lastSequence, seconds);
  }

  /** Records that the list's messages after {@code startSequence} are for this node. */
  public void markListStated(
      long groupId, long stream, int startSequence, long membershipPosition) {
    Stream known = getOrAddStream(groupId, stream);
    known.statedPosition = Math.max(known.statedPosition, membershipPosition);
    known.isolate(startSequence, 0);
    known.ranges.removeIf(range -> range.last() <= startSequence);
  }

  /** Records that the author has written the messages up to {@code sequence}. */
  public void markWritten(long groupId, long stream, int sequence, long seconds) {
    Stream known = getOrAddStream(groupId, stream);
    if (sequence > known.lastSequence) {
      known.isolate(sequence, seconds);
    }
  }

  public void markArrived(long groupId, long stream, int sequence, long seconds) {
    Stream known = getOrAddStream(groupId, stream);
    int index = known.isolate(sequence, seconds);
    if (index < 0) {
      return;
    }
    known.ranges.remove(index);
    // The message bounds the order keys of the ranges on both of its sides.
    known.ranges.replaceAll(
        range ->
            range.last() == sequence - 1 || (range.last() < sequence) == (range.seconds() > seconds)
                ? new Range(range.first(), range.last(), seconds, range.voidCounter())
                : range);
  }

  /** Of the counters for one number, the highest applies. */
  public void applyVoid(long groupId, long stream, int sequence, int counter, long seconds) {
    Stream known = getOrAddStream(groupId, stream);
    int index = known.isolate(sequence, seconds);
    if (index >= 0 && known.ranges.get(index).voidCounter() < counter) {
      known.ranges.set(
          index, new Range(sequence, sequence, known.ranges.get(index).seconds(), counter));
    }
  }

  public List<Gap> listGaps(long groupId, long membershipPosition) {
    List<Gap> gaps = new ArrayList<>(0);
    for (Stream stream : streams) {
      if (stream.groupId == groupId && stream.statedPosition >= membershipPosition) {
        stream.collectGaps(gaps);
      }
    }
    return gaps;
  }

  /** Forgets the gaps before {@code orderKey}, and returns whether there was any. */
  public boolean hideGapsBefore(long groupId, long orderKey) {
    boolean changed = false;
    for (Stream stream : streams) {
      changed |=
          stream.groupId == groupId
              && stream.ranges.removeIf(
                  range -> OrderKeys.pack(range.seconds(), range.last()) < orderKey);
    }
    return changed;
  }

  private Stream getOrAddStream(long groupId, long id) {
    List<Stream> others = new ArrayList<>(0);
    for (Stream stream : streams) {
      if (stream.groupId == groupId) {
        if (stream.id == id) {
          return stream;
        }
        others.add(stream);
      }
    }
    if (others.size() == MAX_STREAM_COUNT) {
      streams.remove(
          others.stream()
              .filter(stream -> stream.statedPosition < 0)
              .findFirst()
              .orElse(others.get(0)));
    }
    Stream added = new Stream(groupId, id);
    streams.add(added);
    return added;
  }

  public void encode(ByteBuffer output) {
    Fields.putVarint(output, streams.size());
    for (Stream stream : streams) {
      Fields.putStream(output, stream.id);
      Fields.putVarints(output, stream.statedPosition + 1);
      Fields.putVarints(output, stream.groupId, stream.lastSequence, stream.ranges.size());
      int previous = 0;
      for (Range range : stream.ranges) {
        Fields.putVarints(
            output, range.first() - previous, range.last() - range.first(), range.voidCounter());
        output.putInt((int) range.seconds());
        previous = range.last();
      }
    }
  }

  public static ReceivedRanges decode(ByteBuffer input) {
    ReceivedRanges decoded = new ReceivedRanges();
    for (int streamCount = Fields.getVarint(input); streamCount > 0; streamCount--) {
      long id = Fields.getStream(input);
      long statedPosition = Fields.getLongVarint(input) - 1;
      Stream stream = new Stream(Fields.getLongVarint(input), id);
      stream.statedPosition = statedPosition;
      stream.lastSequence = Fields.getVarint(input);
      int last = 0;
      for (int rangeCount = Fields.getVarint(input); rangeCount > 0; rangeCount--) {
        int first = last + Fields.getVarint(input);
        last = first + Fields.getVarint(input);
        int voidCounter = Fields.getVarint(input);
        stream.ranges.add(new Range(first, last, Fields.getSeconds(input), voidCounter));
      }
      decoded.streams.add(stream);
    }
    return decoded;
  }
}
