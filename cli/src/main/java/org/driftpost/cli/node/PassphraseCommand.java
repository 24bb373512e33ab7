package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "passphrase", description = "Change the passphrase of an encrypted node.")
public final class PassphraseCommand {
  @Command(
      name = "change",
      description =
          "Replace the passphrase or key, and re-encrypt the store. Backups and copies keep the old one.")
  void changePassphrase(
      @Mixin NodeSession node,
      @Mixin NewSecretOptions newSecret,
      @Option(
              names = "--forgotten",
              description = "Do not ask for the current one. The daemon must still be running.")
          boolean forgotten)
      throws IOException {
    if (BackupCommand.findOperatorDirectory(node.options.getPath()) != null) {
      throw new RefusedException(
          "this node shares the passphrase of operator.json; change both with 'network passphrase'");
    }
    if (forgotten
        && node.getClient().tryExecuteRemotely(Route.GET_STATUS, createObject()) == null) {
      throw new RefusedException(
          "no daemon is running, so only the current passphrase opens the store; restore a backup");
    }
    boolean isEncrypted = node.execute(Route.GET_STATUS).path("encrypted").asBoolean();
    node.getClient().releaseNode();
    if (!isEncrypted) {
      throw new RefusedException("the store is not encrypted; restore its backup with --encrypt");
    }
    ObjectNode request = createObject().put("forgotten", forgotten);
    if (!forgotten) {
      request.put("key", node.options.getSecret());
    }
    JsonNode result =
        node.execute(Route.CHANGE_PASSPHRASE, request.put("new_key", newSecret.loadSecret()));
    node.printRecord(
        result, "Changed the passphrase. Backups and copies keep the old one: replace them.");
    if (!result.path("reencrypted").asBoolean()) {
      node.printDiagnostic(
          "warning: the store is not re-encrypted yet; free some disk space, and open it again");
    }
  }
}
