// What the commands `cp`, `clone` and `sync` share.
#pragma once

#include "base/text.h"
#include "cli/copy/copy_context.h"

namespace quorumfs::cli {

struct CopyArguments {
  std::string config_path;
  std::string node_name;
  std::string source;
  std::string destination;
  bool is_offline = false;
  bool is_dry_run = false;
  bool prints_json = false;
};

struct Operand {
  bool is_in_cluster = false;
  std::string path;
};

Operand parse_operand(const std::string& text);

using CopyFunction = std::function<Task<Status>(CopyContext& context)>;

// Connects, pins a source in the cluster, runs `copy` with a progress line, and prints the totals.
// Fails unless everything was copied. SIGINT and SIGTERM stop the context, and end the process once
// `copy` has returned.
Status run_copy_session(CopyArguments arguments, const CopyFunction& copy);

template <typename T>
Result<T> add_operand_to_error(Result<T> result, const std::string& operand) {
  if (result) return result;
  return make_error(result.error().code, "cannot access {}: {}", escape_bytes(operand),
                    result.error());
}

}  // namespace quorumfs::cli
