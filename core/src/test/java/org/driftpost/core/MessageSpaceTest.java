package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Contacts take more of the store than the quotas of the inbox and the outbox leave them. */
class MessageSpaceTest {
  private static final int CAPACITY_BYTES = 1_000_000;
  private static final int BURST_COUNT = 50;
  private static final String TEXT = IncompressibleText.createString(230);

  private final TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
  private final TestDevice office =
      network.addDevice(Role.PHONE, 0, CAPACITY_BYTES, NodeListener.NONE);
  private final TestDevice worker = network.addPhone(0);

  MessageSpaceTest() {
    network.connect(office, "office", worker, "worker");
  }

  @Test
  void officeWithAReaderKeepsSendingAndReceiving() {
    addContacts(0.55);

    for (int round = 0; round < 20; round++) {
      for (int i = 0; i < BURST_COUNT; i++) {
        worker.send("office", TEXT);
        office.send("worker", TEXT);
      }
      network.meet(office, worker);

      assertThat(office.receiveTexts()).hasSize(BURST_COUNT);
      assertThat(worker.receiveTexts()).hasSize(BURST_COUNT);
    }
  }

  @Test
  void unreadMessagesStayAndTheStatusShowsTheFullStore() {
    addContacts(0.7);
    for (int i = 0; i < 1000; i++) {
      worker.send("office", TEXT);
    }
    network.meet(office, worker);
    Messenger messenger = office.node.getMessenger();
    int listedCount = messenger.listInbox(null, 1000).size();

    assertThat(listedCount).isBetween(300, 999);
    assertThat(messenger.getInboxStatus().usedShare()).isGreaterThan(0.95);
    assertThat(messenger.getOutboxUsedShare()).isGreaterThan(0.9);
    assertThat(office.receiveTexts()).hasSize(listedCount);
  }

  @Test
  void contactsLeaveSpaceForMessages() {
    assertThatThrownBy(() -> addContacts(1)).hasMessageContaining("--storage-bytes");
    for (int i = 0; i < 4 * BURST_COUNT; i++) {
      worker.send("office", TEXT);
    }
    network.meet(office, worker);

    assertThat(office.receiveTexts()).hasSize(4 * BURST_COUNT);
  }

  @Test
  void smallestStoreErasesReadMessagesForNewOnes() {
    TestDevice phone = createSmallestPhone();

    for (int round = 0; round < 15; round++) {
      worker.send("phone", TEXT);
      network.meet(phone, worker);
      assertThat(phone.receiveTexts()).as("round %s", round).hasSize(1);
    }
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/AL2.md", withExceptions = RefusedException.class)
  void smallestStoreErasesReadMessagesForASend() {
    TestDevice phone = createSmallestPhone();
    for (int round = 0; round < 15; round++) {
      worker.send("phone", TEXT);
      network.meet(phone, worker);
      phone.receiveTexts();
    }

    phone.send("worker", "reply");
  }

  @Test
  void smallestStoreWithUnreadMessagesShowsThatItIsFull() {
    TestDevice phone = createSmallestPhone();
    for (int i = 0; i < 15; i++) {
      worker.send("phone", TEXT);
    }
    network.meet(phone, worker);

    assertThat(phone.node.getMessenger().getInboxStatus().usedShare()).isGreaterThan(0.9);
    int firstCount = phone.receiveTexts().size();
    assertThat(firstCount).isBetween(1, 14);

    network.clock.advanceSeconds(3600);
    network.meet(phone, worker);

    assertThat(phone.receiveTexts()).hasSize(15 - firstCount);
  }

  @Test
  void staffBeyondTheStoreIsRefusedAsAWhole() {
    List<StaffEntry> rows =
        IntStream.range(0, 2000)
            .mapToObj(
                index -> new StaffEntry("id" + index, "c" + index, "Ridge", "", "", List.of()))
            .toList();

    assertThatThrownBy(() -> office.node.getMessenger().getOffice().putStaff(rows))
        .hasMessageContaining("--storage-bytes");

    office.restart();
    assertThat(office.node.getMessenger().listContacts()).hasSize(1);
  }

  private TestDevice createSmallestPhone() {
    TestDevice phone = network.addDevice(Role.PHONE, 0, 32_000, NodeListener.NONE);
    network.connect(phone, "phone", worker, "worker");
    for (int i = 0; i < 4; i++) {
      phone.node.getMessenger().createInvitation("contact " + i);
    }
    return phone;
  }

  private void addContacts(double storeShare) {
    for (int i = 0; office.node.getStatus().usedBytes() < storeShare * CAPACITY_BYTES; i++) {
      office.node.getMessenger().createInvitation("contact " + i);
    }
  }
}
