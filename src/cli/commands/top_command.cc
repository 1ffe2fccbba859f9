#include <unistd.h>

#include <algorithm>

#include "base/print.h"
#include "base/text.h"
#include "cli/admin/load_report.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/output.h"
#include "protocol/rpc_server.h"

namespace quorumfs::cli {
namespace {

constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";
constexpr Duration kMinInterval = 100ms;

struct TopOptions {
  std::string config_path;
  Duration interval = 2s;
  size_t report_count = 0;
  size_t max_client_count = 20;
  std::string grouping_name = "client";
};

struct Sample {
  MonotonicTime time;
  // By node name, credential and host.
  std::map<std::tuple<std::string, std::string, std::string>, PeerActivity> clients;
};

Task<Result<Sample>> fetch_sample(AdminClient& admin, const std::vector<NodeDescriptor>& nodes) {
  Sample sample{.time = admin.get_runtime().get_time()};
  const auto responses = co_await admin.call_nodes(nodes, GetPeerActivityRequest{});
  if (std::ranges::none_of(responses, [](const auto& response) { return response.has_value(); })) {
    co_return responses.front().error();
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!responses[index]) continue;
    for (const PeerActivity& peer : *responses[index]) {
      if (kNodeRoles.contains(peer.role)) continue;
      sample.clients[{nodes[index].name, peer.credential, peer.host}] = peer;
    }
  }
  co_return sample;
}

// Returns the traffic of each client between the samples, over all nodes, busiest first.
std::vector<PeerActivity> subtract_samples(const Sample& current, const Sample& previous) {
  std::map<std::pair<std::string, std::string>, PeerActivity> totals;
  for (const auto& [key, peer] : current.clients) {
    // The counters restart from zero when a client reconnects.
    const auto match = previous.clients.find(key);
    const bool has_base = match != previous.clients.end() &&
                          match->second.request_count <= peer.request_count &&
                          match->second.request_bytes <= peer.request_bytes &&
                          match->second.response_bytes <= peer.response_bytes;
    const PeerActivity base = has_base ? match->second : PeerActivity{};
    PeerActivity& total =
        totals.try_emplace({peer.credential, peer.host}, peer.credential, peer.host).first->second;
    total.connection_count += peer.connection_count;
    total.request_count += peer.request_count - base.request_count;
    total.request_bytes += peer.request_bytes - base.request_bytes;
    total.response_bytes += peer.response_bytes - base.response_bytes;
  }
  std::vector<PeerActivity> clients;
  clients.reserve(totals.size());
  for (auto& [key, total] : totals) clients.push_back(std::move(total));
  std::ranges::sort(clients, std::greater(), &PeerActivity::request_count);
  return clients;
}

void print_report(const std::vector<TableRow>& rows) {
  if (isatty(STDOUT_FILENO)) print_to(stdout, "{}", kClearScreen);
  print_table(rows);
  std::fflush(stdout);
}

void print_rates(const std::vector<PeerActivity>& clients, double elapsed_seconds) {
  std::vector<TableRow> rows = {
      {"HOST", "CREDENTIAL", "CONNECTIONS", "REQUESTS/S", "SENT/S", "RECEIVED/S"}};
  for (const PeerActivity& client : clients) {
    rows.push_back({client.host, escape_bytes(client.credential),
                    std::to_string(client.connection_count),
                    fmt::format("{:.0f}", client.request_count / elapsed_seconds),
                    format_size(client.request_bytes / elapsed_seconds),
                    format_size(client.response_bytes / elapsed_seconds)});
  }
  print_report(rows);
}

Task<Status> report_busiest_groups(AdminClient& admin, const TopOptions& options) {
  const bool is_by_user = options.grouping_name == "user";
  for (size_t index = 0; options.report_count == 0 || index < options.report_count; ++index) {
    std::vector<LoadGroup> groups = QFS_CO_TRY(
        co_await measure_load(admin, is_by_user ? LoadGrouping::user : LoadGrouping::directory,
                              std::max(options.interval, kMinInterval)));
    groups.resize(std::min(groups.size(), options.max_client_count));
    std::vector<TableRow> rows = {
        {"QUERIES/S", "MUTATIONS/S", "WRITTEN/S", is_by_user ? "UID" : "DIRECTORY"}};
    for (const LoadGroup& group : groups) {
      rows.push_back({fmt::format("{:.0f}", group.query_rate),
                      fmt::format("{:.0f}", group.mutation_rate),
                      format_size(group.written_byte_rate), escape_bytes(group.name)});
    }
    print_report(rows);
  }
  co_return {};
}

Task<Status> report_busiest_clients(AdminClient& admin, const TopOptions& options) {
  co_await admin.fetch_cluster_status();
  if (options.grouping_name != "client") co_return co_await report_busiest_groups(admin, options);
  Sample previous = QFS_CO_TRY(co_await fetch_sample(admin, admin.get_nodes()));
  for (size_t index = 0; options.report_count == 0 || index < options.report_count; ++index) {
    co_await admin.get_runtime().sleep_for(std::max(options.interval, kMinInterval));
    Sample current = QFS_CO_TRY(co_await fetch_sample(admin, admin.get_nodes()));
    std::vector<PeerActivity> clients = subtract_samples(current, previous);
    clients.resize(std::min(clients.size(), options.max_client_count));
    print_rates(clients, to_seconds(current.time - previous.time));
    previous = std::move(current);
  }
  co_return {};
}

}  // namespace

void add_top_command(CLI::App& program) {
  auto [parser, options] = add_remote_command(
      program, "top", "Show the busiest clients, users or directories", report_busiest_clients);
  parser.add_option("--by", options.grouping_name, "What a row stands for")
      ->check(CLI::IsMember({"client", "user", "directory"}))
      ->capture_default_str();
  add_duration_option(parser, "--interval", options.interval, "Time between reports");
  parser.add_option("--count", options.report_count, "Exit after this many reports");
  parser.add_option("--limit", options.max_client_count, "Rows in each report")
      ->capture_default_str();
}

}  // namespace quorumfs::cli
