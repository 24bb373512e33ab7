// Counts the costs, follows each message's progress, and prints one line. No rule reads this state.
#pragma once
#include "channels.h"
#include "zone_map.h"

class Report {
 public:
  double transfer_count = 0, stream_count = 0, kept_count = 0, offer_count = 0;

  Report(const Trace& source, const ZoneMap& zones, const vector<Node>& all_nodes, Channels& all_channels) : trace(source), zone_map(zones), nodes(all_nodes), channels(all_channels) {
    vector<vector<pair<int, short>>> arrivals(nodes.size());
    for (auto& encounter : trace.encounters) for (int index : {encounter.a, encounter.b}) {
      short zone = zone_map.zone_of_village[encounter.village];
      if (arrivals[index].empty() || arrivals[index].back().second != zone) arrivals[index].push_back({encounter.start, zone});
    }
    for (auto& message : channels.messages) {
      auto& stays = arrivals[message.recipient];
      int from = message.time + DAY_S, to = message.time + trace.ttl_s;
      map<short, int> seconds = {{nodes[message.recipient].zones.home, 0}};
      for (size_t i = 0; i < stays.size(); i++) seconds[stays[i].second] += max(0, min(to, i + 1 < stays.size() ? stays[i + 1].first : to) - max(from, stays[i].first));
      message.actual_zone = max_element(seconds.begin(), seconds.end(), [](auto& a, auto& b) { return a.second < b.second; })->first;
    }
  }

  void record_progress(const Copy& copy, int zone, int now) {
    int index = channels.envelopes[copy.id].message;
    if (index < 0 || copy.zone != channels.messages[index].actual_zone) return;
    Message& message = channels.messages[index];
    int sender_zone = nodes[message.sender].zones.home;
    message.left_zone |= zone_map.costs[zone][copy.zone] < zone_map.costs[sender_zone][copy.zone];
    message.left_area |= !is_same_area(zone, sender_zone);
    message.reached_area |= is_same_area(zone, copy.zone);
    if (zone == copy.zone && message.reached_zone_at < 0) message.reached_zone_at = now;
  }

  void count_holders() {
    for (auto& node : nodes) if (!node.relay) for (auto& copy : node.copies) holder_count++, dead_count += channels.envelopes[copy.id].delivered;
  }

  void print_line(bool prints_causes) const {
    double total[4] = {}, within_day[4] = {}, within_ttl[4] = {}, confirmed = 0, airtime_s[2] = {}, phone_days = 0, count = channels.messages.size();
    map<string, int> causes;
    for (auto& message : channels.messages) {
      if (message.time < trace.measure_from || message.time >= trace.measure_to) continue;
      const Device &sender = trace.devices[message.sender], &recipient = trace.devices[message.recipient];
      bool delivered = message.delivered_at >= 0;
      confirmed += message.confirmed;
      for (int range : {sender.village == recipient.village ? 1 : sender.area == recipient.area ? 2 : 3, 0})
        total[range]++, within_day[range] += delivered && message.delivered_at - message.time <= DAY_S, within_ttl[range] += delivered;
      if (delivered || !prints_causes) continue;
      causes[find_cause(message)]++;
      causes["(recipient_moved)"] += message.actual_zone != zone_map.zone_of_village[recipient.village];
    }
    for (int range = 0; range < 4; range++) printf("%.1f/%.1f ", 100 * within_day[range] / total[range], 100 * within_ttl[range] / total[range]);
    for (auto& node : nodes) if (!node.relay) airtime_s[0] += node.airtime_s[0], airtime_s[1] += node.airtime_s[1], phone_days += double(trace.duration_s) / DAY_S;
    printf("confirmed %.1f radio_min %.1f wifi_s %.0f transfers %.0f kept %.0f streamed %.0f offers %.0f holders %.0f dead %.0f", 100 * confirmed / total[0],
           airtime_s[0] / phone_days / 60, airtime_s[1] / phone_days, transfer_count / count, kept_count / count, stream_count / count, offer_count / count,
           holder_count / (count * trace.ttl_s / trace.duration_s), 100 * dead_count / holder_count);
    for (auto& [cause, lost] : causes) printf(" %s %.1f", cause.c_str(), 100 * lost / total[0]);
    puts("");
  }

 private:
  const Trace& trace;
  const ZoneMap& zone_map;
  const vector<Node>& nodes;
  Channels& channels;
  double holder_count = 0, dead_count = 0;

  bool is_same_area(int a, int b) const { return zone_map.area_of_zone[a] == zone_map.area_of_zone[b]; }

  const char* find_cause(const Message& message) const {
    if (!message.addressed) return "never_addressed";
    if (message.reached_zone_at < 0) {
      if (!message.left_zone) return "in_sender_zone";
      if (is_same_area(message.actual_zone, nodes[message.sender].zones.home)) return "within_area";
      return !message.left_area ? "in_sender_area" : !message.reached_area ? "between_areas" : "in_recipient_area";
    }
    if (message.reached_zone_at > message.time + trace.ttl_s - DAY_S) return "reached_late";
    float relay_m = 1e9;
    for (size_t village = 0; village < trace.relays.size(); village++) relay_m = min(relay_m, get_distance_m(nodes[message.recipient].position, trace.get_relay_position(village)));
    return relay_m > 2000 ? "unfetched_far" : "unfetched_near";
  }
};
