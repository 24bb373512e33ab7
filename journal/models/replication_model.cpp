#include <array>
#include "trace.h"
static map<string, double> options;
static double get_option(const char* key, double fallback) {
  auto it = options.find(key);
  if (it == options.end()) return fallback;
  double value = it->second;
  options.erase(it);
  return value;
}
#define SETTING(name, fallback) float name = get_option(#name, fallback)
struct Settings {
  SETTING(sample, 80); SETTING(seed, 0); SETTING(min_population, 100); SETTING(edge_wait, 100); SETTING(diagnose, 0);
  SETTING(radio_price, 0.01); SETTING(wifi_price, 0.002); SETTING(carrier_price, 0.1); SETTING(local_price, 0.3);
  SETTING(stay_utility, 0.08); SETTING(visitor_factor, 0.25); SETTING(local_utility, 0.5); SETTING(relay_utility, 2); SETTING(relay_local_utility, 4);
  SETTING(progress_base, 0.5); SETTING(progress_slope, 0.25); SETTING(progress_cap, 1.5); SETTING(heading_count, 1); SETTING(private_heading_count, 1); SETTING(lookahead_h, 0);
  SETTING(shrink, 0.6); SETTING(renew_exponent, 0.6); SETTING(renew_slope, 0.2); SETTING(renew_weight, 1); SETTING(confirm, 1);
  SETTING(site_weight, 0); SETTING(hint, 0.2); SETTING(hours_per_cost, 0.5); SETTING(base_hours, 6);
  SETTING(announce_s, 3.5); SETTING(announce_all, 0); SETTING(storage_share, 0.7); SETTING(record_bytes, 40); SETTING(relay_mb, 0); SETTING(phone_mb, 0); SETTING(radio_rate, 0);
  SETTING(stream_mb, 4); SETTING(stream_decay, 0.93); SETTING(stream_local, 2); SETTING(stream_noise, 1); SETTING(upload_mb, 100); SETTING(upload_price, 0.002);
  SETTING(stream_weight, 0.5); SETTING(stream_exponent, 1); SETTING(stream_local_weight, 0.5); SETTING(keep_noise, 0); SETTING(stream_price, 0.0002);
  SETTING(priority_step, 1); SETTING(priority_levels, 16); SETTING(leak_hint, 0); SETTING(cursor_h, 0); SETTING(upload_cost, 1); SETTING(relay_refresh, 0); SETTING(relay_hint, 1);
  SETTING(relay_half_life_h, 1e6); SETTING(radio_stream, 1); SETTING(radio_upload_price, 0.01);
  SETTING(offer_bytes, 4); SETTING(merge, 1); SETTING(wifi_merge, 1); SETTING(merge_price, 0); SETTING(held_decay, 1); SETTING(air_step, 0); SETTING(relabel, 1); SETTING(even_split, 0);
  SETTING(vaccine_bytes, 10); SETTING(vaccine_share, 0.2); SETTING(push_vaccines, 1); SETTING(announce_vaccines, 1); SETTING(relay_vaccines, 1); SETTING(keep_zone_vaccines, 0); SETTING(all_to_relay, 0);
  SETTING(transit_doubling_h, 24); SETTING(local_doubling_h, 1e6); SETTING(age_half_life_h, 20); SETTING(missing_gain, 3); SETTING(import_merge, 1);
  SETTING(admission, 2); SETTING(admission_decay, 0.7); SETTING(size_exponent, 0); SETTING(own_floor, 0.1); SETTING(own_min, 0); SETTING(home_utility, 0.5);
  SETTING(local_share, 0); SETTING(away_share, 0); SETTING(private_borrows, 1);
  SETTING(receipt_weight, 0); SETTING(update_weight, 0.5); SETTING(control_bytes, 60); SETTING(control_factor, 1);
  SETTING(reenroll, 1); SETTING(all_keys, 0); SETTING(open_relay, 0);
  SETTING(tag_m, 1000); SETTING(tag_count, 16); SETTING(tag_gain, 1); SETTING(tag_other, 1); SETTING(tag_claim, 0);
  SETTING(keep_hints, 0); SETTING(fill_mb, 0); SETTING(fill_power, 2); SETTING(known_cap, 0); SETTING(merge_loss, 0); SETTING(cache_mb, 0); SETTING(visitor_keys, 0); SETTING(key_cost, 0); SETTING(nearest_mode, 0); SETTING(decay_power, 0); SETTING(decay_rate, 0.1); SETTING(stream_split, 0); SETTING(offer_backoff, 1); SETTING(behind_priority, 0); SETTING(upload_behind, 1); SETTING(renew_flat, 0); SETTING(time_factor, 1); SETTING(phone_memory, 0); SETTING(upload_constant, 0); SETTING(relay_evict_local, 1); SETTING(push_radio, 0); SETTING(flat_price, 0); SETTING(hub_utility, 0); SETTING(hub_h, 24); SETTING(remote_utility, 0); SETTING(relay_memory, 0); SETTING(upload_exponent, 1); SETTING(missing_all, 0); SETTING(site_renew, 0); SETTING(site_m, 3000); SETTING(visit_gain, 0); SETTING(remote_m, 0); SETTING(relayed_factor, 1); SETTING(edge_base, 1); SETTING(edge_exponent, 1); SETTING(deposit, 0); SETTING(list_factor, 0); SETTING(list_local_factor, 0); SETTING(stream_floor, 0); SETTING(own_until_relay, 0); SETTING(hint_vaccines, 0); SETTING(hint_share, 0.1); SETTING(radio_hints, 0); SETTING(beacons, 0); SETTING(drop_behind, 0); SETTING(upload_share, 0.9); SETTING(missing_min, 0); SETTING(own_weight, 1); SETTING(far_exponent, 0); SETTING(mobility_utility, 0); SETTING(listed_factor, 1); SETTING(stream_home_factor, 1); SETTING(local_age, 0); SETTING(arrival_weight, 1); SETTING(visitor_utility, 0.08); SETTING(private_floor, 0.08); SETTING(decay_local, 1); SETTING(forward, 0); SETTING(evening_h, 0); SETTING(update_search, 0); SETTING(resend_h, 0); SETTING(keep_old_home, 0);
  SETTING(oracle_vaccine, 0); SETTING(oracle_hint, 0); SETTING(oracle_heading, 0); SETTING(oracle_zone, 0);
};
static uint64_t random_state = 1;
static inline float draw_unit() { return (mix_bits(random_state += 0x9e3779b97f4a7c15ULL) >> 40) * 0x1.0p-24f; }

constexpr int MAX_ZONES = 512, SWEEP_S = 2 * HOUR_S, UPDATE = -1, RECEIPT = -2, FORWARD = -3;
struct Message { int time, sender, recipient, bytes, delivered_at = -1, reached_at = -1; bool left_zone = false, left_area = false, reached_area = false, addressed = false, confirmed = false; short actual_zone = -1; };
struct Zones { short home = -1, second = -1; uint8_t tag = 0; int version = 0; };
struct Envelope { int expiry, sender, recipient, message; short zone, bytes; Zones sender_zones; int created; uint16_t nearest = UINT16_MAX; bool delivered = false, forwarded = false; };
enum Flag : uint8_t { PRIVATE = 1, OWN = 2, LISTED = 4, CONTROL = 8, UPLOADED = 16 };
struct Copy { uint32_t id; float weight; uint16_t nearest; short zone; uint8_t flags, expiry_hour, size, tag; };  // size: bytes / 2
struct Move { short previous, from, to; int time, stay_s; };
struct Contact { int peer; Zones zones; vector<int> sent; int receipt_due = -1; short forward_zone = -1; };
struct Heading { int zone; float probability; int move = -1; };
struct Hint { uint32_t id; uint16_t nearest; };
struct Bitset {
  vector<uint64_t> words;
  bool has(uint32_t id) const { return id / 64 < words.size() && words[id / 64] >> id % 64 & 1; }
  void add(uint32_t id) { if (id / 64 >= words.size()) words.resize(id / 64 + 16); words[id / 64] |= 1ULL << id % 64; }
};
struct Node {
  vector<Copy> copies;
  Bitset vaccines;
  vector<uint32_t> pending;
  vector<Move> moves;
  bool relay;
  int vaccine_count = 0, enrolled_zone, next_due = 0;
  float min_value = 0, capacity, radio_s = 0, wifi_s = 0;
  bool full = false;
  Zones zones;
  int current = -1, previous = -1, site = -1, arrived_at = 0, last_seen = -1, last_night_zone = -1, confirmed_zone = -1, cursor_time = 0, cursor_relay = -1, relay_time = -DAY_S;
  Position anchor = {0, 0};
  uint64_t visited[4] = {};
  Position position;
  Bitset local_vaccines, streamed, beacons, evicted;
  int evicted_count = 0;
  vector<Hint> hints;
  vector<int> outbox;
  size_t next_message = 0;
  vector<Contact> contacts;
  vector<pair<int, short>> future;  // oracles and the diagnosis only
};
static uint16_t quantize_cost(float cost) { return min(65000.f, cost * 16); }

