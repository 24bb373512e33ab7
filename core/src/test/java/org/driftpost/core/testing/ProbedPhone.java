package org.driftpost.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.encounter.relay.BlockContent;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.platform.NodeListener;

/**
 * A phone with a random store and history, about to meet a {@link FuzzingRelay}. All instances end
 * at the same site and uptime, some with a wrong date, and the relay's material is the same for
 * all: blocks with envelopes and vaccines that some of them hold, and with messages that some of
 * them expect.
 */
public final class ProbedPhone {
  /** What the invariant lets a relay see of a phone, besides the link's type. */
  public enum Access {
    WITH_ZONE_KEY,
    WITHOUT_ZONE_KEY,
    WITHOUT_FIX
  }

  /** Runs one link between {@code phone} and a relay with {@code scriptSeed}. */
  public interface Probe {
    FuzzingRelay run(ProbedPhone phone, long scriptSeed) throws IOException;
  }

  private static final int SITE_COUNT = 6;
  private static final int PROBED_SITE = 1;
  private static final int EVENT_COUNT = 8;
  private static final long HISTORY_MILLIS = 30 * 3_600_000L;

  /** The error of the wall clock during the probes, by history. */
  private static final int[] CLOCK_ERROR_HOURS = {0, 48, 0, -24, 0, 7, 0, 400 * 24};

  public final TestNetwork network =
      new TestNetwork(
          TestRelease.FIRST.addTo(TestNetwork.createUnbundledBuilder(SITE_COUNT)).build(), 1);

  public final TestDevice device;

  private final Random random;
  private final boolean quiet;
  private final List<byte[]> envelopes = new ArrayList<>();
  private final List<byte[]> reports = network.createEnvelopes(8, 6, 0);
  private final List<byte[]> uploads = new ArrayList<>();
  private final List<Encounter> concurrentEnds = new ArrayList<>();
  private int site;

  /** With {@code historySeed} 0 the phone is new, holds nothing, and has no other link. */
  private ProbedPhone(Access access, long historySeed) {
    random = new Random(historySeed * 0x9e3779b97f4a7c15L);
    quiet = historySeed == 0;
    site = (access == Access.WITHOUT_ZONE_KEY ? 3 : 0) + random.nextInt(3);
    device =
        network.addDevice(Role.PHONE, site, 1_000_000L << random.nextInt(4), NodeListener.NONE);
    for (int i = 0; i < 600; i++) {
      envelopes.add(network.createEnvelope(i % 8, network.getZone(i % SITE_COUNT)));
    }
    network.connect(device, "phone", network.addPhone(4), "friend");
    List<byte[]> messages =
        network.sealMessages(historySeed % 2 == 1 ? device : network.addPhone(site), 3, 2);
    reports.add(messages.get(0));
    createUploads(messages);
    for (int i = 0; i < EVENT_COUNT && !quiet; i++) {
      runRandomEvent();
    }
    network.clock.advanceMillis(HISTORY_MILLIS - network.clock.getMonotonicMillis());
    moveTo(PROBED_SITE);
    if (!quiet) {
      runRandomEventHere();
    }
    TestRelease.FIRST.seed(device, (int) historySeed % (TestRelease.SEGMENT_COUNT + 1));
    if (access == Access.WITHOUT_FIX) {
      device.setFix(PROBED_SITE);
      device.node.setMoving(true);
    }
    network.clock.advanceMillis(HISTORY_MILLIS + 3_600_000 - network.clock.getMonotonicMillis());
    network.clock.setWallMillis(
        network.clock.getWallMillis()
            + CLOCK_ERROR_HOURS[(int) historySeed % CLOCK_ERROR_HOURS.length] * 3_600_000L);
    device.node.confirmWallClock();
    device.random.setSeed(historySeed);
  }

  /**
   * Asserts that phones with {@code historyCount} random histories look to each of {@code
   * scriptCount} relays, one after the other, exactly as a new phone does. Returns its transcripts.
   */
  public static List<String> assertIndistinguishable(
      Access access, int historyCount, int scriptCount, Probe probe) throws IOException {
    List<List<String>> expected = new ArrayList<>();
    for (int history = 0; history <= historyCount; history++) {
      ProbedPhone phone = new ProbedPhone(access, history);
      for (int script = 0; script < scriptCount; script++) {
        List<String> transcript = probe.run(phone, script).transcript;
        phone.closeConcurrentLink();
        if (history == 0) {
          expected.add(transcript);
        }
        int start =
            Math.max(0, Arrays.mismatch(transcript.toArray(), expected.get(script).toArray()));
        assertThat(transcript.stream().skip(start).limit(3))
            .as("history %d, script %d, from line %d", history, script, start)
            .isEqualTo(expected.get(script).stream().skip(start).limit(3).toList());
      }
    }
    return expected.stream().flatMap(List::stream).toList();
  }

