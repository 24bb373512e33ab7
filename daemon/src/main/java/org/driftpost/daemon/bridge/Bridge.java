package org.driftpost.daemon.bridge;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.RefusedException;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.storage.PrivateFiles;
import org.jspecify.annotations.Nullable;

/** Connects a node to another system over HTTP, as an SMS gateway does. See docs/bridge.md. */
public final class Bridge implements Closeable {
  private static final long POLL_INTERVAL_MILLIS = 500;
  private static final long MAX_BACKOFF_MILLIS = 30_000;

  private interface Step {
    /** Returns whether more work is waiting. */
    boolean run() throws IOException;
  }

  private final DaemonLog log;
  private final FileChannel lockChannel;
  private final List<Thread> threads = new ArrayList<>();
  private @Nullable SendServer server;
  private volatile boolean closed;

  /** Starts both directions. */
  public Bridge(BridgeSettings settings, NodeClient client, DaemonLog log) throws IOException {
    this.log = log;
    Path directory = settings.stateDirectory();
    PrivateFiles.createDirectory(directory);
    lockChannel = PrivateFiles.openOrCreate(directory.resolve("lock"));
    try {
      if (lockChannel.tryLock() == null) {
        throw new RefusedException("another bridge is using " + directory);
      }
      startDirections(settings, new SharedNode(client));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private void startDirections(BridgeSettings settings, SharedNode node) throws IOException {
    Path directory = settings.stateDirectory();
    BridgeSettings.Sending sending = settings.sending();
    if (sending != null) {
      TaskDirectory reports = TaskDirectory.create(directory.resolve("reports"));
      DeliveryReporter reporter =
          new DeliveryReporter(node, settings.name(), sending, reports, log);
      server = new SendServer(sending, new MessageSender(node, settings.name(), reporter), log);
      startThread("following deliveries", reporter::storeOutcomes);
      for (int index = 0; index < DeliveryReporter.THREADS_PER_URL; index++) {
        startThread("reporting deliveries", () -> reporter.sendReport(true));
        startThread("reporting failures", () -> reporter.sendReport(false));
      }
    }
    BridgeSettings.Forwarding forwarding = settings.forwarding();
    if (forwarding != null) {
      InboxCursor cursor = new InboxCursor(node, settings.name(), directory);
      InboxForwarder forwarder = new InboxForwarder(cursor, new ForwardClient(forwarding), log);
      log.logInfo("forwarding the inbox, with the cursor '" + settings.name() + "'");
      startThread("forwarding", forwarder::forwardMessages);
    }
  }

  private void startThread(String activity, Step step) {
    Thread thread = new Thread(() -> repeatStep(activity, step), activity);
    threads.add(thread);
    thread.start();
  }

  /** Never gives up: the work is on disk, and an outage of any length only delays it. */
  private void repeatStep(String activity, Step step) {
    long backoffMillis = 0;
    while (!closed) {
      try {
        RetryTimer.sleep(backoffMillis);
        boolean hasMoreWork = step.run();
        if (backoffMillis > 0) {
          log.logInfo(activity + " has resumed");
        }
        backoffMillis = 0;
        RetryTimer.sleep(hasMoreWork ? 0 : POLL_INTERVAL_MILLIS);
      } catch (IOException | RuntimeException e) {
        backoffMillis = Math.min(MAX_BACKOFF_MILLIS, backoffMillis * 2 + POLL_INTERVAL_MILLIS);
        logFailure(activity, e);
      }
    }
  }

  private void logFailure(String activity, Exception error) {
    if (closed) {
      return;
    }
    if (error instanceof IOException
        || error instanceof ApiError
        || error instanceof RefusedException) {
      String reason = error.getClass() == IOException.class ? error.getMessage() : error.toString();
      log.logWarning(activity + " is paused, and will be retried: " + reason);
    } else {
      log.logBug(error);
    }
  }

  /** Abandons the requests in progress, which is as safe as a kill. */
  @Override
  public void close() throws IOException {
    closed = true;
    threads.forEach(Thread::interrupt);
    if (server != null) {
      server.close();
    }
    lockChannel.close();
  }
}
