package org.driftpost.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.storage.DataDirectory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that locate a node and unlock its store. */
public final class NodeOptions {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "The node's data directory. Default: $DRIFTPOST_DATA_DIR, or ~/.local/share/driftpost.")
  private @Nullable Path dataDirectory;

  @Mixin private final SecretOptions secrets = new SecretOptions();

  public Path getPath() {
    if (dataDirectory != null) {
      return dataDirectory;
    }
    String variable = System.getenv("DRIFTPOST_DATA_DIR");
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return variable == null || variable.isEmpty()
        ? Path.of(home, ".local", "share", "driftpost")
        : Path.of(variable);
  }

  public NodeClient createClient() throws IOException {
    return new NodeClient(DataDirectory.find(getPath()), () -> loadSecret(false));
  }

  public SecretOptions getSecrets() {
    return secrets;
  }

  /** Returns the passphrase or key. A prompt for a {@code newSecret} asks twice. */
  public byte[] loadSecret(boolean newSecret) throws IOException {
    return secrets.loadSecret(newSecret);
  }
}
