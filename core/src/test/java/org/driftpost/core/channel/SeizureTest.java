package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy of a whole node's store, used after further encounters of its owner and a contact. */
class SeizureTest {
  @ParameterizedTest
  @CsvSource({"1, true", "10, false", "90, false"})
  void copyWorksOnlyUntilTheKeysHaveHealed(int dayCount, boolean works) {
    TestNetwork network = new TestNetwork(TestNetwork.createBuilder(4).build(), 1);
    TestDevice owner = network.addPhone(0);
    TestDevice contact = network.addPhone(0);
    network.connect(owner, "owner", contact, "contact");
    TestDevice copy = new TestDevice(owner, 2);
    for (int day = 0; day < dayCount; day++) {
      network.clock.advanceSeconds(TestEndpoint.DAY_SECONDS);
      owner.send("contact", "day " + day);
      contact.send("owner", "day " + day);
      network.meet(owner, contact);
      assertThat(owner.receiveTexts()).containsExactly("day " + day);
      assertThat(contact.receiveTexts()).containsExactly("day " + day);
      copy.node.runDueTasks();
    }
    network.clock.advanceSeconds(TestEndpoint.DAY_SECONDS);
    copy.send("contact", "from the copy");
    contact.send("owner", "to the owner");
    network.meet(copy, contact);

    assertThat(copy.receiveTexts().contains("to the owner")).isEqualTo(works);
    assertThat(contact.receiveTexts().contains("from the copy")).isEqualTo(works);
  }
}
