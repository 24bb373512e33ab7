package org.driftpost.replay.scenario.generate;

import static org.driftpost.replay.scenario.generate.Profile.DAY_COUNT;
import static org.driftpost.replay.scenario.generate.Profile.DAY_SECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.FaultRow;
import org.driftpost.replay.scenario.FaultRow.FaultKind;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;

/**
 * Writes the five reference profiles. Published figures depend on their exact bytes, so the order
 * of the random draws in the Valleys classes must never change.
 */
record ValleysGenerator(Profile profile, ValleysMap map, Sampler random) {
  private static final double MESSAGES_PER_PHONE_DAY = 37.5;

  void write(ScenarioWriter out) throws IOException {
    ValleysPopulation population = new ValleysPopulation(map, profile == Profile.SPARSE, random);
    for (ValleysPopulation.ValleysPhone phone : population.phones) {
      out.writeNode(DeviceKind.PHONE, map.getArea(phone.home()), map.villages.get(phone.home()));
    }
    for (int village = 0; village < map.villages.size(); village++) {
      out.writeNode(DeviceKind.RELAY, map.getArea(village), map.villages.get(village));
    }
    for (int[] channel : population.channels) {
      out.writeChannel(channel[0], channel[1]);
    }
    new ValleysEncounters(map, population, profile, random).writeEncounters(out);
    writeMessages(population, out);
    if (profile == Profile.SURGE) {
      writeFaults(population.phones.size(), out);
    }
  }

  /** Channel activity is log-normal, and messages come in bursts with a mean length of 2. */
  private void writeMessages(ValleysPopulation population, ScenarioWriter out) throws IOException {
    double[] weights = Sampler.accumulate(random.sampleFactors(population.channels.size(), 1.2));
    for (int day = 0; day < DAY_COUNT; day++) {
      List<MessageRow> rows = new ArrayList<>();
      int loadFactor = profile == Profile.SURGE && day >= 2 && day < 4 ? 3 : 1;
      while (rows.size() < population.phones.size() * MESSAGES_PER_PHONE_DAY * loadFactor) {
        int[] channel = population.channels.get(random.sampleIndex(weights));
        int side = random.nextInt(2);
        int secondOfDay = 5 * 3_600 + random.nextInt(17 * 3_600);
        do {
          int timeSeconds = day * DAY_SECONDS + secondOfDay;
          int sizeBytes = random.sampleMessageSize(80);
          rows.add(new MessageRow(0, timeSeconds, channel[side], channel[1 - side], sizeBytes));
          secondOfDay += 5 + random.nextInt(120);
        } while (random.source.nextBoolean() && secondOfDay < DAY_SECONDS);
      }
      out.writeMessages(rows);
    }
  }

  /** Crashes hit 2% of the phones and 20% of the relays a day; one fault in ten is permanent. */
  private void writeFaults(int phoneCount, ScenarioWriter out) throws IOException {
    List<FaultRow> rows = new ArrayList<>();
    for (int node = 0; node < phoneCount + map.villages.size(); node++) {
      boolean destroyed = false;
      for (int day = 0; day < DAY_COUNT && !destroyed; day++) {
        if (random.nextDouble() < (node < phoneCount ? 0.02 : 0.2)) {
          destroyed = random.nextInt(10) == 0;
          int timeSeconds = day * DAY_SECONDS + 6 * 3_600 + random.nextInt(15 * 3_600);
          rows.add(
              new FaultRow(timeSeconds, node, destroyed ? FaultKind.DESTROY : FaultKind.CRASH));
        }
      }
    }
    out.writeFaults(rows);
  }
}
