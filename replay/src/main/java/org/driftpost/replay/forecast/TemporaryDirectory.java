package org.driftpost.replay.forecast;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.host.storage.PrivateFiles;

/** A directory that is deleted when it is closed, or when a signal ends the process. */
final class TemporaryDirectory implements Closeable {
  private final Path path;
  private final Thread shutdownHook = new Thread(this::deleteAtShutdown);

  TemporaryDirectory(Path parent, String prefix) throws IOException {
    // During a shutdown the first call throws, so no directory is created without a hook.
    synchronized (this) {
      Runtime.getRuntime().addShutdownHook(shutdownHook);
      try {
        path = Files.createTempDirectory(parent, prefix);
      } catch (IOException e) {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        throw e;
      }
    }
  }

  Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shuttingDown) {
      // The hook deletes the directory.
      return;
    }
    PrivateFiles.deleteTree(path);
  }

  private synchronized void deleteAtShutdown() {
    try {
      // The other threads still run, and can add no file under the old name.
      PrivateFiles.deleteTree(Files.move(path, path.resolveSibling(path.getFileName() + ".old")));
    } catch (IOException ignored) {
      // The process is ending, and the directory holds only generated data.
    }
  }
}
