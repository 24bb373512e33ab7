// The zone updates, searches, receipts and re-sends of every channel, over a transport that is slowed flooding. It has no link capacity, so it
// counts envelopes instead. Unlike scale_model.cpp it follows all messages, and its runs differ by about 0.03 points. ../../movers.md has its results.
// Build: g++ -Ofast -march=native -std=c++17 -o channel_model channel_model.cpp
// Usage: channel_model SCENARIO_DIRECTORY "key=value ..." ...   (one run for each argument)
// The defaults are the rules of release 0.5.0. Those of 0.6.0 are
// "arrival_km=6 arrival_hour=14 relocation_h=40 home_update=0 search_trigger=2 first_count=2 count_per_item=2 search_trip=1 near_move_delay=1".
#include <fstream>
#include <sstream>

#include "world.h"

constexpr int NEVER = INT32_MAX, TICK_S = 2400;

struct Rules {
  map<string, double> options;
  double take_option(const char* key, double fallback) {
    auto entry = options.extract(key);
    return entry ? entry.mapped() : fallback;
  }
#define RULE(name, fallback) const double name = take_option(#name, fallback)
  RULE(seed, 0);
  RULE(stray_share, 0.35);      // of the envelopes that also reach a zone beside their origin or destination
  RULE(arrival_km, 0);          // Above 0, a stop this far from every site of the last night's zone sets the second zone,
  RULE(arrival_min, 30);        // after this time,
  RULE(arrival_hour, 0);        // and from this hour of the day.
  RULE(max_day_trips, 99);      // A phone with more distant day trips so far announces no arrival.
  RULE(arrival_active_h, 1e4);  // Only a channel that had a message this recently is told before the night.
  RULE(ends_second, 0);         // A night at home ends the second zone.
  RULE(relocation_h, 20);       // A stay this long that includes a night moves the home.
  RULE(update_delay_h, 1);
  RULE(update_active_h, 1e4);   // Other channels get their updates with a receipt's weight.
  RULE(home_update, 2);         // for a new home that was announced as the second zone. 0: none; 1: with a receipt's weight; 2: with a message's
  RULE(repeat_weight, 1);       // 0: each repeat of an update has a receipt's weight
  RULE(search_trigger, 0);      // of the first search. 0: a new home; 1: that and a pending message; 2: any new zone and a pending message; 3: never
  RULE(first_count, 12);        // zones of that search
  RULE(count_per_item, 0);      // and for each pending message,
  RULE(count_per_rank, 0);      // and for each zone that is nearer to the own former zone than the new one
  RULE(search_timeout_factor, 1);
  RULE(near_move_delay, 0);     // After an own move to one of the 12 nearest zones, distant zones are added one search later.
  RULE(search_trip, 0);         // The first search is around the contact's second zone, if it has one.
  RULE(search_silence_h, 0);    // It waits until the contact's latest packet is this old.
  RULE(idle_searches, 1);       // 0: an unconfirmed move starts no timed search without a pending message
  RULE(nearby_count, 12);
  RULE(distant_count, 36);
  RULE(search_by_cost, 0);      // Zones are ordered by route cost, and not by steps.
  RULE(min_resend_h, 0);        // A message with less time left is not re-sent after a move.
  RULE(second_only, 0);         // 1: receipts and updates omit the home of a contact that has a second zone; 2: messages too
#undef RULE
};

struct Zones {
  short home = -1, trip = -1;
  bool operator==(Zones other) const { return home == other.home && trip == other.trip; }
  bool covers(int zone) const { return zone < 0 || zone == home || zone == trip; }
  bool covers(Zones other) const { return covers(other.home) && covers(other.trip); }
};

enum Cause { MESSAGE, MOVE_RESEND, TIMEOUT_RESEND, RECEIPT, UPDATE, LIGHT_UPDATE, MOVE_SEARCH, TIMED_SEARCH, VACCINE, CAUSE_COUNT };
constexpr const char* CAUSE_NAMES[] = {"message", "move", "timeout", "receipt", "update", "light_update", "move_search", "timed_search"};

struct Packet {
  int sealed, departure, end;
  short zone, origin;
  uint8_t cause;
  bool requests_reply;
  float stray_draw;
  Zones sender_zones, recipient_zones;
  vector<int> messages;
};
struct Transmission { int message, sealed, timeout_count; Zones zones; };

