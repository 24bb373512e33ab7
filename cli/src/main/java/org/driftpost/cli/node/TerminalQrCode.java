package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;

/** Draws a QR code with half blocks, dark on white whatever the terminal's colours are. */
final class TerminalQrCode {
  private static final String BLACK_ON_WHITE = "\033[30;107m";
  private static final String RESET = "\033[0m";
  // Indexed by 2 for a dark upper module plus 1 for a dark lower one.
  private static final String HALF_BLOCKS = " ▄▀█";

  private TerminalQrCode() {}

  static void drawModules(JsonNode rows, PrintWriter writer) {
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
