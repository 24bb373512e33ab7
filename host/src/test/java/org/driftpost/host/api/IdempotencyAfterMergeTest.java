package org.driftpost.host.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class IdempotencyAfterMergeTest {
  @Test
  void repeatedKeyFindsTheMessageToAMergedContact() {
    TestNetwork network = new TestNetwork(TestNetwork.createBuilder(1).build(), 1);
    TestDevice alice = network.addPhone(0);
    TestDevice bob = network.addPhone(0);
    Messenger messenger = alice.node.getMessenger();
    bob.node.getMessenger().acceptInvitation("alice", messenger.createInvitation("bob"));
    network.meet(alice, bob);
    String invitation = messenger.createInvitation("Bob Rai");
    JsonNode first = sendKeyedMessage(messenger);
    bob.node.getMessenger().acceptInvitation("alice", invitation);
    network.meet(alice, bob);
    assertThat(messenger.listContacts()).hasSize(1);

    JsonNode repeat = sendKeyedMessage(messenger);

    assertThat(repeat.get("id")).isEqualTo(first.get("id"));
  }

  private static JsonNode sendKeyedMessage(Messenger messenger) {
    ObjectNode values =
        Json.createObject()
            .put("to", "Bob Rai")
            .put("text", "20 doses")
            .put("idempotency_key", "order-17");
    return new MessageHandlers(messenger, new Parameters(Route.SEND_MESSAGE, values)).sendMessage();
  }
}
