#include "node/load_sampler.h"

#include <absl/cleanup/cleanup.h>

namespace quorumfs::node {
namespace {

constexpr size_t kMaxReservoirCount = 16;

// Returns the file that a query or an operation is about. A session's own requests have none.
template <typename Request>
std::optional<Location> find_location(const Request& request) {
  if constexpr (requires { request.destination.base; }) {
    return request.destination;
  } else if constexpr (requires { request.location.base; }) {
    return request.location;
  } else if constexpr (requires { request.directory.base; }) {
    return request.directory;
  } else if constexpr (requires { request.root.base; }) {
    return request.root;
  } else if constexpr (requires { Location{request.inode}; }) {
    return Location{request.inode};
  } else if constexpr (std::is_same_v<Request, query::FetchInodes>) {
    if (!request.directories.empty()) return Location{request.directories.front().directory};
    if (!request.files.empty()) return Location{request.files.front()};
  }
  return std::nullopt;
}

template <typename... Requests>
std::optional<Location> find_location(const std::variant<Requests...>& request) {
  return std::visit([](const auto& alternative) { return find_location(alternative); }, request);
}

}  // namespace

LoadSampler::LoadSampler(Runtime& runtime, RpcServer& server) : runtime_(runtime) {
  server.add_request_handler<SampleLoadRequest>(kAdminRoles,
                                                std::bind_front(&LoadSampler::sample_load, this));
}

// A cache has already counted a query that it forwards.
void LoadSampler::record_query(const PeerIdentity& peer, const QueryRequest& request) {
  if (reservoirs_.empty() || kNodeRoles.contains(peer.role)) return;
  if (auto location = find_location(request.query))
    record_sample({request.caller.uid, std::move(*location)});
}

void LoadSampler::record_mutation(const MutateRequest& request, uint64_t written_size) {
  if (reservoirs_.empty()) return;
  if (auto location = find_location(request.operation))
    record_sample({request.caller.uid, std::move(*location), /*is_mutation=*/true, written_size});
}

void LoadSampler::record_sample(const LoadSample& sample) {
  if (sample.location.path.size() > kMaxPathSize) return;  // The node refuses that request.
  for (auto& [request_count, samples] : reservoirs_) {
    const uint64_t index = runtime_.get_random().draw_index(++request_count);
    if (samples.size() < SampleLoadRequest::kMaxSampleCount) {
      samples.push_back(sample);
    } else if (index < samples.size()) {
      samples[index] = sample;
    }
  }
}

Task<Result<LoadSamples>> LoadSampler::sample_load(const PeerIdentity& peer,
                                                   SampleLoadRequest request) {
  if (!peer.allows_root) {
    co_return make_error(ErrorCode::unauthorized,
                         "sampling all requests needs an admin credential that allows root");
  }
  if (reservoirs_.size() == kMaxReservoirCount || request.duration < 0s ||
      request.duration > SampleLoadRequest::kMaxDuration) {
    co_return make_error(ErrorCode::invalid_argument,
                         "cannot sample the load: running_count={} seconds={}", reservoirs_.size(),
                         to_seconds(request.duration));
  }
  const auto reservoir = reservoirs_.emplace(reservoirs_.end());
  const absl::Cleanup remove_reservoir = [&] { reservoirs_.erase(reservoir); };
  co_await runtime_.sleep_for(request.duration);
  co_return std::move(*reservoir);
}

}  // namespace quorumfs::node
