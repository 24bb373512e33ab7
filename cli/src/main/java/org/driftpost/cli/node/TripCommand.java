package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost trip}. */
@Command(
    name = "trip",
    description = "State a trip to another village.",
    subcommands = {TripCommand.SetTrip.class, TripCommand.ClearTrip.class})
public final class TripCommand {
  private TripCommand() {}

  @Command(name = "set", description = "Carry messages toward a zone, and receive yours there.")
  static final class SetTrip extends NodeCommand {
    @Parameters(
        paramLabel = "VILLAGE",
        description = "A village's name, or a zone's number on the operator's map.")
    private String destination;

    @Option(
        names = "--until",
        required = true,
        paramLabel = "TIME",
        converter = Converters.DeadlineConverter.class,
        description = "The end of the stay: 2030-01-31, '2030-01-31 18:00', or a duration like 3d.")
    private Converters.Deadline until;

    @Override
    protected void execute(NodeClient client) throws IOException {
      Instant now = Instant.parse(client.execute(Route.GET_STATUS).path("time").asText());
      String time = until.resolveTime(now).truncatedTo(ChronoUnit.SECONDS).toString();
      ObjectNode parameters =
          Json.createObject()
              .put(destination.matches("-?\\d+") ? "zone" : "village", destination)
              .put("until", time);
      JsonNode trip = client.execute(Route.SET_TRIP, parameters);
      printRecord(trip, "Set a trip to " + StatusCommand.formatTrip(trip) + ".");
    }
  }

  @Command(name = "clear", description = "End the stated trip.")
  static final class ClearTrip extends NodeCommand {
    @Override
    protected void execute(NodeClient client) throws IOException {
      printRecord(client.execute(Route.CLEAR_TRIP), "Cleared the trip.");
    }
  }
}
