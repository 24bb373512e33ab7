package org.driftpost.daemon.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.driftpost.host.api.ApiError;

/**
 * Tells clients, as server-sent events, that the contacts, inbox or outbox changed durably. Events
 * carry no content and coalesce, so a slow client needs no queue and misses nothing. Thread-safe.
 */
public final class EventStream {
  static final int MAX_CLIENTS = 16;

  // A write is the only way to notice that a client has left.
  private static final long KEEPALIVE_MILLIS = 2000;

  private final Semaphore clientSlots = new Semaphore(MAX_CLIENTS);
  private long revision;

  public synchronized void publishChange() {
    revision++;
    notifyAll();
  }

  /** Streams until the client leaves or the thread is interrupted. */
  void serveClient(ApiExchange exchange) throws IOException {
    if (!clientSlots.tryAcquire()) {
      throw new ApiError(
          429, "too_many_streams", "at most " + MAX_CLIENTS + " event streams can be open");
    }
    try {
      OutputStream output = exchange.startChunked("text/event-stream");
      for (long sentRevision = -1; ; ) {
        long knownRevision = sentRevision;
        sentRevision = exchange.executor().runWithoutTimeout(() -> awaitChange(knownRevision));
        String event =
            sentRevision == knownRevision
                ? ": keepalive\n\n"
                : "event: changed\ndata: {\"revision\":" + sentRevision + "}\n\n";
        output.write(event.getBytes(UTF_8));
        output.flush();
      }
    } finally {
      clientSlots.release();
    }
  }

  private synchronized long awaitChange(long knownRevision) throws InterruptedIOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(KEEPALIVE_MILLIS);
    try {
      while (revision == knownRevision && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException("the daemon is stopping");
    }
    return revision;
  }
}
