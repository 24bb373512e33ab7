package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** How much of a real node's store its searches take. */
class SearchShareTest {
  private static final int STORAGE_BYTES = 1_000_000;

  @Test
  void searchesForManyContactsLeaveSpaceForMessages() {
    TestNetwork network = new TestNetwork(TestNetwork.createBuilder(60).build(), 1);
    TestDevice dispatcher = network.addDevice(Role.PHONE, 0, STORAGE_BYTES, new RecordLog());
    List<String> invitations =
        IntStream.range(0, 200)
            .mapToObj(index -> network.addPhone(1).node.getMessenger().createInvitation("office"))
            .toList();
    network.clock.advanceSeconds(3 * Durations.DAY_SECONDS);
    dispatcher.setFix(0);
    for (int index = 0; index < invitations.size(); index++) {
      dispatcher.node.getMessenger().acceptInvitation("worker" + index, invitations.get(index));
    }

    for (int hour = 0; hour < 96; hour++) {
      for (int step = 0; step < 6; step++) {
        network.clock.advanceSeconds(600);
        dispatcher.node.runDueTasks();
      }
      dispatcher.send("worker0", "hour " + hour);
    }

    assertThat(dispatcher.node.getMessenger().listOutbox("worker0", 100)).hasSize(96);
  }
}
