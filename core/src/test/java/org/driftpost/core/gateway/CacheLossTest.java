package org.driftpost.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An exit that lacks copies which were acknowledged with its key gets them again. */
class CacheLossTest extends GatewayFixture {
  /** Takes several cache files. */
  private static final int MANY_COPIES = 4000;

  /** Above the interval at which a gateway saves its epochs. */
  private static final long TIMEOUT_SECONDS = 70;

  @ParameterizedTest
  @ValueSource(strings = {"deleteFirst", "deleteLast", "truncateLast", "corruptFirst"})
  void exitWithADamagedCacheFileGetsItsCopiesAgain(String damage) throws IOException {
    List<Long> addresses = transferCopies(MANY_COPIES);
    destination.device.node.close();
    List<String> names = listCacheFiles();
    assertThat(names).hasSizeGreaterThan(2);
    String name = names.get(damage.endsWith("First") ? 0 : names.size() - 1);
    switch (damage) {
      case "truncateLast" -> destination.device.storage.truncate(name, 100);
      case "corruptFirst" -> destination.device.storage.corruptByte(name, 100);
      default -> destination.device.storage.delete(name);
    }

    // A start without an uplink must not hide the loss from the next one.
    destination.device.restartAfterProcessKill();
    assertThat(destination.listAddresses()).hasSizeLessThan(MANY_COPIES);
    restartAndConnect(destination);

    assertArrival(destination, addresses, 5);
  }

  @Test
  void exitThatLosesACacheFileWhileRunningGetsItsCopiesAgain() throws IOException {
    List<Long> addresses = transferCopies(MANY_COPIES);
    destination.device.storage.delete(listCacheFiles().get(0));

    network.createPeer(DESTINATION_SITE, DESTINATION_SITE).visit(destination.device);
    depositCopies(destination, 1, SOURCE_SITE);
    assertThat(destination.listAddresses()).hasSizeLessThan(MANY_COPIES);

    assertArrival(destination, addresses, TIMEOUT_SECONDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 6})
  void exitFromAnOldImageGetsTheLaterCopiesAgain(int laterRestartCount) {
    List<Long> addresses = new ArrayList<>(transferCopies(20));
    TestDevice image = new TestDevice(destination.device, 7);
    addresses.addAll(transferCopies(20));
    for (int restart = 0; restart < laterRestartCount; restart++) {
      restartAndConnect(destination);
      runFor(1);
    }
    runFor(TIMEOUT_SECONDS);
    restartAndConnect(source);

    hosts.remove(destination.start());
    // The restored cache first grows beyond the position of the lost acknowledgments.
    destination = new Host(image, DESTINATION_SITE);
    depositCopies(destination, 200, SOURCE_SITE);
    restartAndConnect(destination);

    assertArrival(destination, addresses, 5);
  }

  @ParameterizedTest
  @CsvSource({"1, kill", "1, powerLoss", "5, close", "5, kill", "5, powerLoss"})
  void repeatSurvivesARestartOfTheOrigin(int lossCount, String stop) throws IOException {
    List<Long> addresses = transferCopies(20);
    // The origin saves the acknowledgments.
    source.gateway.close();
    restartAndConnect(source);
    for (int loss = 1; loss < lossCount; loss++) {
      deleteCacheAndConnect();
      runFor(1);
    }
    // The exit is offline when the origin learns of its last loss.
    disconnectAll();
    deleteCacheAndConnect();
    runFor(1);
    disconnectAll();
    connect(source, hub);
    runFor(TIMEOUT_SECONDS);
    assertThat(destination.listAddresses()).isEmpty();

    switch (stop) {
      case "kill" -> source.device.restartAfterProcessKill();
      case "powerLoss" -> source.device.restartAfterPowerLoss();
      default -> {
        source.gateway.close();
        source.device.restart();
      }
    }
    // Otherwise the hub would deliver the packets of the earlier run.
    hub.startEmptyHub();
    connect(source.start(), hub);
    connect(destination, hub);

    assertArrival(destination, addresses, 5);
  }

  @Test
  void completedRepeatIsNotRepeatedAfterARestart() throws IOException {
    List<Long> addresses = transferCopies(MANY_COPIES);
    deleteCacheAndConnect();
    assertArrival(destination, addresses, 5);
    runFor(1);

    source.gateway.close();
    source.device.restart();
    Stream stream = connect(source.start(), hub);
    runFor(5);

    assertThat(stream.dialerBytes.size()).isLessThan(2000);
  }

