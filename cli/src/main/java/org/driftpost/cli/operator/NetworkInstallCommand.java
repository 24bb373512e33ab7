package org.driftpost.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.cli.node.NodeCommand;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code driftpost network install}. */
@Command(name = "install", description = "Install a newer network file on a node by hand.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class NetworkInstallCommand extends NodeCommand {
  @Parameters(paramLabel = "FILE", description = "The operator's network.dpn.")
  private Path file;

  @Override
  protected void execute(NodeClient client) throws IOException {
    byte[] bytes = JoinFiles.readNetwork(file).encode();
    JsonNode result = client.execute(Route.UPDATE_NETWORK, Json.createObject().put("file", bytes));
    printRecord(result, "Installed network file " + result.path("network_serial_number") + ".");
  }
}
