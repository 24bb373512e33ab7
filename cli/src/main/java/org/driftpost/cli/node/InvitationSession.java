package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Option;

/** The mixin of a command that prints the URI of an invitation, and optionally its QR code. */
public final class InvitationSession extends NodeSession {
  private static final String BLACK_ON_WHITE = "\033[30;107m";
  private static final String RESET = "\033[0m";
  // Indexed by 2 for a dark upper module plus 1 for a dark lower one.
  private static final String HALF_BLOCKS = " ▄▀█";

  @Option(names = "--qr", description = "Also draw a QR code, on standard error.")
  private boolean qrCodeRequested;

  public void printUri(Route route, ObjectNode parameters) {
    JsonNode invitation = execute(route, parameters);
    String uri = invitation.path("uri").asText();
    printRecord(invitation, uri);
    if (qrCodeRequested) {
      drawModules(execute(Route.CREATE_QR_CODE, createObject().put("text", uri)).path("rows"));
    }
  }

  /** Draws with half blocks, dark on white whatever the terminal's colours are. */
  private void drawModules(JsonNode rows) {
    for (int y = 0; y < rows.size(); y += 2) {
      String upper = rows.path(y).asText();
      String lower = rows.path(y + 1).asText("0".repeat(upper.length()));
      StringBuilder line = new StringBuilder(BLACK_ON_WHITE);
      for (int x = 0; x < upper.length(); x++) {
        line.append(HALF_BLOCKS.charAt(2 * (upper.charAt(x) - '0') + (lower.charAt(x) - '0')));
      }
      getCommandLine().getErr().println(line.append(RESET));
    }
  }
}
