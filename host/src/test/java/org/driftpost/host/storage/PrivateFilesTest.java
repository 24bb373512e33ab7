package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @TempDir Path directory;

  @Test
  void writerDoesNotRenameTheIncompleteFileOfALaterOne() throws IOException {
    Path file = directory.resolve("backup");
    Semaphore started = new Semaphore(0);
    Semaphore resumed = new Semaphore(0);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Thread secondWriter =
        new Thread(
            () -> {
              try {
                PrivateFiles.createWholeFile(
                    file,
                    output -> {
                      started.release();
                      resumed.acquireUninterruptibly();
                      output.write(2);
                    });
                result.complete(true);
              } catch (IOException e) {
                started.release();
                result.completeExceptionally(e);
              }
            });

    try {
      assertThatThrownBy(
              () ->
                  PrivateFiles.createWholeFile(
                      file,
                      output -> {
                        secondWriter.start();
                        started.acquireUninterruptibly();
                      }))
          .hasMessageContaining("another process");
      assertThat(file).doesNotExist();
    } finally {
      resumed.release();
    }

    assertThat(result.join()).isTrue();
    assertThat(Files.readAllBytes(file)).containsExactly(2);
    assertThat(PrivateFiles.listFiles(directory, "*")).containsExactly(file);
  }
}
