#include <algorithm>

#include "base/text.h"
#include "cli/commands/command.h"
#include "cli/commands/command_groups.h"
#include "cli/deployment/deployment.h"
#include "cli/output.h"

namespace quorumfs::cli {
namespace {

// Indexed by CredentialRole.
constexpr std::string_view kRoleNames[] = {"master", "read-node", "admin", "read-write",
                                           "read-only"};

struct CredentialOptions {
  std::string directory;
  std::string name;
  std::string role_name;
  bool allows_root = false;
  Duration validity = kDefaultValidity;
};

Status issue_client_credential(const CredentialOptions& options) {
  const Deployment deployment(options.directory);
  const auto role = CredentialRole(std::ranges::find(kRoleNames, options.role_name) - kRoleNames);
  QFS_TRY(deployment.add_client({options.name, role, options.allows_root}, options.validity));
  fmt::print("Wrote {}\n", deployment.get_client_config_path(options.name).parent_path().native());
  return {};
}

Status renew_credential(const CredentialOptions& options) {
  const Deployment deployment(options.directory);
  const PeerIdentity identity =
      QFS_TRY(deployment.renew_credential(options.name, options.validity));
  fmt::print("Install {}, then restart the node or mount that uses it.\n",
             deployment.get_credential_directory(identity).native());
  return {};
}

Status revoke_credentials(const CredentialOptions& options) {
  QFS_TRY(Deployment(options.directory).revoke_credentials(options.name));
  fmt::print("Install nodes/NAME/credential/{} on every node. No restart is needed.\n",
             kRevocationListName);
  return {};
}

Status list_credentials(const CredentialOptions& options) {
  const Authority authority = Deployment(options.directory).get_authority();
  const std::vector<uint64_t> revoked = QFS_TRY(read_revocation_list(authority.get_directory()));
  std::vector<TableRow> rows = {{"NAME", "ROLE", "ROOT", "SERIAL", "EXPIRES", "STATE"}};
  for (const auto& [identity, expiry_time] : QFS_TRY(authority.list_certificates())) {
    const char* state = std::ranges::count(revoked, identity.serial_number) > 0 ? "revoked"
                        : expiry_time < std::chrono::system_clock::now()        ? "expired"
                                                                                : "valid";
    rows.push_back({identity.name, std::string(kRoleNames[to_underlying(identity.role)]),
                    identity.allows_root ? "allowed" : "squashed",
                    fmt::format("{:016x}", identity.serial_number), format_time(expiry_time),
                    state});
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
  issue.parser.add_option("--role", issue.options.role_name, "What the client may do")
      ->check(CLI::IsMember({"admin", "read-write", "read-only"}))
      ->required();
  issue.parser.add_flag("--allow-root", issue.options.allows_root, "Do not map root to nobody");
}

}  // namespace quorumfs::cli
