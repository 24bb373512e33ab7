package org.driftpost.replay.distributed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.ScenarioEvents;
import org.driftpost.replay.scenario.Scenario;

/**
 * Reads the trace once and sends each worker the events of its nodes, in batches. Workers buffer
 * what they cannot run yet, which is a few percent of their nodes' state. In a batch, each event
 * follows the worker that has its other node.
 */
final class EventFeeder implements AutoCloseable {
  private static final int BATCH_BYTES = 1 << 15;

  private final Scenario scenario;
  private final ScenarioEvents events;
  private final List<Connection> connections;
  private final List<ByteBuf> batches;

  EventFeeder(Coordinator.Run run, List<Connection> connections) {
    scenario = run.scenario();
    this.connections = connections;
    batches = connections.stream().map(connection -> Unpooled.buffer()).toList();
    events = new ScenarioEvents(scenario, run.settings());
  }

  /**
   * Sends the events from {@code startSeconds} to before {@code endSeconds}, and returns their cost
   * by {@link EventCost}. Earlier events are dropped.
   */
  long sendEvents(long startSeconds, long endSeconds, int[] workerByNode)
      throws InterruptedException {
    long cost = 0;
    for (Event event; (event = events.readBefore(endSeconds)) != null; ) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      if (event.timeSeconds() >= startSeconds) {
        cost += route(event, workerByNode);
      }
    }
    for (int worker = 0; worker < connections.size(); worker++) {
      flush(worker);
    }
    return cost;
  }

  @Override
  public void close() {
    events.close();
  }

  private int route(Event event, int[] workerByNode) {
    int worker = workerByNode[event.node()];
    int otherWorker =
        event instanceof Event.EncounterSlice slice ? workerByNode[slice.peer()] : worker;
    append(worker, event, otherWorker);
    if (otherWorker != worker) {
      append(otherWorker, event, worker);
    }
    return EventCost.classify(event, scenario::isRelay).getTotalCost(otherWorker != worker);
  }

  private void append(int worker, Event event, int otherWorker) {
    EventCodec.write(event, batches.get(worker).writeInt(otherWorker));
    if (batches.get(worker).isReadable(BATCH_BYTES)) {
      flush(worker);
    }
  }

  private void flush(int worker) {
    ByteBuf batch = batches.get(worker);
    if (batch.isReadable()) {
      connections.get(worker).send(MessageType.EVENTS, ByteBufUtil.getBytes(batch));
      batch.clear();
    }
  }
}
