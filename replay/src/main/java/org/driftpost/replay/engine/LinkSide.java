package org.driftpost.replay.engine;

import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.replay.scenario.LinkSettings;
import org.jspecify.annotations.Nullable;

/**
 * One side of a half-duplex, lossy link in virtual time. The sides share nothing but the {@link
 * Turn}s that they pass, so they give the same result in one process and in two.
 */
final class LinkSide {
  /** A side yields the channel after this many frames and this much airtime, whichever is more. */
  private static final int TURN_FRAME_COUNT = 8;

  private static final long TURN_MICROS = 1_000_000;

  private final Participant participant;
  private final LinkSettings model;
  private final LinkProperties properties;
  private final VirtualClock clock;
  private final RandomSource lossRandom;
  private final boolean initiator;
  private final long startMillis;
  private final long durationMicros;
  private final TransmitBudget budget;
  private final Turn outgoing = new Turn();
  private @Nullable Encounter encounter;
  private boolean started;
  private boolean budgetExhausted;
  private long nowMicros;

  /** The time for which either side has transmitted. */
  long airtimeMicros;

  /** The bytes of the frames that this side has sent or received. */
  long frameBytes;

  /** The encounter starts at the current time of {@code clock}. */
  LinkSide(
      Participant participant,
      boolean initiator,
      LinkSettings model,
      int airtimeMillis,
      VirtualClock clock,
      TransmitBudget budget,
      RandomSource lossRandom) {
    this.participant = participant;
    this.initiator = initiator;
    this.model = model;
    this.clock = clock;
    this.lossRandom = lossRandom;
    properties = model.createProperties();
    startMillis = clock.getMonotonicMillis();
    durationMicros = airtimeMillis * 1000L;
    this.budget = budget;
  }

  /** Handles the peer's turn and returns this side's, or null if the peer's was the last. */
  @Nullable Turn takeTurn(Turn incoming) {
    if (initiator && !started) {
      started = true;
      encounter = participant.startEncounter(properties);
    }
    for (int index = 0; index < incoming.frameCount; index++) {
      receiveFrame(incoming.getFrame(index));
    }
    airtimeMicros += incoming.airtimeMicros;
    advanceTo(incoming.endMicros);
    if (incoming.last) {
      return null;
    }
    outgoing.frameCount = 0;
    outgoing.airtimeMicros = 0;
    transmit();
    // While neither side has anything to send, time jumps to the earlier timeout.
    while (outgoing.airtimeMicros == 0 && incoming.drained && !isOver()) {
      if (isIdle() && incoming.idle) {
        return finishTurn(true);
      }
      advanceTo(Math.max(nowMicros + 1000, Math.min(getDeadlineMicros(), incoming.deadlineMicros)));
      transmit();
      if (incoming.deadlineMicros <= nowMicros) {
        break;
      }
    }
    return finishTurn(isOver());
  }

  void close() {
    if (encounter != null) {
      encounter.close();
    }
  }

  private void receiveFrame(Turn.FrameSlot frame) {
    advanceTo(frame.arrivalMicros);
    frameBytes += frame.length;
    participant.handleFrame(false, frame.length);
    if (encounter != null) {
      encounter.handleFrame(frame.buffer, frame.length);
    } else if (!initiator) {
      encounter = participant.acceptEncounter(properties, frame.buffer, frame.length);
    }
  }

  /** Adds the frames that arrive to {@link #outgoing}. */
  private void transmit() {
    outgoing.drained = true;
    Encounter open = encounter;
    if (open == null || isOver()) {
      return;
    }
    if (open.getDeadlineMillis() <= clock.getMonotonicMillis()) {
      open.handleTimeout();
    }
    long turnEndMicros = nowMicros + TURN_MICROS;
    int sentCount = 0;
    while (nowMicros < durationMicros
        && (sentCount < TURN_FRAME_COUNT || nowMicros < turnEndMicros)) {
      Turn.FrameSlot frame = outgoing.getFreeSlot(model.mtuBytes());
      frame.length = open.pollTransmit(frame.buffer);
      if (frame.length == 0 || !tryTransmit(frame)) {
        return;
      }
      sentCount++;
    }
    outgoing.drained = false;
  }

  private boolean tryTransmit(Turn.FrameSlot frame) {
    participant.handleFrame(true, frame.length);
    long packetMicros = model.computePacketMicros(frame.length);
    long deviceMicros = startMillis * 1000 + nowMicros;
    if (!budget.canSpend(packetMicros, deviceMicros)) {
      budgetExhausted = true;
      return false;
    }
    budget.spend(packetMicros, deviceMicros);
    outgoing.airtimeMicros += packetMicros;
    frameBytes += frame.length;
    frame.arrivalMicros = nowMicros + packetMicros;
    if (frame.arrivalMicros <= durationMicros && lossRandom.nextDouble() >= model.loss()) {
      outgoing.frameCount++;
    }
    advanceTo(frame.arrivalMicros);
    return true;
  }

  private Turn finishTurn(boolean last) {
    airtimeMicros += outgoing.airtimeMicros;
    outgoing.endMicros = nowMicros;
    outgoing.deadlineMicros = getDeadlineMicros();
    outgoing.idle = isIdle();
    outgoing.last = last;
    return outgoing;
  }

  private void advanceTo(long micros) {
    nowMicros = Math.min(durationMicros, Math.max(nowMicros, micros));
    clock.advanceTo(startMillis + nowMicros / 1000);
  }

  private boolean isOver() {
    return nowMicros >= durationMicros
        || budgetExhausted
        || (encounter != null && encounter.isClosed());
  }

  private boolean isIdle() {
    return encounter == null || encounter.isIdle();
  }

  private long getDeadlineMicros() {
    long deadlineMillis = encounter == null ? Long.MAX_VALUE : encounter.getDeadlineMillis();
    return deadlineMillis > startMillis + durationMicros / 1000
        ? Long.MAX_VALUE
        : (Math.max(deadlineMillis, startMillis) - startMillis) * 1000;
  }
}
