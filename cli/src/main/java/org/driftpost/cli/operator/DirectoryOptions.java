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

  NetworkDirectory openDirectory() throws IOException {
    return openDirectory(getPath(), this);
  }

  /** Locks the directory at {@code path} until the result is closed. */
  public static NetworkDirectory openDirectory(Path path, SecretSource secrets) throws IOException {
    OperatorState.checkExists(path);
    NodeClient node =
        new NodeClient(DataDirectory.find(path.resolve(NetworkDirectory.NODE_NAME)), secrets);
    return new NetworkDirectory(path, secrets, node::execute, node);
  }

  private Path getPath() {
    if (path != null) {
      return path;
    }
    return OperatorState.existsIn(Path.of(".")) ? Path.of(".") : Path.of("net");
  }
}
