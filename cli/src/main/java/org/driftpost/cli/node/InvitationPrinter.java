package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that creates one invitation and prints its URI. */
abstract class InvitationPrinter extends NodeCommand {
  private static final String BLACK_ON_WHITE = "\033[30;107m";
  private static final String RESET = "\033[0m";
  // Indexed by 2 for a dark upper module plus 1 for a dark lower one.
  private static final String HALF_BLOCKS = " ▄▀█";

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
      JsonNode code = client.execute(Route.CREATE_QR_CODE, Json.createObject().put("text", uri));
      drawModules(code.path("rows"), getCommandLine().getErr());
    }
  }

  private static void drawModules(JsonNode rows, PrintWriter writer) {
    for (int y = 0; y < rows.size(); y += 2) {
      String upper = rows.path(y).asText();
      String lower = rows.path(y + 1).asText("0".repeat(upper.length()));
      StringBuilder line = new StringBuilder(BLACK_ON_WHITE);
      for (int x = 0; x < upper.length(); x++) {
        line.append(HALF_BLOCKS.charAt(2 * (upper.charAt(x) - '0') + (lower.charAt(x) - '0')));
      }
      writer.println(line.append(RESET));
    }
  }
}
