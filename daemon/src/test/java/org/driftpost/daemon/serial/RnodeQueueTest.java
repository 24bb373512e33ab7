package org.driftpost.daemon.serial;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The host's count against a firmware queue that is modelled byte by byte, in steps of 100 ms. */
class RnodeQueueTest {
  private static final int STEP_MILLIS = 100;

  private final RnodeQueue queue = new RnodeQueue();
  private long nowMillis;
  private int firmwareBytes;
  private int airtime;
  private int transmittedBytes;

  @Test
  void suspendedQueueNeverOverflowsAndResumesAtFullRate() {
    queue.handleAirtimeReport(0);
    runSteps(36_000, false, true);
    assertThat(firmwareBytes).isGreaterThan(RnodeQueue.CAPACITY_BYTES / 2);

    runSteps(10, true, true);
    transmittedBytes = 0;
    runSteps(1000, true, true);
    assertThat(transmittedBytes).isEqualTo(1000 * RadioSettings.MTU_BYTES);
  }

  @Test
  void reportsThatShowNoRiseOnlySlowTheSender() {
    queue.handleAirtimeReport(0);
    runSteps(150, true, false);
    runSteps(600, true, true);
    transmittedBytes = 0;
    runSteps(100, true, true);
    assertThat(transmittedBytes).isEqualTo(100 * RadioSettings.MTU_BYTES);
  }

  @Test
  void firmwareWithoutReportsIsNotThrottled() {
    for (int i = 0; i < 100; i++) {
      queue.addFrame(RadioSettings.MTU_BYTES, i);
    }
    assertThat(queue.getReadyMillis()).isNotPositive();
  }

  private void runSteps(int stepCount, boolean transmitting, boolean airtimeRises) {
    for (int step = 0; step < stepCount; step++, nowMillis += STEP_MILLIS) {
      if (queue.getReadyMillis() <= nowMillis) {
        queue.addFrame(RadioSettings.MTU_BYTES, nowMillis);
        firmwareBytes += RadioSettings.MTU_BYTES;
        assertThat(firmwareBytes).isLessThan(RnodeQueue.CAPACITY_BYTES);
      }
      if (transmitting && firmwareBytes > 0) {
        transmittedBytes += firmwareBytes;
        firmwareBytes = 0;
        airtime += airtimeRises ? 1 : 0;
      }
      queue.handleAirtimeReport(airtime);
    }
  }
}
