package org.driftpost.replay.adversary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.replay.engine.DeviceOptions;
import org.driftpost.replay.engine.LocalReplay;
import org.driftpost.replay.engine.ProgressListener;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.scenario.Hardware;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioFiles;
import org.driftpost.replay.scenario.ScenarioNetwork;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Checks that the attacks still understand the wire format: they must reach their controls. */
@Execution(ExecutionMode.CONCURRENT)
class AdversaryReplayTest {
  private static final int PHONE_COUNT = 200;

  @TempDir Path directory;
  private int linkBytesPerSecond = 2700;
  private int linkMtuBytes = 255;
  private int visitSeconds = 15;

  /**
   * Two villages of 100. Everyone writes to one contact in the other village, and visits both
   * relays in turn, in a random order. A larger, idle village adjoins only the first, so that
   * {@link AdversaryKeys#ONE_PHONE} lacks the key of the second.
   */
  private Scenario createScenario(int seed) throws IOException {
    StringBuilder nodes = new StringBuilder("node,role,storage_bytes,area,x_m,y_m\n");
    StringBuilder channels = new StringBuilder("node_a,node_b\n");
    StringBuilder messages = new StringBuilder("time_s,sender,recipient,size_bytes\n");
    for (int node = 0; node < PHONE_COUNT + 2; node++) {
      nodes.append(
          node
              + (node < PHONE_COUNT ? ",phone" : ",relay")
              + ",4000000,0,"
              + node % 2 * 5_000
              + ",0\n");
    }
    for (int i = 0; i < PHONE_COUNT; i++) {
      nodes.append((PHONE_COUNT + 2 + i) + (i == 0 ? ",relay" : ",phone") + ",4000000,0,-5000,0\n");
    }
    for (int phone = 0; phone < PHONE_COUNT; phone++) {
      channels.append(phone + "," + (phone ^ 1) + "\n");
      messages.append(("1," + phone + "," + (phone ^ 1) + ",10\n").repeat(5));
    }
    StringBuilder encounters = new StringBuilder("start_s,end_s,node_a,node_b,link,x_m,y_m\n");
    List<Integer> phones = new ArrayList<>(IntStream.range(0, PHONE_COUNT).boxed().toList());
    int timeSeconds = 100;
    for (int visit = 0; visit < 3; visit++) {
      Collections.shuffle(phones, new Random(3L * seed + visit));
      for (int phone : phones) {
        int village = (phone + visit) % 2;
        encounters.append(
            timeSeconds
                + ","
                + (timeSeconds + visitSeconds)
                + ","
                + phone
                + ","
                + (PHONE_COUNT + village)
                + ",radio,"
                + village * 5_000
                + ",0\n");
        timeSeconds += 20;
      }
    }
    return ScenarioFiles.create(
        Files.createDirectories(directory.resolve("seed" + seed)),
        "scenario.toml",
        """
        name = "two villages"
        duration_s = 400000
        message_ttl_s = 259200
        measure_from_s = 100
        measure_to_s = 1000
        [links.radio]
        bytes_per_s = %d
        mtu_bytes = %d
        packet_overhead_bytes = 16
        loss = 0.05
        """
            .formatted(linkBytesPerSecond, linkMtuBytes),
        "nodes.csv",
        nodes.toString(),
        "channels.csv",
        channels.toString(),
        "messages.csv",
        messages.toString(),
        "encounters.csv",
        encounters.toString());
  }

  private LocalReplay createReplay() {
    return new LocalReplay(2, 256 << 20, directory, ProgressListener.NONE);
  }

  private AdversaryReplay.Input createInput(int seed, Design design) throws IOException {
    Scenario scenario = createScenario(seed);
    // These phones meet no others, and upload to a recipient's zone only once they are isolated.
    NetworkFile network =
        ScenarioNetwork.create(scenario, design, Map.of(Setting.PRIVACY_DELAY_SECONDS, 60.0));
    return new AdversaryReplay.Input(scenario, RunSettings.create(scenario, network, seed));
  }

  private JsonNode measurePrivacy(
      Design design, AdversaryReplay.@Nullable Input fitting, AdversaryReplay.Options options)
      throws Exception {
    AdversaryReplay.Outcome outcome =
        AdversaryReplay.run(createReplay(), createInput(0, design), fitting, options);
    assertThat(outcome.result().getViolationTexts()).isEmpty();
    return outcome.privacy();
  }

  private static AdversaryReplay.Options createActiveOptions(AdversaryKeys keys) {
    return new AdversaryReplay.Options(Set.of(AdversaryReplay.Behavior.ACTIVE), keys);
  }