// One end of a channel.
struct End {
  int owner, peer, reverse;
  Zones peer_zones, announced;
  int peer_seconds = 0, update_due = NEVER, update_count = 0, search_start = 0, search_count = 0, unanswered_since = 0, delay_s = 0, reply_due = NEVER, last_message = 0;
  bool is_home_unconfirmed = false, is_search_deferred = false, is_move_distant = false;
  vector<Transmission> transmissions;
  vector<Packet> inbound;
  size_t next_step = 0;
  int flooded_until = 0;
};

struct Phone {
  Zones zones;
  int zone, night_zone, enrolled_zone, last_seen = 0, arrival = 0, second_until = 0, stop_start = 0, next_due = 0, village, last_encounter = 0;
  Position stop_position = {0, 0};
  int move_rank = 0, day_trip_count = 0;
  bool is_provisional = false, was_distant = false;
  map<int, int> first_visits;
};

// For each end, the times at which flooding tells its owner of the peer's later envelopes.
struct Step { int time, flooded_until; };

class Network {
 public:
  World& world;
  const Trace& trace;
  const ZoneMap& zone_map;
  vector<End> ends;
  vector<vector<int>> ends_by_owner, peers_by_owner, by_steps, by_cost;
  vector<vector<Step>> steps;
  vector<Phone> phones;

  Network(World& source, const string& cache_path) : world(source), trace(source.trace), zone_map(source.zone_map), ends_by_owner(trace.devices.size()), peers_by_owner(trace.devices.size()) {
    for (size_t device = 0; device < trace.devices.size(); device++) {
      Phone& phone = phones.emplace_back();
      phone.zones.home = phone.zone = phone.night_zone = phone.enrolled_zone = world.get_home_zone(device), phone.village = trace.devices[device].village;
    }
    for (auto [a, b] : trace.channels) for (auto [owner, peer] : {pair{a, b}, pair{b, a}})
      peers_by_owner[owner].push_back(peer), ends_by_owner[owner].push_back(ends.size()), ends.push_back({owner, peer, int(ends.size() ^ 1), phones[peer].zones, phones[owner].zones});
    for (int origin = 0; origin < zone_map.zone_count; origin++) {
      auto& zones = by_steps.emplace_back(1, origin);
      for (size_t index = 0; index < zones.size(); index++) for (int zone = 0; zone < zone_map.zone_count; zone++)
        if (zone_map.trips[zones[index]][zone] && !count(zones.begin(), zones.end(), zone)) zones.push_back(zone);
      auto& sorted = by_cost.emplace_back(zones);
      stable_sort(sorted.begin(), sorted.end(), [&](int a, int b) { return zone_map.costs[origin][a] < zone_map.costs[origin][b]; });
    }
    steps.resize(ends.size());
    if (ifstream cache{cache_path, ios::binary}) {
      for (auto& list : steps) list.resize(cache.get()), cache.read(reinterpret_cast<char*>(list.data()), list.size() * sizeof(Step));
      return;
    }
    flood_clocks();
    ofstream cache{cache_path, ios::binary};
    for (auto& list : steps) cache.put(list.size()), cache.write(reinterpret_cast<char*>(list.data()), list.size() * sizeof(Step));
  }

  // Returns whether a night has passed. A phone enrolls again after two nights in a zone.
  bool record_night(Phone& phone, int now, int& previous_night_zone) const {
    if (World::get_next_night(exchange(phone.last_seen, now)) == World::get_next_night(now)) return false;
    previous_night_zone = exchange(phone.night_zone, phone.zone);
    if (previous_night_zone == phone.zone) phone.enrolled_zone = phone.zone;
    return true;
  }
  bool has_key(const Phone& phone) const { return world.zone_keys[phone.enrolled_zone][phone.zone]; }

