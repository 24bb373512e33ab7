package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.floorMod;
import static java.lang.StrictMath.min;
import static org.driftpost.replay.scenario.highlands.Slots.DAY_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.SLOTS_PER_DAY;
import static org.driftpost.replay.scenario.highlands.Slots.SLOT_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.SLOT_SECONDS;
import static org.driftpost.replay.scenario.highlands.Slots.isDaytime;
import static org.driftpost.replay.scenario.highlands.Slots.toSlot;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.FaultRow;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;

/** Decides when devices are on, and samples encounters among those that share a venue. */
final class EncounterSampler {
  private final Region region;
  private final Sampler random;

  /** By slot and phone, the index of its venue, or {@link Venue#NONE} while its radio is off. */
  private final char[][] activeVenues;

  private final List<EncounterRow> slotRows = new ArrayList<>();

  EncounterSampler(Region region) {
    this.region = region;
    random = region.random;
    activeVenues = new char[SLOT_COUNT + 1][region.residents.size()];
  }

  void planPower() {
    region.residents.forEach(this::planPhonePower);
    region.relayVillages.forEach(this::planRelayPower);
  }

  /** Returns a crash for each loss of power. */
  List<FaultRow> listFaults() {
    List<BitSet> poweredSlots =
        Stream.concat(
                region.residents.stream().map(resident -> resident.poweredSlots),
                region.relayVillages.stream().map(village -> village.relayPoweredSlots))
            .toList();
    List<FaultRow> faults = new ArrayList<>();
    for (int node = 0; node < poweredSlots.size(); node++) {
      for (int slot = 1; slot < SLOT_COUNT; slot++) {
        if (poweredSlots.get(node).get(slot - 1) && !poweredSlots.get(node).get(slot)) {
          faults.add(new FaultRow(slot * SLOT_SECONDS, node, FaultRow.FaultKind.CRASH));
        }
      }
    }
    return faults;
  }

  /** Writes the first {@code slotCount} slots. The encounters of one pair never overlap. */
  void writeEncounters(ScenarioWriter out, int slotCount) throws IOException {
    List<List<Resident>> occupants =
        Stream.<List<Resident>>generate(ArrayList::new).limit(region.venues.size() + 1L).toList();
    Map<Long, Integer> endSecondsByPair = new HashMap<>();
    for (int slot = 0; slot < slotCount; slot++) {
      occupants.forEach(List::clear);
      for (Resident resident : region.residents) {
        occupants.get(activeVenues[slot][resident.node]).add(resident);
      }
      slotRows.clear();
      for (Venue venue : region.venues) {
        sampleVenue(slot, venue, occupants.get(venue.index()));
      }
      slotRows.sort(Comparator.comparingInt(EncounterRow::startSeconds));
      List<EncounterRow> rows = new ArrayList<>();
      for (EncounterRow row : slotRows) {
        long pair = ChannelGraph.toPairKey(row.nodeA(), row.nodeB());
        if (endSecondsByPair.getOrDefault(pair, -1) < row.startSeconds()) {
          endSecondsByPair.put(pair, row.endSeconds());
          rows.add(row);
        }
      }
      out.writeEncounters(rows);
      int slotEndSeconds = (slot + 1) * SLOT_SECONDS;
      endSecondsByPair.values().removeIf(endSeconds -> endSeconds < slotEndSeconds);
    }
  }

