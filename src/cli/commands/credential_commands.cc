#include <algorithm>

#include "base/print.h"
#include "base/text.h"
#include "cli/commands/command.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/deployment/confinement_options.h"
#include "cli/deployment/deployment.h"
#include "cli/output.h"

namespace quorumfs::cli {
namespace {

// Indexed by CredentialRole.
constexpr std::string_view kRoleNames[] = {"master", "read-node", "admin", "read-write",
                                           "read-only"};

constexpr Duration kRevocationTimeout = 5s;  // For a read node to apply a committed revocation.
constexpr Duration kPollInterval = 50ms;

struct CredentialOptions {
  std::string directory;
  std::string config_path;
  std::string name;
  std::string role_name;
  bool allows_root = false;
  std::optional<std::string> path;
  std::optional<std::string> uid_range;
  Duration validity = kDefaultValidity;
};

Status issue_client_credential(const CredentialOptions& options) {
  const Deployment deployment(options.directory);
  const auto role = CredentialRole(std::ranges::find(kRoleNames, options.role_name) - kRoleNames);
  PeerIdentity identity{options.name, role, options.allows_root};
  if (options.path || options.uid_range) {
    identity.confinement = QFS_TRY(parse_confinement(identity, options.path, options.uid_range));
  }
  QFS_TRY(deployment.add_client(identity, options.validity));
  print_to(stdout, "Wrote {}\n",
           deployment.get_client_config_path(options.name).parent_path().native());
  return {};
}

Status renew_credential(const CredentialOptions& options) {
  const Deployment deployment(options.directory);
  const PeerIdentity identity =
      QFS_TRY(deployment.renew_credential(options.name, options.validity));
  print_to(stdout, "Install {}. The node or mount that uses it loads it within seconds.\n",
           deployment.get_credential_directory(identity).native());
  return {};
}

// Includes the earlier ones, which may have been revoked only by file.
Result<std::vector<uint64_t>> list_serial_numbers(const Authority& authority,
                                                  const std::string& name) {
  std::vector<uint64_t> serial_numbers = QFS_TRY(read_revocation_list(authority.get_directory()));
  const std::vector<CertificateInfo> certificates = QFS_TRY(authority.find_certificates(name));
  if (certificates.empty()) {
    return make_error(ErrorCode::not_found, R"(no credential is named "{}")", escape_bytes(name));
  }
  for (const auto& [identity, expiry_time] : certificates) {
    serial_numbers.push_back(identity.serial_number);
  }
  return serial_numbers;
}

Result<Txid> commit_revocation(const std::string& config_path,
                               const operation::RevokeCredentials& revocation) {
  Txid txid = 0;
  QFS_TRY(run_remote_task(config_path, [&](client::Client& client) -> Task<Status> {
    const Result<MutationResult> result = co_await client.mutate({}, revocation);
    if (result.has_error(ErrorCode::version_mismatch)) {
      co_return make_error(ErrorCode::version_mismatch, "it needs `quorumfs upgrade finalize`");
    }
    txid = QFS_CO_TRY(result).txid;
    co_return {};
  }));
  return txid;
}

// A node loads the revocations up to a query's txid before it answers, and from then on refuses
// every message of those credentials. So an answer is a confirmation.
Task<Status> confirm_revocation(AdminClient& admin, const std::string& name, Txid txid) {
  Runtime& runtime = admin.get_runtime();
  const MonotonicTime deadline = runtime.get_time() + kRevocationTimeout;
  const QueryRequest request{
      .query = query::GetVolumeUsage{}, .minimum_txid = txid, .is_lagging = true};
  while (true) {
    const ClusterStatus cluster = co_await admin.fetch_cluster_status();
    std::vector<NodeDescriptor> nodes;
    std::ranges::transform(cluster.nodes, std::back_inserter(nodes), &NodeStatus::node);
    const auto responses = co_await admin.call_nodes(nodes, request);
    std::string report;
    bool is_serving_node_behind = false;
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (responses[index] || nodes[index].name == name) continue;  // A revoked node is not asked.
      is_serving_node_behind |= cluster.nodes[index].state == NodeState::serving;
      report += nodes[index].name +
                " has not confirmed the revocation. It applies it when it catches up.\n";
    }
    if (!is_serving_node_behind || runtime.get_time() >= deadline) {
      print_to(stdout, "{}", report);
      co_return {};
    }
    co_await runtime.sleep_for(kPollInterval);
  }
}

// The files come last, because they could revoke this command's own credential.
Status revoke_credentials(const CredentialOptions& options) {
  const Deployment deployment(options.directory);
  const std::string config_path =
      options.config_path.empty() ? deployment.get_client_config_path(kAdminIdentity.name).native()
                                  : options.config_path;
  const Result<Txid> txid = commit_revocation(
      config_path, {QFS_TRY(list_serial_numbers(deployment.get_authority(), options.name))});
  QFS_TRY(deployment.revoke_credentials(options.name));
  if (!txid) {
    return make_error(
        txid.error().code,
        "the cluster did not confirm the revocation: {}. Repeat the command later, and "
        "until then install nodes/NAME/credential/{} on every node",
        txid.error(), kRevocationListName);
  }
  print_to(stdout, "Revoked {} at txid {}.\n", options.name, *txid);
  return run_remote_task(config_path, [&](AdminClient& admin) {
    return confirm_revocation(admin, options.name, *txid);
  });
}

Status list_credentials(const CredentialOptions& options) {
  const Authority authority = Deployment(options.directory).get_authority();
  const std::vector<uint64_t> revoked = QFS_TRY(read_revocation_list(authority.get_directory()));
  std::vector<TableRow> rows = {
      {"NAME", "ROLE", "ROOT", "SERIAL", "EXPIRES", "STATE", "UIDS", "PATH"}};
  for (const auto& [identity, expiry_time] : QFS_TRY(authority.list_certificates())) {
    const char* state = std::ranges::count(revoked, identity.serial_number) > 0 ? "revoked"
                        : expiry_time < std::chrono::system_clock::now()        ? "expired"
                                                                                : "valid";
    const Confinement limits = identity.confinement.value_or(Confinement());
    rows.push_back(
        {identity.name, std::string(kRoleNames[to_underlying(identity.role)]),
         identity.allows_root ? "allowed" : "squashed",
         fmt::format("{:016x}", identity.serial_number), format_time(expiry_time), state,
         limits.has_uid_range() ? fmt::format("{}-{}", limits.first_uid, limits.last_uid) : "all",
         escape_bytes(limits.path)});
  }
  print_table(rows);
  return {};
}

}  // namespace