class Simulator {
 public:
  const Settings settings;
  const Trace& trace;
  const ZoneMap zone_map;
  const vector<vector<float>>& costs = zone_map.costs;
  vector<Node> nodes;
  vector<Message> traffic;
  vector<Envelope> envelopes;
  double transfer_count = 0, stream_count = 0, kept_count = 0, offer_count[2] = {}, vaccine_transfer_count = 0, holder_count = 0, dead_count = 0, behind_count = 0;

  Simulator(const Settings& selected, const Trace& source) : settings(selected), trace(source), zone_map(source, selected.min_population, selected.edge_wait, selected.edge_base, selected.edge_exponent) {
    for (auto& device : trace.devices) {
      Node node;
      float override_mb = device.relay ? settings.relay_mb : settings.phone_mb;
      node.relay = device.relay;
      node.capacity = (override_mb ? override_mb * 1e6 : device.storage_bytes) * (node.relay ? 1 : settings.storage_share) / settings.sample;
      if (settings.cache_mb && !node.relay) node.capacity = min(node.capacity, settings.cache_mb * 1e6f / settings.sample);
      node.enrolled_zone = node.zones.home = zone_map.zone_of_village[device.village];
      node.zones.tag = get_tag(device.home);
      nodes.push_back(node);
    }
    sample_traffic();
    random_state += uint64_t(settings.seed) * 77777;
    if (settings.diagnose || settings.oracle_heading || settings.oracle_zone) {
      for (auto& e : trace.encounters) for (int index : {e.a, e.b}) {
        auto& future = nodes[index].future;
        if (future.empty() || future.back().second != get_zone(e)) future.push_back({e.start, get_zone(e)});
      }
      for (auto& message : traffic) message.actual_zone = find_main_zone(nodes[message.recipient], message.time + DAY_S, message.time + trace.ttl_s);
    }
    for (int i = 0; i < 8; i++) backoffs[i] = powf(settings.offer_backoff, i);
    for (int hours = -128; hours < 128; hours++) age_factors[uint8_t(hours)] = exp2f((hours - 48) / settings.age_half_life_h);
    for (int size = 1; size < 256; size++) size_factors[size] = powf((size * 2 + settings.record_bytes) / 240, -settings.size_exponent) * (size * 2 < 100 ? settings.control_factor : 1);
  }

  // A few busy channels would dominate the noise, so each counts as several channels of at most 120 messages, split by the hour.
  void sample_traffic() {
    auto get_key = [](int a, int b) { return uint64_t(min(a, b)) << 20 | max(a, b); };
    unordered_map<uint64_t, int> counts;
    for (auto& row : trace.messages) counts[get_key(row.sender, row.recipient)]++;
    auto is_sampled = [&](uint64_t key, uint64_t part) { return mix_bits(key | part << 40) % int(settings.sample) == uint64_t(settings.seed) % int(settings.sample); };
    for (auto [a, b] : trace.channels) for (int part = 0; part <= counts[get_key(a, b)] / 120; part++) if (is_sampled(get_key(a, b), part)) {
      nodes[a].contacts.push_back({b, nodes[b].zones, {}}), nodes[b].contacts.push_back({a, nodes[a].zones, {}});
      break;
    }
    for (auto& row : trace.messages) {
      uint64_t key = get_key(row.sender, row.recipient);
      if (nodes[row.sender].contacts.empty() || nodes[row.recipient].contacts.empty() || !is_sampled(key, mix_bits(key + row.time / HOUR_S) % (counts[key] / 120 + 1))) continue;
      nodes[row.sender].outbox.push_back(traffic.size());
      traffic.push_back({row.time, row.sender, row.recipient, row.bytes <= 54 ? 116 : row.bytes <= 126 ? 188 : 292});
    }
  }

  short find_main_zone(const Node& node, int from, int to) const {
    map<short, int> seconds;
    for (size_t i = 0; i < node.future.size(); i++)
      seconds[node.future[i].second] += max(0, min(to, i + 1 < node.future.size() ? node.future[i + 1].first : to) - max(from, node.future[i].first));
    return seconds.empty() ? node.zones.home : max_element(seconds.begin(), seconds.end(), [](auto& a, auto& b) { return a.second < b.second; })->first;
  }

  // Runs each window of encounters village by village, for cache locality. Every node still sees its own encounters in time order.
  void run() {
    auto& encounters = trace.encounters;
    vector<int> last(nodes.size(), -1);
    for (size_t begin = 0, end = 0; begin < encounters.size(); begin = end) {
      now = encounters[begin].start;
      int window_end = (now / SWEEP_S + 1) * SWEEP_S;
      sweep_stores();
      vector<vector<int>> by_village(trace.relays.size());
      vector<array<int, 2>> predecessors;
      for (; end < encounters.size() && encounters[end].start < window_end; end++) {
        const Encounter& e = encounters[end];
        predecessors.push_back({last[e.a], last[e.b]}), last[e.a] = last[e.b] = end, by_village[e.village].push_back(end);
      }
      vector<bool> done(end - begin);
      auto is_pending = [&](int index) { return index >= int(begin) && !done[index - begin]; };
      vector<int> stack;
      for (auto& indexes : by_village) for (int root : indexes) for (stack.assign(is_pending(root), root); !stack.empty();) {
        int index = stack.back();
        auto [first, second] = predecessors[index - begin];
        if (is_pending(first) || is_pending(second)) stack.push_back(is_pending(first) ? first : second);
        else stack.pop_back(), done[index - begin] = true, run_encounter(encounters[index]);
      }
    }
  }

 private:
  struct Candidate { float value; uint32_t index; int side; };
  struct Side {
    Node* node;
    Heading headings[16];
    int heading_count;
    bool resident, enrolled, has_vaccinated_copies, has_private_utility;
    float hub, coverage, utility[MAX_ZONES], private_utility[MAX_ZONES];
    vector<Copy> received;
    vector<uint16_t> index_by_id, hint_by_id;  // Stale entries fail the check in find_copy.
    int zone_copy_count;
    void index_copies(size_t envelope_count, int zone) {
      if (index_by_id.size() < envelope_count + 256) index_by_id.resize(envelope_count * 2 + 512), hint_by_id.resize(index_by_id.size());
      uint16_t* indexes = index_by_id.data();
      int index = 0, count = 0;
      for (auto& copy : node->copies) indexes[copy.id] = index++, count += copy.zone == zone;
      zone_copy_count = count;
    }
    Copy* find_copy(uint32_t id) {
      size_t index = index_by_id[id];
      return index < node->copies.size() && node->copies[index].id == id ? &node->copies[index] : nullptr;
    }
    uint16_t find_hint(uint32_t id) {
      size_t index = hint_by_id[id];
      return index < node->hints.size() && node->hints[index].id == id ? node->hints[index].nearest : UINT16_MAX;
    }
  };
  Side sides[2];
  int now = 0, zone = 0;
  bool wifi = false;
  size_t first_live_word = 0;
  float backoffs[8], age_factors[256], size_factors[256];
  vector<uint32_t> arrivals, selected = vector<uint32_t>(65536), forwards;
  vector<Candidate> candidates, ranked;
  vector<pair<int, Zones>> beacons;
  float beacon_bytes = 0;

  int get_zone(const Encounter& e) const { return zone_map.zone_of_village[e.village]; }
  static int get_cell(Position p, float size_m) { int size = size_m / POSITION_UNIT_M; return mix_bits((p.x + 32768) / size * 65536LL + (p.y + 32768) / size) >> 33; }
  uint8_t get_tag(Position p) const {
    if (settings.remote_m) {
      bool near = false;
      for (size_t village = 0; village < trace.relays.size() && !near; village++) { Position q = trace.get_relay_position(village); near = (p.x - q.x) * (p.x - q.x) + (p.y - q.y) * (p.y - q.y) < settings.remote_m * settings.remote_m / 2500; }
      if (near) return 0;
    }
    return 1 + get_cell(p, settings.tag_m) % int(settings.tag_count);
  }

