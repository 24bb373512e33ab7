package org.driftpost.core.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createSite;

import java.io.IOException;
import java.util.List;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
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

  @Test
  void updateEvictsEnoughCopiesFromAFullStore() {
    TestNetwork network = new TestNetwork(small, SIGNING_KEY, 1);
    TestDevice phone = network.addDevice(Role.PHONE, 0, 1_000_000, NodeListener.NONE);
    phone.node.close();
    RecordStore records = RecordStore.open(phone.storage, NodeListener.NONE);
    // Peers may fill the store up to this share.
    while (records.getLiveBytes() < records.getLiveLimitBytes() * 15 / 16) {
      byte[] envelope = network.createEnvelope(6, 0);
      records.insert(RecordType.ENVELOPE, envelope, 0, envelope.length, 1);
    }
    records.commit();
    phone.restartAfterPowerLoss();
    NetworkFile update = createUpdate(small, 40_000);

    phone.node.updateNetwork(update);

    assertThat(phone.node.getNetwork()).isSameAs(update);
  }

  @Test
  void damagedRemovalOfTheEarlierFileLeavesTheLatestOne() throws IOException {
    MemoryStorage storage = new MemoryStorage();
    RecordStore records = RecordStore.create(storage, 8_000_000, 0, NodeListener.NONE);
    NetworkFile update = createUpdate(small, 10);
    for (NetworkFile file : List.of(small, update)) {
      StoredNetwork.stage(records, file);
      records.commit();
    }
    String name = storage.listFiles().get(0);
    int size = (int) storage.getSize(name);

    for (int position = 0; position < size; position += 4) {
      MemoryStorage damaged = storage.copy();
      damaged.corruptByte(name, position);
      assertThat(StoredNetwork.read(RecordStore.open(damaged, NodeListener.NONE)).encode())
          .as("byte %s", position)
          .isEqualTo(update.encode());
    }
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