  /** The radio is a two-state Markov chain, whose share of time on differs by phone. */
  void planPhonePower(Resident resident) {
    boolean worker = resident.occupation == Resident.Occupation.WORKER;
    boolean crew = resident.occupation == Resident.Occupation.CREW;
    resident.poweredSlots.set(0, SLOT_COUNT);
    int outageSlot = random.nextInt(1, SLOT_COUNT);
    if (worker && random.nextBoolean(0.04)) {
      resident.poweredSlots.clear(
          outageSlot, outageSlot + random.nextInt(SLOTS_PER_DAY, 4 * SLOTS_PER_DAY));
    } else if (random.nextBoolean(0.15)) {
      resident.poweredSlots.clear(outageSlot, outageSlot + random.nextInt(24, 170));
    }
    double onShare = worker ? min(1, random.nextDouble(0.1, 1.1)) : random.nextDouble(0.6, 1);
    if (crew) {
      onShare = random.nextDouble(0.85, 1);
    }
    boolean onAtNight = crew || random.nextBoolean(0.5 * onShare);
    boolean on = random.nextBoolean(onShare);
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      if (random.nextBoolean(0.1)) {
        on = random.nextBoolean(onShare);
      }
      if (on && (onAtNight || isDaytime(slot)) && resident.poweredSlots.get(slot)) {
        activeVenues[slot][resident.node] = resident.venueIndexes[slot];
      }
    }
  }

  /** Outside the towns, three relays in ten have power only by day. */
  void planRelayPower(Settlement village) {
    village.relayPoweredSlots.set(0, SLOT_COUNT);
    if (village != village.district.getTown() && random.nextBoolean(0.3)) {
      village.relayPoweredSlots.clear(0, toSlot(0, 7));
      for (int day = 0; day < DAY_COUNT; day++) {
        village.relayPoweredSlots.clear(
            toSlot(day, random.nextDouble(18, 21)), toSlot(day + 1, random.nextDouble(6, 8)));
      }
    }
  }

  private void sampleVenue(int slot, Venue venue, List<Resident> present) {
    Settlement village = venue.village();
    boolean atCenter = venue.type() == Venue.VenueType.CENTER;
    boolean relayInRange =
        village.relayPoweredSlots.get(slot)
            && (atCenter || venue.index() == village.hamlets.get(0).index());
    double activity = isDaytime(slot) ? 1 : 0.25;
    for (int index = 0; index < present.size(); index++) {
      Resident resident = present.get(index);
      double centerProbability = resident.occupation == Resident.Occupation.CREW ? 0.9 : 0.55;
      if (relayInRange && random.nextBoolean(atCenter ? centerProbability : 0.008 * activity)) {
        boolean staysOn = village.relayPoweredSlots.get(slot + 1);
        Point point = village.center.point();
        addRow(slot, resident.node, village.relayNode, staysOn, atCenter ? 0.93 : 0.4, point);
      }
      if (present.size() >= 2 && random.nextBoolean(venue.type().encounterProbability * activity)) {
        Resident peer = pickPeer(slot, venue, present, index);
        boolean staysOn = activeVenues[slot + 1][peer.node] != Venue.NONE;
        Point point = venue.index() == resident.hamlet.index() ? resident.home : venue.point();
        addRow(slot, resident.node, peer.node, staysOn, 0.06, point);
      }
    }
  }

  /** Prefers the household or the team, then the next-door neighbors, then anyone present. */
  private Resident pickPeer(int slot, Venue venue, List<Resident> present, int index) {
    Resident resident = present.get(index);
    Team team = resident.team;
    boolean atHome = venue.index() == resident.hamlet.index();
    Resident companion =
        random.pickFrom(team == null || atHome ? resident.household : team.members);
    if (companion != resident
        && activeVenues[slot][companion.node] == venue.index()
        && !random.nextBoolean(0.15)) {
      return companion;
    }
    boolean nextDoor = venue.type() == Venue.VenueType.HAMLET && random.nextBoolean(0.9);
    int distance = random.nextInt(1, min(present.size() - 1, nextDoor ? 2 : present.size()) + 1);
    return present.get(
        floorMod(index + (random.nextBoolean(0.5) ? distance : -distance), present.size()));
  }

  /** An encounter reaches into the next slot only if both devices are still on then. */
  private void addRow(
      int slot, int node, int peer, boolean peerStaysOn, double wifiShare, Point point) {
    LinkType link = random.nextBoolean(wifiShare) ? LinkType.WIFI : LinkType.RADIO;
    int lengthSeconds = random.nextInt(10, 61);
    boolean bothStayOn = peerStaysOn && activeVenues[slot + 1][node] != Venue.NONE;
    int windowSeconds = bothStayOn ? SLOT_SECONDS : SLOT_SECONDS - lengthSeconds;
    int startSeconds = slot * SLOT_SECONDS + random.nextInt(windowSeconds);
    int endSeconds = startSeconds + lengthSeconds;
    slotRows.add(new EncounterRow(startSeconds, endSeconds, node, peer, link, point.toPosition()));
  }
}