  void send_due_envelopes(int index) {
    Node& node = nodes[index];
    if (node.next_due > now) return;
    for (; node.next_message < node.outbox.size() && traffic[node.outbox[node.next_message]].time <= now; node.next_message++) send_message(node.outbox[node.next_message]);
    node.next_due = node.next_message < node.outbox.size() ? traffic[node.outbox[node.next_message]].time : INT32_MAX;
    for (auto& contact : node.contacts) {
      if (contact.receipt_due > now) node.next_due = min(node.next_due, contact.receipt_due);
      else if (contact.receipt_due >= 0) contact.receipt_due = -1, send_to_contact(index, contact, RECEIPT, now + trace.ttl_s);
    }
  }
  template <class Predicate> static void remove_copies(Node& node, Predicate matches) { node.copies.erase(remove_if(node.copies.begin(), node.copies.end(), matches), node.copies.end()); }
  Contact& get_contact(int owner, int peer) {
    for (auto& contact : nodes[owner].contacts) if (contact.peer == peer) return contact;
    abort();
  }
  static void add_vaccine(Node& node, uint32_t id, bool from_phone) {
    node.vaccine_count += !node.vaccines.has(id);
    node.vaccines.add(id);
    if (from_phone) node.local_vaccines.add(id);
  }

  void sweep_stores() {
    Bitset live;
    live.words.resize(envelopes.size() / 64 + 64);
    for (size_t id = 0; id < envelopes.size(); id++) if (envelopes[id].expiry >= now) live.add(id);
    while ((first_live_word + 1) * 64 < envelopes.size() && !live.words[first_live_word]) first_live_word++;
    float growth = exp2(2 / settings.transit_doubling_h), local_growth = exp2(2 / settings.local_doubling_h), relay_decay = exp2(-2 / settings.relay_half_life_h);
    for (auto& node : nodes) {
      remove_copies(node, [&](const Copy& copy) { return !live.has(copy.id) || (settings.oracle_vaccine && envelopes[copy.id].delivered); });
      node.hints.erase(remove_if(node.hints.begin(), node.hints.end(), [&](Hint& hint) { return !live.has(hint.id) || node.vaccines.has(hint.id); }), node.hints.end());
      for (auto& copy : node.copies) {
        if (!(copy.flags & OWN)) copy.weight = max(1e-12f, copy.weight * (copy.zone != node.current ? growth : local_growth) * (node.relay ? relay_decay : 1));
        else if (!(settings.own_until_relay && copy.flags & UPLOADED) && copy.nearest >= quantize_cost(costs[max(0, node.current)][copy.zone])) copy.weight = max(copy.weight, settings.own_min * (copy.flags & CONTROL ? (envelopes[copy.id].message == RECEIPT ? 0 : settings.update_weight) : 1));
        if (settings.oracle_hint && node.current >= 0 && is_behind(envelopes[copy.id].nearest, copy.zone, node.current, settings.oracle_hint)) copy.weight = max(1e-12f, copy.weight * 0.3f);
      }
      if (now / HOUR_S == 104 && !node.relay) for (auto& copy : node.copies) {
        holder_count++, dead_count += envelopes[copy.id].delivered;
        behind_count += !envelopes[copy.id].delivered && is_behind(envelopes[copy.id].nearest, copy.zone, node.current, 1);
      }
      node.evicted_count = 0;
      for (size_t word = 0; word < node.evicted.words.size(); word++) node.evicted_count += __builtin_popcountll(node.evicted.words[word] &= live.words[word]);
      node.min_value *= settings.admission_decay, node.vaccine_count = 0;
      for (size_t word = 0; word < node.vaccines.words.size(); word++) node.vaccine_count += __builtin_popcountll(node.vaccines.words[word] &= live.words[word]);
      for (size_t word = 0; word < node.local_vaccines.words.size(); word++) node.local_vaccines.words[word] &= live.words[word];
    }
  }
  bool is_behind(uint16_t nearest, int destination, int at, float margin = 0) const { return nearest + margin * 16 < quantize_cost(costs[at][destination]); }

  void send_message(int index) {
    Message& message = traffic[index];
    Contact& contact = get_contact(message.sender, message.recipient);
    contact.sent.push_back(index), contact.receipt_due = -1;
    if (settings.oracle_zone) create_envelope(message.sender, message.recipient, index, message.actual_zone, message.time + trace.ttl_s, contact.zones.tag);
    if (settings.oracle_zone) { if (message.actual_zone != nodes[message.recipient].zones.home) create_envelope(message.sender, message.recipient, index, nodes[message.recipient].zones.home, message.time + trace.ttl_s, contact.zones.tag); return; }
    send_to_contact(message.sender, contact, index, message.time + trace.ttl_s);
  }
  void send_to_contact(int sender, Contact& contact, int message, int expiry) {
    for (int target : {contact.zones.home, contact.zones.second}) create_envelope(sender, contact.peer, message, target, expiry, contact.zones.tag);
  }
  void create_envelope(int sender, int recipient, int message, int target, int expiry, uint8_t tag, int holder = -1) {
    float weight = message >= 0 ? settings.own_weight * powf(1 + (target < 0 ? 0 : costs[nodes[sender].zones.home][target]), settings.far_exponent) : message == RECEIPT ? settings.receipt_weight : settings.update_weight;
    if (target < 0 || !weight) return;
    uint32_t id = envelopes.size();
    short bytes = message < 0 ? settings.control_bytes : traffic[message].bytes;
    envelopes.push_back({expiry, sender, recipient, message, short(target), bytes, nodes[sender].zones, now});
    nodes[holder < 0 ? sender : holder].copies.push_back({id, weight, UINT16_MAX, short(target), uint8_t(OWN | PRIVATE | (message < 0 ? CONTROL : 0)), uint8_t(expiry / HOUR_S + 1), uint8_t(bytes / 2), tag});
    if (message != FORWARD) nodes[recipient].pending.push_back(id);
    if (message >= 0 && target == traffic[message].actual_zone) traffic[message].addressed = true;
  }

  void deliver_envelope(uint32_t id, int time) {
    Envelope envelope = envelopes[id];
    if (envelope.delivered) return;
    envelopes[id].delivered = true;
    if (settings.vaccine_bytes) add_vaccine(nodes[envelope.recipient], id, false);
    Contact& contact = get_contact(envelope.recipient, envelope.sender);
    if (envelope.message >= 0 && traffic[envelope.message].delivered_at < 0) {
      traffic[envelope.message].delivered_at = time;
      if (contact.receipt_due < 0) contact.receipt_due = now + (4 + 8 * draw_unit()) * HOUR_S, nodes[envelope.recipient].next_due = 0;
    }
    for (int index : contact.sent) if (traffic[index].delivered_at >= 0 && traffic[index].delivered_at <= envelope.created) traffic[index].confirmed = true;
    learn_zones(envelope.recipient, contact, envelope.sender_zones);
  }
  void learn_zones(int owner, Contact& contact, Zones zones) {
    if (zones.version <= contact.zones.version) return;
    Zones old = contact.zones;
    contact.zones = zones;
    for (int target : {contact.zones.home, contact.zones.second}) {
      if (target == old.home || target == old.second) continue;
      for (int index : contact.sent)
        if (traffic[index].time + trace.ttl_s > now && !traffic[index].confirmed && !settings.oracle_zone)
          create_envelope(owner, contact.peer, index, target, traffic[index].time + trace.ttl_s, contact.zones.tag);
      if (nodes[owner].zones.version && !settings.beacons) create_envelope(owner, contact.peer, UPDATE, target, now + trace.ttl_s, contact.zones.tag);
    }
  }

  void announce_zones(int index, Zones old) {
    Node& node = nodes[index];
    if (node.zones.home == old.home && node.zones.second == old.second) return;
    node.zones.version++;
    if (settings.beacons && !node.contacts.empty()) node.beacons.add(beacons.size()), beacons.push_back({index, node.zones});
    if (settings.beacons == 2) for (auto& contact : node.contacts) learn_zones(contact.peer, get_contact(contact.peer, index), node.zones);
    if (node.zones.second >= 0 && node.zones.second != old.home) for (auto& contact : node.contacts) {
      send_to_contact(index, contact, UPDATE, now + trace.ttl_s);
      if (settings.forward) create_envelope(index, contact.peer, FORWARD, node.zones.home, now + trace.ttl_s, 0);
    }
  }
  // A night in another zone makes it the second receiving zone, and two in a row make it home.
  void record_night(int index, int night_zone) {
    Node& node = nodes[index];
    Zones old = node.zones;
    if (night_zone != old.home && night_zone == node.last_night_zone) {
      node.zones.home = night_zone, node.zones.second = -1, node.zones.tag = get_tag(node.position);
      if (settings.reenroll) node.enrolled_zone = night_zone;
    } else node.zones.second = night_zone != old.home ? night_zone : -1;
    if (node.zones.second >= 0) node.zones.tag = get_tag(node.position);
    node.last_night_zone = night_zone;
    announce_zones(index, old);
  }

