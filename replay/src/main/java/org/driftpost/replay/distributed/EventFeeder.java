package org.driftpost.replay.distributed;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.EventStream;
import org.driftpost.replay.scenario.Scenario;

/**
 * Reads the trace once and sends each worker the events of its nodes, in batches, as fast as it can
 * parse them. Workers buffer what they cannot run yet, which is a few percent of their nodes'
 * state.
 */
final class EventFeeder implements Runnable {
  private static final int BATCH_BYTES = 1 << 15;

  private final Scenario scenario;
  private final int fromSeconds;
  private final int[] workerByNode;
  private final List<Connection> connections;
  private final byte[][] batches;
  private final ByteBuffer[] writers;

  EventFeeder(
      Scenario scenario, int fromSeconds, int[] workerByNode, List<Connection> connections) {
    this.scenario = scenario;
    this.fromSeconds = fromSeconds;
    this.workerByNode = workerByNode;
    this.connections = connections;
    batches = new byte[connections.size()][BATCH_BYTES];
    writers = Arrays.stream(batches).map(ByteBuffer::wrap).toArray(ByteBuffer[]::new);
  }

  /** Returns early if the thread is interrupted. */
  @Override
  public void run() {
    try (EventStream events = new EventStream(scenario)) {
      for (Event event; (event = events.read()) != null; ) {
        if (Thread.currentThread().isInterrupted()) {
          return;
        }
        if (event.timeSeconds() >= fromSeconds) {
          route(event);
        }
      }
    }
    for (int worker = 0; worker < connections.size(); worker++) {
      flush(worker);
      connections.get(worker).send(MessageType.EVENTS, Connection.EMPTY);
    }
  }

  private void route(Event event) {
    int worker = workerByNode[event.node()];
    int otherWorker =
        event instanceof Event.Meeting meeting ? workerByNode[meeting.peer()] : worker;
    append(worker, event, otherWorker);
    if (otherWorker != worker) {
      append(otherWorker, event, worker);
    }
  }

  private void append(int worker, Event event, int otherWorker) {
    if (writers[worker].remaining() < EventCodec.MAX_EVENT_BYTES) {
      flush(worker);
    }
    EventCodec.write(event, otherWorker, writers[worker]);
  }

  private void flush(int worker) {
    if (writers[worker].position() > 0) {
      byte[] batch = Arrays.copyOf(batches[worker], writers[worker].position());
      connections.get(worker).send(MessageType.EVENTS, batch);
      writers[worker].clear();
    }
  }
}
