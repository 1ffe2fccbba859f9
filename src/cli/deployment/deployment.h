#pragma once

#include "cli/deployment/authority.h"
#include "cli/deployment/node_config.h"

namespace quorumfs::cli {

inline const PeerIdentity kAdminIdentity{"admin", CredentialRole::admin, true};

// The output directory of `init`:
//
//   authority/      the Authority, its revocation list, and nodes.toml: every node ever configured
//   nodes/NAME/     node.toml, credential/ and, for the first masters, the BootstrapToken
//   clients/NAME/   client.toml and credential/
//   init-unfinished present until the first write_files succeeds, and permits bootstrap tokens
//   update-unfinished  present from the first change by a later call until a call succeeds
class Deployment {
 public:
  explicit Deployment(std::filesystem::path directory)
      : directory_(std::move(directory)), authority_(directory_ / "authority") {}

  // Creates or updates the deployment, and returns the nodes of `cluster` with their IDs. An update
  // rewrites the configurations, keeps all IDs and credentials, and creates no bootstrap token.
  // A call after a failed or killed one completes that.
  Result<std::vector<NodeDescriptor>> write_files(const ClusterConfig& cluster) const;

  Status add_client(const PeerIdentity& identity, Duration validity) const;

  // Gives a node or client a new key and certificate. The old ones stay valid.
  Result<PeerIdentity> renew_credential(const std::string& name, Duration validity) const;

  // Adds every certificate of `name` to the revocation list of the authority and of each node.
  Status revoke_credentials(const std::string& name) const;

  const Authority& get_authority() const { return authority_; }
  std::filesystem::path get_node_config_path(const std::string& name) const;
  std::filesystem::path get_client_config_path(const std::string& name) const;
  std::filesystem::path get_credential_directory(const PeerIdentity& identity) const;

 private:
  Status begin_creation() const;
  Status issue_missing_credentials(std::span<const NodeDescriptor> nodes) const;
  Status write_client_configs(const std::string& text) const;
  Status distribute_revocation_list() const;
  Result<std::vector<CertificateInfo>> require_certificates(const std::string& name) const;

  std::filesystem::path get_creation_marker_path() const { return directory_ / "init-unfinished"; }
  std::filesystem::path get_update_marker_path() const { return directory_ / "update-unfinished"; }
  std::filesystem::path get_registry_path() const {
    return authority_.get_directory() / "nodes.toml";
  }
  std::filesystem::path get_client_template_path() const {
    return authority_.get_directory() / "client-template.toml";
  }

  std::filesystem::path directory_;
  Authority authority_;
};

}  // namespace quorumfs::cli
