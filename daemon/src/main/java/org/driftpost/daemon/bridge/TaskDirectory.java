package org.driftpost.daemon.bridge;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.host.storage.PrivateFiles;

/** Pending tasks, each a file whose name has 16 digits. They hold IDs, and no message's text. */
record TaskDirectory(Path directory) {
  static TaskDirectory create(Path directory) throws IOException {
    PrivateFiles.createDirectory(directory);
    return new TaskDirectory(directory);
  }

  /** Returns once the task is on disk. */
  void putTask(String name, byte[] content) throws IOException {
    PrivateFiles.replaceFile(directory.resolve(name), content);
  }

  boolean hasTask(String name) {
    return Files.exists(directory.resolve(name));
  }

  byte[] readTask(String name) throws IOException {
    return Files.readAllBytes(directory.resolve(name));
  }

  /** Needs no sync, since each task is safe to repeat. */
  void removeTask(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  /** Returns the names in ascending order. */
  List<String> listTasks() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> name.matches("[0-9a-f]{16}"))
          .sorted()
          .toList();
    }
  }
}
