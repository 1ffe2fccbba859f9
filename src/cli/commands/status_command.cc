#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/admin/status_report.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"

namespace quorumfs::cli {
namespace {

constexpr Duration kPollInterval = 200ms;

struct StatusOptions {
  std::string config_path;
  bool prints_json = false;
  Duration wait_timeout{};
};

Task<Status> report_status(AdminClient& admin, const StatusOptions& options) {
  Runtime& runtime = admin.get_runtime();
  const MonotonicTime deadline = runtime.get_time() + options.wait_timeout;
  ClusterStatus cluster = co_await admin.fetch_cluster_status();
  while (assess_health(cluster).level != HealthLevel::healthy && runtime.get_time() < deadline) {
    co_await runtime.sleep_for(kPollInterval);
    cluster = co_await admin.fetch_cluster_status();
  }
  if (options.prints_json) {
    print_json(convert_cluster_to_json(cluster));
  } else {
    print_cluster_status(cluster);
  }
  const HealthLevel level = assess_health(cluster).level;
  if (level == HealthLevel::unavailable) {
    co_return make_error(ErrorCode::no_quorum, "no majority of the masters is serving");
  }
  if (level == HealthLevel::degraded && options.wait_timeout > 0s) {
    co_return make_error(ErrorCode::timeout, "the cluster is still degraded after {}",
                         format_duration(options.wait_timeout));
  }
  co_return {};
}

}  // namespace

void add_status_command(CLI::App& program) {
  auto [parser, options] =
      add_remote_command(program, "status", "Show health, space and every node", report_status);
  parser.add_flag("--json", options.prints_json, "Print JSON");
  add_duration_option(parser, "--wait", options.wait_timeout,
                      "Wait this long for the cluster to be healthy, and fail otherwise");
}

}  // namespace quorumfs::cli
