package org.driftpost.core.testing;

import java.util.Arrays;
import java.util.function.Consumer;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.platform.RandomSource;

/** A half-duplex link between two nodes, in virtual time, that a test moves frame by frame. */
public final class TestLink {
  public static final LinkProperties WIFI = new LinkProperties(LinkKind.WIFI, 1200, 250_000);
  public static final LinkProperties RADIO = new LinkProperties(LinkKind.RADIO, 254, 2700);

  private static final int PACKET_OVERHEAD_BYTES = 16;
  private static final int TURN_FRAME_COUNT = 8;

  private final SettableClock clock;
  private final LinkProperties properties;
  private final Encounter[] sides;
  private final byte[] frame;
  private RandomSource random = new SeededRandom(0);
  private Consumer<byte[]> secondSideObserver;
  private long elapsedMicros;
  private double loss;
  private int sender;
  private int turnFrameCount;

  public TestLink(TestDevice first, TestDevice second, LinkProperties properties) {
    // Both sides start, as when each has heard the other's beacon.
    this(
        first.clock,
        properties,
        first.node.startEncounter(properties),
        second.node.startEncounter(properties));
  }

  public TestLink(
      SettableClock clock, LinkProperties properties, Encounter first, Encounter second) {
    this.clock = clock;
    this.properties = properties;
    sides = new Encounter[] {first, second};
    frame = new byte[properties.mtuBytes()];
  }

  public TestLink withLoss(double newLoss, RandomSource newRandom) {
    loss = newLoss;
    random = newRandom;
    return this;
  }

  /** Passes each frame that the second side sends to {@code observer}. */
  public TestLink observeSecondSide(Consumer<byte[]> observer) {
    secondSideObserver = observer;
    return this;
  }

  /** Moves one frame or fires one timeout; returns false once both sides are idle. */
  public boolean step() {
    if (transmitFrame()) {
      return true;
    }
    if (sides[0].isIdle() && sides[1].isIdle()) {
      return false;
    }
    fireTimeout(Long.MAX_VALUE);
    return true;
  }

  /** Runs at most {@code stepLimit} steps, closes both sides, and returns the steps taken. */
  public int runAndClose(int stepLimit) {
    int stepCount = 0;
    while (stepCount < stepLimit && step()) {
      stepCount++;
    }
    close();
    return stepCount;
  }

  /** Runs for {@code seconds}, timers included; or only until idle if {@code stopWhenIdle}. */
  public TestLink runFor(int seconds, boolean stopWhenIdle) {
    long endMillis = clock.getMonotonicMillis() + seconds * 1000L;
    while (clock.getMonotonicMillis() < endMillis) {
      if (!transmitFrame()) {
        if (stopWhenIdle && sides[0].isIdle() && sides[1].isIdle()) {
          break;
        }
        fireTimeout(endMillis);
      }
    }
    return this;
  }

  public void close() {
    sides[0].close();
    sides[1].close();
  }

  private boolean transmitFrame() {
    for (int attempt = 0; attempt < 3; attempt++) {
      int length = turnFrameCount < TURN_FRAME_COUNT ? sides[sender].pollTransmit(frame) : 0;
      if (length > 0) {
        turnFrameCount++;
        elapsedMicros +=
            (length + PACKET_OVERHEAD_BYTES) * 1_000_000L / properties.bytesPerSecond();
        clock.advanceMillis(elapsedMicros / 1000);
        elapsedMicros %= 1000;
        if (sender == 1 && secondSideObserver != null) {
          secondSideObserver.accept(Arrays.copyOf(frame, length));
        }
        if (random.nextDouble() >= loss) {
          sides[1 - sender].handleFrame(frame, length);
        }
        return true;
      }
      sender = 1 - sender;
      turnFrameCount = 0;
    }
    return false;
  }

  private void fireTimeout(long limitMillis) {
    long deadlineMillis =
        Math.min(limitMillis, Math.min(sides[0].getDeadlineMillis(), sides[1].getDeadlineMillis()));
    clock.advanceMillis(Math.max(1, deadlineMillis - clock.getMonotonicMillis()));
    handleTimeouts();
  }

  /** Fires both sides' due timers, without moving a frame. */
  public void handleTimeouts() {
    sides[0].handleTimeout();
    sides[1].handleTimeout();
  }
}
