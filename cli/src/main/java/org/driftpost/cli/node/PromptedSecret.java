package org.driftpost.cli.node;

import java.nio.file.Path;
import org.driftpost.host.storage.SecretSource;
import org.jspecify.annotations.Nullable;

/** Prompts for the passphrase of a directory, at most once. */
public final class PromptedSecret implements SecretSource {
  private final Path directory;
  private byte @Nullable [] secret;

  public PromptedSecret(Path directory) {
    this.directory = directory;
  }

  @Override
  public byte[] getSecret() {
    if (secret == null) {
      secret =
          SecretOptions.encodePassphrase(
              SecretOptions.promptForPassphrase("Passphrase of " + directory + ": "));
    }
    return secret;
  }
}
