#include "cli/deployment/deployment.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "base/text.h"
#include "cli/deployment/bootstrap_token.h"
#include "cli/deployment/text_file.h"
#include "client/config/node_list.h"
#include "io/blocking_io.h"
#include "protocol/enum_names.h"
#include "protocol/rpc_server.h"

namespace quorumfs::cli {
namespace {

constexpr char kMarkerText[] = "quorumfs init has not finished here. Run it again.\n";

Result<std::vector<NodeDescriptor>> read_registry(const std::filesystem::path& path) {
  if (!has_file(path)) return std::vector<NodeDescriptor>();
  client::ConfigFile file = QFS_TRY(client::ConfigFile::parse_file(path));
  std::vector<NodeDescriptor> nodes =
      client::read_nodes_with_ids(file.get_root(), /*includes_removed=*/true);
  QFS_TRY(file.check_complete());
  return nodes;
}

// Two runs at once could give the nodes credentials of different authorities.
Result<FileDescriptor> lock_directory(const std::filesystem::path& directory) {
  QFS_TRY(create_durable_directory(directory));
  FileDescriptor lock = QFS_TRY(open_descriptor(directory, O_RDONLY | O_DIRECTORY));
  QFS_TRY(check_system_call(flock(lock.get(), LOCK_EX), "flock", directory.native()));
  return lock;
}

std::vector<PeerIdentity> list_identities(std::span<const NodeDescriptor> nodes) {
  std::vector<PeerIdentity> identities = {kAdminIdentity,
                                          {"read-write", CredentialRole::read_write},
                                          {"read-only", CredentialRole::read_only}};
  for (const NodeDescriptor& node : nodes) {
    identities.push_back({node.name, node.role == NodeRole::master ? CredentialRole::master
                                                                   : CredentialRole::read_node});
  }
  return identities;
}

// Adds the new nodes to `registry`. That keeps removed nodes, so that no ID is reused.
Result<std::vector<NodeDescriptor>> assign_node_ids(const ClusterConfig& cluster, bool is_new,
                                                    std::vector<NodeDescriptor>& registry) {
  uint32_t last_id = 0;
  for (const NodeDescriptor& node : registry) last_id = std::max(last_id, to_underlying(node.id));
  std::vector<NodeDescriptor> nodes;
  for (const NodeConfig& config : cluster.nodes) {
    NodeDescriptor& node = nodes.emplace_back(config.options.self);
    const auto known = std::ranges::find(registry, node.name, &NodeDescriptor::name);
    if (known == registry.end()) {
      node.id = NodeId(++last_id);
      registry.push_back(node);
    } else if (is_new) {
      node.id = known->id;
      *known = node;
    } else if (known->role == NodeRole::master && known->address != node.address) {
      return make_error(ErrorCode::invalid_argument,
                        "the address of master {} cannot change from {} to {}: replace it by a "
                        "master with a new name",
                        node.name, known->address, node.address);
    } else {
      node.id = known->id;
    }
  }
  return nodes;
}

}  // namespace

Result<std::vector<NodeDescriptor>> Deployment::write_files(const ClusterConfig& cluster) const {
  const FileDescriptor lock = QFS_TRY(lock_directory(directory_));
  if (!has_file(get_registry_path())) QFS_TRY(begin_creation());
  const bool is_new = has_file(get_creation_marker_path());
  std::vector<NodeDescriptor> registry = QFS_TRY(read_registry(get_registry_path()));
  std::vector<NodeDescriptor> nodes = QFS_TRY(assign_node_ids(cluster, is_new, registry));
  if (!is_new) QFS_TRY(write_text_file(get_update_marker_path(), kMarkerText));
  QFS_TRY(write_text_file(get_registry_path(), format_nodes(registry)));
  QFS_TRY(issue_missing_credentials(nodes));
  for (size_t index = 0; index < nodes.size(); ++index) {
    NodeConfig config = cluster.nodes[index];
    config.options.self = nodes[index];
    config.options.nodes = nodes;
    const std::filesystem::path config_path = get_node_config_path(nodes[index].name);
    QFS_TRY(write_text_file(config_path, format_node_config(config)));
    if (is_new && nodes[index].role == NodeRole::master) {
      QFS_TRY(BootstrapToken(config_path).create_file(nodes));
    }
  }
  QFS_TRY(write_client_configs(format_client_config("credential", cluster.client_timeout, nodes)));
  QFS_TRY(distribute_revocation_list());
  for (const std::filesystem::path& path : {get_update_marker_path(), get_creation_marker_path()}) {
    if (has_file(path)) QFS_TRY(check_system_call(unlink(path.c_str()), "unlink", path.native()));
  }
  QFS_TRY(sync_directory(directory_));
  return nodes;
}

// No credential is issued before the registry exists, so an unfinished attempt's key is replaced.
Status Deployment::begin_creation() const {
  const bool is_repeated = has_file(get_creation_marker_path());
  for (const char* name : {"authority", "nodes", "clients"}) {
    if (!has_file(directory_ / name) || is_repeated) continue;
    return make_error(ErrorCode::already_exists,
                      "{} exists but {} does not: restore that file, or use an empty directory",
                      (directory_ / name).native(), get_registry_path().native());
  }
  QFS_TRY(write_text_file(get_creation_marker_path(), kMarkerText));
  return authority_.create_key();
}

Status Deployment::issue_missing_credentials(std::span<const NodeDescriptor> nodes) const {
  std::map<std::string, CredentialRole> issued_roles;
  for (const CertificateInfo& certificate : QFS_TRY(authority_.list_certificates())) {
    issued_roles[certificate.identity.name] = certificate.identity.role;
  }
  for (const PeerIdentity& identity : list_identities(nodes)) {
    const auto [issued, is_new] = issued_roles.emplace(identity.name, identity.role);
    if (is_new) {
      QFS_TRY(authority_.issue_into_directory(identity, kDefaultValidity,
                                              get_credential_directory(identity)));
    } else if (issued->second != identity.role) {
      return make_error(ErrorCode::already_exists,
                        "the name {} belongs to a credential with another role", identity.name);
    }
  }
  return {};
}

Status Deployment::write_client_configs(const std::string& text) const {
  for (const CertificateInfo& certificate : QFS_TRY(authority_.list_certificates())) {
    if (kNodeRoles.contains(certificate.identity.role)) continue;
    QFS_TRY(write_text_file(get_client_config_path(certificate.identity.name), text));
  }
  return write_text_file(get_client_template_path(), text);
}

Status Deployment::distribute_revocation_list() const {
  const auto serial_numbers = QFS_TRY(read_revocation_list(authority_.get_directory()));
  if (serial_numbers.empty()) return {};
  for (const CertificateInfo& certificate : QFS_TRY(authority_.list_certificates())) {
    QFS_TRY(write_revocation_list(get_credential_directory(certificate.identity), serial_numbers));
  }
  return {};
}

Status Deployment::add_client(const PeerIdentity& identity, Duration validity) const {
  QFS_TRY(client::check_name(identity.name));
  if (!QFS_TRY(authority_.find_certificates(identity.name)).empty()) {
    return make_error(ErrorCode::already_exists, "{} already has a credential: renew it instead",
                      identity.name);
  }
  const std::string text = QFS_TRY(read_text_file(get_client_template_path()));
  QFS_TRY(write_text_file(get_client_config_path(identity.name), text));
  QFS_TRY(authority_.issue_into_directory(identity, validity, get_credential_directory(identity)));
  return distribute_revocation_list();
}

Result<PeerIdentity> Deployment::renew_credential(const std::string& name,
                                                  Duration validity) const {
  PeerIdentity identity = QFS_TRY(require_certificates(name)).back().identity;
  QFS_TRY(authority_.issue_into_directory(identity, validity, get_credential_directory(identity)));
  return identity;
}

Status Deployment::revoke_credentials(const std::string& name) const {
  auto serial_numbers = QFS_TRY(read_revocation_list(authority_.get_directory()));
  for (const CertificateInfo& certificate : QFS_TRY(require_certificates(name))) {
    std::erase(serial_numbers, certificate.identity.serial_number);
    serial_numbers.push_back(certificate.identity.serial_number);
  }
  QFS_TRY(write_revocation_list(authority_.get_directory(), serial_numbers));
  return distribute_revocation_list();
}

Result<std::vector<CertificateInfo>> Deployment::require_certificates(
    const std::string& name) const {
  std::vector<CertificateInfo> certificates = QFS_TRY(authority_.find_certificates(name));
  if (!certificates.empty()) return certificates;
  return make_error(ErrorCode::not_found, R"(no credential is named "{}")", escape_bytes(name));
}

std::filesystem::path Deployment::get_node_config_path(const std::string& name) const {
  return directory_ / "nodes" / name / "node.toml";
}

std::filesystem::path Deployment::get_client_config_path(const std::string& name) const {
  return directory_ / "clients" / name / "client.toml";
}

std::filesystem::path Deployment::get_credential_directory(const PeerIdentity& identity) const {
  const char* group = kNodeRoles.contains(identity.role) ? "nodes" : "clients";
  return directory_ / group / identity.name / "credential";
}

}  // namespace quorumfs::cli
