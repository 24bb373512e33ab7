package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.model.ChannelFailureException;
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
  private static final List<RecordType> REQUIRED_TYPES =
      List.of(RecordType.NODE, RecordType.NETWORK, RecordType.DEVICE_IDENTITY);
  private static final List<RecordType> OPTIONAL_TYPES =
      List.of(
          RecordType.PREFERENCES,
          RecordType.ENVELOPE,
          RecordType.MOVEMENT,
          RecordType.PEER_HISTORY,
          RecordType.DEVICE,
          RecordType.INVITATION,
          RecordType.TRANSMISSION,
          RecordType.CONTACT,
          RecordType.GROUP_STATE,
          RecordType.FACT,
          RecordType.RECEIVED_MESSAGE,
          RecordType.SENT_MESSAGE);

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final TestDevice alice = network.addPhone(0);
  private final TestDevice bob = network.addPhone(0);
  private final TestDevice carol = network.addPhone(0);

  @Test
  void undecodableRecordIsQuarantinedUnlessTheNodeNeedsItOrALaterReleaseWroteIt() {
    createRecords();
    List<UnaryOperator<byte[]>> truncations =
        List.of(
            body -> new byte[0],
            body -> Arrays.copyOf(body, body.length / 2),
            body -> Arrays.copyOf(body, body.length - 1));

    for (RecordType type : REQUIRED_TYPES) {
      truncations.forEach(truncation -> checkRejection(type, truncation));
      checkRejection(type, StoredRecordTest::setLaterVersion);
    }
    for (RecordType type : OPTIONAL_TYPES) {
      truncations.forEach(truncation -> checkQuarantine(type, truncation));
      if (type == RecordType.ENVELOPE) {
        // Its header has no version.
        checkQuarantine(type, StoredRecordTest::setLaterVersion);
      } else {
        checkRejection(type, StoredRecordTest::setLaterVersion);
      }
    }
  }

  @Test
  void noChangedByteOfARecordStopsAnotherContact() {
    createRecords();
    for (RecordType type :
        OPTIONAL_TYPES.subList(OPTIONAL_TYPES.indexOf(RecordType.DEVICE), OPTIONAL_TYPES.size())) {
      int length =
          RecordStore.open(alice.storage.copy(), NodeListener.NONE)
              .readAll(type, body -> body.length)
              .get(0);
      // A higher version in byte 0 is a later release's.
      for (int index = 1; index < length; index++) {
        int offset = index;
        MemoryStorage storage =
            changeFirstRecord(
                type,
                body -> {
                  body[offset] ^= (byte) 0xa5;
                  return body;
                });
        assertCarolCanBeWrittenTo(storage.copy(), false);
        assertCarolCanBeWrittenTo(storage, true);
      }
    }
  }

  private void assertCarolCanBeWrittenTo(MemoryStorage storage, boolean isRestore) {
    try (Node node = openNode(storage)) {
      if (isRestore) {
        node.handleRestore();
      }
      try {
        node.runDueTasks();
      } catch (ChannelFailureException e) {
        assertThat(node.getStatus().suspendedNames()).isNotEmpty().doesNotContain("carol");
      }
      int envelopeCount = node.getStatus().envelopeCount();
      node.getMessenger().send("carol", new byte[] {1}, 3600, null);
      node.runDueTasks();
      assertThat(node.getStatus().envelopeCount()).isGreaterThan(envelopeCount);
      assertThat(node.getMessenger().listConversations(0).conversations()).isNotEmpty();
    }
  }

  @Test
  void acceptedInvitationGoesOnAfterTheLossOfItsDeviceRecord() {
    alice
        .node
        .getMessenger()
        .acceptInvitation("bob", bob.node.getMessenger().createInvitation("alice"));
    alice.node.close();

    try (Node node = openNode(changeFirstRecord(RecordType.DEVICE, body -> new byte[0]))) {
      node.runDueTasks();

      assertThat(node.getMessenger().findContact("bob").state())
          .isEqualTo(Contact.State.CONNECTING);
      assertThat(node.getStatus().envelopeCount()).isPositive();
    }
  }

  @Test
  void networkUpdateAfterDamageDoesNotRepeatTheRestore() throws IOException {
    network.connect(alice, "alice", bob, "bob");
    String segment =
        alice.storage.listFiles().stream()
            .filter(name -> name.startsWith("v1-"))
            .findFirst()
            .orElseThrow();
    long channelRecordPosition = alice.storage.getSize(segment) + 80;
    alice.node.getMessenger().createInvitation("damaged");
    alice.node.getMessenger().createInvitation("intact");
    alice.storage.deleteParity();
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

  @Test
  void firstCommitRaisesTheNodeVersionOfRelease050() {
    createRecords();
    MemoryStorage storage = changeFirstRecord(RecordType.NODE, body -> new byte[] {2, body[1]});

    Node node = openNode(storage);
    assertThat(node.getMessenger().listInbox(null, 9)).hasSize(1);
    assertThat(readNodeVersion(storage)).isEqualTo(2);

    node.getMessenger().send("bob", new byte[] {1}, 3600, null);
    assertThat(readNodeVersion(storage)).isEqualTo(3);
    assertThat(readNodeVersion(alice.storage)).isEqualTo(3);
  }

  private static int readNodeVersion(MemoryStorage storage) {
    return RecordStore.open(storage.copy(), NodeListener.NONE)
        .readSingle(RecordType.NODE, body -> body[0])
        .orElseThrow();
  }

  @Test
  void nodeWithLostRecordsIsReadableOnAFullDiskAndRespondsOnceItHasSpace() throws IOException {
    network.connect(alice, "alice", bob, "bob");
    bob.send("alice", "received");
    network.meet(alice, bob);
    String segment =
        alice.storage.listFiles().stream()
            .filter(name -> name.startsWith("v1-"))
            .reduce((first, last) -> last)
            .orElseThrow();
    long recordPosition = alice.storage.getSize(segment) + 80;
    alice.node.getMessenger().createInvitation("damaged");
    alice.node.getMessenger().createInvitation("intact");
    MemoryStorage storage = alice.storage.copy();
    storage.deleteParity();
    storage.corruptByte(segment, (int) recordPosition);
    storage.setLimitBytes(0);

    Node node = openNode(storage);
    assertThat(node.getMessenger().listInbox(null, 9)).hasSize(1);
    storage.setLimitBytes(Long.MAX_VALUE);
    assertThatThrownBy(() -> node.getMessenger().createInvitation("early"))
        .isInstanceOf(StorageException.class);

    assertThat(node.getMessenger().getRestoreSeconds()).isPositive();
    node.getMessenger().createInvitation("early");
  }

  private void createRecords() {
    bob.node
        .getMessenger()
        .acceptInvitation("alice", alice.node.getMessenger().createInvitation("bob"));
    network.meet(alice, bob);
    network.connect(alice, "alice", carol, "carol");
    alice.node.getMessenger().createGroup("team", List.of("bob"), false);
    alice.send("team", "to the team");
    alice.send("bob", "sent");
    bob.send("alice", "received");
    network.meet(alice, bob);
    alice.send("team", "pending");
    alice.send("bob", "pending");
    alice.node.getMessenger().createInvitation("dawa");
    network.meet(alice, network.addRelay(0));
    alice.node.close();
  }

  private static byte[] setLaterVersion(byte[] body) {
    body[0] = (byte) 0x70;
    return body;
  }

  private void checkRejection(RecordType type, UnaryOperator<byte[]> change) {
    MemoryStorage storage = changeFirstRecord(type, change);
    assertThatThrownBy(() -> openNode(storage))
        .as("%s", type)
        .isInstanceOf(StorageException.class)
        .hasMessageContaining(type + " record");
  }

  private void checkQuarantine(RecordType type, UnaryOperator<byte[]> change) {
    MemoryStorage storage = changeFirstRecord(type, change);
    try (Node node = openNode(storage)) {
      node.runDueTasks();
      assertThat(node.getMessenger().getRestoreSeconds() > 0)
          .as("%s counts as a rollback", type)
          .isEqualTo(type != RecordType.ENVELOPE);
    }
    try (Node node = openNode(storage)) {
      assertThat(node.getStatus().undecodableRecordCount()).as("%s", type).isEqualTo(1);
      assertThat(node.getMessenger().listConversations(0).conversations()).isNotEmpty();
    }
  }

  private Node openNode(MemoryStorage storage) {
    return Node.open(new Platform(storage, network.clock, network.random, NodeListener.NONE));
  }

  private MemoryStorage changeFirstRecord(RecordType type, UnaryOperator<byte[]> change) {
    MemoryStorage storage = alice.storage.copy();
    RecordStore store = RecordStore.open(storage, NodeListener.NONE);
    store.putSingle(type, change.apply(store.readAll(type, body -> body).get(0)));
    store.commit();
    return storage;
  }
}
