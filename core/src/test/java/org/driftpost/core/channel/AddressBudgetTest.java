package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.network.Design;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;

class AddressBudgetTest {
  @Test
  void fourHundredChannelsStayWithinTheBudgetAndLoseUnderOnePoint() {
    LookupBenchmark.Result result =
        new LookupBenchmark(Design.ZONED, 400, LookupBenchmark.SPARSE, 1).run(4);
    assertThat(result.meanTestCount()).isLessThanOrEqualTo(2500);
    assertThat(result.deliveredPercent()).isGreaterThan(result.unboundedPercent() - 1);
    assertThat(result.unboundedPercent()).isGreaterThan(70);
  }

  @Test
  void baselineTestsSixtyFourAddressesPerChannel() {
    LookupBenchmark.Result result =
        new LookupBenchmark(Design.BASELINE, 40, LookupBenchmark.DENSE, 1).run(1);
    assertThat(result.meanTestCount() / 40).isBetween(64.0, 68.0);
  }

  @Test
  void connectingManyContactsDoesNotRankAllOfThemAfterEachHandshake() {
    SettableClock clock = new SettableClock();
    TestEndpoint hub = new TestEndpoint(clock, EndpointPairFixture.NETWORK, 1);
    List<byte[]> envelopes = new ArrayList<>();
    int contactCount = 400;
    for (int index = 0; index < contactCount; index++) {
      TestEndpoint worker = new TestEndpoint(clock, EndpointPairFixture.NETWORK, 2 + index);
      worker
          .getMessenger()
          .acceptInvitation("hub", hub.getMessenger().createInvitation("c" + index));
      worker.send("hub", "first");
      envelopes.addAll(worker.takeEnvelopes());
    }

    for (byte[] envelope : envelopes) {
      hub.runDueTasks();
      assertThat(hub.endpoint.acceptEnvelope(envelope, 0)).isTrue();
    }

    assertThat(hub.deliveredIds).hasSize(contactCount);
    assertThat(hub.getInternals().getRankingCount()).isLessThan(contactCount / 8);
  }
}