  void update_position(int index, const Encounter& e) {
    Node& node = nodes[index];
    if (node.relay) { node.current = zone; return; }
    auto get_night = [](int time) { return (time + DAY_S - 2 * HOUR_S) / DAY_S; };
    if (node.current >= 0 && get_night(node.last_seen) != get_night(now))
      record_night(index, node.current == zone || node.current == node.zones.home ? node.current : node.zones.home);
    if (settings.evening_h && now % DAY_S > settings.evening_h * HOUR_S && node.current == zone && zone != node.zones.home && now - node.arrived_at > 3 * HOUR_S) {
      Zones old = node.zones;
      node.zones.second = zone;
      announce_zones(index, old);
    }
    if (settings.offer_backoff != 1 && get_distance_m(node.position, e.position) > 300) for (auto& copy : node.copies) copy.flags &= 31;
    node.last_seen = now, node.position = e.position;
    int site = settings.site_weight ? get_cell(e.position, 2000) : 0;
    if (settings.visit_gain) { int tag = 1 + get_cell(e.position, settings.tag_m) % int(settings.tag_count); node.visited[tag / 64] |= 1ULL << tag % 64; }
    if (settings.site_renew && get_distance_m(node.anchor, e.position) > settings.site_m) {
      node.anchor = e.position;
      if (node.current == zone && get_distance_m(e.position, trace.get_relay_position(e.village)) > settings.site_m) for (auto& copy : node.copies) if (copy.zone == zone && copy.weight < 1) copy.weight = powf(copy.weight, settings.site_renew);
    }
    if (node.current == zone) {
      if (node.site != site) for (auto& copy : node.copies)
        if (copy.zone == zone) copy.weight += settings.site_weight * 0.1f * (1 - min(1.f, copy.weight)) * min(1.f, copy.weight * 20);
      node.site = site;
      return;
    }
    if (node.current >= 0) {
      node.moves.push_back({short(node.previous), short(node.current), short(zone), now, now - node.arrived_at});
      for (auto& copy : node.copies) copy.flags = (copy.flags | PRIVATE) & ~(224 | LISTED | (copy.flags & OWN ? 0 : UPLOADED));
      node.local_vaccines.words.clear(), node.evicted.words.clear(), node.evicted_count = 0;
      if (settings.local_share) node.min_value = 0, node.full = false;
    }
    node.previous = node.current, node.current = zone, node.site = site, node.arrived_at = now, node.cursor_relay = -1;
  }

  void renew_weights(Node& node) {
    if (node.confirmed_zone >= 0 && node.confirmed_zone != zone) for (auto& copy : node.copies) {
      float before = costs[node.confirmed_zone][copy.zone], after = costs[zone][copy.zone];
      if (after >= before) copy.weight = max(1e-12f, copy.weight * settings.shrink);
      else if (quantize_cost(after) < copy.nearest || settings.nearest_mode == 2) copy.weight = settings.renew_flat ? settings.renew_flat : (after ? settings.renew_weight : settings.arrival_weight) * powf(min(1.f, copy.weight), max(0.f, settings.renew_exponent - (before - after) * settings.renew_slope));
      if (!settings.deposit) copy.nearest = min({copy.nearest, quantize_cost(before), quantize_cost(after)});
      if (settings.nearest_mode == 2) copy.nearest = quantize_cost(min(before, after));
      if (settings.drop_behind && !(copy.flags & OWN) && is_behind(copy.nearest, copy.zone, zone)) copy.weight = max(1e-12f, copy.weight * settings.drop_behind);
      envelopes[copy.id].nearest = min(envelopes[copy.id].nearest, copy.nearest);
      if (settings.diagnose) record_progress(copy);
    }
    node.confirmed_zone = zone;
  }
  void mark_deposit(Copy& copy) { if (settings.deposit) copy.nearest = min(copy.nearest, quantize_cost(costs[zone][copy.zone])); }
  void record_progress(const Copy& copy) {
    if (envelopes[copy.id].message < 0) return;
    Message& message = traffic[envelopes[copy.id].message];
    if (copy.zone != message.actual_zone) return;
    int sender_zone = nodes[message.sender].zones.home;
    message.left_zone |= costs[zone][copy.zone] < costs[sender_zone][copy.zone];
    message.left_area |= zone_map.area_of_zone[zone] != zone_map.area_of_zone[sender_zone];
    message.reached_area |= zone_map.area_of_zone[zone] == zone_map.area_of_zone[copy.zone];
    if (zone == copy.zone && message.reached_at < 0) message.reached_at = now;
  }

  // The phone's estimate of the zone that it enters next, from its own past moves.
  void predict_headings(Side& side) {
    const Node& node = *side.node;
    Heading* result = side.headings;
    int& count = side.heading_count = 0;
    if (node.relay) return;
    if (settings.oracle_heading) {
      for (auto [time, next] : node.future) if (time > now) { if (time < now + settings.oracle_heading * HOUR_S) result[count++] = {next, 1}; break; }
      return;
    }
    auto add_weight = [&](int to, float weight, int move) {
      for (int i = 0; i < count; i++) if (result[i].zone == to) { result[i].probability += weight, result[i].move = move; return; }
      if (count < 16) result[count++] = {to, weight, move};
    };
    bool away = zone != node.zones.home;
    float total = away ? 1 : now / (float)DAY_S + 1, move_total = 0;
    if (away) {
      bool outbound = now - node.arrived_at < 1800 && node.previous >= 0 && costs[node.zones.home][node.previous] < costs[node.zones.home][zone];
      float dwell = (now - node.arrived_at) / (8.f * HOUR_S);  // A return home becomes less likely as the stay gets longer.
      add_weight(zone_map.next_hop[zone][node.zones.home], outbound ? 0.5f : 1 / (1 + dwell * dwell), -1);
    }
    for (auto& move : node.moves) {
      if (move.from != zone) continue;
      float weight = !away ? 1 : (move.previous == node.previous ? 2 : 0.2f) * (move.stay_s * 3 + 1800 > now - node.arrived_at ? 1 : 0.2f);
      add_weight(move.to, weight, &move - node.moves.data());
      move_total += weight;
    }
    total = away ? total + move_total : max(total, move_total + 0.5f);
    for (int i = 0; i < count; i++) result[i].probability /= total;
    sort(result, result + count, [](auto& a, auto& b) { return a.probability > b.probability; });
  }

  void compute_utility(const Side& side, float* __restrict utility, int heading_limit, float lookahead_h) {
    int zone_count = zone_map.zone_count;
    const Node& node = *side.node;
    fill_n(utility, zone_count, node.relay ? settings.relay_utility : settings.stay_utility * (side.resident ? 1 : settings.visitor_factor));
    if (settings.mobility_utility && !node.relay) { float extra = settings.mobility_utility * min(1.f, node.moves.size() / (2.f * now / DAY_S + 2)); for (int z = 0; z < zone_count; z++) utility[z] += extra; }
    for (int i = 0; i < min(heading_limit, side.heading_count); i++) {
      const Heading& heading = side.headings[i];
      const float *here = costs[zone].data(), *there = costs[heading.zone].data();
      float best[MAX_ZONES];
      if (lookahead_h) {
        copy_n(there, zone_count, best), there = best;
        auto visit_zone = [&](int next) { for (int z = 0; z < zone_count; z++) best[z] = min(best[z], costs[next][z]); };
        if (heading.zone == zone_map.next_hop[zone][node.zones.home]) visit_zone(node.zones.home);
        if (heading.move >= 0) for (size_t m = heading.move + 1; m < node.moves.size() && node.moves[m].time < node.moves[heading.move].time + lookahead_h * HOUR_S; m++) visit_zone(node.moves[m].to);
      }
      for (int z = 0; z < zone_count; z++) {
        float progress = here[z] - there[z];
        utility[z] += progress > 1e-3f ? heading.probability * min(settings.progress_cap, settings.progress_base + progress * settings.progress_slope) : 0;
      }
    }
    utility[zone] = node.relay ? settings.relay_local_utility : side.resident ? settings.local_utility : settings.visitor_utility;
  }
  // The utility for the node's own decisions, which needs no claim.
  const float* get_private_utility(Side& side) {
    if (!side.has_private_utility) {
      compute_utility(side, side.private_utility, settings.private_heading_count, fabsf(settings.lookahead_h));
      for (int z = 0; z < zone_map.zone_count; z++) side.private_utility[z] = max(side.private_utility[z], settings.private_floor);
      if (!side.node->relay && settings.home_utility && side.node->zones.home != zone) side.private_utility[side.node->zones.home] = max(side.private_utility[side.node->zones.home], settings.home_utility);
    }
    side.has_private_utility = true;
    return side.private_utility;
  }
  float get_tag_factor(const Node& node, const Copy& copy) const {
    if (settings.visit_gain) return !node.relay && node.visited[copy.tag / 64] >> copy.tag % 64 & 1 && costs[zone][copy.zone] < 15 ? settings.visit_gain : 1;
    return copy.zone != node.zones.home || node.relay ? 1 : copy.tag == node.zones.tag ? settings.tag_gain : settings.tag_other;
  }
  float get_claimed_utility(const Side& side, const Copy& copy) const { return side.utility[copy.zone] * (settings.tag_claim ? get_tag_factor(*side.node, copy) : 1) + (!(copy.flags & UPLOADED) ? settings.hub_utility * side.hub : copy.zone == zone && side.resident ? settings.remote_utility * (1 - side.hub) : 0); }
  float get_time_factor(const Copy& copy, float cost) const {
    float hours_left = max(0.f, int8_t(copy.expiry_hour - now / HOUR_S) - 0.9f), hours_needed = settings.base_hours + settings.hours_per_cost * cost;
    return hours_left * hours_left / (hours_left * hours_left + hours_needed * hours_needed) * size_factors[copy.size];
  }
  float get_age_factor(const Copy& copy) const { return age_factors[uint8_t(copy.expiry_hour - now / HOUR_S)]; }
  float get_kept_value(const Node& node, const float* utility, const Copy& copy) const {
    if (node.relay) return copy.weight * utility[copy.zone] * (copy.zone == zone ? settings.relay_evict_local : get_age_factor(copy));
    return copy.weight * (utility[copy.zone] + (copy.flags & UPLOADED ? 0 : settings.hub_utility * 0.5f)) * get_tag_factor(node, copy) * (copy.zone != node.zones.home && copy.zone != zone ? get_age_factor(copy) : settings.local_age ? get_age_factor(copy) : 1) * get_time_factor(copy, costs[zone][copy.zone]);
  }
  float get_admission_value(const Node& node) const {
    float fill_price = settings.fill_mb ? 0.001f * powf(node.copies.size() * 240e-6f * settings.sample / settings.fill_mb, settings.fill_power) : 0;
    return max(fill_price, node.full ? node.min_value * settings.admission : 0);
  }
  static float quantize_weight(float weight, float step) { if (!step) return weight; float low = exp2f(floorf(log2f(weight) / step) * step), high = low * exp2f(step); return draw_unit() * (high - low) < weight - low ? high : low; }
  float quantize_priority(float weight) const { return settings.priority_step ? clamp(quantize_weight(weight, settings.priority_step), exp2f(-settings.priority_step * (settings.priority_levels - 1)), 1.f) : weight; }

