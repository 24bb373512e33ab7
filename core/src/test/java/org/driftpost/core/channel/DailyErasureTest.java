package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.channel.TestEndpoint.DAY_SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The daily erasure of a node with a work limit, which has more to erase than one step does. */
class DailyErasureTest {
  private static final int CONTACT_COUNT = 3000;
  private static final int SAMPLE_PERIOD = 250;

  private final SettableClock clock = new SettableClock();
  private final TestEndpoint office =
      new TestEndpoint(clock, EndpointPairFixture.NETWORK, 1, 32_000_000);

  /** Some of the channels' records, with keys that are due to be erased. */
  private final List<byte[]> oldBodies = new ArrayList<>();

  @BeforeEach
  void startErasure() {
    office
        .getMessenger()
        .runBatch(() -> IntStream.range(0, CONTACT_COUNT).forEach(this::importContact));
    office.runDueTasks();
    List<byte[]> bodies = new ArrayList<>();
    office.store.forEach(
        RecordType.DEVICE,
        (id, buffer, offset, length) ->
            bodies.add(Arrays.copyOfRange(buffer, offset, offset + length)));
    for (int index = SAMPLE_PERIOD - 1; index < CONTACT_COUNT; index += SAMPLE_PERIOD) {
      oldBodies.add(bodies.get(index));
    }
    office.endpoint.enableWorkLimit();
    clock.advanceSeconds(6 * DAY_SECONDS);
    office.runDueTasks();
  }

  private void importContact(int index) {
    byte[] secret = Pack.longToBigEndian(new long[] {1, index});
    office.getMessenger().importChannel("contact" + index, secret, true, office.homeZone);
  }

  private void runStep() {
    office.endpoint.runBackgroundStep();
    office.runDueTasks();
  }

  private void finishRemainingWork() {
    while (office.endpoint.hasRemainingWork()) {
      runStep();
    }
  }

  @Test
  void oldKeysLeaveTheDiskInSeveralSteps() {
    assertThat(oldBodies).anyMatch(office.storage::containsBytes);

    finishRemainingWork();

    assertThat(oldBodies).noneMatch(office.storage::containsBytes);
  }

  @Test
  void crashBetweenTwoStepsRepeatsTheErasure() {
    office.restart();
    office.endpoint.enableWorkLimit();
    office.runDueTasks();

    finishRemainingWork();

    assertThat(oldBodies).noneMatch(office.storage::containsBytes);
  }

  @Test
  void contactThatIsRemovedBetweenTwoStepsIsNotStoredAgain() {
    office.getMessenger().removeContact("contact" + (CONTACT_COUNT - 1));
    int deviceCount = office.store.listIds(RecordType.DEVICE).length;

    finishRemainingWork();

    assertThat(office.store.listIds(RecordType.DEVICE)).hasSizeLessThanOrEqualTo(deviceCount);
    assertThat(oldBodies).noneMatch(office.storage::containsBytes);
  }
}
