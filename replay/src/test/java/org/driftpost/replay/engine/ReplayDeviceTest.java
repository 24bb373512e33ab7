package org.driftpost.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Design;
import org.driftpost.replay.disk.ChunkPool;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioFiles;
import org.driftpost.replay.scenario.ScenarioNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayDeviceTest {
  @TempDir Path directory;

  @Test
  void restoredDeviceHasTheSameStateAndUnreadMessages() throws IOException {
    Scenario scenario = ScenarioFiles.create(directory);
    RunSettings settings =
        RunSettings.create(scenario, ScenarioNetwork.create(scenario, Design.ZONED, Map.of()), 1);
    NodeSpec spec = NodeSpec.listAll(scenario, settings).get(0);
    try (ChunkPool pool = new ChunkPool(Long.MAX_VALUE, directory)) {
      ReplayDevice original = new ReplayDevice(spec, settings, new CodeIssuer(settings), pool);
      original.create();
      original.travelTo(
          new Event.EncounterSlice(
              0, 500, 1_000, 0, 1, LinkType.RADIO, new Position(7, 9), false, false));
      original.state.budgets.get(LinkType.RADIO).spend(1_000, 500_000_000);
      original.shutDown(3_600);
      // A node also delivers outside encounters, in its periodic tasks.
      original.observer.onMessageDelivered(1);

      ReplayDevice restored = new ReplayDevice(spec, settings, new CodeIssuer(settings), pool);
      restored.restore(original.createSnapshot());
      original.boot();

      assertThat(restored.state.unreadCount).isOne();
      assertThat(restored.state).usingRecursiveComparison().isEqualTo(original.state);
    }
  }
}
