#include "cli/admin/load_report.h"

#include <algorithm>
#include <set>

#include "base/print.h"
#include "client/routing/query_answer.h"
#include "protocol/load_messages.h"

namespace quorumfs::cli {
namespace {

constexpr Duration kCallTimeout = 10s;

// Finds the paths of directories on one node.
class DirectoryNamer {
 public:
  explicit DirectoryNamer(RpcChannel& channel) : channel_(channel) {}

  Task<Status> locate_samples(const std::vector<LoadSample>& samples) {
    query::ListParents parents;
    for (const LoadSample& sample : samples) parents.inodes.push_back(sample.location.base);
    const std::vector<InodeId> directories = QFS_CO_TRY(co_await run_query(parents));
    if (directories.size() != samples.size()) co_return ErrorCode::corruption;
    for (size_t index = 0; index < samples.size(); ++index)
      directories_[parents.inodes[index]] = directories[index];

    // An answer has a limited number of positions, so each round asks for those still missing.
    std::set<InodeId> missing(directories.begin(), directories.end());
    for (size_t known_count = 0; !missing.empty(); known_count = positions_.size()) {
      const query::ListPositions listing{{missing.begin(), missing.end()}};
      for (DirectoryPosition& position : QFS_CO_TRY(co_await run_query(listing))) {
        missing.insert(position.parent);
        positions_.emplace(position.attributes.inode, std::move(position));
      }
      if (positions_.size() == known_count) break;
      std::erase_if(missing,
                    [&](InodeId id) { return id == InodeId{} || positions_.contains(id); });
    }
    co_return {};
  }

  // Returns the directory that holds the name at `location`, or else its file.
  std::string get_path(const Location& location) const {
    const size_t slash_index = location.path.rfind('/');
    std::string path;
    if (slash_index != std::string::npos) path = '/' + location.path.substr(0, slash_index);
    InodeId directory = directories_.at(location.base);
    // Moves between two answers could form a cycle.
    for (size_t depth = 0; directory != kRootInode; ++depth) {
      const auto position = positions_.find(directory);
      if (position == positions_.end() || depth == positions_.size()) return "(removed)";
      path.insert(0, '/' + position->second.name);
      directory = position->second.parent;
    }
    return path.empty() ? "/" : path;
  }

 private:
  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> run_query(TypedQuery typed_query) {
    const QueryRequest request{.query = std::move(typed_query), .is_lagging = true};
    co_return client::take_answer<typename TypedQuery::Answer>(
        co_await channel_.call(request, kCallTimeout));
  }

  RpcChannel& channel_;
  std::map<InodeId, InodeId> directories_;
  std::map<InodeId, DirectoryPosition> positions_;
};

Task<Status> add_node_load(RpcChannel& channel, LoadGrouping grouping, Duration duration,
                           std::map<std::string, LoadGroup>& groups) {
  const LoadSamples load =
      QFS_CO_TRY(co_await channel.call(SampleLoadRequest{duration}, duration + kCallTimeout));
  if (load.samples.empty()) co_return {};
  DirectoryNamer namer(channel);
  if (grouping == LoadGrouping::directory) QFS_CO_TRY(co_await namer.locate_samples(load.samples));
  const double rate =
      static_cast<double>(load.request_count) / load.samples.size() / to_seconds(duration);
  for (const LoadSample& sample : load.samples) {
    const std::string name = grouping == LoadGrouping::user ? std::to_string(sample.uid)
                                                            : namer.get_path(sample.location);
    LoadGroup& group = groups.try_emplace(name, name).first->second;
    (sample.is_mutation ? group.mutation_rate : group.query_rate) += rate;
    group.written_byte_rate += rate * sample.written_size;
  }
  co_return {};
}

}  // namespace

Task<Result<std::vector<LoadGroup>>> measure_load(AdminClient& admin, LoadGrouping grouping,
                                                  Duration duration) {
  std::map<std::string, LoadGroup> groups;
  std::map<std::string, Error> failures;
  const auto sample_node = [&](NodeDescriptor node) -> Task<> {
    const Status status =
        co_await add_node_load(admin.get_channel(node), grouping, duration, groups);
    if (!status) failures[node.name] = status.error();
  };
  TaskScope calls;
  for (const NodeDescriptor& node : admin.get_nodes()) calls.spawn(sample_node(node));
  co_await calls.join_all();
  if (!failures.empty() && failures.size() == admin.get_nodes().size())
    co_return failures.begin()->second;
  for (const auto& [name, error] : failures)
    print_to(stderr, "quorumfs: the load of {} is left out: {}\n", name, error);

  std::vector<LoadGroup> ranking;
  ranking.reserve(groups.size());
  for (auto& [name, group] : groups) ranking.push_back(std::move(group));
  std::ranges::sort(ranking, std::greater(),
                    [](const LoadGroup& group) { return group.query_rate + group.mutation_rate; });
  co_return ranking;
}

}  // namespace quorumfs::cli
