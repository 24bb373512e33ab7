package org.driftpost.daemon.serial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An idle phone at SF7 and 1% has a permanent neighbor, and a contact visits it repeatedly. It
 * starts no link above 4/5 of its airtime limit.
 */
class RadioRelayAirtimeTest {
  private static final int AIRTIME_LIMIT_MILLIS = 36_000;
  private static final int VISIT_COUNT = 4;
  private static final int SEED_COUNT = 200;
  private static final int PHONE_INDEX = 0;
  private static final int VISITOR_INDEX = 2;

  private TestNetwork network = createNetwork();
  private SimulatedChannel channel = new SimulatedChannel(1);

  /** One visit fails in 6% of the seeds. The limit is the binomial 99% quantile at 31%. */
  @Test
  void everyVisitUsuallyDeliversBesideAnIdlePhone() throws IOException {
    int[] counts = new int[SEED_COUNT];
    for (int i = 0; i < SEED_COUNT; i++) {
      network = createNetwork();
      channel = new SimulatedChannel(i + 1);
      counts[i] = countDeliveringVisits(network.addPhone(0));
    }

    assertThat(Arrays.stream(counts)).allMatch(count -> count >= VISIT_COUNT - 1);
    assertThat(Arrays.stream(counts).filter(count -> count < VISIT_COUNT).count())
        .as("seeds with a lost visit")
        .isLessThanOrEqualTo(77);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void everyVisitDeliversBesideARelay() throws IOException {
    TestDevice relay = network.addDevice(Role.RELAY, 0, 8_000_000, new RecordLog());

    assertThat(countDeliveringVisits(relay)).isEqualTo(VISIT_COUNT);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void idleVisitOfOneMinuteLeavesARelayHalfOfItsAirtime() throws IOException {
    TestDevice relay = network.addRelay(0);
    new TestLink(network.addPhone(0), relay, TestLink.WIFI).runAndClose(Integer.MAX_VALUE);
    channel.nowMillis = network.clock.getMonotonicMillis();
    channel.addStation(EncounterSource.of(network.addPhone(0).node), AIRTIME_LIMIT_MILLIS);
    channel.addStation(EncounterSource.of(relay.node), AIRTIME_LIMIT_MILLIS);
    for (int second = 0; second < 300 && relay.node.getStatus().encounterCount() == 0; second++) {
      runChannel(1, false);
    }

    runChannel(60, false);

    assertThat(channel.getPeakHourMillis()).isLessThan(AIRTIME_LIMIT_MILLIS / 2);
  }

  private static TestNetwork createNetwork() {
    return new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  }

  /** After an idle hour, a visit starts every 15 minutes, and ends on delivery or after 5. */
  private int countDeliveringVisits(TestDevice neighbor) throws IOException {
    TestDevice phone = network.addPhone(0);
    TestDevice visitor = network.addPhone(0);
    network.connect(phone, "phone", visitor, "visitor");
    channel.nowMillis = network.clock.getMonotonicMillis();
    for (TestDevice device : new TestDevice[] {phone, neighbor, visitor}) {
      channel.addStation(EncounterSource.of(device.node), AIRTIME_LIMIT_MILLIS);
    }
    runChannel(3600, false);
    int deliveringCount = 0;
    for (int visit = 0; visit < VISIT_COUNT; visit++) {
      String text = "visit " + visit;
      visitor.send("phone", text);
      boolean delivered = false;
      for (int second = 0; second < 900; second++) {
        runChannel(1, !delivered && second < 300);
        delivered |= phone.receiveTexts().contains(text);
      }
      deliveringCount += delivered ? 1 : 0;
    }
    return deliveringCount;
  }

  private void runChannel(int seconds, boolean visitorInRange) throws IOException {
    channel.inRange =
        (first, second) ->
            Math.min(first, second) == PHONE_INDEX
                && (visitorInRange || Math.max(first, second) != VISITOR_INDEX);
    for (long endMillis = channel.nowMillis + seconds * 1000L; channel.nowMillis < endMillis; ) {
      channel.runFor(1);
      network.clock.advanceMillis(channel.nowMillis - network.clock.getMonotonicMillis());
    }
  }
}
