package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "receive",
    description = "Print each new, unexpired message once. The messages stay in the inbox.")
public final class ReceiveCommand implements Callable<Integer> {
  private static final int BATCH_SIZE = 500;

  @Mixin private NodeSession node;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "If there is no message, wait this long for one, such as 30s.")
  private Duration timeout = Duration.ZERO;

  @Override
  public Integer call() throws IOException {
    NodeClient client = node.getClient();
    // Polling, unlike a long request, hands nothing out after this process has been killed.
    RetryTimer timer = new RetryTimer(timeout.toMillis());
    while (!printNewMessages()) {
      boolean daemonAbsent = client.isLocal();
      client.releaseNode();
      if (!timer.awaitRetry()) {
        break;
      }
      // Nothing arrives without a daemon, and an open node would keep one from starting.
      while (daemonAbsent) {
        daemonAbsent = client.getDirectory().readApiAddress() == null && timer.awaitRetry();
      }
    }
    return ExitCode.OK;
  }

  private boolean printNewMessages() throws IOException {
    boolean printed = false;
    JsonNode batch;
    do {
      batch = node.execute(Route.RECEIVE_MESSAGES, createObject().put("limit", BATCH_SIZE));
      for (JsonNode message : batch) {
        String gap = OutputLines.formatGapBefore(message);
        if (gap != null && !node.json) {
          node.printDiagnostic(gap);
        }
        node.printRecord(
            message, OutputLines.formatSender(message) + ": " + message.path("text").asText());
        printed = true;
      }
      if (node.getCommandLine().getOut().checkError()) {
        throw new IOException("cannot write to standard output; 'inbox' shows the messages");
      }
    } while (batch.size() == BATCH_SIZE);
    return printed;
  }
}
