package org.driftpost.core.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** Damage can revive the earlier version of an envelope that a message has joined (ST73). */
class ReplacedEnvelopeDamageTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(1).build(), 1);
  private final TestDevice alice = network.addPhone(0);
  private final TestDevice bob = network.addPhone(0);
  private final TestDevice carrier = network.addPhone(0);

  @Test
  void messageThatARevivedEnvelopeLacksIsDelivered() throws IOException {
    network.connect(alice, "alice", bob, "bob");
    alice.send("bob", "first");
    alice.send("bob", "second");
    assertThat(alice.getCounts()).hasSize(1);
    corruptLatestEnvelope(alice.storage);
    alice.restartAfterProcessKill();
    RecordStore image = RecordStore.open(alice.storage.copy(), NodeListener.NONE);
    assertThat(image.isRollbackPossible()).isFalse();

    // A direct delivery would not use the envelope.
    for (int hour = 0; hour < 24; hour++) {
      network.meet(alice, carrier);
      network.meet(carrier, bob);
      network.clock.advanceSeconds(3600);
    }

    assertThat(alice.node.getMessenger().listOutbox(null, 10))
        .extracting(SentMessage::state)
        .containsExactly(SentMessage.State.DELIVERED, SentMessage.State.DELIVERED);
    assertThat(bob.receiveTexts()).containsExactly("first", "second");
  }

  /** Corrupts the log entry of the only live envelope, and no other entry. */
  private static void corruptLatestEnvelope(MemoryStorage storage) throws IOException {
    storage.deleteParity();
    List<byte[]> envelopes =
        RecordStore.open(storage.copy(), NodeListener.NONE)
            .readAll(RecordType.ENVELOPE, body -> body);
    assertThat(envelopes).hasSize(1);
    for (String name : storage.listFiles()) {
      byte[] content = new byte[(int) storage.getSize(name)];
      storage.read(name, 0, content, 0, content.length);
      int position =
          new String(content, ISO_8859_1).indexOf(new String(envelopes.get(0), ISO_8859_1));
      if (position >= 0) {
        storage.corruptByte(name, position);
      }
    }
  }
}
