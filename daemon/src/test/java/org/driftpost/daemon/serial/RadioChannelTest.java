package org.driftpost.daemon.serial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
class RadioChannelTest {
  private static final int HOUR_MILLIS = 3_600_000;
  private static final int TEN_PERCENT_MILLIS = HOUR_MILLIS / 10;
  private static final int SEED_COUNT = 40;

  private SimulatedChannel channel = new SimulatedChannel(1);
  private final List<BulkSource> sources = new ArrayList<>();

  /**
   * The stations stand on a circle, and each hears those within {@code range} steps. The least
   * served one gets under 10 kB in 6% of the seeds at range 10 and 1% at range 7, and {@code
   * maxStarvedCount} is the binomial 99% quantile at that rate. Each {@code minMeanBytes} is three
   * standard errors below the mean.
   */
  @ParameterizedTest
  @CsvSource({
    "2, 1, 100000, 0.6, 0, 722000",
    "20, 10, 20, 0.4, 6, 17000",
    "20, 7, 20, 0.4, 2, 29000"
  })
  void goodputStaysAboveAMinimumOnASaturatedChannel(
      int stationCount,
      int range,
      int recordsPerLink,
      double minShare,
      int maxStarvedCount,
      double minMeanBytes)
      throws IOException {
    long[] minBytesBySeed = new long[SEED_COUNT];
    for (int i = 0; i < SEED_COUNT; i++) {
      channel = new SimulatedChannel(i + 1);
      sources.clear();
      minBytesBySeed[i] = runSaturatedChannel(stationCount, range, recordsPerLink, minShare);
    }
    Arrays.sort(minBytesBySeed);
    assertThat(minBytesBySeed[maxStarvedCount]).isGreaterThan(10_000);
    assertThat(minBytesBySeed[SEED_COUNT / 2]).isGreaterThan(15_000);
    assertThat(Arrays.stream(minBytesBySeed).average().orElseThrow()).isGreaterThan(minMeanBytes);
  }

  /** Returns the bytes that the least served station has received. */
  private long runSaturatedChannel(int stationCount, int range, int recordsPerLink, double minShare)
      throws IOException {
    addStations(
        stationCount, recordsPerLink, stationCount == 2 ? 10 * HOUR_MILLIS : TEN_PERCENT_MILLIS);
    channel.inRange =
        (first, second) ->
            Math.min(Math.abs(first - second), stationCount - Math.abs(first - second)) <= range;
    channel.runFor(HOUR_MILLIS);
    double capacityBytes = 254.0 * HOUR_MILLIS / SimulatedChannel.MODULATION.getAirtimeMillis(254);
    double share = sources.stream().mapToLong(source -> source.receivedBytes).sum() / capacityBytes;
    long minBytes = sources.stream().mapToLong(source -> source.receivedBytes).min().orElseThrow();
    System.out.printf(
        "%d stations, range %d: goodput %.3f of capacity, least served %d bytes%n",
        stationCount, range, share, minBytes);
    assertThat(channel.collisionCount).isPositive();
    assertThat(share).isGreaterThan(minShare);
    return minBytes;
  }

  @Test
  void noHourExceedsTheLimitUnderOverloadAndBeaconsTakeLittleOfIt() throws IOException {
    addStations(3, 100_000, HOUR_MILLIS / 100);
    channel.runFor(4L * HOUR_MILLIS);
    assertThat(channel.getPeakHourMillis()).isBetween(30_000L, 36_000L);
    long beaconMillis =
        channel.transmissions.stream()
            .filter(sent -> sent.frame().length == RadioBeacon.FRAME_BYTES)
            .mapToLong(sent -> sent.endMillis() - sent.startMillis())
            .sum();
    assertThat(beaconMillis).isLessThan(3 * 4 * 36_000 / 10);
  }

  @Test
  void stationsInRangeKeepOneLinkPerPair() throws IOException {
    addStations(4, 5, TEN_PERCENT_MILLIS);
    channel.runFor(HOUR_MILLIS);
    for (BulkSource source : sources) {
      assertThat(source.establishedCount).isEqualTo(3);
      assertThat(source.receivedBytes).isEqualTo(3 * 5 * BulkSource.RECORD_BYTES);
    }
  }

