package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost position}. */
@Command(
    name = "position",
    description = "Tell the node where it is.",
    subcommands = PositionCommand.SetPosition.class)
public final class PositionCommand {
  private PositionCommand() {}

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
  static final class SetPosition extends NodeCommand {
    @Parameters(
        paramLabel = "LAT,LON",
        converter = Converters.CoordinatesConverter.class,
        description = "Decimal degrees north and east, such as -3.37,36.68.")
    private Converters.Coordinates position;

    @Option(
        names = "--moving",
        description = "The device may move, so the position counts for only 30 minutes.")
    private boolean moving;

    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode result =
          client.execute(
              Route.SET_POSITION,
              Json.createObject()
                  .put("latitude", position.latitude())
                  .put("longitude", position.longitude())
                  .put("moving", moving));
      printRecord(
          result,
          "The node is in zone "
              + StatusCommand.formatZone(
                  result.path("current_zone"), result.path("current_village"))
              + ".");
    }
  }
}