 private:
  // A vector clock for each device: the latest tick of every other device that has reached it. A third of the encounters are used.
  void flood_clocks() {
    size_t count = phones.size();
    vector<uint8_t> clocks(count * count);
    vector<Phone> states = phones;
    for (auto& encounter : trace.encounters) {
      int unused, zone = zone_map.zone_of_village[encounter.village];
      for (int device : {encounter.a, encounter.b}) record_night(states[device], encounter.start, unused), states[device].zone = zone;
      bool is_local = zone == states[encounter.a].enrolled_zone && zone == states[encounter.b].enrolled_zone;
      if (world.get_connected_s(encounter) <= 0 || hash_to_unit(&encounter - trace.encounters.data()) > (is_local ? 0.33f : 0.6f)) continue;
      for (int device : {encounter.a, encounter.b}) clocks[device * count + device] = encounter.start / TICK_S;
      for (auto [from, to] : {pair{encounter.a, encounter.b}, pair{encounter.b, encounter.a}}) {
        if (!has_key(states[to]) || (trace.devices[to].relay && !has_key(states[from]))) continue;
        uint8_t *__restrict source = &clocks[from * count], *__restrict target = &clocks[to * count];
        for (size_t index = 0; index < peers_by_owner[to].size(); index++)
          if (int peer = peers_by_owner[to][index]; source[peer] > target[peer]) steps[ends_by_owner[to][index]].push_back({encounter.start, source[peer] * TICK_S});
        for (size_t index = 0; index < count; index++) target[index] = max(target[index], source[index]);
      }
    }
  }
};

class Run {
 public:
  Run(const Network& source, const Rules& selected) : network(source), rules(selected), trace(source.trace), zone_map(source.zone_map), ends(source.ends), phones(source.phones), delivered_at(trace.messages.size(), NEVER) {}

  void run_scenario() {
    size_t next_message = 0;
    for (auto& encounter : trace.encounters) {
      for (; next_message < trace.messages.size() && trace.messages[next_message].time <= encounter.start; next_message++) now = trace.messages[next_message].time, write_message(next_message);
      now = encounter.start;
      for (int device : {encounter.a, encounter.b}) if (!trace.devices[device].relay) update_phone(device, encounter);
      if (End* end = network.ends_by_owner[encounter.a].size() < network.ends_by_owner[encounter.b].size() ? find_end(encounter.a, encounter.b) : find_end(encounter.b, encounter.a)) exchange_directly(*end);
    }
    print_report();
  }

 private:
  const Network& network;
  const Rules& rules;
  const Trace& trace;
  const ZoneMap& zone_map;
  vector<End> ends;
  vector<Phone> phones;
  vector<int> delivered_at;
  int now = 0;
  double counts[CAUSE_COUNT] = {}, copy_cost = 0, byte_cost = 0;

  End* find_end(int owner, int peer) {
    auto& peers = network.peers_by_owner[owner];
    size_t index = find(peers.begin(), peers.end(), peer) - peers.begin();
    return index == peers.size() ? nullptr : &ends[network.ends_by_owner[owner][index]];
  }
  float draw_for(const End& end, int salt) const { return hash_to_unit(mix_bits(uint64_t(&end - ends.data()) << 32 | salt) + uint64_t(rules.seed)); }
  int get_delay_s(const End& end) const { return end.delay_s ? end.delay_s : (end.peer_zones.home == phones[end.owner].zones.home ? 6 : 18) * HOUR_S; }
  int get_timeout_s(const End& end, float round_trip_count) const { return (2 * get_delay_s(end) + 8 * HOUR_S) * round_trip_count + HOUR_S; }
  bool is_active(const End& end, double hours) const { return !end.transmissions.empty() ? hours >= 0 : now - end.last_message < hours * HOUR_S && (end.last_message || hours > 1000); }