  @Test
  void trackingReachesItsControlsOnTheBaseline() throws Exception {
    JsonNode privacy =
        measurePrivacy(
            Design.BASELINE,
            null,
            new AdversaryReplay.Options(
                EnumSet.allOf(AdversaryReplay.Behavior.class), AdversaryKeys.RELAY));

    assertThat(privacy.fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder(
            "relay_tracking",
            "active_tracking",
            "targeted_tracking",
            "marker_tracing",
            "sender_recipient");
    assertThat(privacy.at("/relay_tracking/success").asDouble()).isGreaterThan(0.5);
    assertThat(privacy.at("/active_tracking/success").asDouble()).isGreaterThan(0.9);
  }

  @Test
  void attacksWithEveryZoneKeyReachTheirControlsOnAnotherScenario() throws Exception {
    JsonNode privacy =
        measurePrivacy(
            Design.ZONED,
            createInput(1, Design.ZONED),
            createActiveOptions(AdversaryKeys.EVERY_ZONE));

    assertThat(privacy.at("/active_tracking/trials").asInt()).isEqualTo(2 * PHONE_COUNT);
    assertThat(privacy.at("/targeted_tracking/success").asDouble()).isGreaterThan(0.5);
    assertThat(privacy.at("/sender_recipient/chance").asDouble()).isCloseTo(0.01, within(1e-9));
    assertThat(privacy.at("/sender_recipient/success").asDouble()).isGreaterThan(0.1);
  }

  private List<Visit> listActiveVisits(AdversaryKeys keys, double privateTravelShare)
      throws Exception {
    AdversaryReplay.Input input = createInput(0, Design.ZONED);
    Keyring keyring =
        keys.createKeyring(
            input.scenario(), NetworkFile.decode(input.settings().network()), directory);
    RelayObserver observer =
        new RelayObserver(
            new Geography(input, keyring), true, 1, relay -> relay == PHONE_COUNT + 1);
    DeviceOptions devices =
        new DeviceOptions(
            Hardware.SCENARIO, 0, 0, 0, 0, 0, 0, privateTravelShare, 0, true, false, 1);
    createReplay().run(input.scenario(), input.settings().withDevices(devices), observer);
    return observer.poolLogs();
  }

  @Test
  void relayWithoutKeysGetsBlocksButNoPhoneRecords() throws Exception {
    List<Visit> visits = listActiveVisits(AdversaryKeys.RELAY, 0);

    assertThat(visits)
        .allMatch(visit -> visit.enrolled && visit.getTrait(Visit.Trait.CLAIMS_RESIDENCE) < 0)
        .anyMatch(visit -> visit.getTrait(Visit.Trait.BLOCK_COUNT) > 0)
        .allMatch(visit -> visit.getTrait(Visit.Trait.UPLOAD_COUNT) < 0);
  }

  /** An isolated phone offers at most its own 5 messages. */
  @Test
  void relayWithoutTheZoneKeyGetsNoCarriedCopy() throws Exception {
    assertThat(listActiveVisits(AdversaryKeys.ONE_PHONE, 0))
        .filteredOn(visit -> visit.relay == PHONE_COUNT + 1)
        .hasSizeGreaterThan(PHONE_COUNT / 2)
        .allMatch(visit -> visit.getTrait(Visit.Trait.UPLOAD_COUNT) < 0)
        .allMatch(visit -> visit.getTrait(Visit.Trait.OFFERED_COUNT) <= 5)
        .allMatch(visit -> visit.getTrait(Visit.Trait.HANDOFF_COUNT) <= 0);
  }

  @Test
  void tagReadReachesItsControlWithTheZoneKey() throws Exception {
    assertThat(measureTagBytes(AdversaryKeys.EVERY_ZONE)).isGreaterThan(10_000);
  }

  @Test
  void tagReadShowsNothingWithoutTheZoneKey() throws Exception {
    assertThat(measureTagBytes(AdversaryKeys.ONE_PHONE)).isCloseTo(0, within(500.0));
  }

  /**
   * Returns by how much the first village's tags shorten the mean burst of a read in the second.
   * Only the visitors of the first pass have none.
   */
  private double measureTagBytes(AdversaryKeys keys) throws Exception {
    linkBytesPerSecond = 22_000;
    linkMtuBytes = 670;
    // The probes before a read take 12 s, and the read 3 s.
    visitSeconds = 18;
    int secondPassSeconds = 100 + 20 * PHONE_COUNT;
    Map<Boolean, Double> meanBytesByTagged =
        listActiveVisits(keys, 0).stream()
            .filter(visit -> !visit.burstBytesByZone.isEmpty())
            .collect(
                Collectors.groupingBy(
                    visit -> visit.timeSeconds >= secondPassSeconds,
                    Collectors.averagingDouble(
                        visit ->
                            visit.getMaxBurstBytes()
                                - visit.getTrait(Visit.Trait.BASELINE_BURST_BYTES))));
    return meanBytesByTagged.get(false) - meanBytesByTagged.get(true);
  }

  @Test
  void privateTravelErasesCookies() throws Exception {
    assertThat(listActiveVisits(AdversaryKeys.EVERY_ZONE, 1))
        .allMatch(visit -> !visit.markersAfter.isEmpty() && visit.markersBefore.isEmpty());
  }
}