  double run_announcement(Side& side, const Side& peer, const Encounter& e, double rate, double available) {
    side.coverage = 0;
    if (peer.node->relay || (side.node->relay && wifi)) return 0;
    const Node& holder = *side.node;
    int count = settings.announce_all ? holder.copies.size() : side.zone_copy_count;
    double entry_bytes = 1.5, used = min({available * 0.4, rate * settings.announce_s * (holder.relay ? 3 : 1), count * entry_bytes});
    side.coverage = count ? used / (count * entry_bytes) : 1;
    auto& pending = peer.node->pending;
    bool may_request = peer.enrolled && side.enrolled;
    for (size_t i = 0; i < pending.size(); i++) {
      uint32_t id = pending[i];
      const Envelope& envelope = envelopes[id];
      if (envelope.delivered || envelope.expiry < now + e.duration) { pending[i--] = pending.back(); pending.pop_back(); continue; }
      bool found = &nodes[envelope.sender] == &holder || (may_request && (settings.announce_all || (peer.resident && envelope.zone == zone)) && side.find_copy(id) && draw_unit() < side.coverage);
      if (found) used += envelope.bytes, arrivals.push_back(id);
    }
    return used + 4 * 200.0 / settings.sample;  // decoy replies
  }

  void vaccinate_copy(Side& side, Copy& copy, bool from_phone) { add_vaccine(*side.node, copy.id, from_phone), copy.weight = 0, side.has_vaccinated_copies = true; }

  double push_vaccines(Side& from, Side& to, double budget) {
    Node &giver = *from.node, &receiver = *to.node;
    if ((giver.relay || receiver.relay) ? !settings.relay_vaccines : !settings.push_vaccines) return 0;
    bool only_local = receiver.relay ? !settings.all_to_relay : !giver.relay && !to.enrolled;
    auto& visible = (only_local ? giver.local_vaccines : giver.vaccines).words;
    auto& known = receiver.vaccines.words;
    if (known.size() < visible.size()) known.resize(visible.size());
    if (receiver.local_vaccines.words.size() < visible.size()) receiver.local_vaccines.words.resize(visible.size());
    int count = 0;
    for (size_t word = visible.size(); word-- > first_live_word && count * settings.vaccine_bytes < budget;) {
      if (!visible[word]) continue;
      count += __builtin_popcountll(receiver.relay && !only_local ? visible[word] & ~known[word] : visible[word]);
      for (uint64_t bits = visible[word] & ~known[word]; bits; bits &= bits - 1) {
        uint32_t id = word * 64 + __builtin_ctzll(bits);
        if (Copy* copy = to.find_copy(id)) vaccinate_copy(to, *copy, false);
        else if (settings.hint_vaccines && to.find_hint(id) != UINT16_MAX) add_vaccine(receiver, id, false);
        else if (settings.keep_zone_vaccines >= (receiver.relay ? 1 : 2)) add_vaccine(receiver, id, false);
      }
      if (receiver.relay) { if (only_local) visible[word] = 0; }
      else if (!giver.relay) receiver.local_vaccines.words[word] |= visible[word] & known[word];
    }
    vaccine_transfer_count += count;
    return count * settings.vaccine_bytes;
  }

  // Radio, between phones: `from` answers an announced envelope with its vaccine.
  double reply_with_vaccines(Side& from, Side& to, double budget) {
    if (from.node->relay || to.node->relay || !to.enrolled || !settings.announce_vaccines || !from.node->vaccine_count) return 0;
    int count = 0, selected_count = 0, index = 0;
    for (auto& copy : to.node->copies) selected[selected_count] = index++, selected_count += copy.zone == zone;
    for (int i = 0; i < selected_count; i++) {
      Copy& copy = to.node->copies[selected[i]];
      if (from.node->vaccines.has(copy.id) && count * settings.vaccine_bytes < budget && draw_unit() < to.coverage) vaccinate_copy(to, copy, true), count++;
    }
    vaccine_transfer_count += count;
    return count * settings.vaccine_bytes;
  }

  void apply_vaccines(Side& side) {
    if (!side.has_vaccinated_copies) return;
    Node& node = *side.node;
    remove_copies(node, [](const Copy& copy) { return copy.weight == 0; });
    side.has_vaccinated_copies = node.full = false;
    for (size_t word = 0; node.vaccine_count * settings.vaccine_bytes > node.capacity * settings.vaccine_share; word++) {
      node.vaccine_count -= __builtin_popcountll(node.vaccines.words[word]), node.vaccines.words[word] = 0;
      if (word < node.local_vaccines.words.size()) node.local_vaccines.words[word] = 0;
    }
    float bytes = node.vaccine_count * settings.vaccine_bytes, local_bytes = bytes;
    for (auto& copy : node.copies) bytes += copy.size * 2 + settings.record_bytes, local_bytes += copy.flags & PRIVATE ? 0 : copy.size * 2 + settings.record_bytes;
    node.full = (settings.local_share && !node.relay ? local_bytes / get_local_share(node) : bytes) > node.capacity * 0.97f - 240;
  }
  float get_local_share(const Node& node) const { return node.current != node.zones.home && settings.away_share ? settings.away_share : settings.local_share; }