  // An envelope's cost in copies and bytes follows the census of real nodes in ../../movers.md.
  void send_packet(End& end, int zone, Cause cause, int message = -1, bool requests_reply = false) {
    Phone& phone = phones[end.owner];
    bool is_light = cause >= RECEIPT && cause != UPDATE;
    auto& inbound = ends[end.reverse].inbound;
    if (message >= 0) for (auto& packet : inbound)
      if (packet.zone == zone && packet.cause == cause && packet.sealed >= phone.last_encounter && packet.messages.size() < 3 && abs(packet.end - trace.messages[message].time - trace.ttl_s) < HOUR_S) return byte_cost += get_cost(phone.zone, zone) * 0.5, packet.messages.push_back(message);
    float route_cost = zone < 0 ? zone_map.costs[phone.zone][phones[end.peer].zone] : zone_map.costs[phone.zone][zone], copies = cause == VACCINE ? 0 : get_cost(phone.zone, zone) * (is_light ? 0.45 : 1);
    counts[cause]++, copy_cost += copies, byte_cost += copies * (message >= 0 ? 1 : is_light ? 0.4 : 0.55);
    int salt = mix_bits(uint64_t(message >= 0 ? message : now / (6 * HOUR_S) + 0x4000000) << 16 ^ (zone + 1) << 2 ^ (cause == VACCINE) ^ 2 * (cause == TIMEOUT_RESEND)) & 0x3ffffff0;
    if (draw_for(end, salt) < (cause == VACCINE ? 0.3 + 0.05 * route_cost : (is_light ? 0.05 : 0.01) + (is_light ? 0.012 : 0.006) * route_cost)) return;
    int extra_s = -logf(1.0001f - draw_for(end, salt + 1)) * (0.5 + 0.3 * route_cost) * (is_light ? 2.5 : 1) * HOUR_S;
    inbound.push_back({now, now + extra_s, (message >= 0 ? trace.messages[message].time : now) + trace.ttl_s, short(zone), short(phone.zone), uint8_t(cause), requests_reply || end.update_due != NEVER,
                       draw_for(end, salt + 2) * (is_light ? 2.5f : 1), phone.zones, end.peer_zones, message >= 0 ? vector<int>{message} : vector<int>{}});
    if (cause != VACCINE && cause < MOVE_SEARCH) end.reply_due = NEVER;
  }
  float get_cost(int origin, int zone) const { return origin == zone ? 0.3 : 0.7 + 0.08 * min(15.f, zone_map.costs[origin][zone]); }

  void send_to_contact(End& end, Cause cause, int message = -1, Zones covered = {}) {
    bool omits_home = end.peer_zones.trip >= 0 && rules.second_only > (message >= 0);
    for (int zone : {int(end.peer_zones.trip), omits_home ? -1 : end.peer_zones.home}) if (!covered.covers(zone)) send_packet(end, zone, cause, message);
    if (cause >= RECEIPT) end.reply_due = NEVER;
  }

  void write_message(int index) {
    End* end = find_end(trace.messages[index].sender, trace.messages[index].recipient);
    end->transmissions.push_back({index, now, 0, end->peer_zones}), end->last_message = now;
    end->unanswered_since = end->unanswered_since ? end->unanswered_since : now;
    send_to_contact(*end, MESSAGE, index);
  }

  void update_phone(int device, const Encounter& encounter) {
    Phone& phone = phones[device];
    update_zones(phone, encounter);
    if (now >= phone.next_due) {
      phone.next_due = now + 1800;
      for (int index : network.ends_by_owner[device]) if (End& end = ends[index]; !is_idle(end, phone)) receive_packets(end), run_timers(end);
    }
    phone.last_encounter = now + 1;
  }

  static bool is_idle(const End& end, const Phone& phone) {
    return end.inbound.empty() && end.transmissions.empty() && end.announced == phone.zones && min(end.update_due, end.reply_due) == NEVER && !end.search_start && !end.unanswered_since && !end.is_home_unconfirmed;
  }

