// A phone's estimate of the zone that it enters next, from its own past moves.
#pragma once
#include "node.h"
#include "zone_map.h"

struct Heading { int zone; float probability; };

inline Heading predict_heading(const Node& node, const ZoneMap& zone_map, int now) {
  int zone = node.current_zone, home = node.zones.home, stay_s = now - node.arrived_at, count = 0;
  Heading headings[16];
  auto add_weight = [&](int to, float weight) {
    for (int i = 0; i < count; i++) if (headings[i].zone == to) { headings[i].probability += weight; return; }
    if (count < 16) headings[count++] = {to, weight};
  };
  bool away = zone != home;
  if (away) {
    bool outbound = stay_s < 1800 && node.previous_zone >= 0 && zone_map.costs[home][node.previous_zone] < zone_map.costs[home][zone];
    float dwell = stay_s / (8.f * HOUR_S);  // A return home becomes less likely as the stay gets longer.
    add_weight(zone_map.next_hop[zone][home], outbound ? 0.5f : 1 / (1 + dwell * dwell));
  }
  float move_total = 0;
  for (auto& move : node.moves) {
    if (move.from != zone) continue;
    float weight = !away ? 1 : (move.previous == node.previous_zone ? 2 : 0.2f) * (move.stay_s * 3 + 1800 > stay_s ? 1 : 0.2f);
    add_weight(move.to, weight);
    move_total += weight;
  }
  if (!count) return {zone, 0};
  Heading best = *max_element(headings, headings + count, [](auto& a, auto& b) { return a.probability < b.probability; });
  return {best.zone, best.probability / (away ? 1 + move_total : max(now / float(DAY_S) + 1, move_total + 0.5f))};
}
