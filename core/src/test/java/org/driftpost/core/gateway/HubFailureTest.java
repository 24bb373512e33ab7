package org.driftpost.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.platform.ForwardingStorage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hubs that fail, and links that are slow or break. */
class HubFailureTest extends GatewayFixture {
  private static final int SEGMENT_HEADER_BYTES = 104;

  @Test
  void hubKeepsPacketsOnDiskForAGatewayThatIsOffAndCannotReadThem() throws IOException {
    List<Long> addresses = depositCopies(source, 2000, DESTINATION_SITE);
    connect(source, hub);
    runFor(5);
    disconnectAll();
    for (String name : hub.queues.listFiles()) {
      byte[] content = new byte[(int) hub.queues.getSize(name)];
      hub.queues.read(name, 0, content, 0, content.length);
      Set<Long> known = new HashSet<>(addresses);
      assertThat(IntStream.range(0, content.length - Long.BYTES))
          .noneMatch(offset -> known.contains(Pack.bigEndianToLong(content, offset)));
    }

    connect(destination, hub.start());

    assertArrival(destination, addresses, 5);
  }

  @Test
  void hubDeletesDeliveredAndExpiredPackets() throws IOException {
    depositCopies(source, 2000, DESTINATION_SITE);
    depositCopies(source, 10, 2);
    connectBoth();
    runFor(5);
    assertThat(hub.getGauge("hub_queue_bytes")).isBetween(1000L, 5000L);
    disconnectAll();

    runFor(110 * HOUR_SECONDS);

    assertThat(hub.queues.listFiles()).isEmpty();
    assertThat(hub.getGauge("hub_queued_packets")).isZero();
  }

  @Test
  void hubKeepsItsPacketsUnderAWrongDate() throws IOException {
    depositCopies(source, 200, DESTINATION_SITE);
    connect(source, hub);
    runFor(5);
    disconnectAll();
    List<String> fileNames = hub.queues.listFiles();

    network.clock.setWallMillis(network.clock.getWallMillis() + 365 * 86_400_000L);
    runFor(HOUR_SECONDS);
    hub.start();

    assertThat(hub.queues.listFiles()).isNotEmpty().isEqualTo(fileNames);
  }

  @Test
  void hubWithATornFileDeliversTheRestAndGetsTheLostPacketAgain() throws IOException {
    List<Long> addresses = depositCopies(source, 200, DESTINATION_SITE);
    connect(source, hub);
    runFor(1);
    for (String name : hub.queues.listFiles()) {
      hub.queues.truncate(name, hub.queues.getSize(name) * 2 / 3);
    }

    hub.start();
    connectBoth();

    assertArrival(destination, addresses, 11);
  }

  @Test
  void hubThatReturnsEmptyGetsOnlyTheUnacknowledgedCopiesAgain() {
    depositCopies(source, 500, DESTINATION_SITE);
    connectBoth();
    runFor(1);
    disconnectAll();
    List<Long> pending = depositCopies(source, 50, DESTINATION_SITE);
    connect(source, hub);
    runFor(4 * HOUR_SECONDS);

    hub.startEmptyHub();
    Stream stream = connectBoth();

    assertArrival(destination, pending, 1);
    assertThat(stream.dialerBytes.size()).isLessThan(100 * createEnvelopes(1, 0).get(0).length);
  }