  @Test
  void restartsAfterPowerLossesRepeatNoCopy() {
    Stream stream = connectBoth();
    List<byte[]> envelopes = createEnvelopes(MANY_COPIES, DESTINATION_SITE);
    assertArrival(destination, depositCopies(source, envelopes), 5);
    runFor(1);
    int sentBytes = stream.dialerBytes.size();

    for (int restart = 0; restart < 6; restart++) {
      destination.device.restartAfterPowerLoss();
      connect(destination.start(), hub);
      runFor(1);
    }

    assertThat(stream.dialerBytes.size() - sentBytes).isLessThan(1000);
  }

  @Test
  void startAmongManyGatewaysIsAnnouncedToAllButNotAtOnce() {
    NetworkBuilder update = startUpdate();
    IntStream.range(10, 70).forEach(number -> update.addGatewayKey(createHolder(number, 2)));
    NetworkFile file = update.build();
    hub.device.node.updateNetwork(file);
    source.device.node.updateNetwork(file);

    connect(source, hub);
    runFor(1);
    assertThat(hub.getGauge("hub_waiting_recipients")).isLessThan(10);

    runFor(120);
    assertThat(hub.getGauge("hub_waiting_recipients")).isEqualTo(60 + GATEWAY_SITES.length - 1);
  }

  @Test
  void twoConnectedDevicesWithOneCodeBothGetEveryCopy() {
    List<Long> addresses = new ArrayList<>(transferCopies(20));
    Host duplicate = addGateway(DESTINATION_SITE, STORAGE_BYTES);
    connect(duplicate, hub);
    runFor(TIMEOUT_SECONDS);

    addresses.addAll(depositCopies(source, 20, DESTINATION_SITE));

    assertArrival(duplicate, addresses, 5);
    assertArrival(destination, addresses, 5);
    assertArrival(source, depositCopies(destination, 20, SOURCE_SITE), 5);
    assertArrival(source, depositCopies(duplicate, 20, SOURCE_SITE), 5);
    assertThat(streams).allMatch(stream -> stream.ends.get(0).isEstablished());
  }

  @Test
  void twoDevicesWithOneCodeThatAlternateBothGetEveryCopy() {
    Host duplicate = addGateway(DESTINATION_SITE, STORAGE_BYTES);
    List<Long> addresses = new ArrayList<>();
    connect(source, hub);

    for (Host online : List.of(destination, duplicate, destination, duplicate)) {
      Stream stream = connect(online, hub);
      addresses.addAll(depositCopies(source, 20, DESTINATION_SITE));
      assertArrival(online, addresses, TIMEOUT_SECONDS);
      runFor(1);
      stream.close();
    }
  }

  @Test
  void deviceThatIsOfflineAcrossARestartOfTheHubGetsWhatAnotherWithItsCodeTook() {
    transferCopies(20);
    disconnectAll();
    Host duplicate = addGateway(DESTINATION_SITE, STORAGE_BYTES);
    connect(source, hub.start());
    connect(duplicate, hub);
    runFor(600);
    List<Long> addresses = depositCopies(source, 20, DESTINATION_SITE);
    assertArrival(duplicate, addresses, 5);
    runFor(1);

    connect(destination, hub);

    assertArrival(destination, addresses, TIMEOUT_SECONDS);
  }

  @Test
  void restartBehindASilentConnectionIsNoSharedCodeAndDelaysNoPacket() {
    connect(source, hub);
    Stream silent = connect(destination, hub);
    runFor(1);
    silent.silent = true;
    List<Long> addresses = depositCopies(source, 5, DESTINATION_SITE);
    runFor(1);

    destination.gateway = destination.device.node.openGateway(destination.settings);
    Stream stream = connect(destination, hub);
    assertArrival(destination, addresses, 1);
    stream.close();
    connect(destination, hub);
    runFor(1);

    assertThat(destination.getGauge("gateway_code_shared")).isZero();
  }

  private List<Long> transferCopies(int count) {
    List<Long> addresses = depositCopies(source, count, DESTINATION_SITE);
    disconnectAll();
    connectBoth();
    assertArrival(destination, addresses, 5);
    runFor(1);
    assertThat(source.getGauge("gateway_pending_copies")).isZero();
    return addresses;
  }

  private void deleteCacheAndConnect() throws IOException {
    destination.device.node.close();
    for (String name : listCacheFiles()) {
      destination.device.storage.delete(name);
    }
    destination.device.restartAfterProcessKill();
    connect(destination.start(), hub);
  }

  private void restartAndConnect(Host host) {
    host.device.restart();
    connect(host.start(), hub);
  }

  private List<String> listCacheFiles() {
    return destination.device.storage.listFiles().stream()
        .filter(name -> name.matches("cache-\\d+\\.log"))
        .sorted()
        .toList();
  }
}
