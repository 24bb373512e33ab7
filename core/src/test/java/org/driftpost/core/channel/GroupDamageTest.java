package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage can leave a group's log older than its messages. */
class GroupDamageTest extends GroupFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageToALostMemberStopsNothingAndReachesNoLaterMember(boolean announceOnly) {
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    TestEndpoint dawa = addContact("dawa");
    createGroup(announceOnly, "ben");
    List<Integer> oldIds = Arrays.stream(alice.store.listIds(RecordType.FACT)).boxed().toList();
    setMembers("ben", "cai");
    alice.send("group", "before the damage");
    alice.meetCarrier();
    Arrays.stream(alice.store.listIds(RecordType.FACT))
        .filter(id -> !oldIds.contains(id))
        .forEach(alice.store::remove);
    alice.store.commit();
    restore(alice, alice.storage.copy());

    setMembers("ben", "dawa");
    alice.send("ben", "private");
    exchangeAll(2, cai);
    acceptGroup(dawa);
    exchangeAll(2 * RECEIPT_HOURS, cai);

    assertThat(ben.receiveTexts()).containsExactlyInAnyOrder("before the damage", "private");
    assertThat(dawa.receiveTexts()).isEmpty();
  }
}