void add_credential_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "credential", "Issue, renew and revoke credentials");
  const auto issue =
      add_command(group, "issue", "Create the directory of a new client", issue_client_credential);
  const auto renew =
      add_command(group, "renew", "Give a node or client a new credential", renew_credential);
  const auto revoke =
      add_command(group, "revoke", "Revoke all current credentials of a name", revoke_credentials);
  const auto list = add_command(group, "list", "List all issued credentials", list_credentials);
  for (auto [parser, options] : {issue, renew, revoke, list}) {
    parser.add_option("--dir", options.directory, "The output directory of init")
        ->type_name("DIR")
        ->required();
  }
  for (auto [parser, options] : {issue, renew, revoke}) {
    parser.add_option("NAME", options.name, "The name in the certificate")->required();
  }
  for (auto [parser, options] : {issue, renew}) {
    add_duration_option(parser, "--validity", options.validity, "Time until it expires", 1s);
  }
  revoke.parser
      .add_option("--config", revoke.options.config_path,
                  "An admin's client configuration; default: DIR/clients/admin/client.toml")
      ->type_name("FILE");
  issue.parser.add_option("--role", issue.options.role_name, "What the client may do")
      ->check(CLI::IsMember({"admin", "read-write", "read-only"}))
      ->required();
  issue.parser.add_flag("--allow-root", issue.options.allows_root, "Do not map root to nobody");
  issue.parser
      .add_option("--path", issue.options.path, "Confine it to this directory of the volume")
      ->type_name("PATH");
  issue.parser.add_option("--uid-range", issue.options.uid_range, "Map all other uids to nobody")
      ->type_name("FIRST-LAST");
}

}  // namespace quorumfs::cli
