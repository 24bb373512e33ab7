package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.driftpost.cli.node.SecretOptions;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.storage.ChangeTimeMarker;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorNode;
import org.driftpost.operator.directory.OperatorState;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that locate and unlock the operator's directory. */
public final class DirectoryOptions extends SecretOptions {

  @Option(
      names = "--network-dir",
      paramLabel = "DIR",
      description =
          "The directory that 'network create' wrote. Default: the current one if it holds a"
              + " network, and otherwise net.")
  private @Nullable Path path;

  public OperatorState readState() throws IOException {
    return OperatorState.read(getPath(), this);
  }

  NetworkDirectory openDirectory(boolean dryRun, Consumer<String> noticeListener)
      throws IOException {
    return openDirectory(getPath(), this, dryRun, noticeListener);
  }

  /** Locks the directory at {@code path} until the result is closed, and brings it up to date. */
  static NetworkDirectory openDirectory(
      Path path, SecretSource secrets, boolean dryRun, Consumer<String> noticeListener)
      throws IOException {
    OperatorState.checkExists(path);
    OperatorNode.Opener opener = new NodeOpener(path, secrets, dryRun, noticeListener);
    NetworkDirectory directory = new NetworkDirectory(path, secrets, opener, noticeListener);
    try {
      directory.synchronize(dryRun);
      return directory;
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  /**
   * Returns the state from which to issue a code. It locks the directory only if the state differs
   * from {@code network} or from the node's file, so that several nodes can be created at once.
   */
  public static OperatorState readCurrentState(
      Path path, NetworkFile network, SecretSource secrets, Consumer<String> noticeListener)
      throws IOException {
    OperatorState state = OperatorState.read(path, secrets);
    ChangeTimeMarker marker = new ChangeTimeMarker(path);
    if (!state.needsUpgrade()
        && state.hasNetwork(network)
        && NodeConnection.existsIn(path)
        && !NetworkDirectory.isChangingSecret(path)
        && NetworkDirectory.findLaterFile(path, network) == null
        && (marker.isIntact() || !marker.isPresent())) {
      try (OperatorNode node = new NodeConnection(path, secrets)) {
        if (state.hasNetwork(node.readNetwork())
            && node.readMissedNetwork() == null
            && (marker.isPresent() || !node.isRestored())) {
          return state;
        }
      }
    }
    try (NetworkDirectory directory = openDirectory(path, secrets, false, noticeListener)) {
      directory.upgradeIfNeeded();
      return directory.getCurrentState();
    }
  }

  private Path getPath() {
    if (path != null) {
      return path;
    }
    return OperatorState.existsIn(Path.of(".")) ? Path.of(".") : Path.of("net");
  }
}