  // As MovementHistory.java.
  void update_zones(Phone& phone, const Encounter& encounter) {
    Zones before = phone.zones;
    int previous_night_zone, zone = zone_map.zone_of_village[encounter.village];
    if (now >= phone.second_until) phone.zones.trip = -1;
    if (network.record_night(phone, now, previous_night_zone)) {
      if (phone.zone == phone.zones.home) phone.zones.trip = rules.ends_second || phone.is_provisional ? -1 : phone.zones.trip;
      else if (phone.zone == previous_night_zone) phone.zones = {short(phone.zone), -1};
      else phone.zones.trip = phone.zone, phone.second_until = now + 3 * DAY_S;
      phone.day_trip_count += exchange(phone.was_distant, false) && phone.zone == previous_night_zone;
      phone.is_provisional = false, phone.next_due = 0;
    }
    if (zone != phone.zone) phone.zone = zone, phone.arrival = now, phone.first_visits.try_emplace(zone, now);
    if (exchange(phone.village, encounter.village) != encounter.village && rules.arrival_km) phone.was_distant |= get_night_distance_m(phone) >= rules.arrival_km * 1000;
    if (get_distance_m(encounter.position, phone.stop_position) > 500) phone.stop_position = encounter.position, phone.stop_start = now;
    if (zone != phone.zones.home && zone == phone.night_zone && now - phone.arrival >= rules.relocation_h * HOUR_S) phone.zones = {short(zone), -1};
    if (rules.arrival_km && phone.day_trip_count <= rules.max_day_trips && !phone.zones.covers(zone) && now - phone.stop_start >= rules.arrival_min * 60 && now % DAY_S >= rules.arrival_hour * HOUR_S && phone.first_visits[zone] / DAY_S == now / DAY_S &&
        get_night_distance_m(phone) >= rules.arrival_km * 1000)
      phone.zones.trip = zone, phone.second_until = now + 3 * DAY_S, phone.is_provisional = true;
    if (auto& zones = network.by_steps[before.trip >= 0 ? before.trip : before.home]; !before.covers(phone.zones)) phone.move_rank = find(zones.begin(), zones.end(), phone.zone) - zones.begin();
    if (!(before == phone.zones)) phone.next_due = 0;
  }

  float get_night_distance_m(const Phone& phone) const {
    float distance_m = 1e9;
    for (size_t village = 0; village < trace.relays.size(); village++)
      if (zone_map.zone_of_village[village] == phone.night_zone) distance_m = min(distance_m, get_distance_m(trace.get_relay_position(phone.village), trace.get_relay_position(village)));
    return distance_m;
  }

  // As ZoneUpdater.startUpdate.
  void start_update(End& end, Zones own) {
    bool is_covered = end.announced.covers(own), is_new_home = end.announced.home != own.home && !(end.update_due == NEVER && is_covered);
    if (auto& zones = network.by_steps[end.announced.home]; is_new_home) end.is_move_distant = (end.is_move_distant && end.is_home_unconfirmed) || find(zones.begin(), zones.end(), own.home) - zones.begin() > 12;
    end.announced = own;
    if (is_new_home && is_covered && rules.home_update == 0) end.is_home_unconfirmed = true;
    else if (is_new_home || !is_covered) end.is_home_unconfirmed |= is_new_home, end.update_count = is_covered && rules.home_update == 1 ? -1 : 0, end.update_due = now + draw_for(end, now / DAY_S) * rules.update_delay_h * HOUR_S;
    else if (!end.is_home_unconfirmed) end.update_due = NEVER;
    if (is_new_home) end.search_count = 1, end.search_start = now;
    if (rules.search_trigger == 0 && is_new_home) send_search(end, MOVE_SEARCH);
    end.is_search_deferred |= rules.search_trigger == 1 ? is_new_home : rules.search_trigger == 2 && !is_covered;
  }

  int get_first_count(const End& end) const {
    return min<double>(12, rules.first_count + rules.count_per_item * end.transmissions.size() + rules.count_per_rank * phones[end.owner].move_rank);
  }

  void send_search(End& end, Cause cause) {
    auto& zones = (rules.search_by_cost ? network.by_cost : network.by_steps)[rules.search_trip && cause == MOVE_SEARCH && end.peer_zones.trip >= 0 ? end.peer_zones.trip : end.peer_zones.home];
    int nearby_end = min<int>(zones.size(), 1 + (cause == MOVE_SEARCH ? get_first_count(end) : rules.nearby_count)), page_size = rules.distant_count;
    for (int index = cause == MOVE_SEARCH; index < nearby_end; index++) send_packet(end, zones[index], cause, -1, true);
    if (cause == MOVE_SEARCH) return;
    int search_index = end.search_count - (rules.near_move_delay && end.is_home_unconfirmed && !end.is_move_distant);
    if (int distant_count = zones.size() - nearby_end; search_index > 0 && distant_count && page_size)
      for (int index = nearby_end + (search_index - 1) % ((distant_count + page_size - 1) / page_size) * page_size, last = min<int>(zones.size(), index + page_size); index < last; index++) send_packet(end, zones[index], cause, -1, true);
    end.search_count++, end.search_start = now;
  }

