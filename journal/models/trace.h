// Reads a scenario directory.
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
    if (relays.empty()) fprintf(stderr, "%s/nodes.csv has no relay; the model needs at least one\n", directory.c_str()), exit(1);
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