  // Wi-Fi: a relay lists its IDs at 3 bytes each.
  double apply_relay_list(Side& relay, Side& phone) {
    double used = relay.node->copies.size() * (settings.relay_memory ? 6 : 3);
    for (auto& copy : phone.node->copies) {
      if (Copy* held = relay.find_copy(copy.id)) {
        mark_deposit(copy);
        copy.flags |= UPLOADED;
        float factor = copy.zone == zone ? settings.list_local_factor : settings.list_factor;
        if (factor) copy.weight = min(copy.weight, quantize_priority(held->weight) * factor);
      }
      if (relay.node->streamed.has(copy.id)) mark_deposit(copy), copy.flags |= UPLOADED;
      if (settings.known_cap && relay.node->streamed.has(copy.id) && copy.flags & PRIVATE && !(copy.flags & (OWN | LISTED))) copy.weight *= settings.known_cap, copy.flags |= LISTED;
      if (copy.flags & LISTED || !(copy.flags & PRIVATE || (settings.missing_all && !(copy.flags & UPLOADED)))) continue;
      bool behind = is_behind(copy.nearest, copy.zone, zone);
      if (Copy* held = relay.find_copy(copy.id)) {
        copy.flags |= LISTED;
        if (behind && settings.relay_hint != 1) held->weight = max(1e-12f, held->weight * settings.relay_hint), used += 4;
        else if (!behind && settings.relay_refresh) held->weight = max(held->weight, quantize_priority(copy.weight * settings.relay_refresh)), used += 4;
      } else if (copy.weight < 0.3f && !behind && !relay.node->streamed.has(copy.id)) copy.weight = max(settings.missing_min, copy.weight * settings.missing_gain), copy.flags |= LISTED;
    }
    return used;
  }
  // Wi-Fi: `from` names the envelopes that it has carried beyond this zone and evicted since.
  double push_hints(Side& from, Side& to) {
    double used = 0;
    if (to.node->relay ? settings.relay_hint == 1 : settings.keep_hints < 2 || !to.enrolled) return 0;
    auto apply_hint = [&](uint32_t id, uint16_t nearest, int destination) {
      if (!is_behind(nearest, destination, zone)) return;
      Copy* copy = to.find_copy(id);
      used += to.node->relay && !copy ? 0 : 5;
      if (copy && nearest < copy->nearest && (!to.node->relay || !is_behind(copy->nearest, destination, zone))) copy->weight = max(1e-12f, copy->weight * (to.node->relay ? settings.relay_hint : settings.hint)), copy->nearest = nearest;
    };
    for (auto& hint : from.node->hints) apply_hint(hint.id, hint.nearest, envelopes[hint.id].zone);
    if (!to.node->relay) for (auto& copy : from.node->copies) apply_hint(copy.id, copy.nearest, copy.zone);
    return used;
  }

  // Floods location records. Only phones with sampled contacts write them, so each stands for several. Returns the bytes used.
  double push_beacons(Node& from, int to_index) {
    auto &source = from.beacons.words, &target = nodes[to_index].beacons.words;
    if (target.size() < source.size()) target.resize(source.size());
    if (!beacon_bytes) beacon_bytes = 16.f * nodes.size() / count_if(nodes.begin(), nodes.end(), [](auto& node) { return !node.contacts.empty(); }) / settings.sample;
    int count = 0;
    for (size_t word = 0; word < source.size(); word++) {
      for (uint64_t bits = source[word] & ~target[word]; bits; bits &= bits - 1) {
        auto [owner, zones] = beacons[word * 64 + __builtin_ctzll(bits)];
        count++;
        for (auto& contact : nodes[to_index].contacts) if (contact.peer == owner) learn_zones(to_index, contact, zones);
      }
      target[word] |= source[word];
    }
    return count * beacon_bytes;
  }

  void run_encounter(const Encounter& e) {
    now = e.start, zone = get_zone(e), wifi = e.wifi;
    send_due_envelopes(e.a), send_due_envelopes(e.b);
    update_position(e.a, e);
    update_position(e.b, e);
    double link_rate = !wifi && settings.radio_rate ? settings.radio_rate : trace.rates[wifi];
    double rate = link_rate * (1 - trace.losses[wifi]) * 0.8 / settings.sample, total = rate * e.duration, budget = total - 400.0 / settings.sample;
    if (settings.beacons == 1 || (settings.beacons == 3 && wifi)) budget -= push_beacons(nodes[e.a], e.b) + push_beacons(nodes[e.b], e.a);
    for (int s : {0, 1}) {
      Side& side = sides[s];
      Node& node = *(side.node = &nodes[s ? e.b : e.a]);
      side.resident = node.zones.home == zone || node.zones.second == zone;
      side.enrolled = node.enrolled_zone == zone || zone_map.trips[zone][node.enrolled_zone] || settings.all_keys || costs[zone][node.enrolled_zone] < settings.key_cost;
      if (settings.visitor_keys && !side.enrolled) side.enrolled = any_of(node.moves.begin(), node.moves.end(), [&](auto& move) { return move.to == zone && move.time / DAY_S < now / DAY_S; });
      side.has_vaccinated_copies = side.has_private_utility = false;
      side.received.clear();
      side.hub = settings.hub_utility || settings.remote_utility ? expf((node.relay_time - now) / (settings.hub_h * HOUR_S)) : 0;
    }
    int relay = sides[0].node->relay ? 0 : sides[1].node->relay ? 1 : -1;
    if (relay >= 0 && !sides[1 - relay].enrolled && !settings.open_relay) return;
    if (relay >= 0) sides[1 - relay].node->relay_time = now;
    for (auto& side : sides) {
      if (sides[0].resident || sides[1].resident || !settings.confirm) renew_weights(*side.node);
      predict_headings(side), compute_utility(side, side.utility, settings.heading_count, max(0.f, settings.lookahead_h));
      side.index_copies(envelopes.size(), zone);
      if (wifi || settings.radio_hints) for (size_t i = 0; i < side.node->hints.size(); i++) side.hint_by_id[side.node->hints[i].id] = i;
    }
    for (int s : {0, 1}) budget -= run_announcement(sides[s], sides[1 - s], e, rate, total);
    if (settings.vaccine_bytes) for (int s : {0, 1}) budget -= wifi ? push_vaccines(sides[s], sides[1 - s], total * 0.15) : reply_with_vaccines(sides[s], sides[1 - s], budget);
    if (wifi && settings.keep_hints) for (int s : {0, 1}) if (s != relay) budget -= push_hints(sides[s], sides[1 - s]);
    if (relay >= 0) {
      for (auto& side : sides) if (side.has_vaccinated_copies) apply_vaccines(side), side.index_copies(envelopes.size(), zone);
      if (wifi) budget -= apply_relay_list(sides[relay], sides[1 - relay]);
      upload_copies(sides[1 - relay], sides[relay], budget);
      if (wifi || settings.radio_stream) stream_copies(sides[relay], sides[1 - relay], relay ? e.b : e.a, budget);
    } else {
      exchange_copies(budget);
    }
    for (auto& side : sides) {
      apply_vaccines(side), store_copies(side);
      (wifi ? side.node->wifi_s : side.node->radio_s) += (total - max(0.0, budget)) / rate;
    }
    for (uint32_t id : arrivals) if (envelopes[id].expiry >= now + e.duration) deliver_envelope(id, now + e.duration);
    arrivals.clear();
  }

  void sort_candidates() { sort(candidates.begin(), candidates.end(), [](auto& x, auto& y) { return x.value > y.value; }); }
  static bool spend_bytes(double& budget, float bytes) {
    bool fits = bytes <= budget || draw_unit() * bytes < budget;
    budget = fits ? budget - bytes : 0;
    return fits;
  }
  // Writes to `selected` the indexes of the copies whose weight exceeds min_weights[destination].
  int select_copies(const Node& node, const float* min_weights, uint8_t hidden_flags) {
    int count = 0, index = 0;
    uint32_t* output = selected.data();
    for (auto& copy : node.copies) output[count] = index++, count += (copy.weight > min_weights[copy.zone]) & !(copy.flags & hidden_flags);
    return count;
  }
  void receive_copy(Side& to, Copy copy, float weight) {
    copy.weight = weight, copy.flags &= CONTROL | UPLOADED;
    if (settings.nearest_mode) copy.nearest = quantize_cost(costs[zone][copy.zone]);
    to.received.push_back(copy);
    if (settings.diagnose) record_progress(copy);
  }
  void check_arrival(const Side& to, uint32_t id) { if (&nodes[envelopes[id].recipient] == to.node && envelopes[id].message != FORWARD) arrivals.push_back(id); }

  void upload_copies(Side& phone, Side& relay, double& budget) {
    float min_weights[MAX_ZONES], price = wifi ? settings.upload_price : settings.radio_upload_price;
    for (int z = 0; z < zone_map.zone_count; z++) min_weights[z] = price / relay.utility[z];
    candidates.clear();
    for (int i = 0, count = select_copies(*phone.node, min_weights, 0); i < count; i++) {
      Copy& copy = phone.node->copies[selected[i]];
      if (relay.find_copy(copy.id) || relay.node->vaccines.has(copy.id) || relay.node->streamed.has(copy.id)) continue;
      if (!settings.upload_behind && is_behind(copy.nearest, copy.zone, zone)) continue;
      float value = copy.weight * relay.utility[copy.zone] * get_time_factor(copy, costs[zone][copy.zone]);
      if (value > price) candidates.push_back({value * (copy.zone == zone ? 1 : get_age_factor(copy)), selected[i], 0});
    }
    sort_candidates();
    double limit = settings.upload_mb * 1e6 / settings.sample;
    for (auto& candidate : candidates) {
      Copy& copy = phone.node->copies[candidate.index];
      if (limit < 0 || !spend_bytes(budget, copy.size * 2)) break;
      float share = copy.weight * min(settings.upload_share, relay.utility[copy.zone] / (relay.utility[copy.zone] + phone.utility[copy.zone]));
      copy.weight -= share * settings.upload_cost, limit -= copy.size * 2, transfer_count++;
      mark_deposit(copy);
      copy.flags |= UPLOADED;
      receive_copy(relay, copy, quantize_priority(is_behind(copy.nearest, copy.zone, zone) ? (settings.behind_priority ? settings.behind_priority : share) : powf(share, settings.upload_exponent)));
      if (settings.relay_memory) relay.node->streamed.add(copy.id);
      if (!settings.leak_hint) relay.received.back().nearest = UINT16_MAX;
    }
  }

