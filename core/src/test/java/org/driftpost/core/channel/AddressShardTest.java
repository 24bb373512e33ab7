package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.channel.TestEndpoint.DAY_SECONDS;
import static org.driftpost.core.channel.TestEndpoint.HOUR_SECONDS;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.address.AddressTable;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node with more channels than one shard of its address table holds. */
class AddressShardTest {
  private static final int CONTACT_COUNT = 2500;
  private static final int WRITER_COUNT = 24;
  private static final int RANKING_SECONDS = 6 * HOUR_SECONDS;

  private final SettableClock clock = new SettableClock();
  private final TestEndpoint office =
      new TestEndpoint(clock, EndpointPairFixture.NETWORK, 1, 32_000_000);
  private final List<TestEndpoint> writers = new ArrayList<>();

  @BeforeEach
  void addWriters() {
    for (int index = 0; index < WRITER_COUNT; index++) {
      writers.add(new TestEndpoint(clock, EndpointPairFixture.NETWORK, 2 + index));
      TestEndpoint.importChannel(office, "office", writers.get(index), "writer" + index);
    }
  }

  private void importIdleContacts(int start, int end) {
    office
        .getMessenger()
        .runBatch(() -> IntStream.range(start, end).forEach(this::importIdleContact));
  }

  private void importIdleContact(int index) {
    byte[] secret = Pack.longToBigEndian(new long[] {1, index});
    office.getMessenger().importChannel("idle" + index, secret, true, office.homeZone);
  }

  private void startLimitedOffice() {
    importIdleContacts(0, CONTACT_COUNT);
    office.restart();
    office.endpoint.enableWorkLimit();
  }

  private List<byte[]> sealReports() {
    writers.forEach(writer -> writer.send("office", "report"));
    return writers.stream().flatMap(writer -> writer.takeEnvelopes().stream()).toList();
  }

  private long getRankingCount() {
    return office.getInternals().getRankingCount();
  }

  /** Does what an event loop does in one turn. */
  private void runStep() {
    long rankingCount = getRankingCount();
    office.nodeClock.update();
    office.endpoint.runBackgroundStep();
    office.runDueTasks();
    assertThat(getRankingCount() - rankingCount).isLessThanOrEqualTo(1);
  }

  private void finishRemainingWork() {
    do {
      runStep();
    } while (office.endpoint.hasRemainingWork());
  }

  private void advanceToNextPeriod(int periodSeconds) {
    clock.advanceSeconds(periodSeconds - clock.getWallMillis() / 1000 % periodSeconds);
  }

  @Test
  void everyReportArrivesWhileTheTableGrowsAndSplits() {
    for (int count = 0; count < CONTACT_COUNT; count += 500) {
      importIdleContacts(count, count + 500);
      office.fetch(sealReports());
      assertThat(office.receiveTexts()).hasSize(WRITER_COUNT);
    }
  }

  @Test
  void searchOfARecordStopsAtEachReportOfAnyShardAndSkipsMostOthers() {
    importIdleContacts(0, CONTACT_COUNT);
    long[] addresses = new SplittableRandom(1).longs(100 * WRITER_COUNT).toArray();
    List<Integer> reportIndexes = new ArrayList<>();
    for (byte[] report : sealReports()) {
      reportIndexes.add(99 * reportIndexes.size());
      addresses[reportIndexes.get(reportIndexes.size() - 1)] = Envelope.getAddress(report, 0);
    }

    List<Integer> foundIndexes = new ArrayList<>();
    for (int index = office.endpoint.findFirstExpected(addresses, 0);
        index < addresses.length;
        index = office.endpoint.findFirstExpected(addresses, index + 1)) {
      foundIndexes.add(index);
    }
    assertThat(foundIndexes).containsAll(reportIndexes).hasSizeLessThan(2 * WRITER_COUNT);
  }

  @Test
  void lookupsRankNothingAndMissNothingWhileANewDayIsRanked() {
    advanceToNextPeriod(DAY_SECONDS);
    clock.advanceSeconds(23 * HOUR_SECONDS);
    startLimitedOffice();
    finishRemainingWork();
    advanceToNextPeriod(DAY_SECONDS);
    long firstCount = getRankingCount();

    do {
      long rankingCount = getRankingCount();
      office.fetch(sealReports());
      assertThat(office.receiveTexts()).hasSize(WRITER_COUNT);
      assertThat(getRankingCount()).isEqualTo(rankingCount);
      assertThat(office.endpoint.isReadyForEncounters()).isTrue();
      runStep();
    } while (office.endpoint.hasRemainingWork());

    assertThat(getRankingCount() - firstCount).isGreaterThanOrEqualTo(3);
  }

