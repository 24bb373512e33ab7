package org.driftpost.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.driftpost.cli.TerminalText;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.Backup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code driftpost backup}. */
@Command(
    name = "backup",
    description = "Export and restore encrypted backups.",
    subcommands = {BackupCommand.Export.class, BackupCommand.Restore.class})
public final class BackupCommand {
  static final String RESTORE_ADVICE =
      "Its latest changes may be missing, so check the outbox. Your contacts will be told which messages to send again.";

  private BackupCommand() {}

  @Command(
      name = "export",
      description = "Write the identity, contacts and messages to a file, under a passphrase.")
  static final class Export extends NodeCommand {
    @Parameters(paramLabel = "FILE", description = "The new backup file.")
    private Path file;

    @Override
    protected void execute(NodeClient client) throws IOException {
      byte[] secret = options.loadSecret(true);
      new Backup(client.execute(Route.EXPORT_BACKUP).binaryValue()).writeFile(file, secret);
      printRecord(Json.createObject().put("file", file.toString()), "Wrote " + file + ".");
    }
  }

  @Command(
      name = "restore",
      description = {
        "Create a data directory from a backup. Stop using the original first.",
        "Messages written to you before the restore are refused, so that none arrives twice."
      })
  static final class Restore implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Mixin private final NodeOptions options = new NodeOptions();

    @Parameters(paramLabel = "FILE", description = "The backup file.")
    private Path file;

    @Option(
        names = "--encrypt",
        description =
            "Encrypt the store with the backup's passphrase, even if the original was not.")
    private boolean encrypt;

    @Override
    public Integer call() throws IOException {
      Backup backup = Backup.readFile(file, () -> options.loadSecret(false));
      byte[] secret = encrypt || backup.isFromEncryptedStore() ? options.loadSecret(false) : null;
      HostedNode.restore(options.getPath(), secret, backup);
      spec.commandLine()
          .getOut()
          .println(
              TerminalText.escape(
                  "Restored the node in " + options.getPath() + ". " + RESTORE_ADVICE));
      return ExitCode.OK;
    }
  }
}
