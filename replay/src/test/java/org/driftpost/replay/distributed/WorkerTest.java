package org.driftpost.replay.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.replay.checkpoint.SnapshotStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerTest {
  private static final String TOKEN = "the token of this test";
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final WorkerAddress ANY_PORT = new WorkerAddress("127.0.0.1", 0);

  @TempDir Path directory;

  @Test
  void clientWithAnotherTokenIsRefused() throws IOException {
    try (Worker worker = new Worker(TOKEN, directory, 0, 1);
        RpcTransport transport = new RpcTransport("another token", 1)) {
      WorkerAddress address = worker.listen(ANY_PORT);
      assertThatThrownBy(() -> connect(transport, address)).hasMessageContaining("same token");
    }
  }

  @Test
  void checkpointIsTheNewestPeriodThatHasEveryNode() {
    List<Messages.Inventory> inventories =
        List.of(
            new Messages.Inventory(
                0,
                1,
                List.of(
                    createSet(1, 0, 1, 2), new SnapshotStore.NodeSet(2, false, new int[] {0, 1}))),
            new Messages.Inventory(0, 1, List.of(createSet(2, 1, 2), createSet(3, 1, 2))));

    Checkpoint checkpoint = Checkpoint.findNewest(inventories, 3);

    assertThat(checkpoint.period()).isEqualTo(2);
    assertThat(checkpoint.findHolders(3)).containsExactly(0, 0, 1);
    assertThat(Checkpoint.findNewest(inventories.subList(1, 2), 3).period()).isZero();
  }

  private static SnapshotStore.NodeSet createSet(int period, int... nodes) {
    return new SnapshotStore.NodeSet(period, true, nodes);
  }

  private static Connection connect(RpcTransport transport, WorkerAddress address)
      throws IOException, InterruptedException {
    return RpcTransport.getResult(
        transport.connect(address, TIMEOUT_MILLIS, TIMEOUT_MILLIS, Connection.RpcHandler.REFUSING));
  }
}
