package org.driftpost.replay.engine;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a restart that involve another process. Between its shutdown and its boot a node is
 * no more than its snapshot, so it can be saved, or continue on another worker.
 */
final class SnapshotTasks {
  private final TaskScheduler scheduler;
  private final SnapshotHost host;

  SnapshotTasks(TaskScheduler scheduler, SnapshotHost host) {
    this.scheduler = scheduler;
    this.host = host;
  }

  /** Saves a device that is shut down, for the checkpoint of {@code period}. */
  void submitSave(ReplayDevice device, int period) throws InterruptedException {
    submit(
        device,
        host::reserveTransfer,
        unused -> host.saveSnapshot(period, device.getIndex(), device.createSnapshot()));
  }

  /** Boots a new device from the checkpoint. */
  void submitRestore(ReplayDevice device) throws InterruptedException {
    submit(device, () -> host.fetchSnapshot(device.getIndex()), device::restore);
  }

  /** Sends a device that is shut down to {@code worker}. */
  void submitDeparture(ReplayDevice device, int worker) throws InterruptedException {
    submit(
        device,
        host::reserveTransfer,
        unused -> {
          host.sendNode(worker, device.getIndex(), device.createSnapshot().bytes());
          device.eraseDisk();
        });
  }

  /** Boots a new device from the snapshot that another worker sends. */
  void submitArrival(ReplayDevice device) throws InterruptedException {
    submit(device, () -> host.receiveNode(device.getIndex()), device::restore);
  }

  /** Adds a task that holds no thread until the future of {@code request} completes. */
  private <T> void submit(
      ReplayDevice device, Supplier<CompletableFuture<T>> request, Consumer<T> action)
      throws InterruptedException {
    scheduler.submit(
        new TaskScheduler.NodeTask(true, device.getIndex()) {
          private @Nullable CompletableFuture<T> response;

          @Override
          @SuppressWarnings("FutureReturnValueIgnored") // The host reports a failure.
          boolean run() {
            CompletableFuture<T> completed = response;
            if (completed != null) {
              // The task may be in the old generation, and would get the snapshot promoted.
              response = null;
              action.accept(completed.join());
              return true;
            }
            CompletableFuture<T> pending = request.get();
            response = pending;
            pending.thenRun(() -> scheduler.resume(this));
            return false;
          }
        });
  }
}
