package org.driftpost.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ResidenceTest {
  private static final int HOME = 0;
  private static final int AWAY = 1;

  private final Residence residence = new Residence();

  @Test
  void ownerEnrollsOnceAfterTheSecondNightAway() {
    residence.startAt(HOME);
    assertThat(
            List.of(visit(AWAY, 0, 18), visit(AWAY, 1, 7), visit(HOME, 1, 12), visit(AWAY, 1, 20)))
        .containsOnly(false);
    assertThat(List.of(visit(AWAY, 2, 7), visit(AWAY, 2, 8), visit(AWAY, 3, 7)))
        .containsExactly(true, false, false);
  }

  @Test
  void nightAtHomeRestartsTheCount() {
    residence.startAt(HOME);
    assertThat(
            List.of(
                visit(AWAY, 0, 18),
                visit(AWAY, 1, 7),
                visit(HOME, 1, 18),
                visit(HOME, 2, 7),
                visit(AWAY, 2, 18),
                visit(AWAY, 3, 7)))
        .containsOnly(false);
  }

  @Test
  void ownerWithoutAStartNeverEnrolls() {
    assertThat(List.of(visit(AWAY, 0, 18), visit(AWAY, 5, 7))).containsOnly(false);
  }

  private boolean visit(int zone, int day, int hour) {
    return residence.handleVisit(zone, (24 * day + hour) * 3_600);
  }
}