  @ParameterizedTest
  @CsvSource({
    "0, true, true", "0, true, false", "0, false, true",
    "1, true, true", "1, true, false", "1, false, true"
  })
  void otherHubTakesOverFromOneThatFallsSilent(
      int hubIndex, boolean towardSource, boolean towardDestination) {
    List<Host> hubs = List.of(hub, addHub(FIRST_HUB_NUMBER + 1));
    List<Stream> sourceStreams = hubs.stream().map(each -> connect(source, each)).toList();
    List<Stream> farStreams = hubs.stream().map(each -> connect(destination, each)).toList();
    assertArrival(destination, depositCopies(source, 10, DESTINATION_SITE), 1);

    sourceStreams.get(hubIndex).silent = towardSource;
    farStreams.get(hubIndex).silent = towardDestination;

    assertArrival(destination, depositCopies(source, 500, DESTINATION_SITE), 22);
    assertArrival(destination, depositCopies(source, 10, DESTINATION_SITE), 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void otherHubTakesOverFromOneWhoseQueuesAreFull(int hubIndex) {
    List<Host> hubs = List.of(hub, addHub(FIRST_HUB_NUMBER + 1));
    hubs.get(hubIndex).queueBytes = 0;
    hubs.get(hubIndex).start();
    hubs.forEach(each -> connect(source, each));
    hubs.forEach(each -> connect(destination, each));

    assertArrival(destination, depositCopies(source, 100, DESTINATION_SITE), 22);
  }

  @Test
  void onlyHubWhoseDiskIsFullServesTheConnectedGateways() throws IOException {
    hub.queues = null;
    hub.start()
        .gateway
        .startHub(
            new ForwardingStorage(new MemoryStorage()) {
              @Override
              public void append(String name, byte[] source, int offset, int length)
                  throws IOException {
                throw new IOException("No space left on device");
              }
            },
            hub.queueBytes);
    connectBoth();

    assertArrival(destination, depositCopies(source, 2000, DESTINATION_SITE), 5);
    runFor(5);
    assertThat(hub.getGauge("hub_queue_age_hours")).isZero();
    assertThat(hub.getGauge("hub_queue_bytes")).isZero();
  }

  @Test
  void gatewayThatIsOffForADayGetsEachCopyOnce() {
    Host secondHub = addHub(FIRST_HUB_NUMBER + 1);
    connect(source, hub);
    connect(source, secondHub);
    List<byte[]> envelopes = createEnvelopes(1000, DESTINATION_SITE);
    List<Long> addresses = depositCopies(source, envelopes);
    runFor(24 * HOUR_SECONDS);

    List<Stream> farStreams = List.of(connect(destination, hub), connect(destination, secondHub));
    farStreams.forEach(stream -> stream.bytesPerSecond = 1000);
    assertArrival(destination, addresses, 600);
    runFor(600);

    assertThat(farStreams.stream().mapToLong(stream -> stream.byteCount).sum())
        .isLessThan(1300L * envelopes.get(0).length);
  }

  @Test
  void backlogLargerThanTheHubCrossesInParts() {
    hub.queueBytes = 200_000;
    hub.start();
    List<Long> addresses = depositCopies(source, 6000, DESTINATION_SITE);
    connect(source, hub);
    runFor(60);
    assertThat(hub.getGauge("hub_dropped_packets")).isPositive();

    connect(destination, hub);

    assertArrival(destination, addresses, HOUR_SECONDS);
  }

  @Test
  void floodFillsOnlyItsShareOfTheHubAndDelaysNoOtherSender() {
    hub.queueBytes = 1_000_000;
    hub.start();
    Host flooder = addGateway(2, STORAGE_BYTES);
    for (int site : GATEWAY_SITES) {
      depositCopies(flooder, 5000, site);
    }
    connect(flooder, hub);
    runFor(HOUR_SECONDS);
    assertThat(hub.getGauge("hub_queue_bytes")).isLessThanOrEqualTo(hub.queueBytes / 2);

    connect(source, hub);
    connect(destination, hub).bytesPerSecond = 1000;
    runFor(5);

    assertArrival(destination, depositCopies(source, 5, DESTINATION_SITE), 15);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogFillsALinkOf2400BitsASecondWithARoundTripOf12Seconds(boolean slowSource) {
    List<byte[]> envelopes = createEnvelopes(1000, DESTINATION_SITE);
    List<Long> addresses = depositCopies(source, envelopes);
    Stream slow = connect(slowSource ? source : destination, hub);
    slow.bytesPerSecond = 300;
    slow.oneWayMillis = 6000;
    connect(slowSource ? destination : source, hub);

    assertArrival(destination, addresses, 1300L * envelopes.get(0).length / 300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogCrossesLinksThatEachBreakAfter3Kilobytes(boolean atSource) {
    List<Long> addresses = depositCopies(source, 400, DESTINATION_SITE);
    connect(atSource ? destination : source, hub);

    for (int attempt = 0; attempt < 120; attempt++) {
      Stream stream = connect(atSource ? source : destination, hub);
      stream.bytesPerSecond = 1000;
      stream.maxByteCount = 3000;
      runFor(10);
      stream.close();
    }

    assertThat(destination.listAddresses()).hasSameSizeAs(addresses);
  }

  @Test
  void linksThatLast20SecondsWasteLittleOfTheCap() {
    List<byte[]> envelopes = createEnvelopes(400, DESTINATION_SITE);
    List<Long> addresses = depositCopies(source, envelopes);
    List<Host> hubs = List.of(hub, addHub(FIRST_HUB_NUMBER + 1));
    long sourceBytes = 0;

    int attemptCount = 0;
    for (; !destination.listAddresses().containsAll(addresses); attemptCount++) {
      assertThat(attemptCount).isLessThan(12);
      for (Host gateway : List.of(source, destination)) {
        for (Host listener : hubs) {
          Stream stream = connect(gateway, listener);
          stream.bytesPerSecond = 300;
          stream.oneWayMillis = 300;
        }
      }
      runFor(20);
      sourceBytes += streams.stream().limit(2).mapToLong(each -> each.dialerBytes.size()).sum();
      disconnectAll();
    }

    assertThat(sourceBytes).isLessThan(2L * envelopes.size() * envelopes.get(0).length);
  }

  @Test
  void idleLinkTakesLittleOfAMegabyteADayAndDelaysNoCopy() {
    source.settings = new Gateway.Settings(null, new byte[32], 1_000_000);
    source.start();
    Stream stream = connectBoth();

    runFor(24 * HOUR_SECONDS);

    assertThat(stream.byteCount + stream.writeCount * SEGMENT_HEADER_BYTES).isLessThan(150_000);
    assertArrival(destination, depositCopies(source, 1, DESTINATION_SITE), 1);
  }

  @Test
  void gatewayWithASmallCapBatchesATrickleOfCopies() {
    source.settings = new Gateway.Settings(null, new byte[32], 1_000_000);
    source.start();
    Stream stream = connectBoth();
    List<Long> addresses = new ArrayList<>();

    for (int i = 0; i < 120; i++) {
      addresses.addAll(depositCopies(source, 1, DESTINATION_SITE));
      runFor(30);
    }

    assertArrival(destination, addresses, 300);
    assertThat(stream.byteCount + stream.writeCount * SEGMENT_HEADER_BYTES)
        .isLessThan(1_000_000 / 24);
  }

  @Test
  void finishedConnectionLeavesNothingToRepeat() {
    List<byte[]> envelopes = createEnvelopes(1000, DESTINATION_SITE);
    List<Long> addresses = depositCopies(source, envelopes);
    connect(source, hub);
    long byteCount = 0;

    while (destination.listAddresses().size() < addresses.size()) {
      Stream stream = connect(destination, hub);
      stream.bytesPerSecond = 5000;
      runFor(2);
      stream.ends.get(0).finish();
      assertThat(runUntil(stream.ends.get(1)::isClosed, 10)).isTrue();
      byteCount += stream.byteCount;
    }

    assertThat(byteCount).isLessThan(1300L * envelopes.get(0).length);
  }

  @Test
  void silentConnectionIsClosedAtBothEnds() {
    Stream stream = connect(source, hub);
    runFor(1);

    stream.silent = true;
    runFor(600);

    assertThat(stream.ends)
        .extracting(GatewayConnection::getFailure)
        .containsOnly(GatewayConnection.Failure.TIMEOUT);
  }
}
