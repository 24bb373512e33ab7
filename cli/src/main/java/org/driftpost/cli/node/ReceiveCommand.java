package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code driftpost receive}. */
@Command(
    name = "receive",
    description = "Print each new, unexpired message once. The messages stay in the inbox.")
public final class ReceiveCommand extends NodeCommand {
  private static final int BATCH_SIZE = 500;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "0s",
      converter = Converters.DurationConverter.class,
      description = "If there is no message, wait this long for one, such as 30s.")
  private Duration timeout;

  @Override
  protected void execute(NodeClient client) throws IOException {
    // Polling, unlike a long request, hands nothing out after this process has been killed.
    RetryTimer timer = new RetryTimer(timeout.toMillis());
    while (!printNewMessages(client)) {
      boolean daemonAbsent = client.isLocal();
      client.releaseNode();
      if (!timer.awaitRetry()) {
        return;
      }
      // Nothing arrives without a daemon, and an open node would keep one from starting.
      while (daemonAbsent) {
        daemonAbsent = client.getDirectory().readApiAddress() == null && timer.awaitRetry();
      }
    }
  }

  private boolean printNewMessages(NodeClient client) throws IOException {
    boolean printed = false;
    JsonNode batch;
    do {
      batch = client.execute(Route.RECEIVE_MESSAGES, Json.createObject().put("limit", BATCH_SIZE));
      for (JsonNode message : batch) {
        String gap = OutputLines.formatGapBefore(message);
        if (gap != null && !isJson()) {
          printDiagnostic(gap);
        }
        printRecord(
            message, OutputLines.formatSender(message) + ": " + message.path("text").asText());
        printed = true;
      }
      if (getCommandLine().getOut().checkError()) {
        throw new IOException("cannot write to standard output; 'inbox' shows the messages");
      }
    } while (batch.size() == BATCH_SIZE);
    return printed;
  }
}
