package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.cli.CommandSupport;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.storage.Backup;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Export and restore encrypted backups.")
public final class BackupCommand extends CommandSupport {
  static final String RESTORE_ADVICE =
      "Its latest changes may be missing, so check the outbox. Your contacts will be told which messages to send again.";

  @Command(
      name = "export",
      description = "Write the identity, contacts and messages to a file, under a passphrase.")
  void exportBackup(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "FILE", description = "The new backup file.") Path file)
      throws IOException {
    byte[] secret = node.options.loadSecret(true);
    try {
      Backup.writeFile(file, secret, node.getClient()::writeArchive);
    } catch (StorageException failure) {
      salvageBackup(node, file, secret, failure);
    }
    node.printFields(createObject().put("file", file.toString()), "Wrote %s.", "file");
  }

  /**
   * A store with many read errors does not open, since they may pass. In memory it does, so this
   * saves what can be read. The command still fails, so that no script replaces a whole backup.
   */
  private static void salvageBackup(
      NodeSession node, Path file, byte[] secret, StorageException failure) throws IOException {
    node.releaseNode();
    Path partialFile = file.resolveSibling(file.getFileName() + ".salvaged");
    try (NodeClient client =
        new NodeClient(node.getClient().getDirectory().toReadOnly(), node.options)) {
      Backup.writeFile(partialFile, secret, client::writeArchive);
    } catch (IOException | StorageException e) {
      failure.addSuppressed(e);
      throw failure;
    }
    throw new StorageException(
        failure.getMessage() + "; what could be read is in the backup " + partialFile, failure);
  }

  @Command(
      name = "restore",
      description = {
        "Create a data directory from a backup. Stop using the original first.",
        "A message that the original may already have shown arrives marked as a possible duplicate."
      })
  void restoreBackup(
      @Mixin NodeOptions options,
      @Parameters(paramLabel = "FILE", description = "The backup file.") Path file,
      @Option(
              names = "--encrypt",
              description =
                  "Encrypt the store with the backup's passphrase, even if the original was not.")
          boolean encrypt,
      @Option(
              names = "--store-passphrase-file",
              paramLabel = "FILE",
              description = "Encrypt the store with this passphrase instead of the backup's.")
          @Nullable Path passphraseFile,
      @Option(
              names = "--store-key-file",
              paramLabel = "FILE",
              description = "Encrypt the store with this key instead of the backup's passphrase.")
          @Nullable Path keyFile)
      throws IOException {
    Backup backup = Backup.readFile(file, options);
    byte[] secret = encrypt || backup.isFromEncryptedStore() ? options.getSecret() : null;
    if (passphraseFile != null || keyFile != null) {
      secret = SecretOptions.createFromFiles(passphraseFile, keyFile).loadSecret(true);
    }
    if (secret != null) {
      checkOperatorSecret(options.getPath(), secret);
    }
    if (HostedNode.restore(options.getPath(), secret, backup) > 0) {
      printDiagnostic(
          "warning: The store was damaged when this backup was made, and may lack some records.");
    }
    printLine("Restored the node in " + options.getPath() + ". " + RESTORE_ADVICE);
  }

  /** Returns the operator's directory whose node is at {@code nodePath}, or null. */
  static @Nullable Path findOperatorDirectory(Path nodePath) {
    Path path = nodePath.toAbsolutePath().normalize();
    Path directory = path.resolveSibling(".").normalize();
    return path.endsWith(NetworkDirectory.NODE_NAME) && OperatorState.existsIn(directory)
        ? directory
        : null;
  }

  /** The operator's commands open operator.json and the node beside it with one secret. */
  private static void checkOperatorSecret(Path nodePath, byte[] secret) throws IOException {
    Path directory = findOperatorDirectory(nodePath);
    if (directory != null) {
      try {
        OperatorState.read(directory, () -> secret);
      } catch (RefusedException e) {
        throw new RefusedException(
            "the node needs the passphrase of operator.json in "
                + directory
                + "; give that with --store-passphrase-file, or its key with --store-key-file");
      }
    }
  }
}
