#pragma once
#include "trace.h"

// What the operator knows: zones, and route costs from the travel before measure_from.
struct ZoneMap {
  int zone_count = 0;
  vector<short> zone_of_village;
  vector<int> area_of_zone;
  vector<vector<float>> trips, costs;
  vector<vector<short>> next_hop;

  ZoneMap(const Trace& trace, int min_population, float edge_wait) {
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
    compute_routes(edge_wait);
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

  void compute_routes(float edge_wait) {
    auto get_edge_cost = [&](int i, int j) { return i == j ? 0.f : trips[i][j] ? 1 + edge_wait / trips[i][j] : 1e4f; };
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
