#include "node/capacity_monitor.h"

#include <algorithm>

namespace quorumfs::node {
namespace {

constexpr Duration kInitialUpdateInterval = 20ms;
constexpr Duration kRequestTimeout = 500ms;
// A master that restarts must not let the full disks of a minority make the volume full.
constexpr Duration kAbsenceTimeout = 30s;

// Left for the files that a node replaces, and for the segments of writes in progress.
constexpr uint64_t kReservedInodeCount = 32;

struct GetCapacityRequest {
  static constexpr MessageType kType{101};
  using Response = fs::SetCapacity;
};

// New data needs new segment files, so a disk without inodes is as full as one without blocks.
uint64_t get_writable_bytes(const DiskSpace& space) {
  const bool has_inodes = space.available_inode_count.value_or(UINT64_MAX) > kReservedInodeCount;
  return has_inodes ? space.available_bytes : 0;
}

// Returns the best limits that `majority_size` of the masters' `limits` reach.
fs::SetCapacity select_majority_limits(std::vector<fs::SetCapacity> limits, size_t majority_size) {
  std::ranges::sort(limits, std::greater(), &fs::SetCapacity::capacity_bytes);
  const size_t free_count = std::ranges::count(limits, false, &fs::SetCapacity::is_reserve_in_use);
  const uint64_t capacity = limits[majority_size - 1].capacity_bytes;
  std::ranges::sort(limits, std::greater(), [](const fs::SetCapacity& limit) {
    return limit.max_embedded_bytes == 0 ? UINT64_MAX : limit.max_embedded_bytes;
  });
  return {capacity, free_count < majority_size, limits[majority_size - 1].max_embedded_bytes};
}

// Returns whether the limits differ by more than a part of what `new_limit` leaves above `usage`.
bool is_significant_change(uint64_t old_limit, uint64_t new_limit, uint64_t usage) {
  const auto [low, high] = std::minmax(old_limit, new_limit);
  return high - low > (new_limit - std::min(new_limit, usage)) / 100;
}

}  // namespace

CapacityMonitor::CapacityMonitor(Runtime& runtime, RpcServer& server, PeerChannels& peers,
                                 consensus::ReplicatedLog& log, DiskReserve& reserve,
                                 const fs::Volume& volume, uint64_t configured_capacity)
    : runtime_(runtime),
      peers_(peers),
      log_(log),
      reserve_(reserve),
      volume_(volume),
      configured_capacity_(configured_capacity == 0 ? UINT64_MAX : configured_capacity) {
  server.add_request_handler<GetCapacityRequest>(
      kMasterRoles,
      [this](const PeerIdentity&, GetCapacityRequest) -> Task<Result<fs::SetCapacity>> {
        co_return get_local_limits();
      });
  tasks_.spawn(record_measurements());
  tasks_.spawn(update_periodically());
}

void CapacityMonitor::append_metrics(std::vector<Metric>& metrics) const {
  if (log_.get_availability() != consensus::Availability::serving) return;
  metrics.emplace_back("volume_used_bytes", volume_.get_used_bytes());
  if (volume_.capacity_bytes != 0)
    metrics.emplace_back("volume_capacity_bytes", volume_.capacity_bytes);
}

Result<fs::SetCapacity> CapacityMonitor::get_local_limits() const {
  if (!measured_limits_ || log_.get_availability() != consensus::Availability::serving) {
    return ErrorCode::unavailable;
  }
  return *measured_limits_;
}

void CapacityMonitor::record_measurement() {
  const DiskSpace& space = *reserve_.get_space();
  const ReserveLevels& levels = reserve_.get_levels();
  const uint64_t usable_bytes = volume_.get_used_bytes() + get_writable_bytes(space);
  // A replicated capacity of zero would mean no limit.
  const uint64_t capacity = std::max(usable_bytes, levels.write_level + 1) - levels.write_level;
  measured_limits_ = {
      std::min(configured_capacity_, capacity),
      volume_.semantics_version >= 2 && space.available_bytes < levels.snapshot_level};
  if (volume_.semantics_version >= 3) {
    measured_limits_->max_embedded_bytes =
        volume_.get_embedded_bytes() + std::max(space.available_bytes, levels.snapshot_level + 1) -
        levels.snapshot_level;
  }
}

// `limits` are those of the masters that answered, which are the only ones that can store data.
fs::SetCapacity CapacityMonitor::select_limits(std::vector<fs::SetCapacity> limits) {
  const size_t majority_size = peers_.get_majority_size();
  const fs::SetCapacity selected = select_majority_limits(limits, majority_size);
  if (!selected.is_reserve_in_use && selected.capacity_bytes > volume_.get_used_bytes()) {
    full_time_.reset();
    return selected;
  }
  if (!full_time_) full_time_ = runtime_.get_time();
  if (runtime_.get_time() - *full_time_ >= kAbsenceTimeout) return selected;
  limits.resize(std::max(limits.size(), peers_.get_voter_count()),
                {volume_.capacity_bytes, volume_.is_reserve_in_use, volume_.max_embedded_bytes});
  return select_majority_limits(std::move(limits), majority_size);
}

// Fails until the volume has a capacity.
Task<Status> CapacityMonitor::update_capacity() {
  if (log_.is_sequencer()) {
    std::vector<fs::SetCapacity> limits{QFS_CO_TRY(get_local_limits())};
    const auto responses = co_await peers_.call_all(GetCapacityRequest(), kRequestTimeout);
    for (const auto& [name, response] : responses) limits.push_back(response);
    if (limits.size() < peers_.get_majority_size()) co_return ErrorCode::no_quorum;
    const fs::SetCapacity update = select_limits(std::move(limits));
    if (is_significant_change(volume_.capacity_bytes, update.capacity_bytes,
                              volume_.get_used_bytes()) ||
        is_significant_change(volume_.max_embedded_bytes, update.max_embedded_bytes,
                              volume_.get_embedded_bytes()) ||
        update.is_reserve_in_use != volume_.is_reserve_in_use) {
      QFS_CO_TRY(log_.propose(encode_to_buffer(fs::Command{.body = update})));
    }
  } else {
    full_time_.reset();
  }
  co_return volume_.capacity_bytes == 0 ? Status(ErrorCode::retry) : Status();
}

Task<> CapacityMonitor::record_measurements() {
  while (true) {
    if (reserve_.get_space()) record_measurement();
    co_await reserve_.wait_for_measurement();
  }
}

Task<> CapacityMonitor::update_periodically() {
  while (!co_await update_capacity()) co_await runtime_.sleep_for(kInitialUpdateInterval);
  while (true) {
    co_await reserve_.wait_for_measurement();
    std::ignore = co_await update_capacity();
  }
}

}  // namespace quorumfs::node
