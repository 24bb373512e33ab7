package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Storage faults that users of other mesh messengers reported, on whole nodes. */
class StorageFaultTest {
  private static final int CAPACITY_BYTES = 64_000;

  private final TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
  private final TestDevice alice =
      network.addDevice(Role.PHONE, 0, CAPACITY_BYTES, NodeListener.NONE);
  private final TestDevice bob = network.addPhone(0);

  @Test
  void acknowledgedMessagesSurviveATornWriteAtEveryByte() {
    network.connect(alice, "alice", bob, "bob");
    long firstId = alice.send("bob", "first");
    long startBytes = alice.storage.getTotalBytes();
    MemoryStorage before = alice.storage.copy();
    alice.send("bob", "second");
    for (long sizeBytes = startBytes; sizeBytes <= alice.storage.getTotalBytes(); sizeBytes++) {
      MemoryStorage storage = before.copy();
      storage.tearAppendAt(sizeBytes);
      List<Long> acknowledgedIds = new ArrayList<>(List.of(firstId));
      sendUntilFailure(open(storage), 1, acknowledgedIds);
      assertThat(listOutboxIds(open(storage.copy()))).containsAll(acknowledgedIds);
    }
  }

  @Test
  void acknowledgedMessagesSurvivePowerLossAtEveryWriteAndSync() {
    network.connect(alice, "alice", bob, "bob");
    List<Long> acknowledgedIds = new ArrayList<>();
    for (int operationCount = 0; acknowledgedIds.size() < 30; operationCount++) {
      MemoryStorage storage = alice.storage.copy();
      Node node = open(storage);
      storage.failAfter(operationCount);
      acknowledgedIds.clear();
      sendUntilFailure(node, 30, acknowledgedIds);
      storage.losePower();
      assertThat(listOutboxIds(open(storage))).containsAll(acknowledgedIds);
    }
  }

