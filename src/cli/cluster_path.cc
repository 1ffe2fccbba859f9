#include "cli/cluster_path.h"

#include "base/text.h"

namespace quorumfs::cli {

std::string remove_cluster_prefix(std::string_view operand) {
  if (operand.starts_with(kClusterPrefix)) operand.remove_prefix(kClusterPrefix.size());
  return std::string(operand);
}

Result<std::string> parse_cluster_operand(std::string_view operand) {
  std::string path = remove_cluster_prefix(operand);
  if (!path.empty()) return path;
  return make_error(ErrorCode::invalid_argument, "the cluster path is empty; the root is /");
}

Task<Result<client::ResolvedPath>> resolve_existing_operand(client::PathContext context,
                                                            std::string_view operand) {
  std::string path = QFS_CO_TRY(parse_cluster_operand(operand));
  co_return co_await resolve_existing_path(std::move(context), std::move(path),
                                           client::FinalLink::follow);
}

Task<Result<client::ResolvedPath>> resolve_changed_operand(client::Client& client,
                                                           std::string operand, Txid base_txid,
                                                           Txid target_txid) {
  const std::string path = QFS_CO_TRY(parse_cluster_operand(operand));
  const auto resolve_at = [&](Txid txid) {
    return resolve_path(make_path_context(client, {}, txid), path,
                        client::FinalLink::follow_if_slash);
  };
  auto resolved = co_await resolve_at(target_txid);
  if (base_txid != 0) {
    auto base = co_await resolve_at(base_txid);
    if (base.has_error(ErrorCode::timeout)) co_return base;
    if (base && base->attributes) {
      if (resolved && resolved->attributes && resolved->path != base->path) {
        co_return make_error(ErrorCode::invalid_argument,
                             "a symbolic link has changed, so the path led to {} at txid {} and "
                             "leads to {} now; use a common ancestor",
                             escape_bytes(base->path), base_txid, escape_bytes(resolved->path));
      }
      resolved = std::move(base);
    }
  }
  if (resolved) QFS_CO_TRY(resolved->check_writable());  // A snapshot has no changes.
  co_return resolved;
}

}  // namespace quorumfs::cli
