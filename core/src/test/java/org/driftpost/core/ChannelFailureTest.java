package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.ChannelFailureException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** A bug in the work on one channel, injected through the listener, stops no other channel. */
class ChannelFailureTest implements NodeListener {
  private long failingMessageId;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final TestDevice alice = network.addDevice(Role.PHONE, 0, 1_000_000, this);
  private final TestDevice bob = network.addPhone(0);
  private final TestDevice carol = network.addPhone(0);

  ChannelFailureTest() {
    network.connect(alice, "alice", bob, "bob");
    carol
        .node
        .getMessenger()
        .acceptInvitation("alice", alice.node.getMessenger().createInvitation("carol"));
    network.meet(alice, carol);
  }

  @Override
  public void onEnvelopeCreated(long messageId, long address, int destinationZone) {
    onMessageDelivered(messageId);
  }

  @Override
  public void onMessageDelivered(long messageId) {
    if (messageId == failingMessageId) {
      throw new IllegalStateException("injected for messageId " + messageId);
    }
  }

  @Test
  void failingGroupIsSuspendedReportedAndRetried() {
    alice.node.getMessenger().createGroup("team", List.of("carol"), false);
    network.meet(alice, carol);
    // After a restore, the message is sealed by the scan that follows the catch-up.
    alice.node.handleRestore();
    failingMessageId = alice.send("team", "to the team");
    network.clock.advanceSeconds(3600);
    assertThatThrownBy(
            () -> {
              for (int round = 0; round < 3; round++) {
                network.meet(alice, carol);
                alice.node.runDueTasks();
              }
            })
        .isInstanceOf(ChannelFailureException.class);

    assertThat(alice.node.getStatus().suspendedNames()).containsExactly("team");
    assertThatThrownBy(() -> alice.send("team", "more")).isInstanceOf(RefusedException.class);
    assertBobIsReached();
    network.clock.advanceSeconds(3600);
    assertThatThrownBy(alice.node::runDueTasks).isInstanceOf(ChannelFailureException.class);
    assertBobIsReached();

    failingMessageId = 0;
    network.clock.advanceSeconds(3600);
    alice.node.runDueTasks();
    network.meet(alice, carol);
    assertThat(alice.node.getStatus().suspendedNames()).isEmpty();
    assertThat(carol.receiveTexts()).containsExactly("to the team");
  }

  @Test
  void failingDeliverySuspendsOnlyItsSenderAndIsNotCommitted() {
    failingMessageId = carol.send("alice", "from carol");
    assertThatThrownBy(() -> network.meet(alice, carol))
        .isInstanceOf(ChannelFailureException.class);
    carol.restart();
    network.meet(alice, carol);

    assertThat(alice.node.getStatus().suspendedNames()).containsExactly("carol");
    assertThat(alice.receiveTexts()).isEmpty();
    assertBobIsReached();
    failingMessageId = 0;
    alice.restart();
    network.meet(alice, carol);
    assertThat(alice.receiveTexts()).containsExactly("from carol");
  }

  @Test
  void batchThatABugInterruptsIsNotCommitted() {
    Messenger messenger = alice.node.getMessenger();
    Runnable batch =
        () -> {
          messenger.createInvitation("dawa");
          throw new IllegalStateException("injected");
        };

    assertThatThrownBy(() -> messenger.runBatch(batch)).isInstanceOf(IllegalStateException.class);
    assertThat(alice.node.getMessenger().findContact("dawa")).isNull();
  }

  private void assertBobIsReached() {
    alice.send("bob", "private");
    network.meet(alice, bob);
    assertThat(bob.receiveTexts()).containsExactly("private");
  }
}
