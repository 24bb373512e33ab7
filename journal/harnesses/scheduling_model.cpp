// A discrete-event model of a distributed replay, without nodes (../replay-balance.md).
//
// usage: scheduling_model EVENTS PLAN|- [name=value...]
// Both files are little-endian int32. EVENTS has the node count; for each node its Kind,
// its nearest relay and its area; and the time and the two nodes of each EncounterSlice.
// PLAN has Placement.createPlan's result for each of 7 days.
#include <algorithm>
#include <climits>
#include <cmath>
#include <cstdio>
#include <fstream>
#include <map>
#include <numeric>
#include <queue>
#include <random>
#include <string>
#include <vector>

constexpr int kDaySeconds = 86400;
constexpr int kDayCount = 7;

std::map<std::string, double> options = {
    {"workers", 20},     {"threads", 8},    {"encounter_ms", 11}, {"latency_ms", 60},
    {"network_ms", 4},   {"sigma", 0.13},   {"backlog", 0.35},    {"longest_chain_first", 0},
    // hub_mode 0: no connections; 1: in turn, serially; 2: in turn, as a batch; 3: at once, as a batch.
    {"hub_mode", 3},     {"hub_ms", 50},    {"gateway_factor", 2}, {"cycle_s", 600},
    // Stands in for a placement by measured CPU time: each day's work takes all workers equally long.
    {"balanced", 0}};

enum Kind { kPhone, kRelay, kGateway, kHub };

struct Task {
  int successors[2] = {-1, -1};
  int oldest_remote_dependent = INT_MAX;
  float seconds = 0;
  float chain_seconds = 0;
  bool is_connection = false;
  unsigned char workers[2], day, blocker_count = 0, running_sides = 0;
  bool IsRemote() const { return workers[0] != workers[1]; }
};

std::vector<Task> tasks;

std::vector<int> ReadInts(const char* path) {
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  std::vector<int> values(file.tellg() / 4);
  file.seekg(0).read(reinterpret_cast<char*>(values.data()), 4 * values.size());
  return values;
}

int AddTask(int first_worker, int second_worker, float cost, int day, int first_blocker, int second_blocker) {
  Task task;
  task.workers[0] = first_worker;
  task.workers[1] = second_worker;
  task.seconds = cost;
  task.day = day;
  for (int blocker : {first_blocker, second_blocker}) {
    if (blocker >= 0) {
      tasks[blocker].successors[tasks[blocker].successors[0] >= 0] = tasks.size();
      task.blocker_count++;
    }
  }
  tasks.push_back(task);
  return tasks.size() - 1;
}

