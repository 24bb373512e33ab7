package org.driftpost.replay.engine;

import org.driftpost.core.model.Position;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.replay.engine.NodeLog.Table;
import org.driftpost.replay.scenario.ScenarioSettings;
import org.jspecify.annotations.Nullable;

/** Listens to one node, and logs the fate of the envelopes that the report traces. */
final class NodeObserver implements NodeListener {
  /** One envelope in (nodes / this), rounded to a power of two, is traced. */
  private static final int FULLY_TRACED_NODES = 64;

  private final NodeLog log;
  private final DeviceState state;
  private final ScenarioSettings scenario;
  private final long sampleMask;
  private long createdMessageId;
  private long createdAddress;
  @Nullable Participant participant;

  NodeObserver(NodeLog log, DeviceState state, RunSettings settings) {
    this.state = state;
    this.log = log;
    scenario = settings.scenario();
    sampleMask = Integer.highestOneBit(Math.max(1, settings.nodeCount() / FULLY_TRACED_NODES)) - 1L;
  }

  /** Logs the envelope that the node has just created for {@code send}. */
  void logFirstEnvelope(Event.Send send, long messageId) {
    if (messageId == createdMessageId
        && scenario.isMeasured(send.timeSeconds())
        && isTraced(createdAddress)) {
      log.get(Table.ENVELOPE_CREATED).add(createdAddress, send.message());
    }
  }

  @Override
  public void onMessageDelivered(long messageId) {
    state.unreadCount++;
  }

  @Override
  public void onEnvelopeCreated(long messageId, long address, int destinationZone) {
    createdMessageId = messageId;
    createdAddress = address;
  }

  @Override
  public void onEnvelopeStored(long address, int destinationZone) {
    if (isTraced(address)) {
      Position position = state.lastPosition;
      long xAndY = NodeLog.pack(position.xMetres(), position.yMetres());
      log.get(Table.ENVELOPE_STORED).add(address, xAndY, state.clock.getElapsedSeconds());
    }
  }

  @Override
  public void onEnvelopeRemoved(long address, RemovalReason reason) {
    if (isTraced(address)) {
      log.get(Table.ENVELOPE_REMOVED)
          .add(address, NodeLog.pack(reason.ordinal(), state.clock.getElapsedSeconds()));
    }
  }

  @Override
  public void onRecord(byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
    if (participant != null) {
      participant.handleRecord(handshakeHash, sent, buffer, offset, length);
    }
  }

  private boolean isTraced(long address) {
    if ((address & sampleMask) != 0) {
      return false;
    }
    int seconds = state.clock.getElapsedSeconds();
    return seconds >= scenario.measureFromSeconds()
        && seconds < scenario.measureToSeconds() + scenario.messageTtlSeconds();
  }
}
