package org.driftpost.replay.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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
  void damagedSnapshotIsRefusedAndNoLongerListed() throws Exception {
    SnapshotStore.Key key = new SnapshotStore.Key(-5, 2, 9);
    byte[] sealed = SnapshotStore.seal(key, new byte[] {1, 2, 3});
    try (Worker worker = new Worker(TOKEN, directory, 0, 1);
        RpcTransport transport = new RpcTransport(TOKEN, 1)) {
      Connection connection = connect(transport, worker.listen(ANY_PORT));
      connection.call(MessageType.PUT_SNAPSHOT, sealed).get();
      assertThat(connection.call(MessageType.GET_SNAPSHOT, key.encode()).get()).isEqualTo(sealed);

      sealed[sealed.length - 1]++;
      try (Stream<Path> files = Files.list(directory)) {
        Files.write(
            files.filter(file -> file.toString().endsWith(".snapshot")).toList().get(0), sealed);
      }

      assertThatThrownBy(() -> connection.call(MessageType.GET_SNAPSHOT, key.encode()).get())
          .hasMessageContaining("damaged");
      assertThat(new SnapshotStore(directory).listSnapshots(key.runId())).isEmpty();
    }
  }

  @Test
  void checkpointIsTheNewestPeriodThatHasEveryNode() {
    List<Messages.Inventory> inventories =
        List.of(
            new Messages.Inventory(0, 1, List.of(createSet(1, 0, 1, 2), createSet(2, 0, 1))),
            new Messages.Inventory(0, 1, List.of(createSet(2, 1, 2), createSet(3, 1, 2))));

    Checkpoint checkpoint = Checkpoint.findNewest(inventories, 3);

    assertThat(checkpoint.period()).isEqualTo(2);
    assertThat(checkpoint.findSources(new int[] {1, 1, 0})).containsExactly(0, 1, 1);
    assertThat(Checkpoint.findNewest(inventories.subList(1, 2), 3).period()).isZero();
  }

  private static Messages.SnapshotSet createSet(int period, int... nodes) {
    return new Messages.SnapshotSet(period, nodes);
  }

  private static Connection connect(RpcTransport transport, WorkerAddress address)
      throws IOException, InterruptedException {
    return RpcTransport.getResult(transport.connect(address, TIMEOUT_MILLIS, TIMEOUT_MILLIS));
  }
}
