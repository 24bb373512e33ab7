package org.driftpost.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkTest {
  private static final LinkProperties RADIO = new LinkProperties(LinkKind.RADIO, 255, 680);
  private static final LinkProperties WIFI = new LinkProperties(LinkKind.WIFI, 1200, 1_000_000);

  @Property(tries = 300, seed = "1")
  void deliversRecordsInOrderUnderLossDuplicationAndReordering(
      @ForAll long seed,
      @ForAll @IntRange(min = 64, max = 1600) int mtuBytes,
      @ForAll @IntRange(max = 20) int lossPercent,
      @ForAll @IntRange(max = 200) int maxDelayMillis,
      @ForAll @IntRange(min = 1, max = 40) int burstFrames,
      @ForAll boolean bothInitiate) {
    LinkPair pair =
        new LinkPair(new LinkProperties(LinkKind.WIFI, mtuBytes, 100_000), seed, bothInitiate);
    pair.lossRate = lossPercent / 100.0;
    pair.duplicationRate = 0.1;
    pair.maxDelayMillis = maxDelayMillis;
    pair.burstFrames = burstFrames;
    pair.first.offerRecords(pair.random.nextInt(200), 0, 300, pair.random);
    pair.first.offerRecords(1, Link.MAX_RECORD_BYTES, Link.MAX_RECORD_BYTES, pair.random);
    pair.second.offerRecords(pair.random.nextInt(200), 0, 300, pair.random);
    pair.runUntilIdle();
    assertAllDelivered(pair);
  }

  @Test
  void recoversFromTheLossOfEachFrame() {
    for (int index = 0; index < 60; index++) {
      LinkPair pair = createBusyPair(index / 2, index % 2 == 0);
      pair.droppedFrameIndex = index / 2;
      pair.runUntilIdle();
      assertAllDelivered(pair);
    }
  }

  @Test
  void deliversAPrefixAndClosesWhenCutAtEachFrame() {
    for (int index = 0; index < 20; index++) {
      LinkPair pair = createBusyPair(index, false);
      int frameCount = index;
      pair.runUntil(() -> pair.transmittedFrames.size() >= frameCount);
      pair.lossRate = 1;
      long cutMillis = pair.nowMillis;
      pair.runUntil(() -> pair.first.link.isClosed() && pair.second.link.isClosed());
      List<byte[]> received = pair.second.receivedRecords;
      assertThat(received)
          .containsExactlyElementsOf(pair.first.offeredRecords.subList(0, received.size()));
      assertThat(pair.nowMillis - cutMillis).isLessThan(47_000);
    }
  }

  @Test
  void crossedFirstMessagesLeaveOneInitiator() {
    for (int seed = 0; seed < 10; seed++) {
      LinkPair pair = createBusyPair(seed, true);
      byte[] fromFirst = pair.first.pollFrame();
      assertThat(pair.first.handleFrame(pair.second.pollFrame())).isTrue();
      assertThat(pair.second.handleFrame(fromFirst)).isTrue();
      pair.runUntilIdle();
      assertAllDelivered(pair);
    }
  }

  /** The last two cases share the channel with four other links, unknown to this one. */
  @ParameterizedTest
  @CsvSource({
    "0, 1, 0, 680, 0.91", "0, 16, 2000, 680, 0.91", "0.05, 1, 0, 680, 0.84",
    "0.05, 16, 0, 680, 0.85", "0.05, 1, 2000, 680, 0.85", "0.05, 16, 2000, 680, 0.85",
    "0.05, 8, 0, 136, 0.85", "0.05, 8, 2000, 136, 0.85"
  })
  void mostTransmittedBytesAreRecords(
      double lossRate, int burstFrames, int reverseCount, int bytesPerSecond, double minShare) {
    LinkPair pair = new LinkPair(RADIO, 1, false);
    pair.lossRate = lossRate;
    pair.burstFrames = burstFrames;
    pair.bytesPerSecond = bytesPerSecond;
    pair.first.offerRecords(2000, 300, 300, pair.random);
    pair.second.offerRecords(reverseCount, 300, 300, pair.random);
    pair.runUntilIdle();
    assertAllDelivered(pair);
    double share = (2000 + reverseCount) * 300.0 / pair.getTransmittedBytes();
    System.out.printf("loss %s, burst %d: record share %.3f%n", lossRate, burstFrames, share);
    assertThat(share).isGreaterThan(minShare);
  }

  @Test
  void idleLinkStaysOpenUntilThePeerIsSilentForTenSeconds() {
    LinkPair pair = new LinkPair(WIFI, 1, false);
    pair.lossRate = 0.2;
    pair.runUntil(() -> pair.nowMillis > 600_000 || pair.first.link.isClosed());
    assertThat(pair.first.link.isIdle() && !pair.first.link.isClosed()).isTrue();
    assertThat(pair.transmittedFrames).hasSizeLessThan(500);
    pair.lossRate = 1;
    long cutMillis = pair.nowMillis;
    pair.runUntil(() -> pair.first.link.isClosed() && pair.second.link.isClosed());
    assertThat(pair.nowMillis - cutMillis).isBetween(5_000L, 10_200L);
  }

  @Test
  void rejectsModifiedReflectedAndRepeatedFrames() {
    LinkPair pair = createBusyPair(1, false);
    LinkPeer sender = pair.first;
    LinkPeer receiver = pair.second;
    for (int frameIndex = 0; frameIndex < 6; frameIndex++) {
      byte[] frame = sender.pollFrame();
      for (int i = 0; i < frame.length; i++) {
        byte[] modified = frame.clone();
        modified[i] ^= (byte) (1 << i % 8);
        assertThat(receiver.handleFrame(modified)).isFalse();
        assertThat(receiver.link.handleFrame(frame, i)).isFalse();
      }
      assertThat(sender.handleFrame(frame)).isFalse();
      assertThat(receiver.handleFrame(frame)).isTrue();
      assertThat(receiver.handleFrame(frame)).isEqualTo(frameIndex == 0);
      LinkPeer previousSender = sender;
      sender = receiver;
      receiver = previousSender;
    }
    pair.runUntilIdle();
    assertAllDelivered(pair);
  }

  @Test
  void responderIgnoresAnotherNetwork() {
    LinkPair pair = new LinkPair(RADIO, 1, false);
    byte[] otherKey = new byte[32];
    Arrays.fill(otherKey, (byte) 1);
    Link responder = new Link(false, otherKey, RADIO, pair, pair.random::nextLong, pair.second);
    byte[] frame = pair.first.pollFrame();
    assertThat(responder.handleFrame(frame, frame.length)).isFalse();
    assertThat(responder.pollTransmit(new byte[255])).isZero();
  }

  @Test
  void noBitOfTheFirstFramesIsConstantAcrossEncounters() {
    Set<String> observedBits = new HashSet<>();
    for (int seed = 0; seed < 40; seed++) {
      LinkPair pair = createBusyPair(seed, false);
      pair.runUntilIdle();
      for (int index = 0; index < 4; index++) {
        byte[] frame = pair.transmittedFrames.get(index);
        for (int bit = 0; bit < 49 * 8; bit++) {
          observedBits.add(index + " " + bit + " " + (frame[bit / 8] >> bit % 8 & 1));
        }
      }
    }
    assertThat(observedBits).hasSize(4 * 49 * 8 * 2);
  }

  @Test
  void pullsRecordsOnlyForTheFrameBeingFilledAndStopsAtTheWindow() {
    LinkPair pair = new LinkPair(RADIO, 1, false);
    pair.runUntilIdle();
    pair.first.offerRecords(1000, 99, 99, pair.random);
    assertThat(pair.first.pollFrame()).hasSize(255);
    assertThat(pair.first.pendingRecords).hasSize(997);
    for (int i = 1; i < FrameFormat.WINDOW_SEGMENTS; i++) {
      assertThat(pair.first.pollFrame()).hasSize(255);
    }
    assertThat(pair.first.pollFrame()).isEmpty();
  }

  @Test
  void refusesAnOversizedRecord() {
    LinkPair pair = new LinkPair(RADIO, 1, false);
    pair.first.pendingRecords.add(new byte[Link.MAX_RECORD_BYTES + 1]);
    assertThatThrownBy(pair::runUntilIdle).hasMessageContaining("8193 bytes");
  }

  @Test
  void beaconIsRecognizedOnlyWithItsNetworkKey() {
    Random random = new Random(1);
    byte[] beacon = Beacon.create(LinkPeer.NETWORK_KEY, random::nextLong);
    byte[] otherKey = new byte[32];
    random.nextBytes(otherKey);
    assertThat(Beacon.isBeacon(LinkPeer.NETWORK_KEY, beacon, beacon.length)).isTrue();
    assertThat(Beacon.isBeacon(LinkPeer.NETWORK_KEY, beacon, beacon.length - 1)).isFalse();
    assertThat(Beacon.isBeacon(otherKey, beacon, beacon.length)).isFalse();
    assertThat(Beacon.create(LinkPeer.NETWORK_KEY, random::nextLong)).isNotEqualTo(beacon);
  }

  private static LinkPair createBusyPair(long seed, boolean bothInitiate) {
    LinkPair pair = new LinkPair(RADIO, seed, bothInitiate);
    pair.first.offerRecords(10, 200, 400, pair.random);
    pair.second.offerRecords(10, 200, 400, pair.random);
    return pair;
  }

  private static void assertAllDelivered(LinkPair pair) {
    assertThat(pair.first.link.isClosed() || pair.second.link.isClosed()).isFalse();
    assertThat(pair.first.initiator).isNotEqualTo(pair.second.initiator);
    assertThat(pair.first.handshakeHash).hasSize(32).isEqualTo(pair.second.handshakeHash);
    assertThat(pair.second.receivedRecords.toArray())
        .isEqualTo(pair.first.offeredRecords.toArray());
    assertThat(pair.first.receivedRecords.toArray())
        .isEqualTo(pair.second.offeredRecords.toArray());
  }
}
