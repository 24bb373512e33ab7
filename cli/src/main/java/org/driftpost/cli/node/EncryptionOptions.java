package org.driftpost.cli.node;

import java.io.IOException;
import org.driftpost.cli.CommandSupport;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that decide whether a new directory is encrypted. */
public final class EncryptionOptions extends CommandSupport {
  /** When a directory is encrypted although no option and no passphrase asks for it. */
  public enum Default {
    NEVER,
    AT_TERMINAL,
    ALWAYS
  }

  @Option(
      names = "--encrypt",
      description = "Encrypt under a passphrase. Implied when a passphrase or key is given.")
  private boolean encrypt;

  @Option(
      names = "--no-encrypt",
      description = "Do not encrypt: whoever seizes the device can then read all its keys.")
  private boolean noEncrypt;

  /** Returns the passphrase or key for the new directory, or null to leave it unencrypted. */
  public byte @Nullable [] chooseSecret(SecretOptions secrets, Default fallback)
      throws IOException {
    checkUsage(!(encrypt && noEncrypt), "give --encrypt or --no-encrypt, not both");
    if (noEncrypt) {
      return null;
    }
    if (encrypt || secrets.isSecretGiven()) {
      return secrets.loadSecret(true);
    }
    if (fallback != Default.NEVER && isInteractive()) {
      getCommandLine().getErr().println("Choose a passphrase, or run again with --no-encrypt.");
      return secrets.loadSecret(true);
    }
    if (fallback == Default.ALWAYS) {
      throw new RefusedException(
          "an enrolled phone is encrypted: give --passphrase-file, --key-file,"
              + " $DRIFTPOST_PASSPHRASE or --no-encrypt");
    }
    return null;
  }
}
