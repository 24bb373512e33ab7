package org.driftpost.replay.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

  private static final long TURN_MICROS = 100_000;

  private final Participant participant;
  private final LinkSettings model;
  private final LinkProperties properties;
  private final VirtualClock clock;
  private final RandomSource lossRandom;
  private final boolean initiator;
  private final long startMillis;
  private final long durationMicros;
  private final byte[] frameBuffer;
  private @Nullable Encounter encounter;
  private boolean started;
  private long nowMicros;

  /** The encounter starts at the current time of {@code clock}. */
  LinkSide(
      Participant participant,
      boolean initiator,
      LinkSettings model,
      int airtimeMillis,
      VirtualClock clock,
      RandomSource lossRandom) {
    this.participant = participant;
    this.initiator = initiator;
    this.model = model;
    this.clock = clock;
    this.lossRandom = lossRandom;
    properties = new LinkProperties(model.mtuBytes(), model.bytesPerSecond());
    startMillis = clock.getMonotonicMillis();
    durationMicros = airtimeMillis * 1000L;
    frameBuffer = new byte[model.mtuBytes()];
  }

  /** Handles the peer's turn and returns this side's, or null if the peer's was the last. */
  @Nullable Turn takeTurn(Turn incoming) {
    if (initiator && !started) {
      started = true;
      encounter = participant.startEncounter(properties);
    }
    for (Turn.Frame frame : incoming.frames()) {
      receiveFrame(frame);
    }
    advanceTo(incoming.endMicros());
    if (incoming.last()) {
      return null;
    }
    List<Turn.Frame> frames = new ArrayList<>(TURN_FRAME_COUNT);
    boolean silent = !transmit(frames);
    // While both sides are silent, time jumps to the earlier timeout.
    while (silent && incoming.silent() && !isOver()) {
      if (isIdle() && incoming.idle()) {
        return createTurn(frames, true, true);
      }
      long dueMicros = Math.min(getDeadlineMicros(), incoming.deadlineMicros());
      advanceTo(Math.max(nowMicros + 1000, dueMicros));
      silent = !transmit(frames);
      if (incoming.deadlineMicros() <= nowMicros) {
        break;
      }
    }
    return createTurn(frames, silent, isOver());
  }

  void close() {
    if (encounter != null) {
      encounter.close();
    }
  }

  private void receiveFrame(Turn.Frame frame) {
    advanceTo(frame.arrivalMicros());
    byte[] bytes = frame.bytes();
    if (encounter != null) {
      encounter.handleFrame(bytes, bytes.length);
    } else if (!initiator) {
      encounter = participant.acceptEncounter(properties, bytes, bytes.length);
    }
  }

  /** Adds the frames that arrive to {@code frames}, and returns whether any was transmitted. */
  private boolean transmit(List<Turn.Frame> frames) {
    Encounter open = encounter;
    if (open == null || isOver()) {
      return false;
    }
    if (open.getDeadlineMillis() <= clock.getMonotonicMillis()) {
      open.handleTimeout();
    }
    long turnEndMicros = nowMicros + TURN_MICROS;
    int frameCount = 0;
    while (nowMicros < durationMicros
        && (frameCount < TURN_FRAME_COUNT || nowMicros < turnEndMicros)) {
      int length = open.pollTransmit(frameBuffer);
      if (length == 0) {
        break;
      }
      frameCount++;
      long packetBytes = (long) length + model.packetOverheadBytes();
      long arrivalMicros = nowMicros + 1 + packetBytes * 1_000_000 / model.bytesPerSecond();
      if (arrivalMicros <= durationMicros && lossRandom.nextDouble() >= model.loss()) {
        frames.add(new Turn.Frame(Arrays.copyOf(frameBuffer, length), arrivalMicros));
      }
      advanceTo(arrivalMicros);
    }
    return frameCount > 0;
  }

  private Turn createTurn(List<Turn.Frame> frames, boolean silent, boolean last) {
    return new Turn(frames, nowMicros, silent, isIdle(), getDeadlineMicros(), last);
  }

  private void advanceTo(long micros) {
    nowMicros = Math.min(durationMicros, Math.max(nowMicros, micros));
    clock.advanceTo(startMillis + nowMicros / 1000);
  }

  private boolean isOver() {
    return nowMicros >= durationMicros || (encounter != null && encounter.isClosed());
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
