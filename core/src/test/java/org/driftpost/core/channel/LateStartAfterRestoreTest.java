package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored node first runs after the timeout for its members' answers. */
class LateStartAfterRestoreTest extends GroupFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void creatorLearnsOfALeaveThatItsBackupLacks(boolean announceOnly) {
    TestEndpoint carol = addContact("carol");
    createGroup(announceOnly, "carol");
    MemoryStorage backup = alice.storage.copy();
    carol.getMessenger().leaveGroup(carol.getContact("group").id());
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(listMemberNames(alice)).isEmpty();

    alice.restore(backup);
    clock.advanceSeconds(4L * DAY_SECONDS);
    exchangeAll(2 * MAX_ROUND_TRIPS);

    assertThat(listMemberNames(alice)).isEmpty();
  }
}
