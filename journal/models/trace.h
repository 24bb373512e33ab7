// Reads a scenario, merges its villages into zones, and derives the route costs between zones.
#pragma once
#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>
using namespace std;

constexpr int HOUR_S = 3600, DAY_S = 86400, POSITION_UNIT_M = 50;

inline uint64_t mix_bits(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9ULL;
  x = (x ^ x >> 27) * 0x94d049bb133111ebULL;
  return x ^ x >> 31;
}

struct Position { short x, y; };  // in POSITION_UNIT_M
struct Encounter { int start, a, b; Position position; short village; uint8_t duration; bool wifi; };
struct Device { bool relay; int storage_bytes, area; Position home; short village; };
struct Channel { int a, b; };
struct MessageRow { int time, sender, recipient, bytes; };

inline float get_distance_m(Position a, Position b) { return hypotf(a.x - b.x, a.y - b.y) * POSITION_UNIT_M; }

inline FILE* open_file(const string& path, const char* mode) {
  FILE* file = fopen(path.c_str(), mode);
  if (!file) perror(path.c_str()), exit(1);
  return file;
}

class Trace {
 public:
  vector<Device> devices;
  vector<int> relays;  // device index by village
  vector<Encounter> encounters;
  vector<Channel> channels;
  vector<MessageRow> messages;
  double rates[2] = {}, losses[2] = {};  // index 0: radio, 1: Wi-Fi
  int ttl_s = 0, measure_from = 0, measure_to = 0, duration_s = 0;

  explicit Trace(const string& scenario_directory) : directory(scenario_directory) {
    read_settings();
    devices = read_table<Device>("nodes", [](char** f) { return Device{f[1][0] == 'r', atoi(f[2]), atoi(f[3]), parse_position(f + 4), 0}; });
    for (size_t index = 0; index < devices.size(); index++) if (devices[index].relay) relays.push_back(index);
    for (auto& device : devices) device.village = find_village(device.home);
    channels = read_table<Channel>("channels", [](char** f) { return Channel{atoi(f[0]), atoi(f[1])}; });
    messages = read_table<MessageRow>("messages", [](char** f) { return MessageRow{atoi(f[0]), atoi(f[1]), atoi(f[2]), atoi(f[3])}; });
    encounters = read_table<Encounter>("encounters", [&](char** f) {
      Position position = parse_position(f + 5);
      return Encounter{atoi(f[0]), atoi(f[2]), atoi(f[3]), position, find_village(position), uint8_t(min(255, atoi(f[1]) - atoi(f[0]))), f[4][0] == 'w'};
    });
  }

  Position get_relay_position(int village) const { return devices[relays[village]].home; }

 private:
  string directory;
  unordered_map<int, short> village_by_position;

  static Position parse_position(char** f) { return {short(atoi(f[0]) / POSITION_UNIT_M), short(atoi(f[1]) / POSITION_UNIT_M)}; }

  short find_village(Position position) {
    auto [entry, inserted] = village_by_position.try_emplace(position.x * 65536 + position.y, 0);
    for (size_t village = 1; inserted && village < relays.size(); village++)
      if (get_distance_m(position, get_relay_position(village)) < get_distance_m(position, get_relay_position(entry->second))) entry->second = village;
    return entry->second;
  }

  // Parses NAME.csv on the first call, and reads NAME.model-cache beside it afterwards.
  template <class Row, class Parser> vector<Row> read_table(const string& name, Parser parse_row) {
    string cache_path = directory + "/" + name + ".model-cache";
    vector<Row> rows;
    if (FILE* cache = fopen(cache_path.c_str(), "rb")) {
      fseek(cache, 0, SEEK_END), rows.resize(ftell(cache) / sizeof(Row)), rewind(cache);
      if (fread(rows.data(), sizeof(Row), rows.size(), cache) != rows.size()) perror(cache_path.c_str()), exit(1);
      fclose(cache);
      return rows;
    }
    FILE* file = open_file(directory + "/" + name + ".csv", "r");
    char line[256], *fields[8];
    if (fgets(line, sizeof line, file)) while (fgets(line, sizeof line, file)) {
      int count = 0;
      for (char* cursor = line; cursor && count < 8; cursor = (cursor = strchr(cursor, ',')) ? cursor + 1 : nullptr) fields[count++] = cursor;
      rows.push_back(parse_row(fields));
    }
    fclose(file);
    // Exclusive creation and a rename keep concurrent runs from reading a partial cache.
    if (FILE* cache = fopen((cache_path + ".tmp").c_str(), "wbx")) {
      bool complete = fwrite(rows.data(), sizeof(Row), rows.size(), cache) == rows.size();
      if (fclose(cache) == 0 && complete) rename((cache_path + ".tmp").c_str(), cache_path.c_str());
    }
    return rows;
  }

