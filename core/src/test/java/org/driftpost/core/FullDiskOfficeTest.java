package org.driftpost.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tasks that change every contact, on a disk that has no space for all of those changes. */
class FullDiskOfficeTest {
  private static final int CONTACT_COUNT = 1500;
  private static final int SAMPLE_COUNT = 5;
  private static final int MAX_STEP_COUNT = 200;
  private static final int ALARM_RESERVE_BYTES = 100_000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final TestDevice worker = network.addPhone(0);
  private final TestDevice office = network.addPhone(0);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void alarmArrivesAfterMidnightAndErasureResumesWithFreeSpace(
      boolean hasWorkLimit, boolean hasReserveFile) throws IOException {
    network.connect(worker, "worker", office, "office");
    importContacts(CONTACT_COUNT);
    List<byte[]> oldBodies = sampleDeviceBodies();
    if (!hasReserveFile) {
      office.storage.delete(RecordStore.RESERVE_FILE_NAME);
      office.restart();
    }
    if (hasWorkLimit) {
      office.node.enableWorkLimit();
    }
    office.storage.setLimitBytes(office.storage.getTotalBytes());
    office.storage.setAlarmReserveBytes(ALARM_RESERVE_BYTES);
    advanceDays(6);

    runAllTasks();
    assertAlarmArrives();
    if (!hasReserveFile) {
      // With that file's space, a compaction can free enough for the erasure.
      assertThat(oldBodies).anyMatch(office.storage::containsBytes);
    }

    office.storage.setLimitBytes(Long.MAX_VALUE / 2);
    runAllTasks();

    assertThat(oldBodies).noneMatch(office.storage::containsBytes);
  }

  @Test
  void nodeWithFewContactsErasesItsKeysOnAFullDisk() {
    importContacts(SAMPLE_COUNT);
    List<byte[]> oldBodies = sampleDeviceBodies();
    // The failed commit of this send deletes the reserve file.
    office.storage.setLimitBytes(office.storage.getTotalBytes());
    office.send("contact0", "report");
    advanceDays(6);

    runAllTasks();

    assertThat(oldBodies).noneMatch(office.storage::containsBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70_000, 300_000, 100_000_000})
  void alarmArrivesWhileEveryChannelHasAnEnvelopeDue(int freeBytes) {
    network.connect(worker, "worker", office, "office");
    importContacts(CONTACT_COUNT);
    office.storage.setLimitBytes(office.storage.getTotalBytes() + freeBytes);
    office.storage.setAlarmReserveBytes(ALARM_RESERVE_BYTES);

    // Each contact must learn the new zone.
    office.moveTo(1);
    worker.moveTo(1);
    runAllTasks();
    network.clock.advanceSeconds(3600);
    runAllTasks();

    assertAlarmArrives();
  }

  private void assertAlarmArrives() {
    long alarmId =
        worker
            .node
            .getMessenger()
            .sendAlarm("office", "help".getBytes(UTF_8), 36_000, null, Alarm.WITHOUT_POSITION);
    network.meet(worker, office);

    assertThat(office.node.getMessenger().listInbox(null, 9))
        .extracting(ReceivedMessage::id)
        .containsExactly(alarmId);
  }

  private void importContacts(int contactCount) {
    office.storage.setLimitBytes(Long.MAX_VALUE / 2);
    Messenger messenger = office.node.getMessenger();
    messenger.runBatch(
        () ->
            IntStream.range(0, contactCount)
                .forEach(
                    index ->
                        messenger.importChannel(
                            "contact" + index,
                            Pack.longToBigEndian(new long[] {1, index}),
                            true,
                            0)));
    runAllTasks();
  }

  private List<byte[]> sampleDeviceBodies() {
    List<byte[]> bodies = new ArrayList<>();
    RecordStore.open(office.storage.copy(), NodeListener.NONE)
        .forEach(
            RecordType.DEVICE,
            (id, buffer, offset, length) ->
                bodies.add(Arrays.copyOfRange(buffer, offset, offset + length)));
    return IntStream.rangeClosed(1, SAMPLE_COUNT)
        .mapToObj(index -> bodies.get(index * bodies.size() / SAMPLE_COUNT - 1))
        .toList();
  }

  private void advanceDays(int dayCount) {
    network.clock.advanceSeconds(dayCount * 86_400L);
  }

  private void runAllTasks() {
    office.node.runDueTasks();
    for (int step = 0; step < MAX_STEP_COUNT && office.node.hasRemainingWork(); step++) {
      office.node.runDueTasks();
    }
    assertThat(office.node.hasRemainingWork()).isFalse();
  }
}
