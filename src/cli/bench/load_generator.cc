#include "cli/bench/load_generator.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cmath>
#include <mutex>
#include <thread>

#include "base/print.h"
#include "base/random.h"
#include "base/task_scope.h"
#include "client/path_access.h"

namespace quorumfs::cli::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kStartDelay = 200ms;  // For the workers to start.
// An arrival that has not started this long after the end of the run is dropped.
constexpr Duration kDrainTimeout = 10s;
constexpr size_t kMinShardCount = 8;
constexpr size_t kMinClientConcurrency = 8;

struct Arrival {
  Clock::time_point time;
  size_t client_index = 0;
};

// The arrivals and the idle actors of the clients in one group of the driver. Thread-safe.
class ArrivalSchedule {
 public:
  ArrivalSchedule(Clock::time_point start_time, uint64_t seed) : time_(start_time), random_(seed) {}

  void add_client(size_t client_index, double rate) {
    rate_ += rate;
    clients_.push_back({client_index, rate_});
  }

  Arrival take_arrival() {
    const std::lock_guard lock(mutex_);
    const double gap = -std::log(1 - random_.draw_fraction()) / rate_;
    time_ += std::chrono::round<Duration>(std::min(gap, 1e6) * 1s);
    const auto client = std::ranges::lower_bound(clients_, random_.draw_fraction() * rate_, {},
                                                 &Client::cumulative_rate);
    return {time_, client->index};
  }

  // Returns the most recently used actor, so that few actors do most of the work, or null.
  std::unique_ptr<Actor> take_idle_actor(size_t client_index) {
    const std::lock_guard lock(mutex_);
    auto& actors = idle_actors_[client_index];
    if (actors.empty()) return nullptr;
    std::unique_ptr<Actor> actor = std::move(actors.back());
    actors.pop_back();
    return actor;
  }

  void add_idle_actor(size_t client_index, std::unique_ptr<Actor> actor) {
    const std::lock_guard lock(mutex_);
    idle_actors_[client_index].push_back(std::move(actor));
  }

  // A task, because the files that actors have open belong to the group's thread.
  Task<Status> destroy_actors() {
    idle_actors_.clear();
    co_return {};
  }

 private:
  struct Client {
    size_t index = 0;
    double cumulative_rate = 0;
  };

  std::mutex mutex_;
  Clock::time_point time_;
  Random random_;
  double rate_ = 0;
  std::vector<Client> clients_;
  absl::flat_hash_map<size_t, std::vector<std::unique_ptr<Actor>>> idle_actors_;
};

class LoadGenerator {
 public:
  LoadGenerator(Driver& driver, const Workload& workload, const BenchOptions& options,
                const std::vector<Location>& run_directories)
      : driver_(driver),
        workload_(workload),
        options_(options),
        run_directories_(run_directories),
        shards_(std::max(kMinShardCount, driver.get_group_count())) {}

  Measurements run_workers() {
    Measurements total{.start_time =
                           std::chrono::system_clock::now() + (start_time_ - Clock::now())};
    auto workers = options_.rate > 0 ? start_open_loop() : start_closed_loop();
    std::this_thread::sleep_until(start_time_);
    print_to(stderr, "Measuring for {:g} s\n", to_seconds(options_.duration));
    // Workers record their errors and do not return them.
    std::ignore = wait_for_tasks(std::move(workers), [this] { return describe_progress(); });
    for (size_t group = 0; group < schedules_.size(); ++group) {
      driver_.start_task(group, schedules_[group].destroy_actors()).wait();
    }
    if (options_.rate > 0) total.elapsed = options_.duration;
    for (const Shard& shard : shards_) total.add_measurements(shard.measurements);
    return total;
  }

 private:
  struct Shard {
    std::mutex mutex;
    Measurements measurements;
  };

  // Each library session stands for one machine, so its arrivals wait only for its own operations.
  struct ClientQueue {
    size_t free_slot_count = 0;
    std::deque<Clock::time_point> arrival_times;
  };

