package org.driftpost.cli.replay;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.core.model.RefusedException;
import org.driftpost.replay.distributed.LocalWorkers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The secret of a coordinator and its workers. It is never an argument, which others can list. */
final class TokenOption {
  private static final int MIN_TOKEN_LENGTH = 16;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "File with the secret that the coordinator and all workers share (default: the"
              + " environment variable "
              + LocalWorkers.TOKEN_VARIABLE
              + ").")
  private @Nullable Path file;

  String readToken() throws IOException {
    String token =
        file != null ? Files.readString(file) : System.getenv(LocalWorkers.TOKEN_VARIABLE);
    if (token == null || token.strip().length() < MIN_TOKEN_LENGTH) {
      throw new RefusedException(
          "workers need a token of at least "
              + MIN_TOKEN_LENGTH
              + " characters; pass --token-file or set "
              + LocalWorkers.TOKEN_VARIABLE);
    }
    return token.strip();
  }
}