// A phone's cost grows over the first days, and with the strangers that it met lately.
// Visits are batched as in VisitBatches.
void BuildTasks(const std::vector<int>& input, const std::vector<int>& plan) {
  struct Batch { int start_seconds = INT_MIN / 2; std::vector<int> visits, visitors; };
  int node_count = input[0];
  auto get_kind = [&](int node) { return input[1 + 3 * node]; };
  auto is_relay = [&](int node) { return get_kind(node) == kRelay; };
  std::vector<float> strangers(node_count), last_seconds(node_count);
  std::vector<int> last_task(node_count, -1);
  std::vector<Batch> batches(node_count);
  double total_cost = 0, encounter_count = 0;
  std::vector<int> gateways;
  for (int node = 0; node < node_count; node++) {
    if (get_kind(node) == kGateway) gateways.push_back(node);
  }
  int hub_mode = gateways.empty() ? 0 : options["hub_mode"], hub = node_count - 1, cycle_seconds = options["cycle_s"];
  double gateway_factor = options["gateway_factor"];
  long turn = 0;
  auto add_connections = [&](int until_seconds) {
    for (long count = gateways.size(); hub_mode; turn++) {
      int seconds = hub_mode == 3 ? turn / count * cycle_seconds : turn * cycle_seconds / count;
      if (seconds > until_seconds) return;
      int day = seconds / kDaySeconds, gateway = gateways[turn % count], hub_worker = plan[day * node_count + hub];
      if (hub_mode == 1 || turn % count == 0) {
        for (int visit : batches[hub].visits) last_task[hub] = AddTask(hub_worker, hub_worker, 0, day, last_task[hub], visit);
        batches[hub] = {};
      }
      last_task[hub] = AddTask(hub_worker, hub_worker, 0, day, last_task[hub], -1);
      last_task[gateway] = AddTask(plan[day * node_count + gateway], hub_worker, 0, day, last_task[gateway], last_task[hub]);
      tasks.back().is_connection = true;
      batches[hub].visits.push_back(last_task[gateway]);
    }
  };
  for (size_t offset = 1 + 3 * node_count; offset < input.size(); offset += 3, encounter_count++) {
    int seconds = input[offset], node = input[offset + 1], peer = input[offset + 2], day = seconds / kDaySeconds;
    add_connections(seconds);
    if (get_kind(peer) == kHub) continue;
    if (is_relay(node)) std::swap(node, peer);
    double cost = 0;
    for (int side : {node, peer}) {
      strangers[side] *= std::exp((last_seconds[side] - seconds) / 200000.);
      strangers[side] += input[2 + 3 * node] != input[2 + 3 * peer];
      last_seconds[side] = seconds;
      cost += is_relay(side) ? 0.7 : (0.3 + std::min(1., seconds / 260000.)) * (1 + std::log2(1 + strangers[side] / 10) / 2);
    }
    cost *= get_kind(peer) == kGateway ? gateway_factor : 1;
    total_cost += cost;
    int worker = plan[day * node_count + node], peer_worker = plan[day * node_count + peer];
    if (!is_relay(peer)) {
      last_task[node] = last_task[peer] = AddTask(worker, peer_worker, cost, day, last_task[node], last_task[peer]);
      continue;
    }
    Batch& batch = batches[peer];
    if (seconds - batch.start_seconds >= 240 || batch.visits.size() == 16 ||
        std::count(batch.visitors.begin(), batch.visitors.end(), node)) {
      for (int visit : batch.visits) last_task[peer] = AddTask(peer_worker, peer_worker, 0, day, last_task[peer], visit);
      batch = {seconds, {}, {}};
    }
    last_task[peer] = AddTask(peer_worker, peer_worker, 0, day, last_task[peer], -1);
    last_task[node] = AddTask(worker, peer_worker, cost, day, last_task[node], last_task[peer]);
    batch.visits.push_back(last_task[node]);
    batch.visitors.push_back(node);
  }
  double total_seconds = options["encounter_ms"] * encounter_count / 1e3;
  float hub_seconds = options["hub_ms"] / 1e3;
  for (Task& task : tasks) task.seconds = task.is_connection ? hub_seconds : task.seconds * total_seconds / total_cost;
  std::printf("ideal %.0f s, ", total_seconds / options["workers"] / options["threads"]);
}

void BalanceTasks() {
  int worker_count = options["workers"];
  std::vector<double> loads(kDayCount * worker_count), day_loads(kDayCount);
  for (const Task& task : tasks) {
    for (int worker : task.workers) loads[task.day * worker_count + worker] += task.seconds / 2;
    day_loads[task.day] += task.seconds;
  }
  for (Task& task : tasks) {
    const double* load = &loads[task.day * worker_count];
    task.seconds *= 2 * day_loads[task.day] / worker_count / (load[task.workers[0]] + load[task.workers[1]]);
  }
}

void ComputePriorities(double latency_seconds) {
  float longest_seconds = 0;
  for (int index = tasks.size() - 1; index >= 0; index--) {
    Task& task = tasks[index];
    for (int successor : task.successors) {
      if (successor < 0) continue;
      task.chain_seconds = std::max(task.chain_seconds, tasks[successor].chain_seconds);
      if (tasks[successor].day == task.day) {
        task.oldest_remote_dependent = std::min(task.oldest_remote_dependent, tasks[successor].oldest_remote_dependent);
      }
    }
    task.chain_seconds += task.seconds + task.IsRemote() * latency_seconds;
    if (task.IsRemote()) task.oldest_remote_dependent = index;
    longest_seconds = std::max(longest_seconds, task.chain_seconds);
  }
  std::printf("longest chain %.0f s, ", longest_seconds);
}

template <typename T>
using MinQueue = std::priority_queue<T, std::vector<T>, std::greater<T>>;