  std::vector<std::future<Status>> start_closed_loop() {
    std::vector<std::future<Status>> workers;
    for (size_t index = 0; index < options_.concurrency; ++index) {
      const size_t client_index = index % driver_.get_client_count();
      const size_t group = driver_.get_group(client_index);
      workers.push_back(
          driver_.start_task(group, run_closed_loop(client_index, get_shard(group, index))));
    }
    return workers;
  }

  std::vector<std::future<Status>> start_open_loop() {
    while (schedules_.size() < driver_.get_group_count()) {
      schedules_.emplace_back(warmup_time_, derive_seed(~options_.seed, schedules_.size()));
    }
    const auto get_weight = [&](size_t index) {
      return std::pow(index + 1, -options_.client_skew);
    };
    double total_weight = 0;
    for (size_t index = 0; index < driver_.get_client_count(); ++index) {
      total_weight += get_weight(index);
    }
    for (size_t index = 0; index < driver_.get_client_count(); ++index) {
      const double share = get_weight(index) / total_weight;
      schedules_[driver_.get_group(index)].add_client(index, options_.rate * share);
      client_queues_.push_back(
          {std::max<size_t>(std::lround(share * options_.concurrency),
                            std::min(kMinClientConcurrency, options_.concurrency))});
    }

    std::vector<std::future<Status>> workers;
    for (size_t group = 0; group < schedules_.size(); ++group) {
      if (driver_.has_event_loops()) {
        workers.push_back(
            driver_.start_task(group, dispatch_arrivals(schedules_[group], get_shard(group, 0))));
        continue;
      }
      for (size_t index = 0; index < options_.concurrency; ++index) {
        workers.push_back(
            driver_.start_task(group, run_open_loop(schedules_[group], get_shard(group, index))));
      }
    }
    return workers;
  }

  // Threads rarely share a shard: with several groups each group is a thread, and with one, each
  // worker may be.
  Shard& get_shard(size_t group, size_t worker_index) {
    return shards_[driver_.get_group_count() > 1 ? group : worker_index % shards_.size()];
  }

  Task<Status> run_closed_loop(size_t client_index, Shard& shard) {
    std::unique_ptr<Actor> actor = create_actor(client_index);
    co_await sleep_until(client_index, warmup_time_);
    for (auto time = Clock::now(); time < end_time_ && !actor->is_finished(); time = Clock::now()) {
      const Outcome outcome = co_await actor->run_operation();
      record_outcome(shard, outcome, {time, client_index});
      // After an error the state of the actor's files is unknown.
      if (!outcome.status) actor = create_actor(client_index);
    }
    co_return {};
  }

  Task<Status> run_open_loop(ArrivalSchedule& schedule, Shard& shard) {
    while (const std::optional<Arrival> arrival = take_arrival(schedule, shard)) {
      co_await sleep_until(arrival->client_index, arrival->time);
      co_await run_arrival(schedule, shard, *arrival);
    }
    co_return {};
  }

  // Unlike run_open_loop it has no idle tasks, whose timers and frames would not fit in the CPU
  // cache.
  Task<Status> dispatch_arrivals(ArrivalSchedule& schedule, Shard& shard) {
    TaskScope operations;
    while (const std::optional<Arrival> arrival = take_arrival(schedule, shard)) {
      co_await sleep_until(arrival->client_index, arrival->time);
      ClientQueue& queue = client_queues_[arrival->client_index];
      queue.arrival_times.push_back(arrival->time);
      if (queue.free_slot_count > 0) {
        --queue.free_slot_count;
        operations.spawn(drain_client_queue(schedule, shard, arrival->client_index));
      }
    }
    co_await operations.join_all();
    co_return {};
  }

