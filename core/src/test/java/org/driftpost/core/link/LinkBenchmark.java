package org.driftpost.core.link;

import org.conscrypt.Conscrypt;
import org.driftpost.core.crypto.Backend;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/** The cost of a whole link for both sides, with the handshake. docs/protocol/link.md runs it. */
@State(Scope.Thread)
public class LinkBenchmark {
  private static final byte[] RECORD = new byte[300];

  @Param({"true", "false"})
  public boolean conscrypt;

  /** 26 records each way fill 70 frames. */
  @Param({"0", "26"})
  public int recordCount;

  private long seed;

  @Setup
  public void selectProvider() {
    Backend.useProvider(conscrypt ? Conscrypt.newProvider() : null);
  }

  @Benchmark
  public int runEncounter() {
    LinkPair pair = new LinkPair(new LinkProperties(LinkKind.RADIO, 255, 680), seed++, false);
    for (int i = 0; i < recordCount; i++) {
      pair.first.pendingRecords.add(RECORD);
      pair.second.pendingRecords.add(RECORD);
    }
    pair.runUntilIdle();
    return pair.transmittedFrames.size();
  }
}
