package org.driftpost.android.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.storage.Backup;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.DirectoryWiper;
import org.driftpost.host.storage.KeyWrapper;
import org.driftpost.host.storage.PassphraseCipher;
import org.jspecify.annotations.Nullable;

/**
 * Opens the process's one node on demand, and runs the screens' and the service's work on it in
 * order, off the main thread. Thread-safe.
 */
public final class NodeController {
  /** Work that needs the open node. */
  public interface Task<T> {
    T run(PhoneNode node) throws IOException;
  }

  private final Path directory;
  private final KeyWrapper wrapper;
  private final Clock clock;
  private final Executor executor = Executors.newSingleThreadExecutor();
  private final List<Runnable> changeListeners = new CopyOnWriteArrayList<>();

  /** Android sends the standard error stream to its log. */
  private final DaemonLog log =
      new DaemonLog(new PrintWriter(new OutputStreamWriter(System.err, UTF_8)));

  private @Nullable PhoneNode node;

  public NodeController(Path directory, KeyWrapper wrapper, Clock clock) {
    this.directory = directory;
    this.wrapper = wrapper;
    this.clock = clock;
  }

  public DaemonLog getLog() {
    return log;
  }

  public Path getDirectory() {
    return directory;
  }

  public boolean hasNode() {
    return DataDirectory.findPrivate(directory) != null;
  }

  /** {@code listener} runs on the node's thread after each change that the page shows. */
  public void addChangeListener(Runnable listener) {
    changeListeners.add(listener);
  }

  public void removeChangeListener(Runnable listener) {
    changeListeners.remove(listener);
  }

  /** Runs {@code task}. If the node cannot be opened, the next task tries again. */
  public <T> CompletableFuture<T> submit(Task<T> task) {
    return execute(() -> task.run(openNode()));
  }

  /** Runs {@code task}, whose result nobody awaits. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles the failure.
  public void submitAndLogFailure(Task<?> task) {
    submit(task)
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                log.logBug(failure);
              }
            });
  }

  /** Creates the node from the text that {@code codeSource} returns. */
  public CompletableFuture<?> createNode(Callable<String> codeSource) {
    return execute(
        () -> {
          PhoneNode.create(directory, wrapper, clock, codeSource.call());
          return openNode();
        });
  }

  public CompletableFuture<?> restoreNode(Callable<InputStream> backupSource, String passphrase) {
    return execute(
        () -> {
          PhoneNode.restore(directory, wrapper, clock, readBackup(backupSource, passphrase));
          return openNode();
        });
  }

  private static Backup readBackup(Callable<InputStream> source, String passphrase)
      throws Exception {
    try (InputStream input = source.call()) {
      return Backup.read(input, "the file", () -> PassphraseCipher.encodePassphrase(passphrase));
    }
  }

  /** Overwrites the store's key files. It runs on the calling thread, and waits for no task. */
  public void detachStore() throws IOException {
    DirectoryWiper.detachStore(directory);
  }

  private PhoneNode openNode() throws IOException {
    if (node == null) {
      node =
          PhoneNode.open(
              directory, wrapper, clock, log, () -> changeListeners.forEach(Runnable::run));
    }
    return node;
  }

  private <T> CompletableFuture<T> execute(Callable<T> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            result.complete(action.call());
          } catch (Exception | OutOfMemoryError e) {
            // A backup's buffers can exhaust the heap, and are free again by now.
            result.completeExceptionally(e);
          }
        });
    return result;
  }
}
