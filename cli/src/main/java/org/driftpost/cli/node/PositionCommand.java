package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "position", description = "Tell the node where it is.")
public final class PositionCommand {
  /** Keeps a southern latitude, which starts with a hyphen, from being read as an option. */
  static final class NegativeLatitudeSupport implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec spec) {
      spec.parser().unmatchedOptionsArePositionalParams(true);
      return spec;
    }
  }

  @Command(
      name = "set",
      description =
          "Set the position, and print its zone. The node stores only the zone. The first position also sets the home zone, where contacts send to.",
      modelTransformer = NegativeLatitudeSupport.class)
  void setPosition(
      @Mixin NodeSession node,
      @Parameters(
              paramLabel = "LAT,LON",
              description = "Decimal degrees north and east, such as -3.37,36.68.")
          Converters.Coordinates position,
      @Option(
              names = "--moving",
              description = "The device may move, so the position counts for only 30 minutes.")
          boolean moving) {
    var parameters =
        createObject().put("latitude", position.latitude()).put("longitude", position.longitude());
    JsonNode result = node.execute(Route.SET_POSITION, parameters.put("moving", moving));
    String zone =
        StatusCommand.formatZone(result.path("current_zone"), result.path("current_village"));
    node.printRecord(result, "The node is in zone " + zone + ".");
  }
}
