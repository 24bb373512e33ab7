package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that prints the URI of one invitation. */
abstract class InvitationPrinter extends NodeCommand {
  @Parameters(paramLabel = "NAME", description = "Your local name for whoever accepts it.")
  private String name;

  @Option(names = "--qr", description = "Also draw a QR code, on standard error.")
  private boolean drawQrCode;

  abstract Route getRoute();

  @Override
  protected void execute(NodeClient client) throws IOException {
    JsonNode invitation = client.execute(getRoute(), Json.createObject().put("name", name));
    String uri = invitation.path("uri").asText();
    printRecord(invitation, uri);
    if (drawQrCode) {
      drawQrCode(client, uri);
    }
  }
}