void RunTasks(double latency_seconds) {
  int worker_count = options["workers"], thread_count = options["threads"];
  double network_seconds = options["network_ms"] / 1e3, backlog_share = options["backlog"];
  bool longest_chain_first = options["longest_chain_first"];
  std::mt19937 random(1);
  std::normal_distribution<double> normal;
  std::vector<double> speeds(worker_count), busy_seconds(worker_count);
  for (double& speed : speeds) speed = std::exp(options["sigma"] * normal(random));
  double mean_speed = std::accumulate(speeds.begin(), speeds.end(), 0.) / worker_count;
  std::vector<MinQueue<std::pair<double, int>>> ready_tasks(worker_count);
  std::vector<int> free_threads(worker_count, thread_count), unsent_tasks[kDayCount];
  // The time, the task, and the worker whose thread it frees, or -1.
  MinQueue<std::tuple<double, int, int>> completions;
  long day_counts[kDayCount] = {}, finished_count = 0;
  for (const Task& task : tasks) day_counts[task.day]++;
  long sent_count = day_counts[0];
  int sent_day = 0;
  double now = 0;

  auto enqueue_task = [&](int index) {
    Task& task = tasks[index];
    if (task.day > sent_day) return unsent_tasks[task.day].push_back(index);
    double rank = task.IsRemote() ? -1e18
                  : longest_chain_first ? -task.chain_seconds
                  : task.oldest_remote_dependent == INT_MAX ? 1e17 + index * 64.
                  : task.oldest_remote_dependent * 4e7 + index;
    task.running_sides = 1 + task.IsRemote();
    for (int side = 0; side < task.running_sides; side++) ready_tasks[task.workers[side]].push({rank, index});
  };
  auto start_tasks = [&] {
    for (int worker = 0; worker < worker_count; worker++) {
      for (; free_threads[worker] && !ready_tasks[worker].empty(); free_threads[worker]--, ready_tasks[worker].pop()) {
        const Task& task = tasks[ready_tasks[worker].top().second];
        double seconds = (task.IsRemote() ? task.seconds / 2 + network_seconds : task.seconds) * mean_speed / speeds[worker];
        busy_seconds[worker] += seconds / thread_count;
        completions.push({now + seconds, ready_tasks[worker].top().second, worker});
      }
    }
  };

  for (size_t index = 0; index < tasks.size(); index++) {
    if (!tasks[index].blocker_count) enqueue_task(index);
  }
  for (start_tasks(); !completions.empty(); start_tasks()) {
    auto [time, index, worker] = completions.top();
    completions.pop();
    now = time;
    Task& task = tasks[index];
    if (worker >= 0) {
      free_threads[worker]++;
      if (--task.running_sides) continue;
      if (task.IsRemote()) {
        completions.push({now + latency_seconds + task.seconds / 2, index, -1});
        continue;
      }
    }
    finished_count++;
    for (int successor : task.successors) {
      if (successor >= 0 && !--tasks[successor].blocker_count) enqueue_task(successor);
    }
    while (sent_day + 1 < kDayCount && finished_count >= sent_count - backlog_share * day_counts[sent_day]) {
      sent_count += day_counts[++sent_day];
      for (int unsent : unsent_tasks[sent_day]) enqueue_task(unsent);
    }
  }
  std::printf("time %.0f s, busy %.0f%%, busiest worker %.0f s\n", now,
              100 * std::accumulate(busy_seconds.begin(), busy_seconds.end(), 0.) / worker_count / now,
              *std::max_element(busy_seconds.begin(), busy_seconds.end()));
}

int main(int argument_count, char** arguments) {
  for (int index = 3; index < argument_count; index++) {
    std::string argument = arguments[index];
    options.at(argument.substr(0, argument.find('='))) = std::stod(argument.substr(argument.find('=') + 1));
  }
  std::vector<int> input = ReadInts(arguments[1]);
  BuildTasks(input, arguments[2][0] == '-' ? std::vector<int>(kDayCount * input[0]) : ReadInts(arguments[2]));
  if (options["balanced"]) BalanceTasks();
  ComputePriorities(options["latency_ms"] / 1e3);
  RunTasks(options["latency_ms"] / 1e3);
}
