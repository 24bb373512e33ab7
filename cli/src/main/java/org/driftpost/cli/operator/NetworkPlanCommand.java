package org.driftpost.cli.operator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.driftpost.host.api.Json;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.RelayEntry;
import org.driftpost.operator.plan.GatewayPlanner;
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

  @Option(names = "--json", description = "Print one JSON object per village.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    checkUsage(gatewayCount > 0, "--gateways must be at least 1, but is " + gatewayCount);
    OperatorState state = options.readState();
    List<GatewayPlanner.Site> sites = new ArrayList<>();
    for (RelayEntry relay : state.relays()) {
      sites.add(
          new GatewayPlanner.Site(sites.size(), state.findZone(relay), relay.row().workers()));
    }
    List<GatewayPlanner.Choice> choices =
        new GatewayPlanner(state.network().getZoneMap(), sites).selectSites(gatewayCount);
    for (int index = 0; index < choices.size(); index++) {
      GatewayPlanner.Choice choice = choices.get(index);
      printChoice(index + 1, state.relays().get(choice.site().index()).name(), choice);
    }
    if (choices.size() < gatewayCount) {
      printWarning("only " + choices.size() + " zones have no gateway yet");
    }
    return ExitCode.OK;
  }

  private void printChoice(int rank, String village, GatewayPlanner.Choice choice) {
    double gainPercent = Math.round(1000 * choice.gain()) / 10.0;
    if (json) {
      printLine(
          Json.createObject()
              .put("rank", rank)
              .put("village", village)
              .put("zone", choice.site().zone())
              .put("gain_percent", gainPercent)
              .put("workers", choice.workerCount())
              .toString());
    } else {
      printFormatted(
          "%s. %s: shortens the mean route to a gateway by %s%%, and is the nearest for %s workers",
          rank, village, gainPercent, choice.workerCount());
    }
  }
}
