package org.driftpost.replay.fault;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.envelope.Envelope;
import org.junit.jupiter.api.Test;

class DeviceTest {
  /** The seeds vary the damaged region, which is a message's record in only some of them. */
  @Test
  void runningNodeRecoversFromDamageThatACheckReadsFirst() {
    int reloadCount = 0;
    for (long seed = 1; seed <= 40; seed++) {
      Population population = new Population(new SimulationContext(seed, null));
      Device sender = population.phones.get(0);
      for (int i = 0; i < 20; i++) {
        population.sendMessage(sender, population.phones.get(1), Envelope.MAX_TTL_SECONDS);
      }
      sender.damaged = sender.storage.damageRegion();
      sender.reportDataLoss(Device.DataLoss.DAMAGE);
      int generation = sender.generation;

      sender.recover();

      boolean foundDamage = sender.getNode().getStatus().damagedRegionCount() > 0;
      reloadCount += foundDamage && sender.generation == generation ? 1 : 0;
    }
    assertThat(reloadCount).isPositive();
  }
}
