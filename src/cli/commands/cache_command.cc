#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include <deque>

#include "base/print.h"
#include "base/semaphore.h"
#include "base/text.h"
#include "cli/admin/cluster_health.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/progress_line.h"
#include "client/path_access.h"
#include "protocol/sealed_range_messages.h"

namespace quorumfs::cli {
namespace {

constexpr Duration kRequestTimeout = 30s;

// For each cache.
constexpr size_t kMaxConcurrentDirectoryCount = 16;
constexpr uint64_t kMaxConcurrentFileCount = 512;  // Each waits for a batched disk write.
constexpr uint64_t kMaxFetchSize = 16 * kMiB;

constexpr size_t kMaxFileAttemptCount = 3;

struct WarmOptions {
  std::string config_path;
  std::string path;
  std::vector<std::string> node_names;
};

// Reads a tree through one cache. Unlike client::Client it never fails over to another node.
class CacheWarmer {
 public:
  CacheWarmer(RpcChannel& channel, Txid minimum_txid)
      : channel_(channel), minimum_txid_(minimum_txid) {}

  uint64_t get_byte_count() const { return byte_count_; }

  // Prints the result.
  Task<Status> warm_path(const std::string& path) {
    const std::string& name = channel_.get_node().name;
    const Status status = co_await warm_tree(path);
    print_to(stdout, "{}: {}: {} files, {}\n", name, status ? "warmed" : "FAILED", file_count_,
             format_size(byte_count_));
    if (status) co_return {};
    co_return make_error(status.error().code, "cannot warm {} in {}: {}", escape_bytes(path), name,
                         status.error());
  }

 private:
  Task<Result<QueryResponse>> send_query(QueryRequest request) {
    request.minimum_txid = minimum_txid_;
    co_return co_await channel_.call(request, kRequestTimeout);
  }

  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> run_query(TypedQuery typed_query) {
    co_return client::take_answer<typename TypedQuery::Answer>(co_await send_query(
        {.caller = caller_, .query = std::move(typed_query), .view_txid = view_txid_}));
  }

  Task<Status> warm_tree(std::string path) {
    const client::PathContext context{std::bind_front(&CacheWarmer::send_query, this), caller_};
    const NodeStatus initial_status =
        QFS_CO_TRY(co_await channel_.call(GetStatusRequest{}, kRequestTimeout));
    // With this list, the cache can serve the unchanged parts of snapshots by itself too.
    QFS_CO_TRY(co_await run_query(query::ListSnapshots{.includes_temporary = true}));
    const client::ResolvedPath resolved =
        QFS_CO_TRY(co_await resolve_existing_operand(context, path));
    const Attributes root = *resolved.attributes;
    view_txid_ = resolved.view_txid;
    QFS_CO_TRY(co_await walk_tree(root));
    const auto current = co_await run_query(query::GetAttributes{{root.inode}});
    if (current.has_error(ErrorCode::stale_inode) || QFS_CO_TRY(current).link_count == 0) {
      co_return make_error(ErrorCode::not_found, "it was removed meanwhile");
    }
    co_return co_await check_record_eviction(initial_status);
  }

  // A cache of version 0.2.0 lacks these metrics, and passes.
  Task<Status> check_record_eviction(const NodeStatus& initial_status) {
    const NodeStatus status =
        QFS_CO_TRY(co_await channel_.call(GetStatusRequest{}, kRequestTimeout));
    const auto has_evicted = [&](const std::string& prefix) {
      return find_metric(status, prefix + "first_retained_use") >
             find_metric(initial_status, prefix + "range_uses_total");
    };
    if (!has_evicted("cache_") && (view_txid_ == 0 || !has_evicted("cache_snapshot_")))
      co_return {};
    co_return make_error(
        ErrorCode::no_space,
        "the cache has evicted some of the records; page_cache_size may be too small");
  }

  // No listing waits for the files of another one.
  Task<Status> walk_tree(Attributes root) {
    const absl::Cleanup cancel_tasks = [this] { tasks_.cancel_all(); };
    if (!S_ISDIR(root.mode)) {
      co_return co_await warm_file(root.inode, root.mode, co_await open_files_.acquire());
    }
    directories_.push_back(root.inode);
    while (status_ && (!directories_.empty() || task_count_ > 0)) {
      if (directories_.empty() || listing_count_ == kMaxConcurrentDirectoryCount) {
        co_await walk_changed_.wait();
        continue;
      }
      ++listing_count_;
      spawn_task(warm_directory(directories_.back()));
      directories_.pop_back();
    }
    co_return status_;
  }

  void spawn_task(Task<Status> task) {
    ++task_count_;
    tasks_.spawn(run_task(std::move(task)));
  }

  // A file may be removed during the walk.
  Task<> run_task(Task<Status> task) {
    const Status status = co_await task;
    if (status_ && !status.has_error(ErrorCode::stale_inode) &&
        !status.has_error(ErrorCode::not_found)) {
      status_ = status;
    }
    --task_count_;
    walk_changed_.notify_all();
  }

  Task<Status> warm_directory(InodeId inode) {
    const absl::Cleanup finish_listing = [this] { --listing_count_; };
    query::ListDirectory listing{.location = {inode}, .includes_attributes = true};
    for (DirectoryPage page; !page.is_last;) {
      page = QFS_CO_TRY(co_await run_query(listing));
      for (const DirectoryEntry& entry : page.entries) {
        if (S_ISDIR(entry.file_type)) {
          directories_.push_back(entry.inode);
          walk_changed_.notify_all();
        } else {
          spawn_task(warm_file(entry.inode, entry.file_type, co_await open_files_.acquire()));
        }
        listing.after_offset = entry.offset;
      }
    }
    co_return {};
  }

