#pragma once

#include <string>

#include "base/result.h"
#include "client/config/client_options.h"

namespace quorumfs::client {

constexpr Duration kMinTimeout = 100ms;
constexpr uint64_t kMinDiskCacheSize = 16 * kMiB;

struct ClientConfig {
  ClientOptions options;
  std::string credential_directory;  // Absolute.
  std::string confined_path;         // The directory to which the credential is confined, or empty.
  std::string disk_cache_directory;  // Absolute, or empty. Only a mount uses it.
  uint64_t disk_cache_size = 20 * kGiB;
};

// Reads a client.toml, as described in docs/configuration.md. An error names its line and cause.
Result<ClientConfig> load_client_config(const std::string& path);

}  // namespace quorumfs::client
