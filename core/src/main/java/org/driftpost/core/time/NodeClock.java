package org.driftpost.core.time;

import org.driftpost.core.platform.Clock;
import org.driftpost.core.store.RecordStore;

/** The node's view of time, which tolerates a wrong wall clock. Not thread-safe. */
public final class NodeClock {
  public NodeClock(Clock clock, RecordStore store) {}

  /** Reads the host's clocks and stages the clock record if it is due. Starts each node call. */
  public void update() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether the wall clock is plausible. If not, the node neither sends nor delivers. */
  public boolean isTrusted() {
    throw new UnsupportedOperationException();
  }

  /** Returns Unix time: the wall clock if trusted, else an estimate from persisted uptime. */
  public long getNowSeconds() {
    throw new UnsupportedOperationException();
  }

  /** Returns the latest Unix time that uptime confirms. Erase things by this time only. */
  public long getConfirmedSeconds() {
    throw new UnsupportedOperationException();
  }

  /** Accepts the current wall clock as correct, on the owner's word. */
  public void confirmWallClock() {
    throw new UnsupportedOperationException();
  }
}
