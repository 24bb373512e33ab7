package org.driftpost.core.channel.state;

/** The inbox or the outbox, which gives up its finished messages to a nearly full store. */
public interface MessageHistory {
  /** Returns the share of its quota that it takes, finished messages included. */
  double getUsedShare();

  /** Returns the bytes that {@link #freeSpace} can free. */
  long countFreeableBytes();

  /** Stages the erasure of the oldest finished messages, until the store has {@code liveBytes}. */
  void freeSpace(long liveBytes);
}
