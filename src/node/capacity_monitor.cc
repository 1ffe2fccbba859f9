#include "node/capacity_monitor.h"

#include <algorithm>

#include "fs/schema/command.h"

namespace quorumfs::node {
namespace {

constexpr Duration kUpdateInterval = 1s;
constexpr Duration kInitialUpdateInterval = 20ms;

// Left for the log, checkpoints, and space that was freed but is not released yet.
constexpr uint64_t kReserveDivisor = 50;

// Left for the files that a node replaces, and for the segments of writes in progress.
constexpr uint64_t kReservedInodeCount = 32;

struct GetCapacityRequest {
  static constexpr MessageType kType{101};
  using Response = uint64_t;
};

uint64_t get_used_bytes(const VolumeUsage& usage) {
  return usage.live_bytes + usage.snapshot_bytes + usage.reclaimable_bytes;
}

// New data needs new segment files, so a disk without inodes is as full as one without blocks.
uint64_t get_writable_bytes(const DiskSpace& space) {
  const bool has_inodes = space.available_inode_count.value_or(UINT64_MAX) > kReservedInodeCount;
  return has_inodes ? space.available_bytes : 0;
}

}  // namespace

CapacityMonitor::CapacityMonitor(Environment environment, RpcServer& server, PeerChannels& peers,
                                 consensus::ReplicatedLog& log, QueryExecutor& executor,
                                 uint64_t configured_capacity)
    : environment_(environment),
      peers_(peers),
      log_(log),
      executor_(executor),
      configured_capacity_(configured_capacity == 0 ? UINT64_MAX : configured_capacity) {
  server.add_request_handler<GetCapacityRequest>(
      kMasterRoles, [this](const PeerIdentity&, GetCapacityRequest) -> Task<Result<uint64_t>> {
        if (!local_capacity_) co_return ErrorCode::unavailable;
        co_return *local_capacity_;
      });
  tasks_.spawn(update_periodically());
}

void CapacityMonitor::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("disk_total_bytes", disk_space_.total_bytes);
  metrics.emplace_back("disk_available_bytes", disk_space_.available_bytes);
  if (const auto count = disk_space_.available_inode_count) {
    metrics.emplace_back("disk_available_inodes", *count);
  }
}

Task<Result<VolumeUsage>> CapacityMonitor::read_usage() {
  const QueryResponse response =
      QFS_CO_TRY(co_await executor_.run_query({.query = query::GetVolumeUsage()}));
  co_return std::get<VolumeUsage>(QFS_CO_TRY(response.answer));
}

Task<Status> CapacityMonitor::measure_local_capacity() {
  disk_space_ = QFS_CO_TRY(co_await environment_.data_disk.get_space());
  if (log_.get_availability() != consensus::Availability::serving) {
    local_capacity_.reset();
    co_return ErrorCode::unavailable;
  }
  const uint64_t usable_bytes =
      get_used_bytes(QFS_CO_TRY(co_await read_usage())) + get_writable_bytes(disk_space_);
  const uint64_t reserved_bytes = disk_space_.total_bytes / kReserveDivisor;
  // A replicated capacity of zero would mean no limit.
  local_capacity_ =
      std::min(configured_capacity_, std::max(usable_bytes, reserved_bytes + 1) - reserved_bytes);
  co_return {};
}

// Fails until the volume has a capacity.
Task<Status> CapacityMonitor::update_capacity() {
  QFS_CO_TRY(co_await measure_local_capacity());
  const VolumeUsage usage = QFS_CO_TRY(co_await read_usage());
  if (usage.capacity_bytes != 0) {
    free_bytes_ = usage.capacity_bytes - std::min(usage.capacity_bytes, get_used_bytes(usage));
  }
  if (log_.is_sequencer()) {
    std::vector<uint64_t> capacities{*local_capacity_};
    const auto responses = co_await peers_.call_all(GetCapacityRequest(), kUpdateInterval / 2);
    for (const auto& [name, capacity] : responses) capacities.push_back(capacity);
    if (capacities.size() < peers_.get_majority_size()) co_return ErrorCode::no_quorum;
    // A missing response must not let a minority of full disks decide.
    capacities.resize(std::max(capacities.size(), 2 * peers_.get_majority_size() - 1),
                      usage.capacity_bytes);
    std::ranges::sort(capacities, std::greater());
    const uint64_t capacity = capacities[peers_.get_majority_size() - 1];

    const uint64_t free_bytes = capacity - std::min(capacity, get_used_bytes(usage));
    const auto [low, high] = std::minmax(capacity, usage.capacity_bytes);
    if (high - low > free_bytes / 100) {
      QFS_CO_TRY(log_.propose(encode_to_buffer(fs::Command{.body = fs::SetCapacity{capacity}})));
    }
  }
  co_return usage.capacity_bytes == 0 ? Status(ErrorCode::retry) : Status();
}

Task<> CapacityMonitor::update_periodically() {
  for (Duration interval = kInitialUpdateInterval;;) {
    if (co_await update_capacity()) interval = kUpdateInterval;
    co_await environment_.runtime.sleep_for(interval);
  }
}

}  // namespace quorumfs::node
