package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** How a node opens records that are damaged, or intact but undecodable. */
class StoredRecordTest {
  private static final RecordType[] PHONE_TYPES = {
    RecordType.NODE,
    RecordType.NETWORK,
    RecordType.ENVELOPE,
    RecordType.MOVEMENT,
    RecordType.PEER_HISTORY,
    RecordType.IDENTITY,
    RecordType.CHANNEL,
    RecordType.INBOX,
    RecordType.OUTBOX
  };

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final TestDevice alice = network.addPhone(0);
  private final TestDevice bob = network.addPhone(0);

  @Test
  void truncatedOrNewerRecordIsAStorageExceptionThatNamesItsType() {
    network.connect(alice, "alice", bob, "bob");
    alice.send("bob", "sent");
    bob.send("alice", "received");
    network.meet(alice, bob);
    network.meet(alice, network.addRelay(0));
    alice.node.close();

    for (RecordType type : PHONE_TYPES) {
      checkRejection(type, body -> new byte[0]);
      checkRejection(type, body -> Arrays.copyOf(body, body.length / 2));
      checkRejection(type, body -> Arrays.copyOf(body, body.length - 1));
      checkRejection(
          type,
          body -> {
            body[0] = (byte) 0xf0;
            return body;
          });
    }
  }

  @Test
  void networkUpdateAfterDamageDoesNotRepeatTheRestore() throws IOException {
    network.connect(alice, "alice", bob, "bob");
    String segment =
        alice.storage.listFiles().stream()
            .filter(name -> !name.startsWith(SharedStorage.CACHE_PREFIX))
            .findFirst()
            .orElseThrow();
    long channelRecordPosition = alice.storage.getSize(segment) + 80;
    alice.node.getMessenger().createInvitation("damaged");
    alice.node.getMessenger().createInvitation("intact");
    alice.storage.corruptByte(segment, (int) channelRecordPosition);
    assertThat(RecordStore.open(alice.storage.copy(), NodeListener.NONE).isRollbackPossible())
        .isTrue();
    alice.restartAfterPowerLoss();
    network.clock.advanceSeconds(60);
    bob.send("alice", "after the damage");
    network.meet(alice, bob);
    assertThat(alice.node.getMessenger().listInbox(null, 9)).hasSize(1);

    NetworkBuilder update =
        NetworkBuilder.startUpdate(new SeededRandom(1).nextBytes(32), network.file);
    for (int site = 0; site < 2; site++) {
      update.addRelay(new RelaySite("site" + site, TestNetwork.getPosition(site), 200), site);
    }
    alice.node.updateNetwork(update.build());

    assertThat(alice.receiveTexts()).containsExactly("after the damage");
  }

  private void checkRejection(RecordType type, UnaryOperator<byte[]> change) {
    MemoryStorage storage = alice.storage.copy();
    RecordStore store = RecordStore.open(storage, NodeListener.NONE);
    store.forEach(
        type,
        (id, buffer, offset, length) ->
            store.replace(id, change.apply(Arrays.copyOfRange(buffer, offset, offset + length))));
    store.commit();

    assertThatThrownBy(
            () ->
                Node.open(new Platform(storage, network.clock, network.random, NodeListener.NONE)))
        .as("%s", type)
        .isInstanceOf(StorageException.class)
        .hasMessageContaining(type + " record");
  }
}
