package org.driftpost.core.filter;

import java.nio.ByteBuffer;
import java.util.Random;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/** Costs per entry. The inputs are too many for the branch predictor to learn. */
@State(Scope.Thread)
@OperationsPerInvocation(FilterBenchmark.PAGE_COUNT * FilterBenchmark.PAGE_VALUES)
public class FilterBenchmark {
  static final int PAGE_COUNT = 256;
  static final int PAGE_VALUES = 512;
  private static final int VALUE_BITS = 25;

  private final int[][] values = new int[PAGE_COUNT][];
  private final byte[][] pages = new byte[PAGE_COUNT][];

  public FilterBenchmark() {
    Random random = new Random(1);
    for (int i = 0; i < PAGE_COUNT; i++) {
      values[i] = random.ints(PAGE_VALUES, 0, 1 << VALUE_BITS).toArray();
      pages[i] = RicePage.encode(values[i], VALUE_BITS);
    }
  }

  @Benchmark
  public int encodeRice() {
    int byteCount = 0;
    for (int i = 0; i < PAGE_COUNT; i++) {
      byteCount += RicePage.encode(values[i], VALUE_BITS).length;
    }
    return byteCount;
  }

  @Benchmark
  public int decodeRice() {
    int count = 0;
    for (byte[] page : pages) {
      count += RicePage.decode(ByteBuffer.wrap(page), VALUE_BITS).length;
    }
    return count;
  }
}
