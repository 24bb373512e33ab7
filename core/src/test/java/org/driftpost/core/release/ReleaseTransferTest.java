package org.driftpost.core.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.core.testing.TestRelease.FIRST;
import static org.driftpost.core.testing.TestRelease.SEGMENT_COUNT;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.core.testing.TestRelease;
import org.junit.jupiter.api.Test;

class ReleaseTransferTest {
  private static final LinkProperties BLE = new LinkProperties(LinkKind.BLE, 1024, 22_000);

  private final TestNetwork network =
      new TestNetwork(FIRST.addTo(TestNetwork.createBuilder(6)).build(), 1);
  private final TestDevice seed = FIRST.seed(network.addPhone(0), SEGMENT_COUNT);
  private final RecordLog received = new RecordLog();
  private final TestDevice phone = network.addDevice(Role.PHONE, 0, 300_000, received);

  @Test
  void releaseFollowsTheRoundAndCompletePhonesExchangeNothing() {
    network.connect(seed, "seed", phone, "phone");
    seed.send("phone", "hello");

    meet(seed, phone, 60);

    assertThat(readApk(phone)).isEqualTo(FIRST.apk());
    assertThat(phone.receiveTexts()).containsExactly("hello");
    List<Byte> kinds = received.listKinds();
    assertThat(kinds.indexOf(RecordKind.RELEASE)).isGreaterThan(kinds.indexOf(RecordKind.END));
    assertThat(getSentBytes(seed)).isLessThan(FIRST.apk().length * 101L / 100);

    long sentBytes = getSentBytes(seed) + getSentBytes(phone);
    meet(seed, phone, 60);
    assertThat(getSentBytes(seed) + getSentBytes(phone)).isEqualTo(sentBytes);
  }

  @Test
  void messageThatIsWrittenDuringATransferWaitsForOneSegmentAtMost() {
    network.connect(seed, "seed", phone, "phone");
    TestLink link = new TestLink(seed, phone, BLE).runFor(1, false);

    seed.send("phone", "hello");
    link.runFor(5, false);

    assertThat(phone.receiveTexts()).containsExactly("hello");
    assertThat(getHeldCount(phone)).isLessThan(3);
  }

  @Test
  void downloadResumesAcrossPowerLossesAndPeers() {
    for (int count = 1; count < SEGMENT_COUNT; count++) {
      TestDevice peer = FIRST.seed(network.addPhone(0), SEGMENT_COUNT);
      TestLink link = new TestLink(peer, phone, BLE);
      while (getHeldCount(phone) < count) {
        assertThat(link.step()).isTrue();
      }
      // Into the next segment.
      link.runAndClose(2);
      phone.restartAfterPowerLoss();
      assertThat(getHeldCount(phone)).isGreaterThanOrEqualTo(count);
    }

    meet(seed, phone, 60);

    assertThat(readApk(phone)).isEqualTo(FIRST.apk());
    assertThat(getSentBytes(seed)).isLessThan(2L * AppRelease.SEGMENT_BYTES);
  }

  @Test
  void twoPartialPhonesCompleteEachOther() {
    TestDevice other = FIRST.seed(network.addPhone(0), 2);
    for (int index = 2; index < SEGMENT_COUNT; index++) {
      phone.node.getReleases().importSegment(index, AppRelease.copySegment(FIRST.apk(), index));
    }

    meet(other, phone, 60);

    assertThat(readApk(phone)).isEqualTo(readApk(other)).isEqualTo(FIRST.apk());
  }

  @Test
  void fullDiskPausesTheDownloadAndAFullStoreLosesNoCopyToIt() {
    network.createPeer(0, 0).sendCopies(network.createEnvelopes(3000, 15, 0), 1).visit(phone);
    phone.hasSpaceForRelease = false;
    meet(seed, phone, 60);
    assertThat(getSentBytes(seed)).isZero();

    phone.hasSpaceForRelease = true;
    phone.releaseStorage.setLimitBytes(AppRelease.SEGMENT_BYTES * 5 / 2);
    meet(seed, phone, 60);
    assertThat(getHeldCount(phone)).isBetween(2, 3);
    assertThat(phone.releaseStorage.listFiles()).hasSize(getHeldCount(phone));

    Map<Long, Integer> copies = phone.getCounts();
    phone.releaseStorage.setLimitBytes(Long.MAX_VALUE);
    meet(FIRST.seed(network.addPhone(0), SEGMENT_COUNT), phone, 60);

    assertThat(readApk(phone)).isEqualTo(FIRST.apk());
    assertThat(phone.getCounts().keySet()).isNotEmpty().isEqualTo(copies.keySet());
  }

