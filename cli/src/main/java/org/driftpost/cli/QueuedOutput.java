package org.driftpost.cli;

import java.io.BufferedWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine;

/**
 * Until it is closed, writes a command's output and errors in order on another thread. A reader may
 * block for any time, and must not stop a command that has its node locked. Only {@link
 * PrintWriter#checkError} and {@link #close} wait for the reader, so release the node before them.
 */
final class QueuedOutput implements AutoCloseable {
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final CommandLine root;
  private final PrintWriter out;
  private final PrintWriter err;

  QueuedOutput(CommandLine root) {
    this.root = root;
    out = root.getOut();
    err = root.getErr();
    root.setOut(createQueuedWriter(out)).setErr(createQueuedWriter(err));
  }

  private PrintWriter createQueuedWriter(PrintWriter target) {
    Writer queue =
        new Writer() {
          @Override
          public void write(char[] buffer, int offset, int length) {
            String text = new String(buffer, offset, length);
            executor.execute(() -> target.write(text));
          }

          @Override
          public void flush() {
            executor.execute(target::flush);
          }

          @Override
          public void close() {
            flush();
          }
        };
    // The buffer passes each line on in one piece.
    return new PrintWriter(new BufferedWriter(queue), true) {
      @Override
      public boolean checkError() {
        flush();
        return CompletableFuture.supplyAsync(target::checkError, executor).join();
      }
    };
  }

  @Override
  public void close() {
    root.getErr().flush();
    root.getOut().checkError();
    executor.shutdown();
    root.setOut(out).setErr(err);
  }
}
