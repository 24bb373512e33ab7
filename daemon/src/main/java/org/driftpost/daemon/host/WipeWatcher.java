package org.driftpost.daemon.host;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.ClosedWatchServiceException;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * Runs an action when a data directory loses its store or is renamed, so that no daemon outlives a
 * wipe, or uses the next directory at that path.
 */
public final class WipeWatcher implements Closeable {
  /** A rename of the directory, or of a parent, is no event. */
  private static final long POLL_SECONDS = 5;

  private final WatchService service;
  private final @Nullable Object directoryKey;

  public WipeWatcher(Path path, Runnable action) throws IOException {
    directoryKey = PrivateFiles.findFileKey(path);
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
      while (DataDirectory.findPrivate(path) != null
          && Objects.equals(directoryKey, PrivateFiles.findFileKey(path))) {
        WatchKey key = service.poll(POLL_SECONDS, TimeUnit.SECONDS);
        if (key != null) {
          key.pollEvents();
          key.reset();
        }
      }
      action.run();
    } catch (ClosedWatchServiceException | InterruptedException ignored) {
      // The daemon has stopped.
    }
  }
}
