package org.driftpost.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give the secret which replaces a directory's current one. */
public final class NewSecretOptions {
  @Option(
      names = "--new-passphrase-file",
      paramLabel = "FILE",
      description =
          "A file with the new passphrase. Default: $DRIFTPOST_NEW_PASSPHRASE, or a prompt.")
  private @Nullable Path passphraseFile;

  @Option(
      names = "--new-key-file",
      paramLabel = "FILE",
      description = "A file with a binary key, in place of a new passphrase.")
  private @Nullable Path keyFile;

  /** May prompt, so the caller must have released its node. */
  public byte[] loadSecret() throws IOException {
    return SecretOptions.loadReplacement(passphraseFile, keyFile);
  }
}
