// Measures how early a lossy flood from each village reaches each phone (../gateway-placement.md).
//
// Build: g++ -O3 -march=native -std=c++17 -o site_reach site_reach.cpp
// Usage: site_reach SCENARIO_DIRECTORY OUTPUT_FILE   (at most 320 villages; site_plans.py reads the file)
#include "../models/scale/world.h"

constexpr int WORD_COUNT = 5, START_COUNT = 12, HORIZON_S = 40 * HOUR_S, SAMPLE_STEP = 7;
constexpr float PHONE_ENCOUNTER_SHARE = 0.25;

// Returns the score from 0 to 255, by village, and then by start time and device.
vector<vector<uint8_t>> compute_scores(const Trace& trace) {
  size_t device_count = trace.devices.size();
  vector<vector<uint8_t>> scores(trace.relays.size(), vector<uint8_t>(START_COUNT * device_count));
  for (int start = 0; start < START_COUNT; start++) {
    int start_s = 2 * DAY_S + start * 6 * HOUR_S;
    vector<array<uint64_t, WORD_COUNT>> reached(device_count);
    for (int relay : trace.relays) reached[relay][trace.devices[relay].village / 64] |= 1ULL << trace.devices[relay].village % 64;
    for (const Encounter& encounter : trace.encounters) {
      if (encounter.start < start_s || encounter.start >= start_s + HORIZON_S) continue;
      if (!trace.devices[encounter.a].relay && !trace.devices[encounter.b].relay && draw_unit() > PHONE_ENCOUNTER_SHARE) continue;
      uint8_t score = 255 * (1 - double(encounter.start - start_s) / HORIZON_S);
      for (int word = 0; word < WORD_COUNT; word++) {
        uint64_t merged = reached[encounter.a][word] | reached[encounter.b][word];
        for (int device : {int(encounter.a), int(encounter.b)}) {
          for (uint64_t added = merged & ~reached[device][word]; added; added &= added - 1)
            scores[word * 64 + __builtin_ctzll(added)][start * device_count + device] = score;
          reached[device][word] = merged;
        }
      }
    }
  }
  return scores;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return fputs("usage: site_reach SCENARIO_DIRECTORY OUTPUT_FILE\n", stderr), 2;
  const Settings settings({});
  const Trace trace(arguments[1]);
  const ZoneMap zone_map(trace, settings);
  int village_count = trace.relays.size();
  if (village_count > 64 * WORD_COUNT) return fprintf(stderr, "village_count is %d; the maximum is %d\n", village_count, 64 * WORD_COUNT), 1;
  vector<int> workers(village_count), areas(village_count), zones(zone_map.zone_of_village.begin(), zone_map.zone_of_village.end());
  for (auto& device : trace.devices) workers[device.village] += !device.relay;
  for (int relay : trace.relays) areas[trace.devices[relay].village] = trace.devices[relay].area;
  FILE* file = fopen(arguments[2], "wb");
  if (!file) return perror(arguments[2]), 1;
  auto write_values = [&](const auto& values) { fwrite(values.data(), sizeof values[0], values.size(), file); };
  for (auto& values : {vector<int>{village_count, zone_map.zone_count}, workers, areas, zones}) write_values(values);
  for (auto& row : zone_map.costs) write_values(row);
  for (auto& row : zone_map.trips) write_values(row);
  for (auto& scores : compute_scores(trace)) for (size_t index = 0; index < scores.size(); index += SAMPLE_STEP) fputc(scores[index], file);
  return fclose(file);
}