  @Test
  void damagedSegmentIsNeverServedAndIsFetchedAgain() throws IOException {
    TestDevice intact = FIRST.seed(network.addPhone(0), SEGMENT_COUNT);
    seed.releaseStorage.corruptByte(seed.releaseStorage.listFiles().get(0), 7);

    meet(seed, phone, 60);
    assertThat(List.of(getHeldCount(seed), getHeldCount(phone))).containsOnly(SEGMENT_COUNT - 1);

    phone.releaseStorage.truncate(phone.releaseStorage.listFiles().get(0), 100);
    phone.restart();
    assertThat(getHeldCount(phone)).isEqualTo(SEGMENT_COUNT - 2);

    meet(intact, seed, 60);
    meet(seed, phone, 60);
    assertThat(readApk(phone)).isEqualTo(FIRST.apk());
  }

  @Test
  void importReplacesADamagedSegment() throws IOException {
    seed.releaseStorage.corruptByte(seed.releaseStorage.listFiles().get(0), 7);

    FIRST.seed(seed, SEGMENT_COUNT);

    assertThat(readApk(seed)).isEqualTo(FIRST.apk());
  }

  @Test
  void falseSegmentIsDiscardedAndItsPeerIsNotAskedAgain() {
    ReleaseTransfer liar = new ReleaseTransfer(seed.node.getReleases(), 0);
    ReleaseTransfer victim = new ReleaseTransfer(phone.node.getReleases(), 0);
    liar.handleRecord(new FieldReader("request", victim.pollRecord(true)));

    for (byte[] record; (record = liar.pollRecord(true)) != null; ) {
      record[record.length - 1] ^= (byte) (record.length > 100 ? 1 : 0);
      victim.handleRecord(new FieldReader("record", record));
    }

    assertThat(phone.releaseStorage.listFiles()).isEmpty();
    assertThat(victim.pollRecord(true)).isNull();
  }

  @Test
  void ownersLimitAndADutyCycleStopTheTransfer() {
    new TestLink(seed, phone, new LinkProperties(LinkKind.RADIO, 254, 2700, 0.1))
        .runFor(120, true)
        .close();
    assertThat(getSentBytes(seed) + getSentBytes(phone)).isZero();

    phone.node.setUsageLimits(new UsageLimits(16, 16, 1_000_000));
    meet(seed, phone, 60);

    assertThat(getHeldCount(phone)).isBetween(1, 3);
  }

  @Test
  void privateTravelErasesAPartialDownloadOnly() {
    FIRST.seed(phone, 2);
    for (TestDevice device : List.of(seed, phone)) {
      device.node.setPrivateTravel(true);
      device.moveTo(1);
    }

    assertThat(phone.releaseStorage.listFiles()).isEmpty();
    assertThat(readApk(seed)).isEqualTo(FIRST.apk());
  }

  @Test
  void nextReleaseSpreadsWithItsFileAndReplacesTheFiles() {
    FIRST.seed(phone, SEGMENT_COUNT);
    TestRelease next = TestRelease.create(2);
    seed.node.updateNetwork(next.addTo(startUpdate(network.file)).build());
    assertThatThrownBy(() -> FIRST.seed(seed, 1)).hasMessageContaining("not the APK of release v2");
    next.seed(seed, SEGMENT_COUNT);

    meet(seed, phone, 60);
    meet(seed, phone, 60);

    assertThat(readApk(phone)).isEqualTo(next.apk());
    assertThat(phone.releaseStorage.listFiles()).hasSize(SEGMENT_COUNT);
  }

  @Test
  void updatesKeepTheReleaseOutsideTheRelayEditionAndRefuseAnOlderOrLargerOne() {
    NetworkFile second = TestRelease.create(2).addTo(startUpdate(network.file)).build();
    NetworkFile third = startUpdate(second).build();
    long nowSeconds = network.clock.getWallMillis() / 1000;

    assertThat(third.getAppRelease().getVersionCode()).isEqualTo(2);
    assertThat(third.getRelayEdition(nowSeconds).encode())
        .isEqualTo(network.file.getRelayEdition(nowSeconds).encode());
    assertThatThrownBy(() -> FIRST.addTo(startUpdate(third))).hasMessageContaining("v2 is already");
    assertThatThrownBy(
            () -> AppRelease.create(new byte[AppRelease.MAX_BYTES + 1], 3, "", new byte[0]))
        .hasMessageContaining("16777216");
  }

  private static NetworkBuilder startUpdate(NetworkFile previous) {
    return NetworkBuilder.startUpdate(TestEnrollment.SIGNING_KEY, previous);
  }

  private static void meet(TestDevice first, TestDevice second, int maxSeconds) {
    new TestLink(first, second, BLE).runFor(maxSeconds, true).close();
  }

  private static int getHeldCount(TestDevice device) {
    return device.node.getReleases().getHeldCount();
  }

  private static long getSentBytes(TestDevice device) {
    return device.node.getCounters().get(Counter.RELEASE_BYTES);
  }

  private static byte[] readApk(TestDevice device) {
    ByteArrayOutputStream apk = new ByteArrayOutputStream();
    assertThat(getHeldCount(device)).isEqualTo(SEGMENT_COUNT);
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      apk.writeBytes(device.node.getReleases().readSegment(index));
    }
    return apk.toByteArray();
  }
}
