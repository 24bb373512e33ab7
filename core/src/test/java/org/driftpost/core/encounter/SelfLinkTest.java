package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class SelfLinkTest {
  @Test
  void linkToItselfHasTheRecordsOfALinkToAPeerThatProvedNothing() {
    TestNetwork network = new TestNetwork(TestNetwork.createBuilder(3).build(), 1);
    RecordLog log = new RecordLog();
    TestDevice phone = network.addDevice(Role.PHONE, 0, 8_000_000, log);
    network.connect(phone, "sender", network.addPhone(2), "recipient");
    phone.send("recipient", "private");

    // The log has the received records, which on these links equal the sent ones in kind.
    network.meet(phone, phone);
    List<Byte> selfKinds = log.listKinds();
    log.clear();
    network.meet(phone, network.addPhone(2));
    List<Byte> unprovedKinds = log.listKinds();
    log.clear();
    network.meet(phone, network.addPhone(0));

    assertThat(selfKinds).hasSameElementsAs(Set.copyOf(unprovedKinds));
    assertThat(selfKinds).hasSize(2 * unprovedKinds.size()).doesNotContain(RecordKind.CLAIM);
    assertThat(log.listKinds()).contains(RecordKind.CLAIM);
  }
}
