package org.driftpost.replay.distributed;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.replay.checkpoint.SnapshotStore;
import org.driftpost.replay.disk.ChunkPool;
import org.driftpost.replay.engine.Checksums;
import org.driftpost.replay.engine.NativeCrypto;
import org.jspecify.annotations.Nullable;

/**
 * Hosts a share of a replay's nodes for whoever holds the token. It receives data only: no code, no
 * command and no path. It runs one attempt at a time, and a new coordinator replaces the old one.
 */
public final class Worker implements AutoCloseable {
  private static final int THREADS_PER_EVENT_LOOP = 8;
  private static final String TAKEOVER_MESSAGE = "another coordinator has taken over this worker";

  final RpcTransport transport;
  final SnapshotStore snapshots;
  final ChunkPool pool;
  final int threadCount;
  private final long buildChecksum = Checksums.computeBuildChecksum();
  private volatile @Nullable WorkerAttempt active;

  /** The latest connection of the coordinator with the highest epoch. */
  private volatile @Nullable Connection owner;

  private long ownerEpoch;

  /** Keeps snapshots, and simulated disks above {@code memoryBytes}, in {@code directory}. */
  public Worker(String token, Path directory, long memoryBytes, int threadCount)
      throws IOException {
    this.threadCount = threadCount;
    NativeCrypto.install();
    snapshots = new SnapshotStore(directory);
    pool = new ChunkPool(memoryBytes, directory);
    transport = new RpcTransport(token, 1 + (threadCount - 1) / THREADS_PER_EVENT_LOOP);
  }

  /** Starts to serve, and returns the address with the port that was bound. */
  public WorkerAddress listen(WorkerAddress address) throws IOException {
    InetSocketAddress bound =
        transport.listen(new InetSocketAddress(address.host(), address.port()), this::serve);
    return new WorkerAddress(address.host(), bound.getPort());
  }

  byte[] serve(Connection connection, MessageType type, byte[] payload) throws IOException {
    switch (type) {
      case CLAIM_WORKER -> {
        return Messages.encode(acceptClaim(connection, Messages.decode(payload, Long.class)));
      }
      case LIST_SNAPSHOTS -> {
        long runId = Messages.decode(payload, Long.class);
        List<SnapshotStore.NodeSet> sets =
            connection.equals(owner) ? snapshots.listSnapshots(runId) : List.of();
        return Messages.encode(new Messages.Inventory(buildChecksum, threadCount, sets));
      }
      case GET_STATUS -> {
        return Messages.encode(getAttempt(connection).getStatus());
      }
      case TAKE_LOAD_REPORT -> {
        return Messages.encode(getAttempt(connection).takeLoadReport());
      }
      case GET_PROFILE -> {
        return Messages.encode(getAttempt(connection).getProfile());
      }
      case GET_LOGS -> {
        return getAttempt(connection).takeLogPage();
      }
      case GET_SNAPSHOT -> {
        return snapshots.read(Messages.decode(payload, SnapshotStore.Key.class));
      }
      case START_ATTEMPT ->
          startAttempt(connection, Messages.decode(payload, Messages.Assignment.class));
      case EVENTS, START_PERIOD ->
          getAttempt(connection).inputs.add(new WorkerAttempt.FeedMessage(type, payload));
      case PUT_SNAPSHOT -> snapshots.importReplica(payload);
      case PRUNE_SNAPSHOTS -> {
        requireOwner(connection);
        Messages.SnapshotRange range = Messages.decode(payload, Messages.SnapshotRange.class);
        snapshots.deleteSnapshots(
            range.runId(), period -> period >= range.startPeriod() && period < range.endPeriod());
      }
      case TURNS, MOVE_NODE -> {
        WorkerAttempt current = active;
        if (current != null) {
          current.handlePeerMessage(connection, type, Unpooled.wrappedBuffer(payload));
        }
      }
      default -> throw new IOException("unexpected request " + type);
    }
    return Connection.EMPTY;
  }

  /**
   * Makes {@code coordinator} the owner, unless it has been replaced. Returns the owner's epoch.
   */
  private synchronized long acceptClaim(Connection coordinator, long epoch) throws IOException {
    // A request that waited in a socket while this process was paused must not stop a newer one.
    if (coordinator.closeCause.isDone()) {
      throw coordinator.closeCause.join();
    }
    if (epoch >= ownerEpoch) {
      ownerEpoch = epoch;
      owner = coordinator;
      stopAttempt(active);
    }
    return ownerEpoch;
  }

  private void requireOwner(Connection coordinator) throws IOException {
    if (!coordinator.equals(owner)) {
      throw new IOException(TAKEOVER_MESSAGE);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on when the attempt stops.
  private synchronized void startAttempt(Connection coordinator, Messages.Assignment assignment)
      throws IOException {
    requireOwner(coordinator);
    stopAttempt(active);
    WorkerAttempt started = new WorkerAttempt(this, coordinator, assignment);
    active = started;
    started.startFeeder();
    coordinator.closeCause.thenRunAsync(() -> stopAttempt(started));
  }

  private synchronized void stopAttempt(@Nullable WorkerAttempt expected) {
    if (expected != null && expected.equals(active)) {
      active = null;
      expected.close();
      pool.reset();
    }
  }

  private WorkerAttempt getAttempt(Connection coordinator) throws IOException {
    WorkerAttempt current = active;
    if (current == null || !current.coordinator.equals(coordinator)) {
      throw new IOException(TAKEOVER_MESSAGE);
    }
    return current;
  }

  @Override
  public void close() throws IOException {
    stopAttempt(active);
    transport.close();
    pool.close();
  }
}
