// What the operator knows: zones as ZonePlanner.java merges them, and route costs from the travel before measure_from.
#pragma once
#include "settings.h"

struct ZoneMap {
  using Matrix = vector<vector<float>>;
  int zone_count = 0;
  vector<short> zone_of_village;
  vector<int> area_of_zone;
  vector<float> populations;
  Matrix trips, costs;  // trips: a day, in both directions
  vector<vector<short>> next_hop;

  ZoneMap(const Trace& trace, const Settings& settings) {
    Matrix village_trips = count_trips(trace);
    merge_villages(trace, village_trips, settings.min_population);
    trips.assign(zone_count, vector<float>(zone_count));
    for (size_t a = 0; a < village_trips.size(); a++) for (size_t b = 0; b < village_trips.size(); b++)
      if (zone_of_village[a] != zone_of_village[b]) trips[zone_of_village[a]][zone_of_village[b]] += village_trips[a][b];
    Matrix edges = trips;
    for (int a = 0; a < zone_count; a++) for (int b = 0; b < zone_count; b++)
      edges[a][b] = a == b ? 0 : trips[a][b] ? 1 + powf(settings.break_even_trips / trips[a][b], settings.trips_exponent) : 1e4f;
    compute_routes(edges);
    // Long trips start in large zones, so a small one is further from every distant zone.
    for (int a = 0; a < zone_count; a++) for (float& cost : costs[a]) cost += settings.boarding_cost * min(1.f, cost / settings.long_route_cost) / (100 + populations[a]);
  }

 private:
  void compute_routes(const Matrix& edges) {
    costs = edges;
    for (int k = 0; k < zone_count; k++) for (int i = 0; i < zone_count; i++) for (int j = 0; j < zone_count; j++) costs[i][j] = min(costs[i][j], costs[i][k] + costs[k][j]);
    next_hop.assign(zone_count, vector<short>(zone_count));
    for (int i = 0; i < zone_count; i++) for (int j = 0; j < zone_count; j++) {
      float best = 1e9;
      next_hop[i][j] = i;
      for (int k = 0; k < zone_count && i != j; k++) if (k != i && edges[i][k] + costs[k][j] < best) best = edges[i][k] + costs[k][j], next_hop[i][j] = k;
    }
  }

  static Matrix count_trips(const Trace& trace) {
    Matrix counts(trace.relays.size(), vector<float>(trace.relays.size()));
    vector<int> last_village(trace.devices.size(), -1);
    for (auto& encounter : trace.encounters) {
      if (encounter.start >= trace.measure_from) break;
      for (int device : {encounter.a, encounter.b}) {
        int last = exchange(last_village[device], encounter.village);
        if (last >= 0 && last != encounter.village) counts[last][encounter.village]++, counts[encounter.village][last]++;
      }
    }
    for (auto& row : counts) for (float& count : row) count = ceilf(count * DAY_S / trace.measure_from);
    return counts;
  }

  // The smallest group joins the adjoining one with the most trips for each worker of the merged zone.
  void merge_villages(const Trace& trace, const Matrix& village_trips, int min_population) {
    int village_count = trace.relays.size();
    vector<int> group(village_count);
    map<int, int> population, zone_of_group;
    for (int village = 0; village < village_count; village++) population[group[village] = village] = 0;
    for (auto& device : trace.devices) population[device.village] += !device.relay;
    while (population.size() > 1) {
      auto smallest = min_element(population.begin(), population.end(), [](auto& a, auto& b) { return a.second < b.second; });
      if (smallest->second >= min_population) break;
      int source = smallest->first;
      map<int, double> scores;
      for (int a = 0; a < village_count; a++) if (group[a] == source) for (int b = 0; b < village_count; b++) if (group[b] != source)
        scores[group[b]] += (village_trips[a][b] + 1 / pow(2 + get_distance_m(trace.get_relay_position(a), trace.get_relay_position(b)), 2)) / (1 + smallest->second + population[group[b]]);
      int target = max_element(scores.begin(), scores.end(), [](auto& a, auto& b) { return a.second < b.second; })->first;
      population[target] += smallest->second;
      population.erase(smallest);
      replace(group.begin(), group.end(), source, target);
    }
    for (auto& [root, count] : population) zone_of_group.emplace(root, zone_count++), area_of_zone.push_back(trace.devices[trace.relays[root]].area), populations.push_back(count);
    for (int village = 0; village < village_count; village++) zone_of_village.push_back(zone_of_group[group[village]]);
  }
};
