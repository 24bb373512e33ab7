package org.driftpost.daemon.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.platform.NodeListener;

/**
 * Tells clients, as server-sent events, that the contacts, inbox or outbox changed durably. Events
 * carry no content and coalesce, so a slow client needs no queue and misses nothing.
 */
public final class EventStream implements NodeListener {
  static final int MAX_CLIENTS = 16;

  // A write is the only way to notice that a client has left.
  private static final long KEEPALIVE_MILLIS = 2000;

  private boolean changeStaged;
  private long revision;
  private int clientCount;

  @Override
  public void onMessengerChanged() {
    changeStaged = true;
  }

  @Override
  public void onCommitted() {
    if (changeStaged) {
      changeStaged = false;
      publishChange();
    }
  }

  /** Streams until the client leaves or the thread is interrupted. */
  void serveClient(HttpExchange exchange) throws IOException {
    if (!tryAddClient()) {
      throw new HttpError(429, "at most " + MAX_CLIENTS + " event streams can be open");
    }
    try {
      exchange.getResponseHeaders().set("Content-Type", "text/event-stream");
      exchange.sendResponseHeaders(200, 0);
      OutputStream output = exchange.getResponseBody();
      for (long sentRevision = -1; ; ) {
        long current = awaitChange(sentRevision);
        String event =
            current == sentRevision
                ? ": keepalive\n\n"
                : "event: changed\ndata: {\"revision\":" + current + "}\n\n";
        output.write(event.getBytes(UTF_8));
        output.flush();
        sentRevision = current;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      removeClient();
    }
  }

  private synchronized void publishChange() {
    revision++;
    notifyAll();
  }

  private synchronized long awaitChange(long knownRevision) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(KEEPALIVE_MILLIS);
    while (revision == knownRevision && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return revision;
  }

  private synchronized boolean tryAddClient() {
    if (clientCount == MAX_CLIENTS) {
      return false;
    }
    clientCount++;
    return true;
  }

  private synchronized void removeClient() {
    clientCount--;
  }
}
