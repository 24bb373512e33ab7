package org.driftpost.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.host.api.Json;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.map.GatewayPlanPage;
import org.driftpost.operator.plan.GatewayPlanner;
import org.driftpost.operator.plan.RelayLayout;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "plan",
    description = "Rank the villages for further gateways, by the workers' routes to them.")
final class NetworkPlanCommand extends OperatorSupport implements Callable<Integer> {
  @Mixin private DirectoryOptions options;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      required = true,
      description = "How many villages to list. The best also suit stationary couriers.")
  private int gatewayCount;

  @Option(names = "--map", paramLabel = "FILE", description = "Also write an HTML map of the plan.")
  private @Nullable Path mapFile;

  @Option(names = "--json", description = "Print one JSON object per village.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    checkUsage(gatewayCount > 0, "--gateways must be at least 1, but is " + gatewayCount);
    OperatorState state = options.readState();
    RelayLayout layout = state.createLayout();
    ZoneMap map = state.network().getZoneMap();
    List<GatewayPlanner.Choice> choices =
        GatewayPlanner.create(layout, map).selectSites(gatewayCount);
    if (mapFile != null) {
      checkReplaceable(mapFile, GatewayPlanPage.renderHeader().getBytes(UTF_8));
      Files.writeString(mapFile, GatewayPlanPage.renderHtml(layout, map, choices));
    }
    for (int index = 0; index < choices.size(); index++) {
      GatewayPlanner.Choice choice = choices.get(index);
      printChoice(index + 1, layout.getName(choice.site().index()), choice);
    }
    if (choices.size() < gatewayCount) {
      printWarning("only " + choices.size() + " zones have no gateway yet");
    }
    return ExitCode.OK;
  }

  private void printChoice(int rank, String village, GatewayPlanner.Choice choice) {
    if (json) {
      printLine(
          Json.createObject()
              .put("rank", rank)
              .put("village", village)
              .put("zone", choice.site().zone())
              .put("gain_percent", choice.getGainPercent())
              .put("workers", choice.workerCount())
              .toString());
    } else {
      printFormatted(
          "%s. %s: shortens the mean route to a gateway by %s%%, and is the nearest for %s workers",
          rank, village, choice.getGainPercent(), choice.workerCount());
    }
  }
}
