package org.driftpost.daemon.ble;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.freedesktop.dbus.exceptions.DBusExecutionException;

/**
 * Pauses and resumes the running discovery of one client of BlueZ. The calls run in order on other
 * threads, because BlueZ answers only after the controller's pending connect has ended.
 */
final class BluezDiscovery {
  private final BluezInterfaces.Adapter adapter;
  private final Consumer<String> failureListener;
  private CompletableFuture<Void> lastCall = CompletableFuture.completedFuture(null);
  private boolean paused;

  /** {@code failureListener} gets the error after which the discovery's state is unknown. */
  BluezDiscovery(BluezInterfaces.Adapter adapter, Consumer<String> failureListener) {
    this.adapter = adapter;
    this.failureListener = failureListener;
  }

  void setPaused(boolean newPaused) {
    if (paused != newPaused) {
      paused = newPaused;
      lastCall = lastCall.thenRunAsync(() -> applyState(newPaused));
    }
  }

  /** Returns a future that completes once BlueZ has answered all calls so far. */
  CompletableFuture<Void> getLastCall() {
    return lastCall;
  }

  private void applyState(boolean newPaused) {
    try {
      if (newPaused) {
        stopDiscovery();
      } else {
        adapter.startDiscovery();
      }
    } catch (DBusExecutionException e) {
      failureListener.accept(String.valueOf(e.getMessage()));
    }
  }

  private void stopDiscovery() {
    try {
      adapter.stopDiscovery();
    } catch (DBusExecutionException e) {
      // If the kernel's cycle has just ended, BlueZ 5.66 drops the client but stays "discovering",
      // and would confirm the next start without scanning. A successful stop clears that state.
      adapter.startDiscovery();
      adapter.stopDiscovery();
    }
  }
}
