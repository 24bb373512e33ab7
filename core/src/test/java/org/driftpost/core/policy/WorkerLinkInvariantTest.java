package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.core.testing.TestRelease;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two phones with the same movements, different earlier peers and equal randomness send identical
 * frames on worker links. scripts/check-removed-rules shows that this fails without each rule.
 */
class WorkerLinkInvariantTest {
  private static final NetworkFile NETWORK =
      TestRelease.FIRST.addTo(TestNetwork.createBuilder(6)).build();
  private static final int CAPACITY_BYTES = 300_000;
  private static final int HOME_SITE = 0;

  /** Its village has the key of no zone that the phone visits. */
  private static final int STRANGER_SITE = 5;

  private static final int MARKER_COUNT = 60;
  private static final int FLOOD_COUNT = 1500;
  private static final long HISTORY_MILLIS = 20 * 60_000;

  /** What peers did to one of the two phones, at its home. */
  enum History {
    CACHE_COPIES,
    COUNTED_COPIES,
    FORGERIES_AT_THE_SAME_ADDRESSES,
    VACCINES,
    RELAY_STREAM,
    FULL_STORE,
    FULL_STORE_IN_EARLIER_STAYS,
    EXHAUSTED_LIMITS,
    PART_OF_THE_RELEASE,
    WHOLE_RELEASE
  }

  /** How both phones get from that stay to the one in which they are compared. */
  enum Journey {
    NONE,
    TO_A_RESIDENT_THAT_HOLDS_THE_MARKERS,
    TO_THE_NEXT_ZONE,
    AWAY_AND_HOME_AGAIN,
    WITH_A_CRASH_ON_ARRIVAL,
    WITH_A_RESTART_BEFORE_LEAVING,
    WITHOUT_A_FIX
  }

