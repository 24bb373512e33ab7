package org.driftpost.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.driftpost.cli.node.NodeCommand;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code driftpost network invite}. */
@Command(
    name = "invite",
    description =
        "On an enrolled phone: print a one-time code that enrolls one other phone in this village."
            + " The two need an encounter within an hour.")
final class NetworkInviteCommand extends NodeCommand {
  @Option(names = "--qr", description = "Also draw a QR code, on standard error.")
  private boolean qrCodeRequested;

  @Override
  protected void execute(NodeClient client) throws IOException {
    JsonNode result = client.execute(Route.CREATE_ENROLLMENT_CODE);
    printRecord(result, result.path("uri").asText());
    if (qrCodeRequested) {
      drawQrCode(client, result.path("uri").asText());
    }
  }
}