  void read_settings() {
    FILE* file = open_file(directory + "/scenario.toml", "r");
    char line[256], key[64];
    int link = 0;
    for (double value; fgets(line, sizeof line, file);) {
      if (line[0] == '[') link = strstr(line, "wifi") != nullptr;
      if (sscanf(line, "%63s = %lf", key, &value) != 2) continue;
      string name = key;
      if (name == "bytes_per_s") rates[link] = value;
      if (name == "loss") losses[link] = value;
      if (name == "message_ttl_s") ttl_s = value;
      if (name == "measure_from_s") measure_from = value;
      if (name == "measure_to_s") measure_to = value;
      if (name == "duration_s") duration_s = value;
    }
    fclose(file);
  }
};

// What the operator knows: zones, and the travel between them before measure_from.
struct ZoneMap {
  int zone_count = 0;
  vector<short> zone_of_village;
  vector<int> area_of_zone;
  vector<vector<float>> trips, costs;
  vector<vector<short>> next_hop;

  ZoneMap(const Trace& trace, int min_population, float edge_wait, float edge_base, float edge_exponent) {
    merge_villages(trace, min_population);
    trips.assign(zone_count, vector<float>(zone_count));
    vector<int> last_zone(trace.devices.size(), -1);
    for (auto& encounter : trace.encounters) {
      if (encounter.start >= trace.measure_from) break;
      int zone = zone_of_village[encounter.village];
      for (int index : {encounter.a, encounter.b}) {
        if (last_zone[index] >= 0 && last_zone[index] != zone) trips[last_zone[index]][zone]++, trips[zone][last_zone[index]]++;
        last_zone[index] = zone;
      }
    }
    compute_routes(edge_wait, edge_base, edge_exponent);
  }

 private:
  void merge_villages(const Trace& trace, int min_population) {
    int village_count = trace.relays.size();
    vector<int> group(village_count);
    map<int, int> population, zone_of_group;
    for (int village = 0; village < village_count; village++) population[group[village] = village] = 0;
    for (auto& device : trace.devices) population[device.village] += !device.relay;
    while (population.size() > 1) {
      auto smallest = min_element(population.begin(), population.end(), [](auto& a, auto& b) { return a.second < b.second; });
      if (smallest->second >= min_population) break;
      int source = smallest->first, target = -1;
      double best = 1e18;
      for (int a = 0; a < village_count; a++) if (group[a] == source) for (int b = 0; b < village_count; b++) if (group[b] != source) {
        double cost = get_distance_m(trace.get_relay_position(a), trace.get_relay_position(b)) + population[group[b]];
        if (cost < best) best = cost, target = group[b];
      }
      population[target] += smallest->second;
      population.erase(smallest);
      replace(group.begin(), group.end(), source, target);
    }
    for (auto& entry : population) zone_of_group.emplace(entry.first, zone_count++), area_of_zone.push_back(trace.devices[trace.relays[entry.first]].area);
    for (int village = 0; village < village_count; village++) zone_of_village.push_back(zone_of_group[group[village]]);
  }

  void compute_routes(float edge_wait, float edge_base, float edge_exponent) {
    auto get_edge_cost = [&](int i, int j) { return i == j ? 0.f : trips[i][j] ? edge_base + powf(edge_wait / trips[i][j], edge_exponent) : 1e4f; };
    costs = trips;
    for (int i = 0; i < zone_count; i++) for (int j = 0; j < zone_count; j++) costs[i][j] = get_edge_cost(i, j);
    for (int k = 0; k < zone_count; k++) for (int i = 0; i < zone_count; i++) for (int j = 0; j < zone_count; j++)
      costs[i][j] = min(costs[i][j], costs[i][k] + costs[k][j]);
    next_hop.assign(zone_count, vector<short>(zone_count));
    for (int i = 0; i < zone_count; i++) for (int j = 0; j < zone_count; j++) {
      float best = 1e9;
      next_hop[i][j] = i;
      for (int k = 0; k < zone_count && i != j; k++)
        if (k != i && get_edge_cost(i, k) + costs[k][j] < best) best = get_edge_cost(i, k) + costs[k][j], next_hop[i][j] = k;
    }
  }
};
