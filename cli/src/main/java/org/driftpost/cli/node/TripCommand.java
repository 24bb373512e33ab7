package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "trip", description = "State a trip to another village.")
public final class TripCommand {
  @Command(name = "set", description = "Carry messages toward a zone, and receive yours there.")
  void setTrip(
      @Mixin NodeSession node,
      @Parameters(
              paramLabel = "VILLAGE",
              description = "A village's name, or a zone's number on the operator's map.")
          String destination,
      @Option(
              names = "--until",
              required = true,
              paramLabel = "TIME",
              description =
                  "The end of the stay: 2030-01-31, '2030-01-31 18:00', or a duration like 3d.")
          Converters.Deadline until) {
    Instant now = Instant.parse(node.execute(Route.GET_STATUS).path("time").asText());
    String time = until.resolveTime(now).truncatedTo(ChronoUnit.SECONDS).toString();
    String field = destination.matches("-?\\d+") ? "zone" : "village";
    JsonNode trip =
        node.execute(Route.SET_TRIP, createObject().put(field, destination).put("until", time));
    node.printRecord(trip, "Set a trip to " + StatusCommand.formatTrip(trip) + ".");
  }

  @Command(name = "clear", description = "End the stated trip.")
  void clearTrip(@Mixin NodeSession node) {
    node.printRecord(node.execute(Route.CLEAR_TRIP), "Cleared the trip.");
  }
}
