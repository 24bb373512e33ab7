package org.driftpost.cli.node;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that locate a node and unlock its store. */
public final class NodeOptions extends SecretOptions {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "The node's data directory. Default: $DRIFTPOST_DATA_DIR, or ~/.local/share/driftpost.")
  private @Nullable Path dataDirectory;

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
}
