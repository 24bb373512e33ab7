package org.driftpost.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After faults and network updates in a random order, every gateway of a copy's exit gets the copy.
 * The system property {@code custody.seeds} sets the number of seeds.
 */
class CustodyConvergenceTest extends GatewayFixture {
  private static final int STEP_COUNT = 60;

  /** Covers a rationed repeat, and ends before a silent exit is bypassed. */
  private static final long TIMEOUT_SECONDS = 4 * HOUR_SECONDS;

  /** The sites whose exit does not depend on a tie between two routes. */
  private static final int[] DESTINATION_SITES = {0, 2, 4, 5};

  private record Deposit(Host origin, int destinationSite, Set<Long> addresses) {}

  private final Map<Host, Integer> holderNumbersByGateway = new LinkedHashMap<>();
  private final List<Host> hubs = List.of(hub, addHub(FIRST_HUB_NUMBER + 1));
  private final List<Deposit> deposits = new ArrayList<>();
  private final Set<Host> fullGateways = new HashSet<>();
  private final List<String> steps = new ArrayList<>();
  private final Random random = new Random();
  private NetworkFile file = network.file;
  private int nextHolderNumber = 10;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("custody.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyCopyInCustodyReachesEachGatewayOfItsExit(long seed) {
    random.setSeed(network.random.nextLong() * seed);
    holderNumbersByGateway.put(source, SOURCE_SITE);
    holderNumbersByGateway.put(destination, DESTINATION_SITE);
    IntStream.of(2, 4).forEach(site -> startGateway(site, site));
    connectAll();
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(selectElement(listGateways()), selectElement(hubs));
      runWithRecovery(random.nextInt(8) == 0 ? random.nextInt(300) : random.nextInt(3));
    }

    new ArrayList<>(fullGateways).forEach(this::freeDisk);
    hubs.forEach(each -> each.queues.setLimitBytes(Long.MAX_VALUE));
    hubs.forEach(this::installFile);
    for (long seconds = 0; seconds < TIMEOUT_SECONDS; seconds += 120) {
      connectAll();
      runFor(120);
      if (listMissingCopies().isEmpty() && countPendingCopies() == 0) {
        break;
      }
    }

