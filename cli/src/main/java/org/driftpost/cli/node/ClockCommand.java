package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code driftpost clock}. */
@Command(
    name = "clock",
    description = "Correct the node's clock.",
    subcommands = ClockCommand.SetClock.class)
public final class ClockCommand {
  private ClockCommand() {}

  @Command(name = "set", description = "Set the node's time, or confirm the system clock.")
  static final class SetClock extends NodeCommand {
    @Parameters(
        arity = "0..1",
        paramLabel = "TIME",
        converter = Converters.TimeConverter.class,
        description =
            "The current time, such as 2030-01-31T15:00Z. It overrides the system clock, for this"
                + " node only, until the next boot. Without it the system clock is taken as right.")
    private @Nullable Instant time;

    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode result =
          client.execute(
              Route.SET_CLOCK,
              Json.createObject().put("time", time == null ? null : time.toString()));
      String now = result.path("time").asText();
      printRecord(result, "The node's time is " + now + ".");
    }
  }
}
