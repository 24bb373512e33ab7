package org.driftpost.replay.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.driftpost.replay.engine.Snapshot;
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
  void archiveHasEachEnvelopeOnceAndEndsAtADamagedRecord() throws Exception {
    byte[] first = new byte[1_000];
    new Random(1).nextBytes(first);
    byte[] second = Arrays.copyOfRange(first, 100, 1_010);
    ArchiveEncoder encoder = new ArchiveEncoder();
    byte[] firstRecord =
        encoder.encodeRecord(9, new Snapshot(first, IntArrayList.from(100, 400, 700, 1_000)));
    byte[] secondRecord =
        encoder.encodeRecord(4, new Snapshot(second, IntArrayList.from(0, 300, 600, 900)));
    assertThat(secondRecord.length).isLessThan(second.length - 550);
    SnapshotStore store = new SnapshotStore(directory);

    store.writePart(SnapshotStore.createPart(-5, 2, 7, firstRecord.length, secondRecord), true);
    assertThat(store.listSnapshots(-5).get(0).nodes()).isEmpty();

    store.writePart(SnapshotStore.createPart(-5, 2, 7, 0, firstRecord), true);
    assertThat(store.listSnapshots(-5).get(0).nodes()).containsExactly(9, 4);
    assertThat(store.read(new SnapshotStore.Key(2, 9))).isEqualTo(first);
    assertThat(store.read(new SnapshotStore.Key(2, 4))).isEqualTo(second);

    secondRecord[secondRecord.length - 1]++;
    store.writePart(SnapshotStore.createPart(-5, 2, 7, firstRecord.length, secondRecord), true);
    assertThat(store.listSnapshots(-5).get(0).nodes()).containsExactly(9);
    assertThatThrownBy(() -> store.read(new SnapshotStore.Key(2, 4)))
        .hasMessageContaining("no snapshot");
  }

  @Test
  void checkpointIsTheNewestPeriodThatHasEveryNode() {
    List<Messages.Inventory> inventories =
        List.of(
            new Messages.Inventory(
                0,
                1,
                List.of(
                    createSet(1, 0, 1, 2), new Messages.SnapshotSet(2, false, new int[] {0, 1}))),
            new Messages.Inventory(0, 1, List.of(createSet(2, 1, 2), createSet(3, 1, 2))));

    Checkpoint checkpoint = Checkpoint.findNewest(inventories, 3);

    assertThat(checkpoint.period()).isEqualTo(2);
    assertThat(checkpoint.findHolders(3)).containsExactly(0, 0, 1);
    assertThat(Checkpoint.findNewest(inventories.subList(1, 2), 3).period()).isZero();
  }

  private static Messages.SnapshotSet createSet(int period, int... nodes) {
    return new Messages.SnapshotSet(period, true, nodes);
  }

  private static Connection connect(RpcTransport transport, WorkerAddress address)
      throws IOException, InterruptedException {
    return RpcTransport.getResult(
        transport.connect(address, TIMEOUT_MILLIS, TIMEOUT_MILLIS, Connection.RpcHandler.REFUSING));
  }
}