  @Test
  void lookupBeforeTheFirstRankingFindsItsAddress() {
    startLimitedOffice();
    runStep();
    assertThat(office.endpoint.isReadyForEncounters()).isFalse();

    office.fetch(sealReports());

    assertThat(office.receiveTexts()).hasSize(WRITER_COUNT);
  }

  @Test
  void rankingFromBeforeASuspendIsNotUsed() {
    startLimitedOffice();
    finishRemainingWork();
    clock.advanceSeconds(3 * DAY_SECONDS);
    office.runDueTasks();
    assertThat(office.endpoint.isReadyForEncounters()).isFalse();

    office.fetch(sealReports());

    assertThat(office.receiveTexts()).hasSize(WRITER_COUNT);
  }

  @Test
  void scanOfCarriedCopiesWaitsForTheFirstRanking() {
    startLimitedOffice();
    LongArrayList carriedAddresses = new LongArrayList();
    sealReports().forEach(envelope -> carriedAddresses.add(Envelope.getAddress(envelope, 0)));
    AddressTable.Carried carried =
        new AddressTable.Carried() {
          @Override
          public boolean contains(long address) {
            return carriedAddresses.contains(address);
          }

          @Override
          public void forEachBatch(ObjIntConsumer<long[]> action) {
            long[] batch = new SplittableRandom(1).longs(1000).toArray();
            for (int i = 0; i < carriedAddresses.size(); i++) {
              batch[37 * i] = carriedAddresses.get(i);
            }
            action.accept(batch, 37 * (carriedAddresses.size() - 1) + 1);
          }
        };
    LongArrayList found = new LongArrayList();
    office.endpoint.collectCarriedAddresses(true, carried, found);
    int keyVersion = office.endpoint.getKeyVersion();
    assertThat(getRankingCount()).isZero();

    finishRemainingWork();

    assertThat(office.endpoint.getKeyVersion()).isNotEqualTo(keyVersion);
    office.endpoint.collectCarriedAddresses(false, carried, found);
    assertThat(found.toArray()).containsExactlyInAnyOrder(carriedAddresses.toArray());
  }

  @Test
  void directDeliveryReachesEveryShardWhileItIsStale() {
    advanceToNextPeriod(RANKING_SECONDS);
    clock.advanceSeconds(RANKING_SECONDS - HOUR_SECONDS);
    startLimitedOffice();
    finishRemainingWork();
    advanceToNextPeriod(RANKING_SECONDS);

    for (TestEndpoint writer : writers) {
      writer.send("office", "report");
      TestEndpoint.exchangeDirectly(writer, office);
    }

    assertThat(office.receiveTexts()).hasSize(WRITER_COUNT);
  }

  @Test
  void searchThatMatchesABurstInTwoPlacesTestsFewAddressesTwice() {
    TestEndpoint writer = writers.get(0);
    writer.disableBundles();
    IntStream.range(0, 400).forEach(index -> writer.send("office", "report " + index));
    List<byte[]> envelopes = writer.takeEnvelopes();
    // This leaves gaps far below the next expected index.
    office.fetch(envelopes.subList(0, 1));
    for (int index = 4; index < 200; index += 4) {
      office.carry(envelopes.subList(index, index + 1));
    }
    startLimitedOffice();
    finishRemainingWork();
    LongHashSet announced = new LongHashSet();
    envelopes.forEach(envelope -> announced.add(Envelope.getAddress(envelope, 0)));
    LongArrayList tested = new LongArrayList();
    office.endpoint.collectExpectedAddresses(Role.RELAY, tested);
    // An announcement's pages bring the first matches in a random order.
    Arrays.sort(tested.buffer, 0, tested.size());
    int maxCount = tested.size() + 3000;

    for (int position = 0; position < tested.size(); position++) {
      if (announced.contains(tested.get(position))) {
        office.endpoint.collectFollowingAddresses(tested.get(position), tested);
      }
      assertThat(tested.size()).isLessThan(maxCount);
    }

    assertThat(tested.contains(Envelope.getAddress(envelopes.get(399), 0))).isTrue();
  }

  @Test
  void queryStartsWithTheBusyChannelsOfAllShards() {
    startLimitedOffice();
    for (int day = 0; day < 4; day++) {
      IntStream.range(0, 5).forEach(round -> office.fetch(sealReports()));
      advanceToNextPeriod(DAY_SECONDS);
      finishRemainingWork();
    }
    office.fetch(sealReports());
    advanceToNextPeriod(RANKING_SECONDS);
    finishRemainingWork();

    LongArrayList expected = new LongArrayList();
    office.endpoint.collectExpectedAddresses(Role.PHONE, expected);

    expected.resize(512);
    assertThat(sealReports())
        .filteredOn(envelope -> expected.contains(Envelope.getAddress(envelope, 0)))
        .hasSizeGreaterThan(WRITER_COUNT * 3 / 4);
  }
}