  void run_timers(End& end) {
    Phone& phone = phones[end.owner];
    if (!(end.announced == phone.zones) && (!phone.is_provisional || is_active(end, rules.arrival_active_h))) start_update(end, phone.zones);
    auto& pending = end.transmissions;
    pending.erase(remove_if(pending.begin(), pending.end(), [&](auto& item) { return trace.messages[item.message].time + trace.ttl_s <= now; }), pending.end());
    bool has_sent = false;
    for (auto& item : pending) {
      int left_s = trace.messages[item.message].time + trace.ttl_s - now;
      if (!item.zones.covers(end.peer_zones) && left_s > rules.min_resend_h * HOUR_S) send_to_contact(end, MOVE_RESEND, item.message, item.zones);
      else if (item.timeout_count < 2 && now >= item.sealed + (get_timeout_s(end, 2.5) << item.timeout_count) && get_delay_s(end) < left_s) send_to_contact(end, TIMEOUT_RESEND, item.message), item.timeout_count++;
      else continue;
      item.sealed = now, item.zones = end.peer_zones, has_sent = true;
    }
    if (end.update_due <= now) {
      bool is_light = end.update_count < 0 || (end.update_count > 0 && (end.announced.trip >= 0 || !rules.repeat_weight)) || !is_active(end, rules.update_active_h);
      if (!has_sent) send_to_contact(end, is_light ? LIGHT_UPDATE : UPDATE);
      end.update_due = now + min(3 * DAY_S, get_timeout_s(end, 1.5) << clamp(end.update_count - 2, 0, 4)), end.update_count = max(end.update_count, 0) + 1;
    }
    if (end.reply_due <= now) send_to_contact(end, RECEIPT);
    // As ContactSearch.java.
    end.is_search_deferred &= end.update_due != NEVER;
    if (end.is_search_deferred && !pending.empty() && now >= end.peer_seconds + rules.search_silence_h * HOUR_S) end.is_search_deferred = false, send_search(end, MOVE_SEARCH);
    if (!end.is_home_unconfirmed && !(end.unanswered_since && (!end.search_count || !pending.empty()))) return end.search_start = 0, void(end.search_count = end.unanswered_since ? end.search_count : 0);
    if (!end.search_start) end.search_start = now;
    int interval_s = 3 * DAY_S, doubling_count = min(end.search_count, 5);
    if (pending.empty() && !(end.is_home_unconfirmed && doubling_count < 3 && rules.idle_searches)) interval_s <<= doubling_count;
    else if (end.is_home_unconfirmed) interval_s = min<double>(interval_s, (max(6 * HOUR_S, get_timeout_s(end, 1.5) / (pending.empty() ? 1 : 2)) << doubling_count) * rules.search_timeout_factor);
    if (now >= end.search_start + interval_s) send_search(end, TIMED_SEARCH);
  }

  bool is_reachable(const Packet& packet, int zone) const {
    if (packet.zone < 0 || packet.zone == zone) return true;
    auto& costs = zone_map.costs;
    if (zone == packet.origin || costs[packet.origin][zone] + costs[zone][packet.zone] < costs[packet.origin][packet.zone] + 1.5f) return packet.stray_draw < 2.3 * rules.stray_share;
    return packet.origin != packet.zone ? packet.stray_draw < rules.stray_share && (zone_map.trips[packet.zone][zone] || zone_map.trips[packet.origin][zone]) : packet.stray_draw < rules.stray_share / 2 && zone_map.trips[packet.zone][zone];
  }

  void receive_packets(End& end) {
    auto& steps = network.steps[&end - ends.data()];
    for (; end.next_step < steps.size() && steps[end.next_step].time <= now; end.next_step++) end.flooded_until = steps[end.next_step].flooded_until;
    Phone& phone = phones[end.owner];
    if (!network.has_key(phone)) return;
    for (size_t index = 0; index < end.inbound.size();) {
      Packet& packet = end.inbound[index];
      bool has_arrived = packet.end > now && packet.departure < end.flooded_until && is_reachable(packet, phone.zone);
      if (!has_arrived && packet.end > now) { index++; continue; }
      Packet taken = move(packet);
      packet = move(end.inbound.back()), end.inbound.pop_back();
      if (has_arrived) apply_packet(end, taken);
    }
  }

