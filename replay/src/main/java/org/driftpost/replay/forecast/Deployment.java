package org.driftpost.replay.forecast;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.operator.directory.Courier;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.operator.table.TableReader;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioNetwork;
import org.driftpost.replay.scenario.highlands.MapGenerator;

/**
 * A network to forecast: the operator's own, or a variant of it.
 *
 * @param network supplies the design, the settings and the projection
 * @param couriers the couriers and the gateways, whose stops are names of {@code layout}
 * @param courierShare the share of the phones that are enrolled as couriers, without extra travel
 */
public record Deployment(
    RelayLayout layout, NetworkFile network, List<Courier> couriers, double courierShare) {
  public Deployment {
    int villageCount = layout.getRows().size();
    if (villageCount > MapGenerator.MAX_VILLAGE_COUNT) {
      throw new RefusedException(
          "a forecast takes at most %s villages, but the network has %s"
              .formatted(MapGenerator.MAX_VILLAGE_COUNT, villageCount));
    }
    if (layout.countWorkers() == 0) {
      throw new RefusedException("a forecast needs workers, but every village has 0");
    }
    // The rows' order would otherwise decide the random draws.
    layout =
        new RelayLayout(
            layout.getRows().stream().sorted(Comparator.comparing(RelayRow::name)).toList(),
            network.getProjection(),
            couriers);
    for (Courier courier : couriers) {
      for (String stop : courier.stops()) {
        checkVillage(layout, stop);
      }
    }
  }

  public List<Integer> listGatewayVillages() {
    return layout.listGatewayRelays();
  }

  /** Returns the villages that neither routes, couriers nor gateways join to most workers. */
  List<String> listCutOffVillages() {
    return layout.findCutOffRelays().stream().map(layout::getName).toList();
  }

  /** Returns the network file that {@code network create} would plan, with the replay's keys. */
  NetworkFile createReplayNetwork(Scenario scenario) {
    NetworkBuilder builder =
        ScenarioNetwork.createBuilder()
            .setDesign(network.getDesign())
            .setProjection(network.getProjection());
    // A scenario's clock is local time, for which the default night hour is right.
    Arrays.stream(Setting.values())
        .filter(setting -> setting != Setting.NIGHT_HOUR_UTC)
        .forEach(setting -> builder.set(setting, network.get(setting)));
    layout.planZones(builder);
    listGatewayVillages().forEach(builder::addGateway);
    ScenarioNetwork.addGatewayKeys(builder, scenario);
    return builder.build();
  }

  private static void checkVillage(RelayLayout layout, String name) {
    if (layout.getRows().stream().noneMatch(row -> RelayRow.isSameName(row.name(), name))) {
      throw new RefusedException("the network has no village called " + TableReader.quote(name));
    }
  }
}
