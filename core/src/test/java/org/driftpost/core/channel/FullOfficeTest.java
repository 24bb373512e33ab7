package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.model.RefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An office whose store has no space for the facts that its rows require. */
class FullOfficeTest extends OfficeFixture {
  private static final int WORKER_COUNT = 12;

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void regroupingAndRemovalReturnOnAFullStore() {
    TestEndpoint office = new TestEndpoint(clock, NETWORK, 1000, 256 * 1024);
    endpoints.add(office);
    publishOffice("West", office, false);
    for (StaffEntry row : createRows(0)) {
      putRows(office, row);
      TestEndpoint.exchangeDirectly(office, scanCard(createPhone(), office, row.id()));
    }

    int round = 1;
    while (office.store.getLiveBytes() < 0.9 * office.store.getLiveLimitBytes()
        && tryRegroup(office, round)) {
      assertThat(++round).isLessThan(1000);
    }
    for (int extra = 1; extra <= 30; extra++) {
      tryRegroup(office, round + extra);
    }
    office.getMessenger().getOffice().removeStaff(List.of("w0", "w1", "w2"));

    assertThat(office.getMessenger().getOffice().listStaff()).hasSize(WORKER_COUNT - 3);
  }

  private static boolean tryRegroup(TestEndpoint office, int round) {
    try {
      putRows(office, createRows(round));
      return true;
    } catch (RefusedException refusal) {
      assertThat(refusal.getCode()).isEqualTo("store_full");
      return false;
    }
  }

  private static StaffEntry[] createRows(int round) {
    return IntStream.range(0, WORKER_COUNT)
        .mapToObj(
            index -> createRow("W" + index, "Team " + (index + round * (index % 2)) / 2 % 2, ""))
        .toArray(StaffEntry[]::new);
  }
}