  void stream_copies(Side& relay, Side& phone, int relay_index, double& budget) {
    Node& node = *phone.node;
    if (node.cursor_relay != relay_index || now - node.cursor_time >= settings.cursor_h * HOUR_S) node.streamed.words.clear(), node.cursor_relay = relay_index, node.cursor_time = now;
    candidates.clear();
    uint32_t index = 0;
    for (auto& copy : relay.node->copies) {
      if (!node.streamed.has(copy.id) && (copy.weight > settings.stream_floor || copy.zone == zone)) candidates.push_back({copy.weight * (copy.zone == zone ? settings.stream_local : 1) * (1 + settings.stream_noise * (draw_unit() - 0.5f)), index, 0});
      index++;
    }
    double limit = settings.stream_mb * 1e6 / settings.sample;
    size_t count = min<size_t>(candidates.size(), max(0.0, min(limit, budget)) / 160 + 2);
    nth_element(candidates.begin(), candidates.begin() + count, candidates.end(), [](auto& x, auto& y) { return x.value > y.value; });
    candidates.resize(count);
    sort_candidates();
    const float* utility = get_private_utility(phone);
    float min_value = max(get_admission_value(node), settings.stream_price), local_decay = powf(settings.stream_decay, settings.decay_local);
    for (auto& candidate : candidates) {
      Copy& stored = relay.node->copies[candidate.index];
      if (limit < 0 || !spend_bytes(budget, stored.size * 2)) break;
      limit -= stored.size * 2, stream_count++;
      if (settings.cursor_h) node.streamed.add(stored.id);
      Copy copy = stored;
      if (!settings.decay_power) stored.weight = max(1e-12f, stored.weight * (copy.zone == zone ? local_decay : settings.stream_decay));
      else stored.weight = powf(powf(stored.weight, -1 / settings.decay_power) + settings.decay_rate / settings.decay_power, -settings.decay_power);
      if (Copy* held = phone.find_copy(copy.id)) { if (settings.listed_factor != 1 && copy.zone != zone) held->weight = min(held->weight, copy.weight * settings.listed_factor); continue; }
      if (node.vaccines.has(copy.id)) continue;
      check_arrival(phone, copy.id);
      if (node.evicted.has(copy.id)) continue;
      copy.weight = quantize_priority(copy.weight);
      if (settings.stream_exponent != 1) copy.weight = powf(copy.weight, settings.stream_exponent);
      copy.weight *= copy.zone == zone ? settings.stream_local_weight : settings.stream_weight;
      if (settings.stream_split && copy.zone != zone) copy.weight *= min(1.f, phone.utility[copy.zone] / settings.stream_split);
      if (settings.keep_noise) copy.weight *= exp2f(settings.keep_noise * ((mix_bits(copy.id * 65537ULL + (&node - nodes.data())) & 1023) / 1024.f - 0.5f));
      if (!settings.leak_hint) copy.nearest = quantize_cost(costs[zone][copy.zone]);
      if (settings.keep_hints && wifi && is_behind(phone.find_hint(copy.id), copy.zone, zone)) copy.nearest = phone.find_hint(copy.id), copy.weight *= settings.hint * settings.hint;
      if (get_kept_value(node, utility, copy) > min_value) receive_copy(phone, copy, copy.weight), kept_count++;
    }
  }

  // An offer of an envelope that both phones hold moves weight, the progress hint and the label, but no payload.
  void merge_copies(Side& a, Copy& x, Side& b, Copy& y) {
    if (a.resident || b.resident) mark_deposit(x), mark_deposit(y);
    uint16_t nearest = min(x.nearest, y.nearest);
    bool new_hint = !settings.nearest_mode && x.nearest != y.nearest && is_behind(nearest, x.zone, zone);
    if (wifi ? settings.wifi_merge : settings.merge) {
      float utility_a = get_claimed_utility(a, x), utility_b = get_claimed_utility(b, x), sum = x.weight + y.weight;
      if ((x.flags ^ y.flags) & PRIVATE && !((x.flags | y.flags) & OWN)) sum -= (x.flags & PRIVATE ? x : y).weight * (1 - settings.import_merge);
      if (wifi) sum -= settings.merge_loss * min(x.weight, y.weight);
      if (new_hint) sum *= settings.hint;
      float fraction = settings.even_split ? 0.5f : utility_a / (utility_a + utility_b);
      if (settings.air_step) {
        // Each side sees only the other's rounded weight.
        float scale = sum / (x.weight + y.weight), seen_x = quantize_weight(x.weight, settings.air_step), seen_y = quantize_weight(y.weight, settings.air_step);
        x.weight = (x.weight + seen_y) * scale * fraction, y.weight = (y.weight + seen_x) * scale * (1 - fraction);
      } else x.weight = sum * fraction, y.weight = sum * (1 - fraction);
    } else if (new_hint) (x.nearest > nearest ? x : y).weight *= settings.hint;
    x.weight = max(1e-12f, x.weight * (x.flags & OWN ? 1 : settings.held_decay)), y.weight = max(1e-12f, y.weight);
    if (new_hint) x.nearest = y.nearest = nearest;
    x.flags |= y.flags & UPLOADED, y.flags |= x.flags & UPLOADED;
    if (settings.relabel && !(y.flags & OWN)) y.flags &= ~PRIVATE;
  }

  void exchange_copies(double& budget) {
    candidates.clear();
    float price = wifi ? settings.wifi_price : settings.radio_price, merge_weight = settings.merge_price ? price * settings.merge_price : 1e9f;
    double bytes = 0;
    for (int s : {0, 1}) {
      Side &from = sides[s], &to = sides[1 - s];
      bool carrier = settings.flat_price || !to.resident || (to.heading_count && to.headings[0].probability > 0.2f);
      float admission_value = get_admission_value(*to.node), min_weights[MAX_ZONES];
      float transit_value = max(admission_value, price * (wifi && carrier ? settings.carrier_price : 1)), local_value = max(admission_value, price * (wifi && to.resident ? settings.local_price : 1));
      for (int z = 0; z < zone_map.zone_count; z++) min_weights[z] = min(merge_weight, transit_value / (to.utility[z] + settings.hub_utility * to.hub));
      min_weights[zone] = min(merge_weight, local_value / (to.utility[zone] + max(settings.hub_utility * to.hub, settings.remote_utility * (1 - to.hub))) / (settings.tag_claim ? settings.tag_gain : 1));
      for (int i = 0, count = select_copies(*from.node, min_weights, to.enrolled ? 0 : PRIVATE); i < count; i++) {
        Copy& copy = from.node->copies[selected[i]];
        float value = copy.weight * get_claimed_utility(to, copy) * get_time_factor(copy, costs[zone][copy.zone]), rank = copy.zone == zone ? value : value * get_age_factor(copy);
        bool worth_payload = value > (copy.zone == zone ? local_value : transit_value) && rank >= admission_value && (wifi || value > price * backoffs[copy.flags >> 5]);
        if (worth_payload || copy.weight > merge_weight) candidates.push_back({rank, selected[i], s | worth_payload << 1}), bytes += settings.offer_bytes + (worth_payload && !to.find_copy(copy.id) ? copy.size * 2 : 0);
      }
    }
    if (bytes > budget) sort_candidates();
    for (auto& candidate : candidates) {
      Side &from = sides[candidate.side & 1], &to = sides[~candidate.side & 1];
      Copy& copy = from.node->copies[candidate.index];
      if (budget <= 0) break;
      if (!copy.weight) continue;
      budget -= settings.offer_bytes, offer_count[wifi]++;
      Copy* held = to.find_copy(copy.id);
      if (held && !held->weight) held = nullptr;
      if (held && (from.enrolled || !(held->flags & PRIVATE))) { if (!wifi && copy.flags < 224) copy.flags += 32; merge_copies(from, copy, to, *held); continue; }
      bool vaccinated = to.node->vaccines.has(copy.id);
      if (vaccinated && (from.enrolled || to.node->local_vaccines.has(copy.id))) { vaccinate_copy(from, copy, true), budget -= settings.vaccine_bytes, vaccine_transfer_count++; continue; }
      if (!(candidate.side & 2) || to.node->evicted.has(copy.id)) continue;
      if (settings.keep_hints && (wifi || settings.radio_hints) && from.enrolled && to.find_hint(copy.id) < copy.nearest && is_behind(to.find_hint(copy.id), copy.zone, zone)) { copy.weight *= settings.hint, copy.nearest = to.find_hint(copy.id); continue; }
      if (!spend_bytes(budget, copy.size * 2)) break;
      float utility = get_claimed_utility(to, copy), share = copy.weight * (settings.even_split > 1 ? 0.5f : utility / (utility + get_claimed_utility(from, copy)));
      copy.weight -= share, transfer_count++, copy.flags &= 31;
      if (to.resident || from.resident) mark_deposit(copy);
      if (held) { held->weight += share; if (!(held->flags & OWN)) held->flags &= ~PRIVATE; }
      else if (!vaccinated) receive_copy(to, copy, quantize_weight(share, settings.air_step)), check_arrival(to, copy.id);
    }
  }

