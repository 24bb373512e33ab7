package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.cli.node.SecretOptions;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that locate and unlock the operator's directory. */
public final class DirectoryOptions {
  /** Work on a locked directory. */
  public interface Action {
    void runOn(NetworkDirectory directory) throws IOException;
  }

  @Option(
      names = "--network-dir",
      paramLabel = "DIR",
      description =
          "The directory that 'network create' wrote. Default: the current one if it holds a"
              + " network, and otherwise net.")
  private @Nullable Path path;

  @Mixin private final SecretOptions secrets = new SecretOptions();

  public OperatorState readState() throws IOException {
    return OperatorState.read(getPath(), () -> secrets.loadSecret(false));
  }

  void runLocked(Action action) throws IOException {
    runLocked(getPath(), () -> secrets.loadSecret(false), action);
  }

  public static void runLocked(Path directoryPath, SecretSource secretSource, Action action)
      throws IOException {
    NetworkDirectory.checkExists(directoryPath);
    DataDirectory nodeDirectory =
        DataDirectory.find(directoryPath.resolve(NetworkDirectory.NODE_NAME));
    try (NodeClient node = new NodeClient(nodeDirectory, secretSource);
        NetworkDirectory directory =
            NetworkDirectory.open(directoryPath, secretSource, node::execute)) {
      action.runOn(directory);
    }
  }

  private Path getPath() {
    if (path != null) {
      return path;
    }
    return OperatorState.existsIn(Path.of(".")) ? Path.of(".") : Path.of("net");
  }
}
