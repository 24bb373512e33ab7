package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeated cancellation notices take a bounded share of the outbox, and each is still sent. */
class CancellationQuotaTest {
  private final TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
  private final TestDevice alice = network.addDevice(Role.PHONE, 0, 400_000, NodeListener.NONE);
  private final TestDevice bob = network.addPhone(0);
  private final TestDevice carol = network.addPhone(0);

  CancellationQuotaTest() {
    network.connect(alice, "alice", bob, "bob");
    network.connect(alice, "alice", carol, "carol");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob", "list"})
  void outboxIsFreeAfterTheExpiryOfDeletedMessages(String name) {
    alice.node.getMessenger().createGroup("list", List.of("bob"), true);
    deleteQueuedMessages(name, 0.9);

    for (int round = 0; round < 3; round++) {
      advanceHours(80);
      assertThat(alice.node.getMessenger().getOutboxUsedShare()).isLessThan(0.25);
    }
  }

  @Test
  void everyLostCancellationIsRepeatedAndNoContactDelaysAnother() {
    deleteQueuedMessages("bob", 0.4);
    advanceHours(10);
    alice.node.getMessenger().deleteMessage(alice.send("carol", "deleted"));
    advanceHours(80);

    alice.send("carol", "next");
    network.meet(alice, carol);
    assertThat(listItems(carol)).hasSize(1);

    alice.send("bob", "next");
    for (int hour = 0; hour < 24; hour++) {
      network.meet(alice, bob);
      advanceHours(1);
      bob.node.runDueTasks();
    }
    assertThat(listItems(bob)).hasSize(1);
    assertThat(bob.receiveTexts()).containsExactly("next");
  }

  @Test
  void absentListMemberDoesNotKeepTheOthersCancellationsWaiting() {
    alice.node.getMessenger().createGroup("list", List.of("bob", "carol"), true);
    network.meet(alice, bob);
    network.meet(alice, carol);
    deleteQueuedMessages("list", 0.3);
    advanceHours(80);
    alice.send("list", "next");

    for (int day = 0; day < 24; day++) {
      network.meet(alice, carol);
      advanceHours(24);
      carol.node.runDueTasks();
    }

    long listId = getContactId(carol, "list");
    assertThat(carol.node.getMessenger().listConversation(listId, null, false, 10).items())
        .hasSize(1);
  }

  private void deleteQueuedMessages(String name, double outboxShare) {
    while (alice.node.getMessenger().getOutboxUsedShare() < outboxShare) {
      alice.send(name, "Gate");
    }
    alice.node.getMessenger().deleteConversation(getContactId(alice, name));
  }

  private void advanceHours(int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      network.clock.advanceSeconds(Durations.HOUR_SECONDS);
      alice.node.runDueTasks();
    }
  }

  private static List<Conversation.Item> listItems(TestDevice device) {
    return device
        .node
        .getMessenger()
        .listConversation(getContactId(device, "alice"), null, false, 10)
        .items();
  }

  private static long getContactId(TestDevice device, String name) {
    return Objects.requireNonNull(device.node.getMessenger().findContact(name)).id();
  }
}