  void forward_copies(Side& side) {
    if (side.node->relay || !side.resident) return;
    vector<Copy> held = side.node->copies;
    for (auto& copy : held) {
      if (copy.zone != zone) continue;
      Envelope envelope = envelopes[copy.id];
      if (envelope.message == FORWARD) get_contact(envelope.recipient, envelope.sender).forward_zone = envelope.sender_zones.second;
      if (envelope.message < UPDATE || envelope.forwarded || envelope.delivered) continue;
      int target = get_contact(envelope.sender, envelope.recipient).forward_zone;
      if (target < 0 || target == zone) continue;
      envelopes[copy.id].forwarded = true;
      create_envelope(envelope.sender, envelope.recipient, envelope.message, target, envelope.expiry, copy.tag, side.node - nodes.data());
      envelopes.back().forwarded = true, envelopes.back().sender_zones = envelope.sender_zones, envelopes.back().created = envelope.created;
    }
  }

  // Evicts the lowest-valued copies with (flags & mask) == flags until they fit in `capacity`. Returns their remaining bytes.
  float evict_copies(Side& side, uint8_t mask, uint8_t flags, float capacity, bool sets_admission) {
    Node& node = *side.node;
    int total = 0, record_bytes = settings.record_bytes;
    for (auto& copy : node.copies) total += (copy.flags & mask) == flags ? copy.size * 2 + record_bytes : 0;
    if (sets_admission) node.full = total > capacity * 0.97f - 240;
    if (total <= capacity) return total;
    const float* utility = get_private_utility(side);
    ranked.clear();
    uint32_t index = 0;
    for (auto& copy : node.copies) {
      if ((copy.flags & mask) == flags && !(copy.flags & OWN && copy.weight > settings.own_floor)) ranked.push_back({get_kept_value(node, utility, copy) * (1 + copy.id % 97 * 1e-5f), index, 0});
      index++;
    }
    size_t count = min<size_t>(ranked.size(), (total - capacity) / 100 + 1);
    auto is_lower = [](auto& x, auto& y) { return x.value < y.value; };
    if (count < 6) partial_sort(ranked.begin(), ranked.begin() + count, ranked.end(), is_lower);
    else nth_element(ranked.begin(), ranked.begin() + count, ranked.end(), is_lower), sort(ranked.begin(), ranked.begin() + count, is_lower);
    for (size_t i = 0; i < count && total > capacity; i++) {
      Copy& copy = node.copies[ranked[i].index];
      total -= copy.size * 2 + record_bytes, copy.weight = 0;
      if (settings.phone_memory && !node.relay && (settings.phone_memory > 1 || copy.zone != zone) && node.evicted_count * 4 < node.capacity * 0.1f) node.evicted.add(copy.id), node.evicted_count++;
      if (sets_admission) node.min_value = min(ranked[i].value, 0.1f);
      if (settings.keep_hints && !node.relay && (copy.flags & PRIVATE || settings.radio_hints > 1) && node.hints.size() * 6 < node.capacity * settings.hint_share && (is_behind(copy.nearest, copy.zone, zone) || is_behind(copy.nearest, copy.zone, node.zones.home))) node.hints.push_back({copy.id, copy.nearest});
    }
    remove_copies(node, [](const Copy& copy) { return copy.weight == 0; });
    return total;
  }

  void store_copies(Side& side) {
    Node& node = *side.node;
    if (side.received.empty()) return;
    node.copies.insert(node.copies.end(), side.received.begin(), side.received.end());
    if (settings.forward) forward_copies(side);
    float capacity = node.capacity - node.vaccine_count * settings.vaccine_bytes - node.hints.size() * 6 - node.evicted_count * 4;
    if (node.relay || !settings.local_share) { evict_copies(side, 0, 0, capacity, true); return; }
    float local_budget = capacity * get_local_share(node), local_bytes = evict_copies(side, PRIVATE, 0, local_budget, true);
    evict_copies(side, PRIVATE, PRIVATE, capacity - (settings.private_borrows ? local_bytes : local_budget), false);
  }
};

static void print_report(const Simulator& s) {
  const Trace& trace = s.trace;
  double total[4] = {}, within_day[4] = {}, within_ttl[4] = {}, confirmed = 0, radio_s = 0, wifi_s = 0, phone_count = 0;
  map<string, int> causes;
  for (auto& message : s.traffic) {
    if (message.time < trace.measure_from || message.time >= trace.measure_to) continue;
    const Device &sender = trace.devices[message.sender], &recipient = trace.devices[message.recipient];
    bool delivered = message.delivered_at >= 0;
    confirmed += message.confirmed;
    for (int range : {sender.village == recipient.village ? 1 : sender.area == recipient.area ? 2 : 3, 0})
      total[range]++, within_day[range] += delivered && message.delivered_at - message.time <= DAY_S, within_ttl[range] += delivered;
    if (delivered || !s.settings.diagnose) continue;
    const Node& node = s.nodes[message.recipient];
    float relay_m = 1e9;
    for (size_t village = 0; village < trace.relays.size(); village++) relay_m = min(relay_m, get_distance_m(node.position, trace.get_relay_position(village)));
    bool crosses = s.zone_map.area_of_zone[message.actual_zone] != s.zone_map.area_of_zone[s.nodes[message.sender].zones.home];
    string cause = !message.addressed ? "never_addressed" : message.reached_at < 0 ? (!message.left_zone ? "in_sender_zone" : !crosses ? "within_area" : !message.left_area ? "in_sender_area" : !message.reached_area ? "between_areas" : "in_recipient_area")
        : message.reached_at > message.time + trace.ttl_s - DAY_S ? "reached_late" : relay_m > 5000 ? "unfetched_camp" : relay_m > 2000 ? "unfetched_far" : "unfetched_near";
    causes[cause]++;
    if (message.actual_zone != s.zone_map.zone_of_village[recipient.village]) causes["(recipient_moved)"]++;
  }
  for (int range = 0; range < 4; range++) printf("%.1f/%.1f ", 100 * within_day[range] / total[range], 100 * within_ttl[range] / total[range]);
  for (auto& node : s.nodes) if (!node.relay) radio_s += node.radio_s, wifi_s += node.wifi_s, phone_count++;
  double phone_days = phone_count * trace.duration_s / DAY_S, count = s.traffic.size();
  printf("conf %.1f radio_min %.1f wifi_s %.0f tx %.0f kept %.0f streamed %.0f offers %.0f %.0f holders %.0f dead %.0f behind %.0f vacc %.0f env %.2f", 100 * confirmed / total[0], radio_s / phone_days / 60, wifi_s / phone_days, s.transfer_count / count, s.kept_count / count,
         s.stream_count / count, s.offer_count[0] / count, s.offer_count[1] / count, s.holder_count / (count * trace.ttl_s / trace.duration_s), 100 * s.dead_count / s.holder_count, 100 * s.behind_count / s.holder_count, s.vaccine_transfer_count / count, s.envelopes.size() / count);
  for (auto& [cause, lost] : causes) printf(" %s %.1f", cause.c_str(), 100 * lost / total[0]);
  puts("");
}

int main(int argc, char** argv) {
  if (argc < 2) return fputs("usage: replication_model SCENARIO_DIRECTORY [key=value ...]\n", stderr), 2;
  for (int i = 2; i < argc; i++) {
    char* separator = strchr(argv[i], '=');
    if (!separator) return fprintf(stderr, "argument %s is not key=value\n", argv[i]), 2;
    options[string(argv[i], separator)] = atof(separator + 1);
  }
  const Settings settings;
  if (!options.empty()) return fprintf(stderr, "unknown option %s\n", options.begin()->first.c_str()), 2;
  Trace trace(argv[1]);
  Simulator simulator(settings, trace);
  simulator.run();
  print_report(simulator);
}
