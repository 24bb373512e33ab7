package org.driftpost.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.replay.scenario.LinkSettings;
import org.junit.jupiter.api.Test;

/** A frame of 90 bytes takes 0.1 s. */
class LinkSideTest {
  @Test
  void bothDirectionsShareTheRate() {
    FakeEncounter first = new FakeEncounter(Integer.MAX_VALUE, 0);
    FakeEncounter second = new FakeEncounter(Integer.MAX_VALUE, 0);
    runLink(first, second, 0, 32_050);
    assertThat(first.receivedCount).isEqualTo(160);
    assertThat(second.receivedCount).isEqualTo(160);
  }

  @Test
  void framesAreLostAtTheLossRate() {
    FakeEncounter receiver = new FakeEncounter(0, 0);
    runLink(new FakeEncounter(4_000, 0), receiver, 0.25, 1_000_000);
    assertThat(receiver.receivedCount).isBetween(2_900, 3_100);
  }

  @Test
  void timeJumpsToATimeoutAndStopsWhenBothAreIdle() {
    FakeEncounter first = new FakeEncounter(1, 0);
    FakeEncounter second = new FakeEncounter(1, 5_000);
    runLink(first, second, 0, 60_000);
    assertThat(first.receivedCount).isEqualTo(1);
    assertThat(first.clock.getMonotonicMillis()).isEqualTo(5_100);
  }

  @Test
  void dutyCycleLimitsAnEncounterToAnHoursAirtimeLessTheBeacons() {
    FakeEncounter receiver = new FakeEncounter(0, 0);
    // Beacons take half of the 7.2 s an hour, and 3.6 s of transmission refill 3.6 ms.
    runLink(
        new FakeEncounter(1_000, 0),
        receiver,
        new LinkSettings(LinkKind.RADIO, 1_000, 90, 10, 0, 0, 0, 1, 0.002, 100, 90),
        60_000);
    assertThat(receiver.receivedCount).isEqualTo(36);
  }

  @Test
  void airtimeOfBothSidesIncludesLostFrames() {
    LinkSide[] sides = runLink(new FakeEncounter(30, 0), new FakeEncounter(20, 0), 0.25, 60_000);
    assertThat(sides).allSatisfy(side -> assertThat(side.airtimeMicros / 1000).isEqualTo(5_000));
  }

  private static LinkSide[] runLink(
      FakeEncounter first, FakeEncounter second, double loss, int millis) {
    return runLink(
        first,
        second,
        new LinkSettings(LinkKind.RADIO, 1_000, 90, 10, loss, 0, 0, 1, 1, 0, 0),
        millis);
  }

  private static LinkSide[] runLink(
      FakeEncounter first, FakeEncounter second, LinkSettings link, int millis) {
    LinkSide[] sides = new LinkSide[2];
    for (int index = 0; index < sides.length; index++) {
      FakeEncounter side = index == 0 ? first : second;
      sides[index] =
          new LinkSide(
              side,
              index == 0,
              link,
              millis,
              side.clock,
              new TransmitBudget(link),
              RandomStream.LOSS.create(1, 0, index));
    }
    Turn turn = new Turn();
    for (int index = 0; turn != null; index++) {
      turn = sides[index % 2].takeTurn(turn);
    }
    return sides;
  }

  /** Sends a number of full frames, from a given time on. */
  private static final class FakeEncounter implements Encounter, Participant {
    final VirtualClock clock = new VirtualClock(0);
    int receivedCount;
    private int remainingCount;
    private long deadlineMillis;

    FakeEncounter(int frameCount, long startMillis) {
      remainingCount = frameCount;
      deadlineMillis = startMillis;
    }

    @Override
    public Encounter startEncounter(LinkProperties properties) {
      return this;
    }

    @Override
    public Encounter acceptEncounter(LinkProperties properties, byte[] frame, int length) {
      handleFrame(frame, length);
      return this;
    }

    @Override
    public void handleFrame(byte[] frame, int length) {
      receivedCount++;
    }

    @Override
    public int pollTransmit(byte[] frame) {
      if (deadlineMillis != Long.MAX_VALUE || remainingCount == 0) {
        return 0;
      }
      remainingCount--;
      return frame.length;
    }

    @Override
    public long getDeadlineMillis() {
      return deadlineMillis;
    }

    @Override
    public void handleTimeout() {
      deadlineMillis = Long.MAX_VALUE;
    }

    @Override
    public boolean isIdle() {
      return remainingCount == 0;
    }

    @Override
    public boolean isClosed() {
      return false;
    }

    @Override
    public void close() {}
  }
}
