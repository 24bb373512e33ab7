package org.driftpost.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressMeterTest {
  @Test
  void progressIsTheTimeThatTheFinishedTaskCountCovers() {
    AtomicLong finishedCount = new AtomicLong();
    ProgressMeter meter = new ProgressMeter(finishedCount::get);
    meter.setSeconds(1000);
    meter.recordSubmitted(2000, 10);
    meter.recordSubmitted(3000, 50);
    meter.recordSubmitted(9000, 51);
    assertThat(meter.getSeconds()).isEqualTo(1000);

    finishedCount.set(49);
    assertThat(meter.getSeconds()).isEqualTo(2000);

    finishedCount.set(51);
    assertThat(meter.getSeconds()).isEqualTo(9000);
  }
}