    assertThat(listMissingCopies()).as("seed %d: %s", seed, steps).isEmpty();
    assertThat(countPendingCopies()).as("seed %d: %s", seed, steps).isZero();
  }

  private void runStep(Host gateway, Host selectedHub) {
    String name = "gateway " + holderNumbersByGateway.get(gateway);
    String hubName = "hub " + hubs.indexOf(selectedHub);
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3, 4 -> runLogged("deposit at " + name, () -> depositRandomCopies(gateway));
      case 5, 6 -> runLogged("connect all", this::connectAll);
      case 7 -> runLogged("connect " + name + hubName, () -> connectIfClosed(gateway, selectedHub));
      case 8 -> runLogged("disconnect " + name, () -> closeStreams(gateway));
      case 9 -> runLogged("kill " + name, () -> killGateway(gateway));
      case 10 -> runLogged("wipe " + name, () -> wipeGateway(gateway));
      case 11 -> runLogged("toggle full disk of " + name, () -> toggleFullDisk(gateway));
      case 12 -> runLogged("replace " + name, () -> replaceGateway(gateway));
      case 13 -> runLogged("add or revoke beside " + name, () -> addOrRevokeGateway(gateway));
      case 14 -> runLogged("kill " + hubName, () -> killHub(selectedHub));
      case 15 -> runLogged("wipe " + hubName, selectedHub::startEmptyHub);
      case 16, 17 -> runLogged("fill " + hubName, () -> selectedHub.queues.setLimitBytes(0));
      case 18 ->
          runLogged("free " + hubName, () -> selectedHub.queues.setLimitBytes(Long.MAX_VALUE));
      default -> runLogged("update", () -> publishFile(startNextFile()));
    }
  }

  private void runLogged(String description, Runnable step) {
    steps.add(description);
    step.run();
  }

  /** A daemon reopens a store whose write has failed. */
  private void runWithRecovery(long seconds) {
    try {
      runFor(seconds);
    } catch (StorageException e) {
      assertThat(fullGateways).as(e.toString()).isNotEmpty();
      new ArrayList<>(fullGateways).forEach(this::freeDisk);
    }
  }

  private void depositRandomCopies(Host origin) {
    int site = DESTINATION_SITES[random.nextInt(DESTINATION_SITES.length)];
    if (!fullGateways.contains(origin)) {
      Set<Long> addresses = new HashSet<>(depositCopies(origin, 1 + random.nextInt(30), site));
      assertThat(origin.listAddresses()).containsAll(addresses);
      deposits.add(new Deposit(origin, site, addresses));
    }
  }

  private void killGateway(Host gateway) {
    gateway.device.storage.setLimitBytes(Long.MAX_VALUE);
    if (random.nextBoolean()) {
      gateway.device.restartAfterProcessKill();
    } else {
      gateway.device.restartAfterPowerLoss();
    }
    gateway.start();
    // A full disk may cost any copy. Only those for other exits are in custody, and so synced.
    boolean wasFull = fullGateways.remove(gateway);
    deposits.stream()
        .filter(each -> each.origin() == gateway)
        .filter(each -> wasFull || each.destinationSite() == gateway.site || hasExitAt(each))
        .forEach(each -> each.addresses().retainAll(gateway.listAddresses()));
  }

  private boolean hasExitAt(Deposit deposit) {
    return findExitSite(deposit.destinationSite()) == deposit.origin().site;
  }

  private void killHub(Host killed) {
    if (random.nextBoolean()) {
      killed.queues.losePower();
    }
    killed.start();
  }

  private void toggleFullDisk(Host gateway) {
    if (fullGateways.add(gateway)) {
      gateway.device.storage.setLimitBytes(gateway.device.storage.getTotalBytes());
    } else {
      freeDisk(gateway);
    }
  }

  private void freeDisk(Host gateway) {
    killGateway(gateway);
  }

  private void wipeGateway(Host gateway) {
    startGateway(removeGateway(gateway), gateway.site);
  }

  private void replaceGateway(Host gateway) {
    int revokedNumber = removeGateway(gateway);
    enrollGateway(startNextFile().revokeCertificate(revokedNumber), gateway.site);
  }

  /** Site 4 may lose its last gateway, after which site 5 is its exit. */
  private void addOrRevokeGateway(Host gateway) {
    if (gateway.site == 4 || listGatewaysAt(gateway.site).size() > 1) {
      int revokedNumber = removeGateway(gateway);
      publishFile(startNextFile().revokeCertificate(revokedNumber));
    } else {
      enrollGateway(startNextFile(), gateway.site);
    }
  }

  private void enrollGateway(NetworkBuilder builder, int site) {
    publishFile(builder.addGatewayKey(createHolder(nextHolderNumber, site)));
    startGateway(nextHolderNumber++, site);
  }

  private void startGateway(int number, int site) {
    var code = TestEnrollment.createAuthority(file).issueCode(createHolder(number, site));
    holderNumbersByGateway.put(addGateway(site, STORAGE_BYTES, code), number);
  }

  /** Returns the gateway's holder number. The copies in its custody are lost with it. */
  private int removeGateway(Host gateway) {
    closeStreams(gateway);
    hosts.remove(gateway);
    fullGateways.remove(gateway);
    deposits.removeIf(deposit -> deposit.origin() == gateway);
    return holderNumbersByGateway.remove(gateway);
  }

  private NetworkBuilder startNextFile() {
    NetworkBuilder builder = NetworkBuilder.startUpdate(TestEnrollment.SIGNING_KEY, file);
    holderNumbersByGateway.forEach(
        (gateway, number) -> builder.addGatewayKey(createHolder(number, gateway.site)));
    return builder;
  }

  private void publishFile(NetworkBuilder builder) {
    file = builder.build();
    installFile(selectElement(hubs));
  }

  private void installFile(Host host) {
    if (host.device.node.getNetwork().isSupersededBy(file)) {
      host.device.node.updateNetwork(file);
    }
  }

  private void connectAll() {
    listGateways().forEach(gateway -> hubs.forEach(each -> connectIfClosed(gateway, each)));
  }

  private void connectIfClosed(Host gateway, Host listener) {
    streams.removeIf(stream -> stream.ends.stream().allMatch(GatewayConnection::isClosed));
    if (streams.stream().noneMatch(stream -> stream.hosts.equals(List.of(gateway, listener)))) {
      connect(gateway, listener).bytesPerSecond = random.nextInt(3) == 0 ? 1000 : 1_000_000;
    }
  }

  private void closeStreams(Host host) {
    streams.stream().filter(stream -> stream.hosts.contains(host)).forEach(Stream::close);
  }

  private List<String> listMissingCopies() {
    List<String> descriptions = new ArrayList<>();
    for (Deposit deposit : deposits) {
      for (Host exit : listGatewaysAt(findExitSite(deposit.destinationSite()))) {
        if (!exit.listAddresses().containsAll(deposit.addresses())) {
          descriptions.add(
              String.format(
                  "copies for site %d from gateway %d at gateway %d",
                  deposit.destinationSite(),
                  holderNumbersByGateway.get(deposit.origin()),
                  holderNumbersByGateway.get(exit)));
        }
      }
    }
    return descriptions;
  }

  private long countPendingCopies() {
    return listGateways().stream().mapToLong(each -> each.getGauge("gateway_pending_copies")).sum();
  }

  private int findExitSite(int destinationSite) {
    return listGatewaysAt(destinationSite).isEmpty() ? DESTINATION_SITE : destinationSite;
  }

  private List<Host> listGateways() {
    return new ArrayList<>(holderNumbersByGateway.keySet());
  }

  private List<Host> listGatewaysAt(int site) {
    return listGateways().stream().filter(gateway -> gateway.site == site).toList();
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