  static Stream<Arguments> listCases() {
    return Stream.of(History.values())
        .flatMap(
            history -> Stream.of(Journey.values()).map(journey -> Arguments.of(history, journey)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void earlierPeersChangeNoFrame(History history, Journey journey) {
    boolean limited = history == History.EXHAUSTED_LIMITS;

    Run expected = new Run(limited).travel(journey, null).probePhone();
    Run actual = new Run(limited).travel(journey, history).probePhone();

    assertThat(actual.findFirstDifferentRecord(expected)).as("%s, %s", history, journey).isEmpty();
    assertThat(actual.frames.toArray(new byte[0][]))
        .isDeepEqualTo(expected.frames.toArray(new byte[0][]));
  }

  /** Between the commit of the new zone and the next save, the saved labels are the old stay's. */
  @Test
  void powerLossAtAnyWriteOfAnArrivalChangesNoRecord() {
    boolean interrupted = true;
    for (int operationCount = 0; interrupted; operationCount++) {
      Run expected = new Run(false).travel(Journey.NONE, null);
      Run actual = new Run(false).travel(Journey.NONE, History.COUNTED_COPIES);

      expected.arriveWithPowerLoss(operationCount);
      interrupted = actual.arriveWithPowerLoss(operationCount);

      assertThat(actual.probePhone().findFirstDifferentRecord(expected.probePhone()))
          .as("power loss after %d storage operations", operationCount)
          .isEmpty();
    }
  }

  /** The control: with the zone key, the same probes detect each history. */
  @ParameterizedTest
  @EnumSource
  void earlierPeersChangeTheFramesOfAResidentLink(History history) {
    Run expected = new Run(history == History.EXHAUSTED_LIMITS).travel(Journey.NONE, null);
    Run actual = new Run(history == History.EXHAUSTED_LIMITS).travel(Journey.NONE, history);
    expected.proberSite = HOME_SITE;
    actual.proberSite = HOME_SITE;

    assertThat(actual.probePhone().findFirstDifferentRecord(expected.probePhone()))
        .startsWith("link 0");
  }

  /** One phone's life. Everything but the history is equal in any two. */
  private static final class Run implements NodeListener {
    final List<byte[]> frames = new ArrayList<>();
    private final List<String> records = new ArrayList<>();
    private int linkNumber;
    private final TestNetwork network = new TestNetwork(NETWORK, 1);
    private final TestDevice phone = network.addDevice(Role.PHONE, HOME_SITE, CAPACITY_BYTES, this);
    private final List<byte[]> markers = createEnvelopes(MARKER_COUNT);
    private int site = HOME_SITE;
    private boolean withFix = true;
    private int proberSite = STRANGER_SITE;

    Run(boolean limited) {
      if (limited) {
        phone.node.setUsageLimits(new UsageLimits(60, 2, 1_000_000));
      }
    }

    /** A null {@code history} has no peers. */
    Run travel(Journey journey, History history) {
      for (int stay = 0; stay < 8; stay++) {
        if (history == History.FULL_STORE_IN_EARLIER_STAYS) {
          flood(site).visit(phone);
        }
        network.clock.advanceMillis(
            HISTORY_MILLIS - network.clock.getMonotonicMillis() % HISTORY_MILLIS);
        moveTo(1 - site);
      }
      if (history != null) {
        applyHistory(history);
      }
      network.clock.advanceMillis(
          HISTORY_MILLIS - network.clock.getMonotonicMillis() % HISTORY_MILLIS);
      if (journey == Journey.WITHOUT_A_FIX) {
        phone.setFix(HOME_SITE);
        network.clock.advanceSeconds(3600);
        site = 2;
        withFix = false;
      } else if (journey != Journey.NONE) {
        leaveHome(journey);
      }
      return this;
    }

    private void leaveHome(Journey journey) {
      // A start draws the instance key.
      phone.random.setSeed(4);
      // The restart saves the labels, and the crash leaves them as they were then.
      if (journey == Journey.WITH_A_RESTART_BEFORE_LEAVING
          || journey == Journey.WITH_A_CRASH_ON_ARRIVAL) {
        phone.restart();
      }
      moveTo(1);
      network.clock.advanceSeconds(60);
      if (journey == Journey.AWAY_AND_HOME_AGAIN) {
        moveTo(HOME_SITE);
      } else if (journey == Journey.WITH_A_CRASH_ON_ARRIVAL) {
        phone.restartAfterProcessKill();
      } else if (journey == Journey.TO_A_RESIDENT_THAT_HOLDS_THE_MARKERS) {
        // A real node sends only the markers that the phone did not bring.
        TestDevice resident = network.addPhone(site);
        network.createPeer(site, site).sendCopies(markers, 1).visit(resident);
        network.meet(phone, resident);
        network.clock.advanceMillis(
            HISTORY_MILLIS - network.clock.getMonotonicMillis() % HISTORY_MILLIS);
      }
    }

    /** Returns whether the arrival failed before its last commit. */
    boolean arriveWithPowerLoss(int operationCount) {
      // The restart saves the labels with this fix. An old fix would end the stay after any
      // restart.
      phone.setFix(HOME_SITE);
      phone.restart();
      phone.storage.failAfter(operationCount);
      boolean interrupted = false;
      try {
        moveTo(1);
      } catch (StorageException e) {
        interrupted = true;
      }
      phone.random.setSeed(4);
      phone.restartAfterPowerLoss();
      moveTo(1);
      return interrupted;
    }

    private void applyHistory(History history) {
      ScriptedPeer neighbor = network.createPeer(HOME_SITE, HOME_SITE);
      switch (history) {
        case CACHE_COPIES -> neighbor.sendCopies(markers, 1).visit(phone);
        case COUNTED_COPIES -> neighbor.offer(markers, 6).visit(phone);
        case FORGERIES_AT_THE_SAME_ADDRESSES ->
            neighbor.offer(markers.stream().map(Run::alterEnvelope).toList(), 6).visit(phone);
        case VACCINES -> neighbor.sendCopies(markers, 1).sendVaccines(markers).visit(phone);
        case PART_OF_THE_RELEASE -> TestRelease.FIRST.seed(phone, 2);
        case WHOLE_RELEASE -> TestRelease.FIRST.seed(phone, TestRelease.SEGMENT_COUNT);
        case RELAY_STREAM -> streamFromRelay(markers);
        default -> {
          flood(HOME_SITE).visit(phone);
          flood(HOME_SITE).sendCopies(markers, 4).visit(phone);
        }
      }
    }

    @Override
    public void onRecord(
        byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
      if (sent) {
        records.add(
            "link "
                + linkNumber
                + ": "
                + HexFormat.of().formatHex(buffer, offset, offset + length));
      }
    }

    /** Returns both versions of the first plaintext record that differs, or "". */
    String findFirstDifferentRecord(Run other) {
      int index = Arrays.mismatch(records.toArray(), other.records.toArray());
      return index < 0
          ? ""
          : String.format("%.80s, expected %.80s", records.get(index), other.records.get(index));
    }

    private void startComparison() {
      records.clear();
      // The first run of the due tasks draws a random number, whether or not a peer causes it.
      phone.node.runDueTasks();
      phone.random.setSeed(2);
      network.random.setSeed(3);
    }

    /** Collects what the phone sends on a series of worker links. */
    Run probePhone() {
      startComparison();
      List<byte[]> firstHalf = markers.subList(0, MARKER_COUNT / 2);
      List<byte[]> secondHalf = markers.subList(MARKER_COUNT / 2, MARKER_COUNT);
      List<Supplier<ScriptedPeer>> probes =
          List.of(
              () ->
                  createStranger(TestLink.WIFI)
                      .probe(markers)
                      .addRecord(createReleaseRequest())
                      .addRecord(new byte[] {RecordKind.END}),
              () -> createStranger(TestLink.WIFI).offer(firstHalf.subList(0, 15), 4),
              () -> createStranger(TestLink.RADIO).sendCopies(firstHalf.subList(15, 30), 0.5f),
              () -> createStranger(TestLink.RADIO).acceptBatches().probe(markers),
              () -> createStranger(TestLink.WIFI).offer(createPrefixCollisions(secondHalf), 1),
              () -> flood(STRANGER_SITE),
              () ->
                  createStranger(TestLink.WIFI)
                      .sendVaccines(markers.subList(10, 20))
                      .sendVaccines(secondHalf),
              () -> createStranger(TestLink.WIFI).acceptBatches().probe(markers),
              () -> flood(STRANGER_SITE),
              () -> createStranger(TestLink.WIFI).probe(markers));
      for (Supplier<ScriptedPeer> probe : probes) {
        ScriptedPeer peer = probe.get().visit(phone);
        assertThat(peer.claims).as("the claims of a worker link").hasSize(1);
        frames.addAll(peer.frames);
        linkNumber++;
      }
      assertThat(phone.node.getStatus().positionNeeded()).isEqualTo(!withFix);
      return this;
    }

    private static byte[] createReleaseRequest() {
      ByteBuffer record = ByteBuffer.allocate(11).put(RecordKind.RELEASE).put((byte) 0);
      return record.putLong(TestRelease.FIRST.release().getId()).put((byte) 0x1f).array();
    }

    private void streamFromRelay(List<byte[]> envelopes) {
      TestDevice relay = network.addRelay(site);
      ScriptedUploader.upload(network, site, relay, envelopes);
      int recordCount = records.size();
      network.meet(phone, relay);
      // The ciphertext of an upload depends on the private copies.
      records.subList(recordCount, records.size()).clear();
    }

    private void moveTo(int newSite) {
      site = newSite;
      phone.moveTo(site);
    }

    private ScriptedPeer createStranger(LinkProperties link) {
      return new ScriptedPeer(network, Role.PHONE, link).setSites(proberSite, site);
    }

    private ScriptedPeer flood(int enrolledSite) {
      return network
          .createPeer(enrolledSite, site)
          .sendCopies(createEnvelopes(FLOOD_COUNT), 0.25f)
          .offer(createEnvelopes(FLOOD_COUNT / 8), 2);
    }

    private List<byte[]> createEnvelopes(int count) {
      return IntStream.range(0, count)
          .mapToObj(i -> network.createEnvelope(4 + i % 4, network.getZone(i % 3)))
          .toList();
    }

    /** A node declines the fourth envelope with a marker's prefix only if it holds the marker. */
    private static List<byte[]> createPrefixCollisions(List<byte[]> envelopes) {
      List<byte[]> collisions = new ArrayList<>();
      for (byte[] envelope : envelopes) {
        for (int i = 1; i <= 4; i++) {
          byte[] collision = envelope.clone();
          collision[Long.BYTES] ^= (byte) i;
          collisions.add(collision);
        }
      }
      return collisions;
    }

    private static byte[] alterEnvelope(byte[] envelope) {
      byte[] altered = envelope.clone();
      altered[altered.length - 1] ^= 1;
      return altered;
    }
  }
}
