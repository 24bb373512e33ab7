package org.driftpost.replay.fault;

import java.util.List;
import java.util.function.Supplier;
import org.driftpost.core.model.HandoffStep;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.platform.NodeListener;
import org.jspecify.annotations.Nullable;

/** Forwards the events that the checkers use to each of them. */
record ListenerList(List<? extends NodeListener> listeners) implements NodeListener {
  @Override
  public void onMessengerChanged() {
    listeners.forEach(NodeListener::onMessengerChanged);
  }

  @Override
  public void onMessageDelivered(long messageId) {
    listeners.forEach(listener -> listener.onMessageDelivered(messageId));
  }

  @Override
  public void onEnvelopeCreated(long messageId, long address, int destinationZone) {
    listeners.forEach(listener -> listener.onEnvelopeCreated(messageId, address, destinationZone));
  }

  @Override
  public void onCountChanged(long address, int count) {
    listeners.forEach(listener -> listener.onCountChanged(address, count));
  }

  @Override
  public void onEnvelopeStored(long address, int destinationZone) {
    listeners.forEach(listener -> listener.onEnvelopeStored(address, destinationZone));
  }

  @Override
  public void onEnvelopeRemoved(long address, RemovalReason reason) {
    listeners.forEach(listener -> listener.onEnvelopeRemoved(address, reason));
  }

  @Override
  public void onHandoffStep(long id, long address, HandoffStep step, int givenCount, int change) {
    listeners.forEach(listener -> listener.onHandoffStep(id, address, step, givenCount, change));
  }

  @Override
  public void onStoreOpened() {
    listeners.forEach(NodeListener::onStoreOpened);
  }

  @Override
  public void onCommitted() {
    listeners.forEach(NodeListener::onCommitted);
  }

  @Override
  public void onRecord(byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
    listeners.forEach(listener -> listener.onRecord(handshakeHash, sent, buffer, offset, length));
  }

  /** Only a device whose first listener is a {@link ByzantinePeer} alters its records. */
  @Override
  public byte @Nullable [] pollRecord(Supplier<byte @Nullable []> source) {
    return listeners.isEmpty() ? source.get() : listeners.get(0).pollRecord(source);
  }
}
