package org.driftpost.replay.distributed;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.engine.ScenarioEvents;
import org.driftpost.replay.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * Reads the trace once and sends each worker the events of its nodes, in batches. Workers buffer
 * what they cannot run yet, which is a few percent of their nodes' state.
 */
final class EventFeeder implements AutoCloseable {
  private static final int BATCH_BYTES = 1 << 15;

  private final Scenario scenario;
  private final ScenarioEvents events;
  private final List<Connection> connections;
  private final byte[][] batches;
  private final ByteBuffer[] writers;
  private @Nullable Event nextEvent;

  EventFeeder(Scenario scenario, RunSettings settings, List<Connection> connections) {
    this.scenario = scenario;
    this.connections = connections;
    batches = new byte[connections.size()][BATCH_BYTES];
    writers = Arrays.stream(batches).map(ByteBuffer::wrap).toArray(ByteBuffer[]::new);
    events = new ScenarioEvents(scenario, settings);
  }

  /**
   * Sends the events from {@code startSeconds} to before {@code endSeconds}, and returns their cost
   * by {@link EventCost}. Earlier events are dropped.
   */
  long sendEvents(long startSeconds, long endSeconds, int[] workerByNode)
      throws InterruptedException {

    long cost = 0;
    Event event = nextEvent != null ? nextEvent : events.read();
    for (; event != null && event.timeSeconds() < endSeconds; event = events.read()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      if (event.timeSeconds() >= startSeconds) {
        cost += route(event, workerByNode);
      }
    }
    nextEvent = event;
    for (int worker = 0; worker < connections.size(); worker++) {
      flush(worker);
    }
    return cost;
  }

  void sendEndOfTrace() {
    connections.forEach(connection -> connection.send(MessageType.EVENTS, Connection.EMPTY));
  }

  @Override
  public void close() {
    events.close();
  }

  private int route(Event event, int[] workerByNode) {
    int worker = workerByNode[event.node()];
    int otherWorker = worker;
    if (event instanceof Event.EncounterSlice slice) {
      otherWorker = workerByNode[slice.peer()];
    }
    EventCodec.write(event, otherWorker, getWriter(worker));
    if (otherWorker != worker) {
      EventCodec.write(event, worker, getWriter(otherWorker));
    }
    return EventCost.classify(event, scenario::isRelay).getTotalCost(otherWorker != worker);
  }

  /** Returns the batch of {@code worker}, with free space for one event. */
  private ByteBuffer getWriter(int worker) {
    if (writers[worker].remaining() < EventCodec.MAX_EVENT_BYTES) {
      flush(worker);
    }
    return writers[worker];
  }

  private void flush(int worker) {
    if (writers[worker].position() > 0) {
      byte[] batch = Arrays.copyOf(batches[worker], writers[worker].position());
      connections.get(worker).send(MessageType.EVENTS, batch);
      writers[worker].clear();
    }
  }
}
