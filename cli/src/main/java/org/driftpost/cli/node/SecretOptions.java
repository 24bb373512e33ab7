package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.storage.PassphraseCipher.MAX_SECRET_BYTES;
import static org.driftpost.host.storage.PassphraseCipher.MIN_KEY_BYTES;

import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.driftpost.cli.CommandSupport;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.storage.PassphraseCipher;
import org.driftpost.host.storage.SecretSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give the passphrase or key of an encrypted directory or backup. */
public class SecretOptions implements SecretSource {
  private static final String PASSPHRASE_VARIABLE = "DRIFTPOST_PASSPHRASE";
  private static final String NEW_PASSPHRASE_VARIABLE = "DRIFTPOST_NEW_PASSPHRASE";

  @Option(
      names = "--passphrase-file",
      paramLabel = "FILE",
      description =
          "A file with the passphrase of an encrypted store or a backup. Default:"
              + " $DRIFTPOST_PASSPHRASE, or a prompt.")
  private @Nullable Path passphraseFile;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description = "A file with a binary key from the host, in place of a passphrase.")
  private @Nullable Path keyFile;

  private byte @Nullable [] secret;

  /** Whether this is the replacement of another secret, and so has its own variable and prompt. */
  private boolean isReplacement;

  static SecretOptions createFromFiles(@Nullable Path passphraseFile, @Nullable Path keyFile) {
    SecretOptions options = new SecretOptions();
    options.passphraseFile = passphraseFile;
    options.keyFile = keyFile;
    return options;
  }

  static byte[] loadReplacement(@Nullable Path passphraseFile, @Nullable Path keyFile)
      throws IOException {
    SecretOptions options = createFromFiles(passphraseFile, keyFile);
    options.isReplacement = true;
    return options.loadSecret(true);
  }

  /** Returns whether a passphrase or key is at hand without a prompt. */
  public boolean isSecretGiven() {
    return keyFile != null || passphraseFile != null || System.getenv(PASSPHRASE_VARIABLE) != null;
  }

  @Override
  public byte[] getSecret() throws IOException {
    return loadSecret(false);
  }

  /** Returns the passphrase or key. A prompt for a {@code newSecret} asks twice. */
  public byte[] loadSecret(boolean newSecret) throws IOException {
    if (secret == null) {
      secret =
          keyFile == null
              ? encodePassphrase(readPassphrase(newSecret))
              : readKey(keyFile, newSecret);
    }
    return secret;
  }

  private byte[] readKey(Path file, boolean newSecret) throws IOException {
    if (passphraseFile != null) {
      throw new RefusedException("give --key-file or --passphrase-file, not both");
    }
    byte[] key = readSecretFile(file);
    // The API of release 0.5.0 has set shorter keys.
    if (key.length < MIN_KEY_BYTES && (newSecret || key.length == 0)) {
      throw new RefusedException(
          file + " has " + key.length + " bytes; a key needs at least " + MIN_KEY_BYTES);
    }
    return key;
  }

  private String readPassphrase(boolean newSecret) throws IOException {
    if (passphraseFile != null) {
      byte[] bytes = readSecretFile(passphraseFile);
      String text = new String(bytes, UTF_8);
      if (!Arrays.equals(bytes, text.getBytes(UTF_8))) {
        throw new RefusedException(passphraseFile + " is not UTF-8; use --key-file for a key");
      }
      return PassphraseCipher.trimPassphraseFile(text);
    }
    String variable = System.getenv(isReplacement ? NEW_PASSPHRASE_VARIABLE : PASSPHRASE_VARIABLE);
    if (isReplacement && variable == null && !CommandSupport.isInteractive()) {
      throw new RefusedException(
          "give --new-passphrase-file, --new-key-file or $" + NEW_PASSPHRASE_VARIABLE);
    }
    String prompt = isReplacement ? "New passphrase: " : "Passphrase: ";
    String passphrase = variable == null ? promptForPassphrase(prompt) : variable;
    // The JVM has replaced each invalid byte, so other passphrases would decrypt too.
    if (newSecret && passphrase.contains("\uFFFD")) {
      throw new RefusedException(
          "the passphrase is not UTF-8; change the terminal's character set, or use --passphrase-file");
    }
    if (newSecret
        && variable == null
        && !passphrase.equals(promptForPassphrase("Repeat the passphrase: "))) {
      throw new RefusedException("the two passphrases differ");
    }
    return passphrase;
  }

  @SuppressWarnings("SystemConsoleNull") // Java 17 has no Console.isTerminal.
  static String promptForPassphrase(String prompt) {
    Console console = System.console();
    char[] passphrase = console == null ? null : console.readPassword("%s", prompt);
    if (passphrase == null) {
      throw new RefusedException(
          "a passphrase is needed: give --passphrase-file, --key-file or $" + PASSPHRASE_VARIABLE);
    }
    return new String(passphrase);
  }

  static byte[] encodePassphrase(String passphrase) {
    if (passphrase.isEmpty()) {
      throw new RefusedException("the passphrase is empty");
    }
    return PassphraseCipher.encodePassphrase(passphrase);
  }

  static byte[] readSecretFile(Path file) throws IOException {
    CommandSupport.checkNotDirectory(file);
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_SECRET_BYTES + 1);
      if (bytes.length > MAX_SECRET_BYTES) {
        throw new RefusedException(file + " exceeds " + MAX_SECRET_BYTES + " bytes");
      }
      return bytes;
    }
  }
}
