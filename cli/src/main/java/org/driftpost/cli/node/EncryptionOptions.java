package org.driftpost.cli.node;

import java.io.IOException;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that decide whether a new directory is encrypted. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class EncryptionOptions {
  /** When a directory is encrypted although no option and no passphrase asks for it. */
  public enum Default {
    NEVER,
    AT_TERMINAL,
    ALWAYS
  }

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--encrypt",
      description = "Encrypt under a passphrase. Implied when a passphrase or key is given.")
  private boolean encrypt;

  @Option(
      names = "--no-encrypt",
      description = "Do not encrypt: whoever seizes the device can then read all its keys.")
  private boolean noEncrypt;

  /** Returns the passphrase or key for the new directory, or null to leave it unencrypted. */
  @SuppressWarnings("SystemConsoleNull") // Java 17 has no Console.isTerminal.
  public byte @Nullable [] chooseSecret(SecretOptions secrets, Default fallback)
      throws IOException {
    if (encrypt && noEncrypt) {
      throw new ParameterException(spec.commandLine(), "give --encrypt or --no-encrypt, not both");
    }
    if (noEncrypt) {
      return null;
    }
    if (encrypt || secrets.isSecretGiven()) {
      return secrets.loadSecret(true);
    }
    if (fallback != Default.NEVER && System.console() != null) {
      spec.commandLine().getErr().println("Choose a passphrase, or run again with --no-encrypt.");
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