  void request_reply(End& end) { if (end.reply_due == NEVER) end.reply_due = now + (4 + 8 * draw_for(end, now / (6 * HOUR_S) + 1000)) * HOUR_S; }

  void apply_packet(End& end, const Packet& packet) {
    end.unanswered_since = 0;
    auto& pending = end.transmissions;
    pending.erase(remove_if(pending.begin(), pending.end(), [&](auto& item) { return delivered_at[item.message] <= packet.sealed; }), pending.end());
    if (packet.cause == VACCINE) return;
    bool is_direct = packet.zone < 0;
    for (int message : packet.messages) delivered_at[message] = min(delivered_at[message], now), end.last_message = now;
    if (!is_direct) {
      if (!packet.messages.empty()) send_packet(end, -1, VACCINE);
      if (!packet.messages.empty() || packet.requests_reply) request_reply(end);
      end.delay_s += (max(1, now - packet.sealed) - end.delay_s) / (end.delay_s ? 4 : 1);
    }
    if (packet.sealed < end.peer_seconds) return;
    end.peer_seconds = packet.sealed;
    if (Zones before = exchange(end.peer_zones, packet.sender_zones); !(before == end.peer_zones) && end.update_due != NEVER) end.update_due = now;
    if (end.search_start) end.search_start = now;
    if (packet.recipient_zones == phones[end.owner].zones) end.announced = packet.recipient_zones, end.update_due = NEVER, end.is_home_unconfirmed = false;
    else if (!is_direct) request_reply(end);
  }

  void exchange_directly(End& first) {
    for (End* from : {&first, &ends[first.reverse], &first}) {
      Packet packet{now, now, now, -1, -1, MESSAGE, false, 0, phones[from->owner].zones, from->peer_zones, {}};
      for (auto& item : from->transmissions) if (trace.messages[item.message].time + trace.ttl_s > now) packet.messages.push_back(item.message);
      if (packet.messages.empty() && from->update_due == NEVER && from->reply_due == NEVER && ends[from->reverse].update_due == NEVER && ends[from->reverse].transmissions.empty()) continue;
      apply_packet(ends[from->reverse], packet), from->reply_due = NEVER;
    }
  }

  void print_report() const {
    // The second pair is of the messages of the fifth and sixth day within 24 h, which shows channels that stay broken.
    double totals[2] = {}, within_day[2] = {}, within_ttl = 0, phone_days = (phones.size() - trace.relays.size()) * double(trace.duration_s) / DAY_S;
    for (size_t index = 0; index < delivered_at.size(); index++) {
      int time = trace.messages[index].time, is_late = time >= trace.measure_to;
      if (time < trace.measure_from || time > trace.duration_s - 36 * HOUR_S) continue;
      totals[is_late]++, within_day[is_late] += delivered_at[index] - time <= (is_late ? 36 : 24) * HOUR_S, within_ttl += !is_late && delivered_at[index] != NEVER;
    }
    printf("%.2f/%.2f late %.2f copies %.2f bytes %.2f |", 100 * within_day[0] / totals[0], 100 * within_ttl / totals[0], 100 * within_day[1] / totals[1], copy_cost / phone_days, byte_cost / phone_days);
    for (int cause = 0; cause < VACCINE; cause++) printf(" %s %.1f", CAUSE_NAMES[cause], counts[cause] / phone_days);
  }
};

int main(int argc, char** argv) {
  if (argc < 3) return fputs("usage: channel_model SCENARIO_DIRECTORY \"key=value ...\" ...\n", stderr), 2;
  const Settings settings({});
  const Trace trace(argv[1]);
  World world(settings, trace);
  const Network network(world, argv[1] + "/steps.model-cache"s);
  for (int index = 2; index < argc; index++) {
    map<string, double> options;
    istringstream words(argv[index]);
    for (string word; words >> word;) options[word.substr(0, word.find('='))] = stod(word.substr(word.find('=') + 1));
    const Rules rules{options};
    if (!rules.options.empty()) return fprintf(stderr, "unknown option %s\n", rules.options.begin()->first.c_str()), 2;
    Run(network, rules).run_scenario();
    printf(" | %s\n", argv[index]), fflush(stdout);
  }
}
