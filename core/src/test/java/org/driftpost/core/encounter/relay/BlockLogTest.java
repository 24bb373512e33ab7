package org.driftpost.core.encounter.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.keys.TestEnrollment.SIGNING_KEY;

import java.io.IOException;
import java.util.List;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A relay's log under floods, disk faults and age. */
class BlockLogTest {
  private static final LinkProperties BLE = new LinkProperties(LinkKind.BLE, 490, 22_000);
  private static final int CAPACITY_BYTES = 2_000_000;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createUnbundledBuilder(2).build(), 1);
  private final TestDevice phone = network.addPhone(0);
  private final TestDevice relay =
      network.addDevice(Role.RELAY, 0, CAPACITY_BYTES, NodeListener.NONE);

  @Test
  void floodOfAnHourNeitherDropsEarlierBlocksNorKeepsThemFromAShortVisit() {
    uploadMessages();
    network.clock.advanceSeconds(3600);

    for (int minute = 0; minute < 60; minute++) {
      uploadOthers(1000);
      network.clock.advanceSeconds(55);
    }
    new TestLink(phone, relay, BLE).runFor(30, false);

    assertThat(relay.node.getCounters().get(Counter.ENVELOPES_EVICTED)).isPositive();
    assertThat(relay.storage.getPeakBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    assertThat(phone.receiveTexts()).hasSize(10);
  }

  @Test
  void steadyTrafficDropsTheOldestBlocks() {
    uploadMessages();
    for (int hour = 0; hour < 24; hour++) {
      network.clock.advanceSeconds(3600);
      uploadOthers(400);
    }
    network.meet(phone, relay);

    assertThat(phone.receiveTexts()).isEmpty();
    assertThat(phone.getCounts().size()).isGreaterThan(4000);
  }

  @Test
  void uploadOfOverAQuarterOfAFullLogKeepsItsFirstBlocks() {
    relayMessageThroughFullLog(1_000_000);

    assertThat(phone.receiveTexts()).hasSize(1);
  }

  @ParameterizedTest(name = "log full before: {0}")
  @ValueSource(booleans = {false, true})
  void paddingOfManySimultaneousVisitorsDisplacesNoneOfTheirMessages(boolean fullBefore) {
    TestDevice defaultRelay = network.addRelay(0);
    for (int hour = 0; fullBefore && hour < 30; hour++) {
      network.meet(network.addPhone(0), defaultRelay);
      network.clock.advanceSeconds(3600);
    }
    for (int i = 0; i < 64; i++) {
      TestDevice visitor = network.addPhone(0);
      TestDevice author = network.addPhone(0);
      network.connect(author, "author" + i, phone, "recipient");
      for (int message = 0; message < 10; message++) {
        author.send("recipient", "message " + message);
      }
      network.meet(author, visitor);
      // Each visitor leaves after its upload, and so has no other's messages to upload again.
      TestLink link = new TestLink(visitor, defaultRelay, TestLink.WIFI);
      while (visitor.node.getCounters().get(Counter.WRAPPED_BYTES) < 120 * 2168 && link.step()) {}
      link.close();
    }
    defaultRelay.restartAfterProcessKill();

    network.meet(phone, defaultRelay);

    assertThat(defaultRelay.storage.getPeakBytes()).isLessThanOrEqualTo(8_000_000);
    assertThat(phone.receiveTexts()).hasSize(640);
  }

  @ParameterizedTest
  @ValueSource(ints = {200_000, 1_000_000})
  void uploadOfOverAQuarterOfAFullLogStaysWithinTheCapacity(int capacityBytes) {
    TestDevice smallRelay = relayMessageThroughFullLog(capacityBytes);

    assertThat(smallRelay.storage.getPeakBytes()).isLessThanOrEqualTo(capacityBytes);
  }

  /** Returns the relay. */
  private TestDevice relayMessageThroughFullLog(int capacityBytes) {
    TestDevice smallRelay = network.addDevice(Role.RELAY, 0, capacityBytes, NodeListener.NONE);
    TestDevice carrier = network.addPhone(0);
    for (int hour = 0; hour < 5; hour++) {
      network.meet(carrier, smallRelay);
      network.clock.advanceSeconds(3600);
    }
    network.createPeer(0, 0).sendCopies(network.sealMessages(phone, 1, 1), 4).visit(carrier);

    network.meet(carrier, smallRelay);
    network.meet(phone, smallRelay);
    return smallRelay;
  }

  @Test
  void tornWriteCostsOnlyItsBlock() throws IOException {
    uploadMessages();
    uploadOthers(1);
    for (String prefix : List.of("cache-blocks-", "cache-indexes-")) {
      String name = listFiles(prefix).get(0);
      relay.storage.truncate(name, relay.storage.getSize(name) - 50);
    }

    relay.restartAfterProcessKill();
    uploadOthers(20);
    network.meet(phone, relay);

    assertThat(phone.receiveTexts()).hasSize(10);
  }

  @Test
  void damagedOrMissingFilesCostOnlyTheirBlocks() throws IOException {
    for (int i = 0; i < 3; i++) {
      uploadOthers(20);
      network.clock.advanceSeconds(3600);
    }
    uploadMessages();
    relay.storage.corruptByte(listFiles("cache-blocks-").get(0), 100);
    relay.storage.corruptByte(listFiles("cache-indexes-").get(0), 0);
    relay.storage.delete(listFiles("cache-blocks-").get(1));
    relay.storage.delete(listFiles("cache-indexes-").get(2));

    relay.restartAfterProcessKill();
    network.meet(phone, relay);

    assertThat(phone.receiveTexts()).hasSize(10);
    assertThat(phone.node.getCounters().get(Counter.PROTOCOL_ERRORS)).isZero();
  }

  @Test
  void blocksAndIndexesAreDeletedOnceTheirEnvelopesHaveExpired() {
    uploadMessages();
    for (int hour = 0; hour < 78; hour++) {
      network.clock.advanceSeconds(3600);
      relay.node.runDueTasks();
    }

    assertThat(listFiles("cache-blocks-")).isEmpty();
    assertThat(listFiles("cache-indexes-")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadUnderADateThatIsTooLateDelaysNoDeletion(boolean withLaterUpload) {
    long wallMillis = network.clock.getWallMillis();
    network.clock.setWallMillis(wallMillis + 365 * 86_400_000L);
    uploadOthers(20);
    network.clock.setWallMillis(wallMillis + 60_000);
    uploadOthers(withLaterUpload ? 20 : 0);
    assertThat(listFiles("cache-blocks-")).hasSize(withLaterUpload ? 2 : 1);

    for (int hour = 0; hour < 78; hour++) {
      network.clock.advanceSeconds(3600);
      if (withLaterUpload) {
        relay.restart();
      }
      relay.node.runDueTasks();
    }

    assertThat(listFiles("cache-blocks-")).isEmpty();
    assertThat(listFiles("cache-indexes-")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadOnAFullDiskDisplacesOnlyTheOldestBlocks(boolean withReserveFile) {
    if (withReserveFile) {
      relay.storage.setLimitBytes(10 * CAPACITY_BYTES);
    }
    for (int hour = 0; hour < 8; hour++) {
      uploadOthers(400);
      network.clock.advanceSeconds(3600);
    }
    int initialCount = relay.node.getStatus().envelopeCount();
    relay.storage.setLimitBytes(relay.storage.getTotalBytes());

    for (int visit = 0; visit < 3; visit++) {
      uploadOthers(200);
    }
    uploadMessages();
    assertThat(relay.node.getStatus().envelopeCount()).isGreaterThan(initialCount * 3 / 4);
    network.meet(phone, relay);

    assertThat(phone.receiveTexts()).hasSize(10);
  }

  @Test
  void updateOnAFullDiskDisplacesOnlyTheOldestBlocks() {
    relay.storage.setLimitBytes(10 * CAPACITY_BYTES);
    for (int hour = 0; hour < 8; hour++) {
      uploadOthers(400);
      network.clock.advanceSeconds(3600);
    }
    int initialCount = relay.node.getStatus().envelopeCount();
    NetworkFile update = network.file;

    // The first updates use up the reserve, and another program takes what they free.
    for (int index = 0; index < 3; index++) {
      relay.storage.setLimitBytes(relay.storage.getTotalBytes());
      update = NetworkBuilder.startUpdate(SIGNING_KEY, update).build();
      relay.node.updateNetwork(update);
    }

    assertThat(relay.node.getNetwork()).isSameAs(update);
    assertThat(relay.node.getStatus().envelopeCount())
        .isBetween(initialCount / 2, initialCount - 1);
  }

  @Test
  void switchOfPrivacyFreesTheSpaceOfWhatNoLinkReaches() {
    uploadOthers(400);
    NetworkFile plain =
        NetworkBuilder.startUpdate(SIGNING_KEY, network.file)
            .set(Setting.PRIVACY_DELAY_SECONDS, 0)
            .build();

    relay.node.updateNetwork(plain);
    new TestNetwork(plain, 2)
        .createPeer(0, 0)
        .sendCopies(network.createEnvelopes(100, 14, 0), 1)
        .visit(relay);
    assertThat(listFiles("cache-blocks-")).isEmpty();
    assertThat(relay.getCounts()).hasSize(100);

    relay.node.updateNetwork(
        NetworkBuilder.startUpdate(SIGNING_KEY, plain)
            .set(Setting.PRIVACY_DELAY_SECONDS, 3600)
            .build());
    assertThat(relay.getCounts()).isEmpty();
  }

  @Test
  void uploadOnAReadOnlyDiskDisplacesNoBlock() {
    uploadMessages();
    int initialCount = relay.node.getStatus().envelopeCount();
    relay.storage.failAfter(0);

    uploadOthers(200);
    assertThat(relay.node.getStatus().envelopeCount()).isEqualTo(initialCount);
    network.meet(phone, relay);

    assertThat(phone.receiveTexts()).hasSize(10);
  }

  @Test
  void uploadToAFullLogOnAReadOnlyDiskDisplacesNoBlock() {
    while (relay.node.getCounters().get(Counter.ENVELOPES_EVICTED) == 0) {
      uploadOthers(400);
    }

    // One of these rounds starts with less than a block of free space.
    for (int round = 0; round < 40; round++) {
      uploadOthers(1);
      int initialCount = relay.node.getStatus().envelopeCount();
      relay.storage.failAfter(0);
      uploadOthers(1);
      assertThat(relay.node.getStatus().envelopeCount()).isEqualTo(initialCount);
      relay.storage.failAfter(Long.MAX_VALUE);
    }
  }

  @Test
  void lastUploadUnderADateThatIsTooLateIsDeletedDespiteDailyRestarts() {
    long wallMillis = network.clock.getWallMillis();
    network.clock.setWallMillis(wallMillis + 365 * 86_400_000L);
    uploadOthers(20);
    network.clock.setWallMillis(wallMillis + 60_000);

    for (int day = 0; day < 5; day++) {
      network.clock.advanceSeconds(24 * 3600);
      relay.node.runDueTasks();
      relay.restart();
    }

    assertThat(listFiles("cache-blocks-")).isEmpty();
  }

  @Test
  void clockThatIsBehindForAWhileDeletesNoBlockEarly() {
    network.clock.setWallMillis(network.clock.getWallMillis() + 60 * 3_600_000L);
    uploadOthers(20);
    long wallMillis = network.clock.getWallMillis();
    network.clock.setWallMillis(wallMillis - 60 * 3_600_000L);
    relay.node.runDueTasks();
    relay.restart();
    network.clock.setWallMillis(wallMillis);

    for (int hour = 0; hour < 72; hour++) {
      network.clock.advanceSeconds(3600);
      relay.node.runDueTasks();
    }

    assertThat(listFiles("cache-blocks-")).isNotEmpty();
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/RO8.md", withExceptions = AssertionError.class)
  void visitsWithoutMessagesCountNoEvictedEnvelopes() {
    for (int hour = 0; hour < 12; hour++) {
      network.meet(network.addPhone(0), relay);
      network.clock.advanceSeconds(3600);
    }

    assertThat(relay.node.getCounters().get(Counter.ENVELOPES_EVICTED)).isZero();
  }

  private void uploadMessages() {
    ScriptedUploader.upload(network, 0, relay, network.sealMessages(phone, 5, 2));
  }

  private void uploadOthers(int envelopeCount) {
    ScriptedUploader.upload(network, 0, relay, network.createEnvelopes(envelopeCount, 14, 0));
  }

  private List<String> listFiles(String prefix) {
    return relay.storage.listFiles().stream()
        .filter(name -> name.startsWith(prefix))
        .sorted()
        .toList();
  }
}