  Task<> drain_client_queue(ArrivalSchedule& schedule, Shard& shard, size_t client_index) {
    ClientQueue& queue = client_queues_[client_index];
    while (!queue.arrival_times.empty()) {
      const Arrival arrival{queue.arrival_times.front(), client_index};
      queue.arrival_times.pop_front();
      if (!drop_arrival_if_overdue(shard)) co_await run_arrival(schedule, shard, arrival);
    }
    ++queue.free_slot_count;
  }

  // Returns nothing once the run has ended.
  std::optional<Arrival> take_arrival(ArrivalSchedule& schedule, Shard& shard) const {
    while (true) {
      const Arrival arrival = schedule.take_arrival();
      if (arrival.time >= end_time_) return std::nullopt;
      if (!drop_arrival_if_overdue(shard)) return arrival;
    }
  }

  bool drop_arrival_if_overdue(Shard& shard) const {
    if (Clock::now() <= end_time_ + kDrainTimeout) return false;
    const std::lock_guard lock(shard.mutex);
    ++shard.measurements.dropped_count;
    return true;
  }

  Task<> run_arrival(ArrivalSchedule& schedule, Shard& shard, Arrival arrival) {
    std::unique_ptr<Actor> actor = schedule.take_idle_actor(arrival.client_index);
    if (!actor) actor = create_actor(arrival.client_index);
    const Outcome outcome = co_await actor->run_operation();
    record_outcome(shard, outcome, arrival);
    if (outcome.status && !actor->is_finished()) {
      schedule.add_idle_actor(arrival.client_index, std::move(actor));
    }
  }

  Task<> sleep_until(size_t client_index, Clock::time_point time) {
    for (auto now = Clock::now(); now < time; now = Clock::now()) {
      co_await driver_.get_client(client_index).sleep_for(time - now);
    }
  }

  std::unique_ptr<Actor> create_actor(size_t client_index) {
    const uint64_t number = actor_count_++;
    return workload_.create_actor(
        {.files = driver_.get_client(client_index),
         .number = number,
         .client_index = client_index,
         .run_directories = run_directories_,
         .directory = client::join_location(run_directories_[number % run_directories_.size()],
                                            fmt::format("actor-{}", number)),
         .seed = derive_seed(options_.seed, number)});
  }

  void record_outcome(Shard& shard, const Outcome& outcome, Arrival arrival) const {
    const Duration finish_time = Clock::now() - start_time_;
    const std::lock_guard lock(shard.mutex);
    shard.measurements.add_outcome(outcome, classify_client(arrival.client_index),
                                   arrival.time - start_time_, finish_time);
  }

  ClientClass classify_client(size_t client_index) const {
    if (client_index * 100 < driver_.get_client_count()) return ClientClass::heavy;
    return client_index * 2 < driver_.get_client_count() ? ClientClass::medium : ClientClass::light;
  }

  std::string describe_progress() {
    uint64_t operation_count = 0;
    uint64_t error_count = 0;
    for (Shard& shard : shards_) {
      const std::lock_guard lock(shard.mutex);
      operation_count += shard.measurements.operation_count;
      error_count += shard.measurements.error_count;
    }
    return fmt::format("{:.0f} s: {} operations, {} errors", to_seconds(Clock::now() - start_time_),
                       operation_count, error_count);
  }

  Driver& driver_;
  const Workload& workload_;
  const BenchOptions& options_;
  const std::vector<Location>& run_directories_;
  const Clock::time_point warmup_time_ = Clock::now() + kStartDelay;
  const Clock::time_point start_time_ = warmup_time_ + options_.warmup;
  const Clock::time_point end_time_ = start_time_ + options_.duration;
  std::deque<ArrivalSchedule> schedules_;  // By group.
  std::vector<ClientQueue> client_queues_;
  std::vector<Shard> shards_;
  std::atomic<uint64_t> actor_count_ = 0;
};

}  // namespace

Measurements generate_load(Driver& driver, const Workload& workload, const BenchOptions& options,
                           const std::vector<Location>& run_directories) {
  return LoadGenerator(driver, workload, options, run_directories).run_workers();
}

}  // namespace quorumfs::cli::bench