  @Test
  void successiveEncountersShareNoLinkIdOrBeacon() throws IOException {
    addStations(2, 5, TEN_PERCENT_MILLIS);
    channel.inRange = (first, second) -> channel.nowMillis / 60_000 % 3 == 0;
    channel.runFor(30 * 60_000);
    assertThat(sources.get(0).receivedBytes).isEqualTo(10 * 5 * BulkSource.RECORD_BYTES);
    assertThat(
            channel.transmissions.stream()
                .map(
                    sent ->
                        List.of(RadioLink.readId(sent.frame()), (int) sent.startMillis() / 180_000))
                .distinct()
                .map(idAndPeriod -> idAndPeriod.get(0)))
        .doesNotHaveDuplicates();
  }

  @Test
  void idleHourStaysWithinItsBudget() throws IOException {
    addStations(1, 0, TEN_PERCENT_MILLIS);
    channel.runFor(HOUR_MILLIS);
    System.out.printf(
        "idle hour: %d wake-ups, %d frames, %d ms of airtime%n",
        channel.stations.get(0).wakeUpCount,
        channel.transmissions.size(),
        channel.getPeakHourMillis());
    assertThat(channel.stations.get(0).wakeUpCount).isLessThan(1200);
    assertThat(channel.getPeakHourMillis()).isBetween(1L, TEN_PERCENT_MILLIS * 11L / 100);
  }

  /** At 1% a link times out after 180 s, in which the duty cycle allows 1,800 ms of airtime. */
  @Test
  void probesToADepartedPeerTakeLessThanHalfOfTheDutyCycle() throws IOException {
    addStations(2, 100, HOUR_MILLIS / 100);
    channel.runFor(20_000);
    assertThat(sources.get(0).receivedBytes).isPositive();
    channel.inRange = (first, second) -> false;
    channel.transmissions.clear();

    channel.runFor(200_000);

    for (SimulatedChannel.Station station : channel.stations) {
      long probeMillis =
          channel.transmissions.stream()
              .filter(sent -> sent.sender() == station.index)
              .filter(sent -> sent.frame().length != RadioBeacon.FRAME_BYTES)
              .filter(sent -> !ChannelAccess.isDataFrame(sent.frame()))
              .mapToLong(sent -> sent.endMillis() - sent.startMillis())
              .sum();
      assertThat(probeMillis).isBetween(1L, 900L);
      assertThat(station.radio.getLinkCount()).isZero();
    }
  }

  @Test
  void transferResumesOnTheSameLinkAfterAnOutageOfOneMinute() throws IOException {
    addStations(2, 25, HOUR_MILLIS / 100);
    channel.runFor(20_000);
    long receivedBytes = sources.get(0).receivedBytes;
    assertThat(receivedBytes).isBetween(1L, 24L * BulkSource.RECORD_BYTES);
    channel.inRange = (first, second) -> false;
    channel.runFor(60_000);
    channel.inRange = (first, second) -> true;

    channel.runFor(120_000);

    assertThat(sources.get(0).establishedCount).isEqualTo(1);
    assertThat(sources.get(0).receivedBytes).isEqualTo(25 * BulkSource.RECORD_BYTES);
  }

  @Test
  void foreignFramesOpenNoLink() throws IOException {
    addStations(1, 5, TEN_PERCENT_MILLIS);
    SimulatedChannel.Station station = channel.stations.get(0);
    for (int length = 0; length <= RadioSettings.MTU_BYTES; length++) {
      byte[] frame = new byte[length];
      channel.random.nextBytes(frame);
      station.radio.handleFrame(station.source, frame, channel.nowMillis);
      station.deadlineMillis = 0;
      channel.runFor(10_000);
      assertThat(station.radio.getLinkCount()).isZero();
    }
  }

  private void addStations(int count, int recordsPerLink, int limitMillis) {
    for (int i = 0; i < count; i++) {
      BulkSource source = new BulkSource(channel, channel.random::nextLong, recordsPerLink);
      sources.add(source);
      channel.addStation(source, limitMillis);
    }
  }
}
