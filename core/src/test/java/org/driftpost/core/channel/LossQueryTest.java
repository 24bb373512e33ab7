package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

/** What an author learns when its recipient restores a backup that lacks many messages. */
class LossQueryTest extends GroupFixture {
  @Test
  void lossOfMoreMessagesThanOnePageIsReportedInFull() {
    TestEndpoint ben = addContact("ben");
    long keptId = alice.send("ben", "kept");
    meetAll();
    MemoryStorage backup = ben.storage.copy();
    long firstLostId = alice.send("ben", "lost");
    for (int count = 0; count < 1100; count++) {
      alice.send("ben", "lost");
    }
    meetAll();
    assertThat(ben.receiveTexts()).hasSize(1102);
    alice.takeEnvelopes();

    restore(ben, backup);
    exchangeAll(4 * RECEIPT_HOURS);

    assertThat(alice.getMessenger().findSentMessage(firstLostId).refusedCount()).isOne();
    assertThat(alice.getMessenger().findSentMessage(keptId).refusedCount()).isZero();
  }
}
