package org.driftpost.host.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.storage.FileStorage;

/** The directory of a hub's queues. The first write creates it, so a hub starts on a full disk. */
final class QueueStorage extends FileStorage {
  private final Path queueDirectory;
  private final DaemonLog log;
  private boolean exists;

  QueueStorage(Path queueDirectory, DaemonLog log) throws IOException {
    super(queueDirectory);
    this.queueDirectory = queueDirectory;
    this.log = log;
    exists = Files.isDirectory(queueDirectory);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return exists ? super.listFiles() : List.of();
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    try {
      if (!exists) {
        Files.createDirectories(queueDirectory);
      }
      super.append(name, source, offset, length);
      exists = true;
    } catch (IOException e) {
      exists = false;
      log.logWarning(
          "cannot write to " + queueDirectory + "; the hub serves only the connected gateways");
      throw e;
    }
  }
}
