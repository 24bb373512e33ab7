// Where messages between areas are lost. Each bound follows the nodes up to one stage, and floods from every copy that reaches it, within keys and fixes.
#pragma once
#include "node.h"

class StageBounds {
 public:
  explicit StageBounds(const World& source) : world(source), inboxes(source.trace.devices.size()) {
    for (auto& message : world.messages) {
      bool is_followed = world.settings.stages && message.range == 3 && world.is_measured(message);
      bit_indexes.push_back(is_followed ? followed.size() : -1);
      if (is_followed) inboxes[message.recipient].push_back(followed.size()), followed.push_back(&message);
    }
    word_count = followed.size() / 64 + 1, words.resize(word_count * STAGE_COUNT * inboxes.size()), delivered_stages.resize(followed.size());
  }

  // Records that `device` has received the envelope in `zone`, or has carried it there.
  void add_holder(const Envelope& envelope, int device, int zone, bool is_carried) {
    for (int message : envelope.messages) if (int bit = bit_indexes[message]; bit >= 0) {
      int origin = world.get_home_zone(envelope.sender);
      bool has_left = !world.is_same_area(zone, origin), has_arrived = world.is_same_area(zone, envelope.zone);
      const bool reached[STAGE_COUNT] = {true, zone != origin, has_left, has_left && !is_carried, has_arrived, zone == envelope.zone};
      for (int stage = 0; stage < STAGE_COUNT; stage++) get_words(device, stage)[bit / 64] |= uint64_t(reached[stage]) << bit % 64;
    }
  }

  void flood_link(int from, int to, int time) {
    uint64_t *__restrict source = get_words(from, 0), *__restrict target = get_words(to, 0);
    for (size_t word = 0, count = STAGE_COUNT * word_count; word < count; word++) target[word] |= source[word];
    for (int bit : inboxes[to]) if (time <= followed[bit]->time + world.trace.ttl_s)
      for (int stage = 0; stage < STAGE_COUNT; stage++) delivered_stages[bit] |= (target[stage * word_count + bit / 64] >> bit % 64 & 1) << stage;
  }

  void print_bounds() const {
    printf("\n ");
    for (int stage = 0; stage < STAGE_COUNT; stage++) {
      int delivered_count = 0;
      for (size_t bit = 0; bit < followed.size(); bit++) delivered_count += delivered_stages[bit] >> stage & 1 || followed[bit]->delivered_at >= 0;
      printf(" %s %.1f", STAGE_NAMES[stage], 100.0 * delivered_count / max<size_t>(1, followed.size()));
    }
  }

 private:
  static constexpr int STAGE_COUNT = 6;
  static constexpr const char* STAGE_NAMES[STAGE_COUNT] = {"left_author", "left_zone", "left_area", "unloaded", "reached_area", "reached_zone"};
  const World& world;
  vector<const Message*> followed;
  vector<int> bit_indexes;      // by message; -1 if it is not followed
  vector<vector<int>> inboxes;  // bit indexes by recipient
  vector<uint64_t> words;
  vector<uint8_t> delivered_stages;
  size_t word_count;

  uint64_t* get_words(int device, int stage) { return &words[(device * STAGE_COUNT + stage) * word_count]; }
};
