package org.driftpost.core.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createSite;

import java.util.List;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestDevice;
import org.junit.jupiter.api.Test;

class StoredNetworkTest {
  private final NetworkFile small = createBuilder(List.of(createSite(0, 0, 100))).build();
  private final NetworkFile large = createUpdate(small, 700_000);

  @Test
  void fileAboveTheRecordLimitSurvivesPowerLossAndShrinksAgain() {
    TestDevice relay = createRelay(8_000_000);
    for (NetworkFile update : List.of(large, createUpdate(large, 10))) {
      relay.node.updateNetwork(update);
      relay.restartAfterPowerLoss();
      assertThat(relay.node.getNetwork()).isSameAs(update);
    }
  }

  @Test
  void fileThatDoesNotFitLeavesTheOldOne() {
    TestDevice relay = createRelay(1_000_000);
    assertThatThrownBy(() -> relay.node.updateNetwork(large)).isInstanceOf(RefusedException.class);
    relay.node.runDueTasks();
    relay.restartAfterPowerLoss();
    assertThat(relay.node.getNetwork()).isSameAs(small);
  }

  private TestDevice createRelay(long storageBytes) {
    return new TestDevice(
        small, Role.RELAY, storageBytes, new SettableClock(), 1, NodeListener.NONE);
  }

  private static NetworkFile createUpdate(NetworkFile previous, int nameLength) {
    return NetworkBuilder.startUpdate(SIGNING_KEY, previous)
        .addRelay(new RelaySite("x".repeat(nameLength), new Position(0, 0), 100), 0)
        .build();
  }
}
