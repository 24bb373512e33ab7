package org.driftpost.core.encounter;

import java.util.function.BooleanSupplier;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.link.RateMeter;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.platform.Clock;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Exchange} on a {@link Link}. Any exception ends it, because answers match their records
 * by order alone: after a skipped acknowledgment, the next would confirm the wrong batch.
 */
public final class LinkEncounter implements Encounter {
  private final EncounterHost host;
  private final Clock clock;
  private final NodeParts node;
  private final LinkProperties properties;
  private final RateMeter rate;
  private final Exchange exchange;
  private final Link link;

  /** Unlike the handshake's role, this stays true on both sides of a simultaneous open. */
  private final boolean dialer;

  private boolean closed;
  private byte @Nullable [] closeFrame;

  /** Set while the encounter has no slot in the node's table. */
  private @Nullable BooleanSupplier slotRequest;

  /** Makes the node's table assign slots to the suspended encounters that await one. */
  private Runnable resumeRequest = () -> {};

  /** {@code clock} times the link and its rounds. */
  public LinkEncounter(
      EncounterHost host,
      NodeParts node,
      Clock clock,
      LinkProperties properties,
      byte[] networkKey,
      boolean initiator) {
    this.host = host;
    this.node = node;
    this.clock = clock;
    this.properties = properties;
    dialer = initiator;
    rate = new RateMeter(properties);
    exchange = new Exchange(host, node, clock, properties, rate);
    link = new Link(initiator, networkKey, properties, clock, node.random(), exchange);
  }

  /** Handles a frame, and returns whether it was authentic. */
  public boolean tryHandleFrame(byte[] frame, int length) {
    boolean authentic = runStep(() -> link.handleFrame(frame, length));
    if (authentic) {
      node.counters().add(Counter.FRAME_BYTES_RECEIVED, length);
      recordFrame(length);
    }
    return authentic;
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    tryHandleFrame(frame, length);
  }

  @Override
  public int pollTransmit(byte[] frame) {
    try {
      int length = isClosed() ? 0 : link.pollTransmit(frame);
      // BLE and TCP report a close, and a radio's peer may be silent during other links' bursts.
      // A listener does not redial, so its early close would leave the dialer on a dead link.
      if (exchange.pollPeerMayClose() && dialer && properties.kind() == LinkKind.WIFI) {
        link.expectPeerClose();
      }
      if (length > 0) {
        recordFrame(length);
        node.counters().add(Counter.FRAMES_SENT, 1);
        node.counters().add(Counter.FRAME_BYTES_SENT, length);
      }
      return length;
    } catch (RuntimeException e) {
      throw closeAfter(e);
    }
  }

  private void recordFrame(int length) {
    rate.recordFrame(length, clock.getMonotonicMillis());
    host.handleFrame(rate.getMeasuredLink(), length);
  }

  @Override
  public long getDeadlineMillis() {
    return isClosed()
        ? Long.MAX_VALUE
        : Math.min(link.getDeadlineMillis(), getRoundDeadlineMillis());
  }

  private long getRoundDeadlineMillis() {
    return link.isIdle() ? exchange.getRoundDeadlineMillis() : Long.MAX_VALUE;
  }

  @Override
  public void handleTimeout() {
    runStep(
        () -> {
          if (clock.getMonotonicMillis() >= getRoundDeadlineMillis() && tryAcquireSlot()) {
            exchange.startRound();
          }
          link.handleTimeout();
          return true;
        });
  }

  private boolean tryAcquireSlot() {
    if (exchange.needsSlot()) {
      exchange.scheduleSlotRetry();
      resumeRequest.run();
    }
    return !exchange.needsSlot();
  }

  /** Returns the result of {@code step}; false if already closed, or on a protocol error. */
  private boolean runStep(BooleanSupplier step) {
    if (isClosed()) {
      return false;
    }
    node.clock().update();
    try {
      boolean result = step.getAsBoolean();
      if (link.isClosed() || exchange.hasLapsed() || isSlotRefused()) {
        close();
      }
      return result;
    } catch (MalformedDataException e) {
      node.counters().add(Counter.PROTOCOL_ERRORS, 1);
      close();
      return false;
    } catch (RuntimeException e) {
      throw closeAfter(e);
    }
  }

  /** Calls {@code request} once the peer has answered, and ends the encounter if it fails. */
  void setSlotRequest(BooleanSupplier request) {
    slotRequest = request;
  }

  void setResumeRequest(Runnable request) {
    resumeRequest = request;
  }

  /** Returns whether the link is between two rounds, and so can stay open without a slot. */
  boolean canSuspend() {
    return isIdle() && exchange.isRoundFinished();
  }

  void suspend() {
    exchange.suspend();
  }

  void resume() {
    exchange.resume();
  }

  boolean isAwaitingSlot() {
    return !isClosed() && exchange.isAwaitingSlot();
  }

  long getSilenceMillis() {
    return exchange.getSilenceMillis();
  }

  private boolean isSlotRefused() {
    BooleanSupplier request = slotRequest;
    if (request == null || !link.isEstablished()) {
      return false;
    }
    slotRequest = null;
    return !request.getAsBoolean();
  }

  boolean hasRoundTraffic() {
    return link.isEstablished() && exchange.isInRound() && !isIdle();
  }

  boolean isEstablished() {
    return link.isEstablished();
  }

  /** Returns whether the link needs no slot: suspended, or after its upload. */
  boolean isPersistent() {
    return exchange.isSuspended() || exchange.hasUpload();
  }

  /** Returns whether the peer has proved that it is a phone. */
  boolean hasProvedPeer() {
    return exchange.hasProvedPeer();
  }

  @Override
  public boolean isIdle() {
    return isClosed() || (link.isIdle() && exchange.isDrained());
  }

  @Override
  public boolean isClosed() {
    return closed || host.isFailed();
  }

  @Override
  public byte @Nullable [] deriveSessionKey() {
    return link.deriveSessionKey();
  }

  @Override
  public void close() {
    boolean wasOpen = !isClosed();
    closed = true;
    if (wasOpen) {
      exchange.close(link.listUnacknowledgedRecords());
    } else {
      exchange.discardRound();
    }
  }

  void closeAndNotifyPeer() {
    if (!isClosed() && exchange.mayAnnounceClose()) {
      closeFrame = link.createCloseFrame();
    }
    close();
  }

  @Override
  public byte @Nullable [] getCloseFrame() {
    return closeFrame;
  }

  private RuntimeException closeAfter(RuntimeException failure) {
    try {
      close();
    } catch (RuntimeException e) {
      failure.addSuppressed(e);
    }
    return failure;
  }
}
