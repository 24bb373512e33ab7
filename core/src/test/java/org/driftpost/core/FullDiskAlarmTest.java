package org.driftpost.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both ends have a disk without a free byte, and less reserve than the log needs for a message. */
class FullDiskAlarmTest {
  private static final int RESERVE_BYTES = 100_000;

  private final TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
  private final TestDevice nurse = network.addPhone(0);
  private final TestDevice clinic = network.addPhone(0);
  private final TestDevice carrier = network.addPhone(0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alarmAndItsAcknowledgmentArrive(boolean usesCarrier) throws IOException {
    network.connect(nurse, "nurse", clinic, "clinic");
    fillDisk(nurse);
    fillDisk(clinic);
    assertThatThrownBy(() -> nurse.send("clinic", "ordinary")).hasMessageContaining("disk is full");

    long id =
        nurse
            .node
            .getMessenger()
            .sendAlarm("clinic", "help".getBytes(UTF_8), 36_000, null, Alarm.WITHOUT_POSITION);
    passEnvelopes(nurse, clinic, usesCarrier);
    clinic.restartAfterPowerLoss();

    List<ReceivedMessage> inbox = clinic.node.getMessenger().listInbox(null, 9);
    assertThat(inbox).extracting(ReceivedMessage::id).containsExactly(id);

    clinic.node.getMessenger().acknowledgeAlarm(id);
    passEnvelopes(clinic, nurse, usesCarrier);

    assertThat(nurse.node.getMessenger().findSentMessage(id).acknowledgedCount()).isOne();
    assertThat(nurse.storage.getWidestAlarmAccess()).isEqualTo(Access.ALL);
    assertThat(clinic.storage.getWidestAlarmAccess()).isEqualTo(Access.INCOMING);
  }

  @Test
  void erasureWaitsForDiskSpaceAndLeavesTheAlarmSpace() throws IOException {
    network.connect(nurse, "nurse", clinic, "clinic");
    nurse.send("clinic", "to be erased");
    network.meet(nurse, clinic);
    long id = clinic.node.getMessenger().listInbox(null, 9).get(0).id();
    fillDisk(clinic);
    // The mock counts its blocks as free, so they must be too few for the erasure's copy.
    clinic.storage.setAlarmReserveBytes(2000);

    assertThatThrownBy(() -> clinic.node.getMessenger().deleteMessage(id))
        .isInstanceOf(StorageException.class)
        .hasMessageContaining("too full to erase");
    assertThat(clinic.storage.getAlarmSpace().getPreallocatedBytes("")).isGreaterThan(1000);

    clinic.storage.setLimitBytes(Long.MAX_VALUE / 2);
    clinic.node.runDueTasks();
    assertThat(clinic.storage.containsBytes("to be erased".getBytes(UTF_8))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void positionInAnotherZoneIsStored(boolean isStationary) throws IOException {
    TestDevice phone = new TestNetwork(TestNetwork.createBuilder(2).build(), 1).addPhone(0);
    fillDisk(phone);

    phone.node.setPosition(TestNetwork.getPosition(1));
    phone.node.setStationary(isStationary);
    phone.restartAfterPowerLoss();

    assertThat(phone.node.getStatus().currentZone()).isOne();
    assertThat(phone.storage.getWidestAlarmAccess()).isEqualTo(Access.INCOMING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAPendingAlarmLetsAPositionUseTheOutgoingReserve(boolean isAlarmFirst)
      throws IOException {
    TestNetwork zones = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
    TestDevice author = zones.addPhone(0);
    TestDevice recipient = zones.addPhone(0);
    zones.connect(author, "author", recipient, "recipient");
    author.node.setStationary(true);
    recipient.node.setPosition(TestNetwork.getPosition(1));
    if (isAlarmFirst) {
      sendAlarm(author, "recipient");
    }
    fillDisk(author);
    author.storage.setAlarmReserveBytes(RESERVE_BYTES, Access.ALL);

    if (isAlarmFirst) {
      author.node.setStationaryPosition(TestNetwork.getPosition(1));
    } else {
      assertThatThrownBy(() -> author.node.setStationaryPosition(TestNetwork.getPosition(1)))
          .hasMessageContaining("no free space");
      author.node.runDueTasks();
      assertThat(author.storage.getAlarmSpace().isAvailable(Access.ALL)).isTrue();
      sendAlarm(author, "recipient");
      assertThat(author.node.hasRemainingWork()).isTrue();
    }
    zones.meet(author, recipient);
    author.restartAfterPowerLoss();

    assertThat(recipient.node.getMessenger().getInboxStatus().openAlarmCount()).isOne();
    assertThat(author.node.getStatus().currentZone()).isOne();
    assertThat(author.node.getStatus().stationary()).isTrue();
  }

  @Test
  void alarmThatHasLeftLetsNoPositionUseTheOutgoingReserve() throws IOException {
    TestNetwork zones = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
    TestDevice author = zones.addPhone(0);
    zones.connect(author, "author", zones.addPhone(0), "recipient");
    sendAlarm(author, "recipient");
    zones.meet(author, zones.addPhone(0));
    fillDisk(author);
    author.storage.setAlarmReserveBytes(RESERVE_BYTES, Access.ALL);

    assertThatThrownBy(() -> author.node.setStationaryPosition(TestNetwork.getPosition(1)))
        .hasMessageContaining("no free space");

    assertThat(author.storage.getAlarmSpace().isAvailable(Access.ALL)).isTrue();
  }

  private static void sendAlarm(TestDevice author, String name) {
    author
        .node
        .getMessenger()
        .sendAlarm(name, "help".getBytes(UTF_8), 36_000, null, Alarm.WITHOUT_POSITION);
  }

  private void passEnvelopes(TestDevice sender, TestDevice recipient, boolean usesCarrier) {
    if (usesCarrier) {
      network.meet(sender, carrier);
    }
    network.meet(usesCarrier ? carrier : sender, recipient);
  }

  private static void fillDisk(TestDevice device) throws IOException {
    if (device.storage.listFiles().contains(RecordStore.RESERVE_FILE_NAME)) {
      device.storage.delete(RecordStore.RESERVE_FILE_NAME);
    }
    device.restart();
    device.storage.setLimitBytes(device.storage.getTotalBytes());
    device.storage.setAlarmReserveBytes(RESERVE_BYTES);
  }
}
