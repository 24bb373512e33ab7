package org.driftpost.replay.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Design;
import org.driftpost.replay.engine.NodeSpec;
import org.driftpost.replay.engine.ProgressListener;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioNetwork;
import org.driftpost.replay.scenario.highlands.MapGenerator;
import org.driftpost.replay.scenario.highlands.MapSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorTest {
  private static final String TOKEN = "the token of this test";
  private static final int TIMEOUT_MILLIS = 60_000;

  @TempDir Path directory;

  @Test
  void newestCoordinatorWinsAlthoughAnEarlierOneHadAFastClock() throws Exception {
    try (Worker worker = new Worker(TOKEN, directory, 0, 1);
        RpcTransport transport = new RpcTransport(TOKEN, 1)) {
      WorkerAddress address = worker.listen(new WorkerAddress("127.0.0.1", 0));
      Connection earliest = connect(transport, address);
      earliest.call(MessageType.CLAIM_WORKER, Messages.encode(Long.MAX_VALUE / 2)).join();
      Coordinator coordinator = new Coordinator(List.of(address), TOKEN, TIMEOUT_MILLIS, true);
      WorkerPool older = new WorkerPool(coordinator, transport, ProgressListener.NONE);
      WorkerPool newer = new WorkerPool(coordinator, transport, ProgressListener.NONE);

      Connection replaced = older.connectAll(1).get(0).connection();
      newer.connectAll(1);

      byte[] range = Messages.encode(new Messages.SnapshotRange(1, 0, 1));
      assertThatThrownBy(() -> replaced.call(MessageType.PRUNE_SNAPSHOTS, range).join())
          .hasMessageContaining("taken over");
      assertThatThrownBy(() -> older.connectAll(1)).hasMessageContaining("newer coordinator");
      assertThat(newer.connectAll(1)).hasSize(1);
    }
  }

  @Test
  void workerThatReportsAStoppedPeerIsNotSuspected() throws Exception {
    Messages.Failure lostPeer = new Messages.Failure("lost its peer", 1);
    byte[] status =
        Messages.encode(new Messages.Status(0, 0, 0, 0, 0, 0, Map.of(), 0, 0, false, lostPeer));
    try (RpcTransport transport = new RpcTransport(TOKEN, 1);
        RpcTransport stoppedTransport = new RpcTransport(TOKEN, 1)) {
      WorkerPool.PooledWorker reporter =
          startMember(transport, transport, (connection, type, body) -> status);
      WorkerPool.PooledWorker stopped =
          startMember(
              transport,
              stoppedTransport,
              (connection, type, body) -> {
                if (type == MessageType.GET_STATUS) {
                  // The coordinator notices the stop later than the reporter does.
                  new CompletableFuture<Boolean>()
                      .completeOnTimeout(true, 500, TimeUnit.MILLISECONDS)
                      .join();
                  connection.close();
                }
                return Connection.EMPTY;
              });
      Coordinator coordinator = new Coordinator(List.of(), TOKEN, TIMEOUT_MILLIS, true);

      try (Attempt attempt =
          new Attempt(createRun(), List.of(reporter, stopped), ProgressListener.NONE)) {
        assertThatThrownBy(() -> attempt.runToEnd(coordinator))
            .isInstanceOfSatisfying(
                Attempt.FailedException.class,
                failure -> assertThat(failure.suspects).containsExactly(stopped.address()));
      }
    }
  }

  private Coordinator.Run createRun() throws IOException {
    List<MapSpec.MapVillage> villages =
        List.of(new MapSpec.MapVillage("", new Position(0, 0), 7, 0, 7));
    MapGenerator.generate(
        new MapSpec(villages, List.of(), List.of(), 10, 1_000_000, 1_000_000), 1, directory);
    Scenario scenario = Scenario.load(directory);
    RunSettings settings =
        RunSettings.create(scenario, ScenarioNetwork.create(scenario, Design.ZONED, Map.of()), 1);
    List<NodeSpec> nodes = NodeSpec.listAll(scenario, settings);
    return new Coordinator.Run(1, scenario, settings, nodes, new long[nodes.size()]);
  }

  private static WorkerPool.PooledWorker startMember(
      RpcTransport client, RpcTransport server, Connection.RpcHandler handler)
      throws IOException, InterruptedException {
    InetAddress host = InetAddress.getLoopbackAddress();
    int port = server.listen(new InetSocketAddress(host, 0), handler).getPort();
    WorkerAddress address = new WorkerAddress(host.getHostAddress(), port);
    return new WorkerPool.PooledWorker(
        address, connect(client, address), new Messages.Inventory(0, 1, List.of()), 0);
  }

  private static Connection connect(RpcTransport transport, WorkerAddress address)
      throws IOException, InterruptedException {
    return RpcTransport.getResult(
        transport.connect(address, TIMEOUT_MILLIS, TIMEOUT_MILLIS, Connection.RpcHandler.REFUSING));
  }
}