  Task<Status> warm_file(InodeId inode, uint32_t mode, Semaphore::Permit /*open_file*/) {
    if (S_ISLNK(mode)) QFS_CO_TRY(co_await run_query(query::ReadSymlink{{inode}}));
    if (!S_ISREG(mode)) co_return {};
    // A chunk disappears if the file is overwritten meanwhile.
    for (size_t attempt_count = 1;; ++attempt_count) {
      const Status status = co_await warm_contents(inode);
      if (!status.has_error(ErrorCode::not_found)) co_return status;
      if (attempt_count == kMaxFileAttemptCount) {
        co_return make_error(ErrorCode::io_error, "inode={}: {}", inode, status.error());
      }
    }
  }

  Task<Status> warm_contents(InodeId inode) {
    FileContents contents;
    do {
      contents = QFS_CO_TRY(
          co_await run_query(query::ReadFile{{inode}, contents.end_offset, kMaxFileSize}));
      std::vector<Task<Status>> tasks;
      tasks.reserve(contents.extents.size());
      for (const FileExtent& extent : contents.extents) tasks.push_back(warm_extent(extent));
      QFS_CO_TRY(co_await run_concurrently(std::move(tasks)));
    } while (contents.end_offset < contents.attributes.size);
    ++file_count_;
    co_return {};
  }

  Task<Status> warm_extent(const FileExtent& extent) {
    if (const ChunkReference& chunk = extent.range.chunk; extent.inline_data.empty()) {
      const Semaphore::Permit permit = co_await fetched_bytes_.acquire(chunk.stored_size);
      QFS_CO_TRY(check_eviction());
      const CachePlacement placement = QFS_CO_TRY(
          co_await (extent.range.is_sealed()
                        ? channel_.call(WarmSealedRangeRequest{extent.range}, kRequestTimeout)
                        : channel_.call(WarmChunkRequest{chunk}, kRequestTimeout)));
      oldest_warmed_segment_ = std::min(oldest_warmed_segment_, placement.segment);
      oldest_cached_segment_ = std::max(oldest_cached_segment_, placement.oldest_segment);
      QFS_CO_TRY(check_eviction());
    }
    byte_count_ += extent.get_size();
    co_return {};
  }

  Status check_eviction() const {
    if (oldest_warmed_segment_ >= oldest_cached_segment_) return {};
    return make_error(ErrorCode::no_space,
                      "the cache has evicted some of the chunks; cache_size may be too small");
  }

  RpcChannel& channel_;
  const Txid minimum_txid_;
  Txid view_txid_ = 0;
  const Caller caller_ = client::get_process_caller();
  std::vector<InodeId> directories_;  // Not yet listed.
  Semaphore open_files_{kMaxConcurrentFileCount};
  Semaphore fetched_bytes_{kMaxFetchSize};
  SegmentId oldest_warmed_segment_{UINT64_MAX};
  SegmentId oldest_cached_segment_{};
  uint64_t file_count_ = 0;
  uint64_t byte_count_ = 0;
  size_t listing_count_ = 0;
  size_t task_count_ = 0;  // Of the listings and the files.
  Status status_;          // The first failure.
  Notifier walk_changed_;
  TaskScope tasks_;
};

Result<std::vector<NodeDescriptor>> select_caches(const AdminClient& admin,
                                                  const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (QFS_TRY(admin.find_node(name)).role == NodeRole::cache) continue;
    return make_error(ErrorCode::invalid_argument, "{} is not a cache", name);
  }
  std::vector<NodeDescriptor> nodes = admin.get_nodes();
  std::erase_if(nodes, [&](const NodeDescriptor& node) {
    return node.role != NodeRole::cache ||
           (!names.empty() && std::ranges::count(names, node.name) == 0);
  });
  if (nodes.empty()) return make_error(ErrorCode::not_found, "the cluster has no cache");
  return nodes;
}

Task<Status> warm_caches(AdminClient& admin, const WarmOptions& options) {
  // A lagging cache must not miss files that were just published.
  const ClusterStatus cluster = co_await admin.fetch_cluster_status();
  const Txid txid = std::ranges::max(cluster.nodes, {}, &NodeStatus::applied_txid).applied_txid;
  std::deque<CacheWarmer> warmers;
  std::vector<Task<Status>> tasks;
  for (const NodeDescriptor& node : QFS_CO_TRY(select_caches(admin, options.node_names))) {
    CacheWarmer& warmer = warmers.emplace_back(admin.get_channel(node), txid);
    tasks.push_back(warmer.warm_path(options.path));
  }
  TaskScope progress;
  progress.spawn(show_progress(admin.get_runtime(), [&] {
    const auto slowest = std::ranges::min_element(warmers, {}, &CacheWarmer::get_byte_count);
    return "Warming: " + format_size(slowest->get_byte_count());
  }));
  co_return co_await run_concurrently(std::move(tasks));
}

}  // namespace

void add_cache_command(CLI::App& program) {
  CLI::App& group = add_command_group(program, "cache", "Manage the cache nodes");
  auto [parser, options] =
      add_remote_command(group, "warm", "Preload a file or tree into caches", warm_caches);
  parser.add_option("PATH", options.path, "A path in the cluster")->required();
  parser.add_option("--node", options.node_names, "A cache to warm; repeatable; default: all")
      ->type_name("NODE")
      ->allow_extra_args(false);
}

}  // namespace quorumfs::cli
