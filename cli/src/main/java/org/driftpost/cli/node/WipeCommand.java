package org.driftpost.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.driftpost.cli.CommandSupport;
import org.driftpost.cli.TerminalText;
import org.driftpost.core.model.RefusedException;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.storage.DirectoryLock;
import org.driftpost.host.storage.DirectoryWiper;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "wipe",
    description = {
      "Erase the node for good: its identity, contacts, messages and keys.",
      "It needs no passphrase, and stops a running daemon. Backups are not erased."
    })
public final class WipeCommand extends CommandSupport implements Callable<Integer> {
  private static final long DAEMON_EXIT_TIMEOUT_MILLIS = 10_000;

  @Mixin private final NodeOptions options = new NodeOptions();

  @Option(names = "--yes", description = "Do not ask for confirmation.")
  private boolean confirmed;

  @Override
  public Integer call() throws IOException {
    Path path = options.getPath();
    if (!DirectoryWiper.hasNodeFiles(path)) {
      throw new RefusedException("data directory " + path + " holds no node; check --data-dir");
    }
    String prompt = TerminalText.escape("Erase the node in " + path + " for good? Type yes: ");
    if (!confirmed && !"yes".equals(readAnswer(prompt))) {
      throw new RefusedException("nothing was erased; confirm the wipe, or give --yes");
    }
    if (DirectoryWiper.sharesFiles(path)) {
      printDiagnostic(
          "warning: another directory has hard links to this node's files, and keeps their content");
    }
    // A running daemon sees its store disappear, and exits.
    DirectoryWiper.detachStore(path);
    RetryTimer timer = new RetryTimer(DAEMON_EXIT_TIMEOUT_MILLIS);
    DirectoryLock acquired = DirectoryLock.tryAcquire(path);
    while (acquired == null && timer.awaitRetry()) {
      acquired = DirectoryLock.tryAcquire(path);
    }
    try (DirectoryLock lock = acquired) {
      DirectoryWiper.wipe(path);
      if (lock == null) {
        throw new RefusedException(
            "the files are erased, but a process still has the node in memory; stop it");
      }
    }
    printLine("Erased the node in " + path + ".");
    return ExitCode.OK;
  }
}
