#pragma once

#include <string>

#include "base/result.h"
#include "client/config/client_options.h"

namespace quorumfs::client {

constexpr Duration kMinTimeout = 100ms;

struct ClientConfig {
  ClientOptions options;
  std::string credential_directory;  // Absolute.
};

// Reads a client.toml, as described in docs/configuration.md. An error names its line and cause.
Result<ClientConfig> load_client_config(const std::string& path);

}  // namespace quorumfs::client
