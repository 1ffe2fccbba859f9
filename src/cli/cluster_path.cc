#include "cli/cluster_path.h"

namespace quorumfs::cli {

std::string remove_cluster_prefix(std::string_view operand) {
  if (operand.starts_with(kClusterPrefix)) operand.remove_prefix(kClusterPrefix.size());
  return std::string(operand);
}

Task<Result<client::ResolvedPath>> resolve_existing_operand(client::PathContext context,
                                                            std::string_view operand) {
  return resolve_existing_path(std::move(context), remove_cluster_prefix(operand),
                               client::FinalLink::follow);
}

Task<Result<client::ResolvedPath>> resolve_changed_operand(client::Client& client,
                                                           std::string operand, Txid base_txid,
                                                           Txid target_txid) {
  const auto resolve_at = [&](Txid txid) {
    return resolve_path(make_path_context(client, {}, txid), remove_cluster_prefix(operand),
                        client::FinalLink::follow_if_slash);
  };
  auto resolved = co_await resolve_at(target_txid);
  if (base_txid != 0 && !(resolved && resolved->attributes)) {
    auto base = co_await resolve_at(base_txid);
    if (base && base->attributes) resolved = std::move(base);
  }
  if (resolved) QFS_CO_TRY(resolved->check_writable());  // A snapshot has no changes.
  co_return resolved;
}

}  // namespace quorumfs::cli
