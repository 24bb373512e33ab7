package org.driftpost.replay.engine;

import com.carrotsearch.hppc.ArraySizingStrategy;
import com.carrotsearch.hppc.BoundedProportionalArraySizingStrategy;
import com.carrotsearch.hppc.LongArrayList;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.driftpost.core.model.Counter;

/**
 * What happened at one node. It is part of the node's snapshot, so a coordinator keeps no result of
 * its own and loses none. Not thread-safe.
 */
public final class NodeLog {
  /** The recipient of a list message in {@link Table#SENT}. */
  static final int WHOLE_LIST = -1;

  private static final int MAX_VIOLATION_TEXTS = 3;

  /** All nodes' logs stay in the heap for the whole run, so they keep little spare capacity. */
  private static final ArraySizingStrategy SLOW_GROWTH =
      new BoundedProportionalArraySizingStrategy(
          16, BoundedProportionalArraySizingStrategy.MAX_ARRAY_LENGTH, 1.125f);

  /** A list of fixed-length entries. "a:b" is a pair of ints in one long. */
  public enum Table {
    /** Message ID, row:recipient, text hash:offered time. */
    SENT,
    /** Row. */
    REFUSED,
    /** Row. */
    URGENT,
    /** Row:recipient, list row:offered time. The list row is in one of the two tables above. */
    LIST_ROWS,
    /** Message ID, sender:text hash, time. */
    RECEIVED,
    /** Address, row. Like the next two, only for the traced sample of envelopes. */
    ENVELOPE_CREATED,
    /** Address, x:y, time. */
    ENVELOPE_STORED,
    /** Address, reason:time. */
    ENVELOPE_REMOVED,
    /** Bytes on disk, for each hour. */
    STORAGE,
    /** The total of each counter, by ordinal. */
    COUNTERS,
    /** Each {@link Usage}, by ordinal. */
    USAGE
  }

  public final int node;
  private final LongArrayList[] tables = new LongArrayList[Table.values().length];
  private final List<String> violationTexts = new ArrayList<>();
  private int violationCount;

  public NodeLog(int node) {
    this.node = node;
    Arrays.setAll(tables, table -> new LongArrayList(0, SLOW_GROWTH));
    get(Table.COUNTERS).resize(Counter.values().length);
    get(Table.USAGE).resize(Usage.values().length);
  }

  public static long pack(int high, int low) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }

  public static int getHigh(long pair) {
    return (int) (pair >> Integer.SIZE);
  }

  public LongArrayList get(Table table) {
    return tables[table.ordinal()];
  }

  public long getUsage(Usage usage) {
    return get(Table.USAGE).get(usage.ordinal());
  }

  void addViolation(String description) {
    if (violationCount++ < MAX_VIOLATION_TEXTS) {
      violationTexts.add("node " + node + ": " + description);
    }
  }

  /** Returns one text per violation. Past the first few, the last text repeats. */
  List<String> listViolations() {
    List<String> texts = new ArrayList<>(violationTexts);
    while (texts.size() < violationCount) {
      texts.add(violationTexts.get(MAX_VIOLATION_TEXTS - 1));
    }
    return texts;
  }

  public void addUsage(Usage usage, long amount) {
    get(Table.USAGE).buffer[usage.ordinal()] += amount;
  }

  /** Serializes all but {@link #node}, for {@link #read} of the same build. */
  public void write(ByteBuf target) {
    target.writeInt(violationCount);
    for (String text : violationTexts) {
      target.writeInt(ByteBufUtil.utf8Bytes(text)).writeCharSequence(text, StandardCharsets.UTF_8);
    }
    for (LongArrayList table : tables) {
      target.writeInt(table.size());
      table.stream().forEach(target::writeLong);
    }
  }

  public void read(ByteBuf source) {
    violationCount = source.readInt();
    while (violationTexts.size() < Math.min(violationCount, MAX_VIOLATION_TEXTS)) {
      violationTexts.add(source.readSlice(source.readInt()).toString(StandardCharsets.UTF_8));
    }
    for (LongArrayList table : tables) {
      table.clear();
      table.add(LongStream.range(0, source.readInt()).map(index -> source.readLong()).toArray());
    }
  }
}
