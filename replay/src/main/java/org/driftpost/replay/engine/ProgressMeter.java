package org.driftpost.replay.engine;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Converts the number of finished tasks to the scenario time before which as many were submitted.
 * The time of the latest finished task would overstate the progress, since nodes that wait for no
 * other run days ahead of the rest. One thread submits, and any may read.
 */
public final class ProgressMeter {
  private static final int SAMPLE_SECONDS = 60;

  private record Sample(int timeSeconds, long submittedCount) {}

  private final LongSupplier finishedCount;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private int nextSampleSeconds;
  private int progressSeconds;

  ProgressMeter(LongSupplier finishedCount) {
    this.finishedCount = finishedCount;
  }

  /** Records that {@code submittedCount} tasks precede those of {@code timeSeconds}. */
  void recordSubmitted(int timeSeconds, long submittedCount) {
    if (timeSeconds >= nextSampleSeconds) {
      nextSampleSeconds = timeSeconds + SAMPLE_SECONDS;
      synchronized (this) {
        samples.add(new Sample(timeSeconds, submittedCount));
      }
    }
  }

  /** For the start and the end of a run, when no task is pending. */
  synchronized void setSeconds(int timeSeconds) {
    samples.clear();
    progressSeconds = timeSeconds;
  }

  public synchronized int getSeconds() {
    long count = finishedCount.getAsLong();
    while (!samples.isEmpty() && samples.getFirst().submittedCount <= count) {
      progressSeconds = samples.removeFirst().timeSeconds;
    }
    return progressSeconds;
  }
}
