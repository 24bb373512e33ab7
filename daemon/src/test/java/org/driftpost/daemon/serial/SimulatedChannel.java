package org.driftpost.daemon.serial;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.BiPredicate;
import org.driftpost.core.platform.Clock;

/**
 * Half-duplex modems on one frequency, in virtual time. A modem detects a carrier only after a
 * delay. A frame is lost at each receiver where it overlaps another, and otherwise with 5% chance.
 */
final class SimulatedChannel implements Clock {
  static final Modulation MODULATION = new Modulation.Lora(125_000, 7, 5);

  private static final int STEP_MILLIS = 5;
  private static final int CARRIER_DETECT_MILLIS = 10;

  /** The chance per step that a modem sends on a free channel: 1 in 4 for each 20 ms. */
  private static final double PERSISTENCE = 0.07;

  private static final double LOSS_RATE = 0.05;

  record Transmission(int sender, long startMillis, long endMillis, byte[] frame) {}

  final class Station {
    final int index = stations.size();
    final EncounterSource source;
    final RadioChannel radio;
    final Queue<byte[]> modemQueue = new ArrayDeque<>();
    long deadlineMillis;
    int wakeUpCount;

    Station(EncounterSource source, int limitMillis) {
      this.source = source;
      AirtimeLedger ledger = new AirtimeLedger(limitMillis, null, state -> {}, "", nowMillis);
      radio = new RadioChannel(MODULATION, ledger, random::nextLong, nowMillis);
    }
  }

  final Random random;
  final List<Station> stations = new ArrayList<>();
  final List<Transmission> transmissions = new ArrayList<>();
  private final List<Transmission> recentTransmissions = new ArrayList<>();
  BiPredicate<Integer, Integer> inRange = (first, second) -> true;
  int collisionCount;
  long nowMillis;

  SimulatedChannel(long seed) {
    random = new Random(seed);
  }

  Station addStation(EncounterSource source, int limitMillis) {
    Station station = new Station(source, limitMillis);
    stations.add(station);
    return station;
  }

  void runFor(long durationMillis) throws IOException {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += STEP_MILLIS;
      recentTransmissions.removeIf(old -> old.endMillis() < nowMillis - 500);
      for (Transmission transmission : recentTransmissions) {
        if (transmission.endMillis() <= nowMillis
            && transmission.endMillis() > nowMillis - STEP_MILLIS) {
          deliverFrame(transmission);
        }
      }
      for (Station station : stations) {
        pollStation(station);
      }
    }
  }

  /** Returns the most airtime that one station used in any hour. */
  long getPeakHourMillis() {
    long peakMillis = 0;
    for (Station station : stations) {
      Queue<Transmission> hour = new ArrayDeque<>();
      long totalMillis = 0;
      for (Transmission next : transmissions) {
        if (next.sender() == station.index) {
          hour.add(next);
          totalMillis += next.endMillis() - next.startMillis();
          while (hour.element().endMillis() < next.endMillis() - 3_600_000) {
            totalMillis -= hour.element().endMillis() - hour.remove().startMillis();
          }
          peakMillis = Math.max(peakMillis, totalMillis);
        }
      }
    }
    return peakMillis;
  }

  private void pollStation(Station station) throws IOException {
    if (station.deadlineMillis <= nowMillis) {
      station.wakeUpCount++;
      station.radio.handleTimeouts(nowMillis);
      byte[] frame = station.radio.pollFrame(station.source, nowMillis);
      if (frame != null) {
        station.modemQueue.add(frame);
      }
      station.deadlineMillis = station.radio.getDeadlineMillis(true, nowMillis);
    }
    if (!station.modemQueue.isEmpty()
        && !hasCarrier(station)
        && random.nextDouble() < PERSISTENCE) {
      byte[] frame = station.modemQueue.remove();
      long endMillis = nowMillis + MODULATION.getAirtimeMillis(frame.length);
      Transmission transmission = new Transmission(station.index, nowMillis, endMillis, frame);
      transmissions.add(transmission);
      recentTransmissions.add(transmission);
    }
  }

  private boolean hasCarrier(Station station) {
    return recentTransmissions.stream()
        .filter(other -> isAudible(other, station) && other.endMillis() > nowMillis)
        .anyMatch(
            other ->
                other.sender() == station.index
                    || other.startMillis() + CARRIER_DETECT_MILLIS < nowMillis);
  }

  private void deliverFrame(Transmission transmission) {
    for (Station station : stations) {
      if (station.index == transmission.sender() || !isAudible(transmission, station)) {
        continue;
      }
      long overlapCount =
          recentTransmissions.stream()
              .filter(other -> isAudible(other, station))
              .filter(
                  other ->
                      other.startMillis() < transmission.endMillis()
                          && other.endMillis() > transmission.startMillis())
              .count();
      if (overlapCount > 1) {
        collisionCount++;
      } else if (random.nextDouble() >= LOSS_RATE) {
        station.radio.handleFrame(station.source, transmission.frame(), nowMillis);
        station.deadlineMillis = nowMillis;
      }
    }
  }

  private boolean isAudible(Transmission transmission, Station station) {
    return transmission.sender() == station.index
        || inRange.test(transmission.sender(), station.index);
  }

  @Override
  public long getWallMillis() {
    return 1_801_440_000_000L + nowMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }
}