  public FuzzingRelay createRelay(LinkProperties link, long scriptSeed) {
    return new FuzzingRelay(network, link, scriptSeed, uploads, reports);
  }

  /** Lets the owner write, and other peers come and go, at random. The clock does not move. */
  public void runConcurrentStep() {
    if (quiet || random.nextInt(20) > 0) {
      return;
    }
    int choice = random.nextInt(30);
    if (choice == 0) {
      device.send("friend", "hello");
    } else if (choice < 3) {
      closeConcurrentLink();
      concurrentEnds.add(device.node.startEncounter(TestLink.WIFI));
      concurrentEnds.add(
          choice == 1
              ? createRelay(TestLink.WIFI, random.nextLong())
              : network.createPeer(site, site).sendCopies(drawEnvelopes(20), 1));
    }
    for (int turn = 0; turn < 2 * concurrentEnds.size(); turn++) {
      moveFrames(concurrentEnds.get(turn % 2), concurrentEnds.get(1 - turn % 2), 8);
    }
  }

  /** Fires a due timeout of {@code sender}, and moves up to {@code maxCount} of its frames. */
  public void moveFrames(Encounter sender, Encounter receiver, int maxCount) {
    if (sender.getDeadlineMillis() <= network.clock.getMonotonicMillis()) {
      sender.handleTimeout();
    }
    byte[] frame = new byte[TestLink.WIFI.mtuBytes()];
    for (int i = 0, length; i < maxCount && (length = sender.pollTransmit(frame)) > 0; i++) {
      receiver.handleFrame(frame, length);
    }
  }

  private void closeConcurrentLink() {
    concurrentEnds.forEach(Encounter::close);
    concurrentEnds.clear();
  }

  private void createUploads(List<byte[]> messages) {
    for (int i = 0; i < 30; i++) {
      BlockContent block = new BlockContent();
      if (i % 5 == 0) {
        block.addEnvelope(messages.get(i / 5), 0, false);
      }
      for (int item = 0; item < 8; item++) {
        block.addEnvelope(envelopes.get(20 * i + item), Weight.encodeCoarse(1), item == 0);
        block.addVaccine(TestNetwork.getVaccine(envelopes.get(20 * i + 10 + item)), 0);
      }
      // Some are for other sites, whose keys only some of the phones have.
      uploads.add(network.createCipher(i % 3 == 2 ? i % 4 : PROBED_SITE).seal(block, i));
    }
  }

  private void runRandomEvent() {
    network.clock.advanceSeconds(random.nextInt(3 * 3600));
    if (random.nextInt(3) == 0) {
      moveTo(random.nextInt(SITE_COUNT));
    }
    runRandomEventHere();
  }

  private void runRandomEventHere() {
    ScriptedPeer neighbor = network.createPeer(site, site);
    switch (random.nextInt(9)) {
      case 0, 1 -> neighbor.sendCopies(drawEnvelopes(600), random.nextFloat()).visit(device);
      case 2 -> {
        List<byte[]> delivered = drawEnvelopes(300);
        neighbor.sendCopies(delivered, 1).sendVaccines(delivered).visit(device);
      }
      case 3 -> neighbor.sendCopies(network.createEnvelopes(3000, 15, 0), 1).visit(device);
      case 4 -> device.send("friend", "hello");
      case 5 -> device.restartAfterProcessKill();
      case 6 -> {
        device.node.setUsageLimits(new UsageLimits(1, 1, 1_000_000));
        network.meet(device, network.addRelay(site));
      }
      case 7 -> device.node.setPrivateTravel(true);
      default -> {
        TestDevice relay = network.addRelay(site);
        ScriptedUploader.upload(network, site, relay, drawEnvelopes(600));
        new TestLink(device, relay, TestLink.RADIO).runAndClose(500);
      }
    }
  }

  private void moveTo(int newSite) {
    site = newSite;
    device.moveTo(site);
  }

  private List<byte[]> drawEnvelopes(int maxCount) {
    List<byte[]> shuffled = new ArrayList<>(envelopes);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, 1 + random.nextInt(maxCount));
  }
}
