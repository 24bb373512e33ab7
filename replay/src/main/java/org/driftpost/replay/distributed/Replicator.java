package org.driftpost.replay.distributed;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.driftpost.replay.checkpoint.SnapshotStore;

/**
 * Copies the parts of this worker's archives to another worker. It reads them back from the disk,
 * so the nodes neither wait for the network nor queue their snapshots in the heap. Thread-safe.
 */
final class Replicator implements AutoCloseable {
  /** More would delay the turns that share the connection. */
  private static final int MAX_UNANSWERED_COUNT = 4;

  private record Request(SnapshotStore.Part part, Runnable doneAction) {}

  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final Semaphore window = new Semaphore(MAX_UNANSWERED_COUNT);
  private final SnapshotStore store;
  private final PeerLinks peers;
  private final int targetWorker;
  private final Thread thread = new Thread(this::sendParts, RpcTransport.THREAD_NAME + "-replica");

  Replicator(
      SnapshotStore store, PeerLinks peers, int targetWorker, Consumer<Throwable> onFailure) {
    this.store = store;
    this.peers = peers;
    this.targetWorker = targetWorker;
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler((unused, failure) -> onFailure.accept(failure));
  }

  void start() {
    thread.start();
  }

  /** Runs {@code doneAction} once the other worker has {@code part}, or either has discarded it. */
  void submit(SnapshotStore.Part part, Runnable doneAction) {
    requests.add(new Request(part, doneAction));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // PeerLinks reports a failed call.
  private void sendParts() {
    try {
      while (true) {
        Request request = requests.take();
        byte[] exported = store.exportPart(request.part);
        if (exported == null) {
          request.doneAction.run();
          continue;
        }
        window.acquire();
        peers
            .call(targetWorker, MessageType.PUT_SNAPSHOT, exported)
            .thenRun(window::release)
            .thenRun(request.doneAction);
      }
    } catch (InterruptedException expected) {
      // The attempt has ended.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
