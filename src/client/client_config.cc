#include "client/client_config.h"

#include <sys/utsname.h>

#include "base/checksum.h"
#include "client/config/node_list.h"
#include "io/credentials.h"
#include "protocol/file_types.h"

namespace quorumfs::client {
namespace {

constexpr uint64_t kMinMemoryLimit = 16 * kMiB;

std::string get_host_name() {
  utsname system{};
  uname(&system);
  return system.nodename;
}

}  // namespace

Result<ClientConfig> load_client_config(const std::string& path) {
  ConfigFile file = QFS_TRY(ConfigFile::parse_file(path));
  const ConfigTable root = file.get_root();
  ClientConfig config;
  config.credential_directory =
      file.resolve_path(root.find_string("credential_directory").value_or("credential"));
  ClientOptions& options = config.options;
  options.nodes = read_nodes_with_ids(root);
  options.preferred_node = root.find_string("preferred_node").value_or("");
  options.rack = root.find_string("rack", kMaxNameSize).value_or("");
  options.chunk_node = root.find_string("chunk_node").value_or("");
  options.client_name = root.find_string("client_name", kMaxNameSize).value_or(get_host_name());
  options.is_writable = root.find_boolean("writable").value_or(options.is_writable);
  options.timeout = root.find_duration("timeout", kMinTimeout).value_or(options.timeout);
  options.memory_limit =
      root.find_size("memory_limit", kMinMemoryLimit).value_or(options.memory_limit);
  if (const auto directory = root.find_string("disk_cache")) {
    config.disk_cache_directory = file.resolve_path(*directory);
  }
  config.disk_cache_size =
      root.find_size("disk_cache_size", kMinDiskCacheSize).value_or(config.disk_cache_size);
  QFS_TRY(file.check_complete());
  // An unreadable credential is reported by whoever connects with it.
  if (const auto credential = load_credential(config.credential_directory)) {
    options.cluster_id = compute_checksum(credential->authority_certificate);
    const Result<CertificateInfo> certificate = inspect_credential(*credential);
    if (certificate && certificate->identity.confinement) {
      config.confined_path = certificate->identity.confinement->path;
    }
  }
  return config;
}

}  // namespace quorumfs::client
