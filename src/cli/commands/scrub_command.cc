#include "base/print.h"
#include "base/text.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"

namespace quorumfs::cli {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kProgressInterval = 5s;

struct ScrubOptions {
  std::string config_path;
  std::vector<std::string> node_names;
};

std::string describe_progress(const ScrubProgress& progress) {
  return fmt::format("{} pages, {} records, {} chunks ({}) checked, {} repaired",
                     progress.page_count, progress.record_count, progress.chunk_count,
                     format_size(progress.chunk_bytes), progress.repaired_count);
}

Task<Result<ScrubProgress>> run_node_scrub(Runtime& runtime, RpcChannel& channel) {
  MonotonicTime next_report_time = runtime.get_time() + kProgressInterval;
  ScrubProgress progress;
  while (true) {
    progress = QFS_CO_TRY(co_await channel.call(ScrubRequest{progress.scrub_id}, kRequestTimeout));
    if (progress.is_finished) co_return progress;
    if (runtime.get_time() >= next_report_time) {
      next_report_time += kProgressInterval;
      print_to(stderr, "{}: running: {}\n", channel.get_node().name, describe_progress(progress));
    }
    co_await runtime.sleep_for(kPollInterval);
  }
}

// Prints the result of one node.
Task<Status> scrub_node(Runtime& runtime, RpcChannel& channel) {
  const std::string& name = channel.get_node().name;
  const Result<ScrubProgress> progress = co_await run_node_scrub(runtime, channel);
  if (!progress) {
    print_to(stdout, "{}: NOT CHECKED: {}\n", name, progress.error());
    co_return make_error(progress.error().code, "scrub could not check {}", name);
  }
  const bool has_passed = progress->problems.empty();
  print_to(stdout, "{}: {}: {}\n", name, has_passed ? "ok" : "FAILED",
           describe_progress(*progress));
  for (const std::string& problem : progress->problems) print_to(stdout, "  - {}\n", problem);
  if (has_passed) co_return {};
  co_return make_error(ErrorCode::corruption, "scrub found problems on {}", name);
}

Task<Status> scrub_nodes(AdminClient& admin, const ScrubOptions& options) {
  co_await admin.fetch_cluster_status();
  std::vector<NodeDescriptor> nodes;
  for (const std::string& name : options.node_names) {
    NodeDescriptor node = QFS_CO_TRY(admin.find_node(name));
    nodes.push_back(std::move(node));
  }
  std::vector<Task<Status>> scrubs;
  for (const NodeDescriptor& node : nodes.empty() ? admin.get_nodes() : nodes) {
    scrubs.push_back(scrub_node(admin.get_runtime(), admin.get_channel(node)));
  }
  co_return co_await run_concurrently(std::move(scrubs));
}

}  // namespace

void add_scrub_command(CLI::App& program) {
  auto [parser, options] = add_remote_command(
      program, "scrub", "Verify checksums, the namespace and the digests, and repair from peers",
      scrub_nodes);
  parser.add_option("--node", options.node_names, "Scrub only these nodes")->type_name("NODE");
}

}  // namespace quorumfs::cli
