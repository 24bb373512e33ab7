package org.driftpost.cli.benchmark;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.platform.ForwardingStorage;
import org.driftpost.core.platform.Storage;

/** Sums the CPU time, allocation and I/O of calls into one node. Not thread-safe. */
final class CallMeter {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private long cpuNanos;
  private long longestCallNanos;
  private long allocatedBytes;
  private long syncCount;
  private long appendedBytes;
  private long readBytes;

  <T> T measure(Supplier<T> call) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    T result = call.get();
    long callNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    cpuNanos += callNanos;
    longestCallNanos = Math.max(longestCallNanos, callNanos);
    return result;
  }

  void run(Runnable call) {
    measure(
        () -> {
          call.run();
          return true;
        });
  }

  /** Prints the means over {@code count} repetitions, and starts again from zero. */
  void printRow(String label, int count) {
    System.out.printf(
        "%-24s CPU %8.2f ms, longest call %7.1f ms, allocated %7.0f kB, syncs %4.1f,"
            + " appended %7.1f kB, read %8.1f kB%n",
        label,
        cpuNanos / 1e6 / count,
        longestCallNanos / 1e6,
        allocatedBytes / 1e3 / count,
        (double) syncCount / count,
        appendedBytes / 1e3 / count,
        readBytes / 1e3 / count);
    cpuNanos = longestCallNanos = allocatedBytes = syncCount = appendedBytes = readBytes = 0;
  }

  Storage wrap(Storage storage) {
    return new ForwardingStorage(storage) {
      @Override
      public void sync(String name) throws IOException {
        syncCount++;
        super.sync(name);
      }

      @Override
      public void syncDirectory() throws IOException {
        syncCount++;
        super.syncDirectory();
      }

      @Override
      public void append(String name, byte[] source, int offset, int length) throws IOException {
        appendedBytes += length;
        super.append(name, source, offset, length);
      }

      @Override
      public void read(String name, long position, byte[] target, int offset, int length)
          throws IOException {
        readBytes += length;
        super.read(name, position, target, offset, length);
      }
    };
  }

  Encounter wrap(Encounter encounter) {
    return new Encounter() {
      @Override
      public void handleFrame(byte[] frame, int length) {
        run(() -> encounter.handleFrame(frame, length));
      }

      @Override
      public int pollTransmit(byte[] frame) {
        return measure(() -> encounter.pollTransmit(frame));
      }

      @Override
      public long getDeadlineMillis() {
        return encounter.getDeadlineMillis();
      }

      @Override
      public void handleTimeout() {
        run(encounter::handleTimeout);
      }

      @Override
      public boolean isIdle() {
        return encounter.isIdle();
      }

      @Override
      public boolean isClosed() {
        return encounter.isClosed();
      }

      @Override
      public void close() {
        run(encounter::close);
      }
    };
  }
}
