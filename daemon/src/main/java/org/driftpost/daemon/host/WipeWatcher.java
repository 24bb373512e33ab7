package org.driftpost.daemon.host;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.ClosedWatchServiceException;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import org.driftpost.host.storage.DataDirectory;

/** Runs an action when a data directory loses its store, so that no daemon outlives a wipe. */
public final class WipeWatcher implements Closeable {
  private final WatchService service;

  public WipeWatcher(Path path, Runnable action) throws IOException {
    service = path.getFileSystem().newWatchService();
    path.register(service, StandardWatchEventKinds.ENTRY_DELETE);
    Thread thread = new Thread(() -> watchDirectory(path, action), "driftpost-wipe-watcher");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    service.close();
  }

  private void watchDirectory(Path path, Runnable action) {
    try {
      while (DataDirectory.findPrivate(path) != null) {
        WatchKey key = service.take();
        key.pollEvents();
        key.reset();
      }
      action.run();
    } catch (ClosedWatchServiceException | InterruptedException ignored) {
      // The daemon has stopped.
    }
  }
}