  @Test
  void segmentRewriteDuringRecoveryReclaimsCacheSpace() throws IOException {
    network.connect(alice, "alice", bob, "bob");
    long id = alice.send("bob", "kept");
    MemoryStorage storage = alice.storage.copy();
    int freeBytes = (int) (CAPACITY_BYTES - storage.getTotalBytes());
    storage.append(SharedStorage.CACHE_PREFIX + "padding", new byte[freeBytes], 0, freeBytes);
    // A failed sync during recovery makes the next recovery copy the head segment.
    storage.failNextSync();
    assertThatThrownBy(() -> open(storage)).isInstanceOf(StorageException.class);

    assertThat(listOutboxIds(open(storage))).contains(id);
    assertThat(storage.getPeakBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
  }

  @Test
  void repeatedCrashesDuringRecoveryChangeNothing() throws IOException {
    alice
        .node
        .getMessenger()
        .acceptInvitation("bob", bob.node.getMessenger().createInvitation("alice"));
    long id = alice.send("bob", "kept");
    List<Contact> contacts = alice.node.getMessenger().listContacts();
    List<String> names = alice.storage.listFiles();
    alice.storage.append(names.get(names.size() - 1), network.random.nextBytes(100), 0, 100);
    alice.storage.sync(names.get(names.size() - 1));
    for (int attempt = 0; attempt < 12; attempt++) {
      alice.storage.failAfter(attempt / 6);
      assertThatThrownBy(() -> open(alice.storage)).isInstanceOf(StorageException.class);
      alice.storage.losePower();
    }
    Node node = open(alice.storage);
    assertThat(node.getMessenger().listContacts()).isEqualTo(contacts);
    assertThat(listOutboxIds(node)).containsExactly(id);
    assertThat(node.getStatus().damagedRegionCount()).isZero();
  }

  @Test
  @Timeout(120)
  void nodeStartsWithAnyRegionDamagedAndReportsTheLoss() throws IOException {
    network.connect(alice, "alice", bob, "bob");
    List<Long> ids = new ArrayList<>();
    sendUntilFailure(alice.node, 20, ids);
    alice.storage.deleteParity();
    for (String name : alice.storage.listFiles()) {
      for (int start = 0; start + 64 < alice.storage.getSize(name); start += 32) {
        MemoryStorage storage = alice.storage.copy();
        for (int position = start; position < start + 32; position++) {
          storage.corruptByte(name, position);
        }
        Node node = open(storage);
        assertThat(node.getStatus().damagedRegionCount()).isPositive();
        assertThat(listOutboxIds(node)).isSubsetOf(ids).hasSizeGreaterThanOrEqualTo(19);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contactKeepsItsNameAndKeysAfterTheLossOfAnySector(boolean isCompacted) throws IOException {
    byte[] secret = network.random.nextBytes(32);
    alice.node.getMessenger().importChannel("bob", secret, true, 0);
    alice.node.getMessenger().createInvitation("carol");
    long id = alice.send("bob", "deleted");
    if (isCompacted) {
      alice.node.getMessenger().deleteMessage(id);
    }
    List<Contact> contacts = alice.node.getMessenger().listContacts();
    for (String name : alice.storage.listFiles()) {
      for (int start = 0; start < alice.storage.getSize(name); start += 512) {
        MemoryStorage storage = alice.storage.copy();
        for (int offset = start; offset < Math.min(start + 512, storage.getSize(name)); offset++) {
          storage.corruptByte(name, offset);
        }
        Messenger messenger = open(storage).getMessenger();
        assertThat(messenger.listContacts())
            .extracting(Contact::name, Contact::safetyNumber)
            .isEqualTo(
                contacts.stream().map(each -> tuple(each.name(), each.safetyNumber())).toList());
        assertThat(messenger.send("bob", new byte[1], 3600, null)).isNotZero();
      }
    }
  }

  @Test
  void ownerAddsContactsAndSendsBeforeTheHandshakeInAStoreFullOfStrangersEnvelopes() {
    fillWithStrangersEnvelopes(alice);
    for (int i = 0; i < 20; i++) {
      alice.node.getMessenger().createInvitation("contact" + i);
    }
    alice
        .node
        .getMessenger()
        .acceptInvitation("bob", bob.node.getMessenger().createInvitation("alice"));
    alice.send("bob", "early");
    new TestLink(alice, bob, TestLink.WIFI).runFor(30, false).close();
    assertThat(bob.receiveTexts()).containsExactly("early");
    assertThat(alice.storage.getPeakBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
  }

  @Test
  void dailyRewriteOfEveryChannelAndARestoreFitInAFullStore() {
    for (int i = 0; i < 70; i++) {
      alice.node.getMessenger().importChannel("contact" + i, network.random.nextBytes(32), true, 0);
    }
    network.connect(alice, "alice", bob, "bob");
    fillWithStrangersEnvelopes(alice);
    network.clock.advanceSeconds(24 * 3600);
    network.meet(alice, bob);
    alice.node.handleRestore();
    alice.restartAfterPowerLoss();
    assertThat(alice.node.getMessenger().listContacts()).hasSize(71);
  }

  @Test
  void usedBytesEqualARecountAfterRandomOperationsAndCrashes() {
    network.connect(alice, "alice", bob, "bob");
    for (int round = 0; round < 60; round++) {
      bob.send("alice", "message " + round);
      alice.storage.failAfter(network.random.nextInt(30));
      try {
        alice.send("bob", "reply " + round);
        network.meet(alice, bob);
        alice.receiveTexts();
      } catch (StorageException e) {
        bob.node.close();
        alice.restartAfterPowerLoss();
      }
      alice.storage.failAfter(Long.MAX_VALUE);
      network.clock.advanceSeconds(network.random.nextInt(8 * 3600));
      alice.node.close();
      long usedBytes = alice.node.getStatus().usedBytes();
      assertThat(usedBytes).isEqualTo(new TestDevice(alice, round).node.getStatus().usedBytes());
      alice.restartAfterPowerLoss();
    }
  }

  @Test
  void ownEnvelopesThatOthersHaveTakenDoNotBlockTheInbox() {
    network.connect(alice, "alice", bob, "bob");
    for (int i = 0; i < 200; i++) {
      alice.send("bob", IncompressibleText.createString(230));
      network.meet(alice, bob);
    }
    bob.send("alice", IncompressibleText.createString(230));
    network.meet(alice, bob);
    assertThat(alice.receiveTexts()).hasSize(1);
    assertThat(bob.receiveTexts()).hasSize(200);
  }

  @Test
  @ExpectedToFail(value = "a new stay needs a commit", withExceptions = StorageException.class)
  void fixInAnotherZoneSucceedsOnAFullDisk() {
    TestDevice phone = new TestNetwork(TestNetwork.createBuilder(2).build(), 1).addPhone(0);
    phone.node.setStationary(false);
    phone.storage.setLimitBytes(phone.storage.getTotalBytes());
    phone.setFix(1);
    assertThat(phone.node.getStatus().currentZone()).isEqualTo(1);
  }

  @Test
  void nodeStartsOnAFullDiskAfterTwoZoneChangesInOneSecond() throws IOException {
    TestDevice phone = new TestNetwork(TestNetwork.createBuilder(3).build(), 1).addPhone(0);
    phone.clock.advanceSeconds(60);
    phone.setFix(1);
    phone.restart();
    MemoryStorage previous = phone.storage.copy();
    phone.setFix(2);
    // The second stay is committed, and the cache's state is that of the first.
    for (String name : phone.storage.listFiles()) {
      if (name.startsWith(SharedStorage.CACHE_PREFIX)) {
        phone.storage.delete(name);
      }
    }
    for (String name : previous.listFiles()) {
      if (name.startsWith(SharedStorage.CACHE_PREFIX)) {
        byte[] bytes = new byte[(int) previous.getSize(name)];
        previous.read(name, 0, bytes, 0, bytes.length);
        phone.storage.append(name, bytes, 0, bytes.length);
      }
    }
    phone.storage.setLimitBytes(phone.storage.getTotalBytes());

    phone.restartAfterProcessKill();

    assertThat(phone.node.getStatus().currentZone()).isEqualTo(2);
  }

  @Test
  void relayStartsAfterDamageToBothCopiesOfItsNetworkFile() throws IOException {
    TestDevice relay = network.addDevice(Role.RELAY, 0, CAPACITY_BYTES, NodeListener.NONE);
    byte[] file = relay.node.getNetwork().encode();
    relay.node.close();
    int damagedCount = 0;
    for (String name : relay.storage.listFiles()) {
      byte[] bytes = new byte[name.endsWith(".log") ? (int) relay.storage.getSize(name) : 0];
      relay.storage.read(name, 0, bytes, 0, bytes.length);
      for (int start = 0; start + file.length <= bytes.length; start++) {
        if (Arrays.equals(bytes, start, start + file.length, file, 0, file.length)) {
          for (int offset = 0; offset < 16; offset++) {
            relay.storage.corruptByte(name, start + offset);
          }
          damagedCount++;
        }
      }
    }
    assertThat(damagedCount).isEqualTo(2);

    relay.restartAfterProcessKill();

    assertThat(relay.node.getNetwork().encode()).isEqualTo(file);
  }

  @Test
  void emptyStorageIsAnErrorAndGetsNoIdentity() {
    MemoryStorage storage = new MemoryStorage();
    assertThatThrownBy(() -> open(storage)).isInstanceOf(StorageException.class);
    assertThat(storage.listFiles()).isEmpty();
  }

  private void fillWithStrangersEnvelopes(TestDevice device) {
    for (int visit = 0; visit < 12; visit++) {
      new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
          .offer(network.createEnvelopes(24, 14, 0), 1)
          .visit(device);
    }
    assertThat(device.node.getCounters().get(Counter.ENVELOPES_DECLINED)).isPositive();
  }

  private Node open(MemoryStorage storage) {
    return Node.open(new Platform(storage, network.clock, network.random, NodeListener.NONE));
  }

  private static void sendUntilFailure(Node node, int maxCount, List<Long> acknowledgedIds) {
    try {
      for (int i = 0; i < maxCount; i++) {
        acknowledgedIds.add(node.getMessenger().send("bob", new byte[100], 3600, null));
      }
    } catch (StorageException e) {
      assertThat(e).hasMessageContaining("Injected");
    }
  }

  private static List<Long> listOutboxIds(Node node) {
    return node.getMessenger().listOutbox(null, 1000).stream().map(SentMessage::id).toList();
  }
}
