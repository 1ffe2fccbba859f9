// The queries of a StagingClient. Its records answer for the inodes that it has. Any other inode
// has no staged change, but a name in it can lead to one that has.
#include "client/staging/staging_client.h"
#include "protocol/permissions.h"
#include "protocol/plain_name.h"

namespace quorumfs::client {
namespace {

// Returns null unless `query` reads only the inode records at one location.
const Location* find_local_location(const Query& query) {
  const Location* location = std::visit(
      []<typename T>(const T& each) -> const Location* {
        if constexpr (std::same_as<T, query::FindRealName>) {
          return &each.directory;
        } else if constexpr (std::same_as<T, query::ReadFile> ||
                             std::same_as<T, query::GetDirectoryTotals>) {
          return nullptr;
        } else if constexpr (requires { each.location; }) {
          return &each.location;
        }
        return nullptr;
      },
      query);
  return location != nullptr && (location->path.empty() || is_plain_name(location->path)) ? location
                                                                                          : nullptr;
}

}  // namespace

Task<Result<Txid>> StagingClient::require_newest_txid() {
  QFS_CO_TRY(co_await wait_for_commits());
  co_return co_await Client::require_newest_txid();
}

Task<Result<std::optional<QueryResponse>>> StagingClient::answer_locally(
    const QueryRequest& request) {
  const Location* location = find_local_location(request.query);
  const SubtreeTable::Pointer subtree = location != nullptr && !request.retains_view
                                            ? subtrees_.find_subtree(location->base)
                                            : nullptr;
  while (subtree) {
    if (!subtrees_.is_valid(*subtree)) QFS_CO_TRY(co_await subtrees_.wait_until_valid(*subtree));
    if (subtree->state >= Subtree::State::closed) break;
    Result<QueryAnswer> answer = Predictor::run_query(
        subtree->store, get_effective_caller(*subtree, request.caller), request.query);
    if (const std::optional<SubtreeStore::Miss> miss = subtree->store.take_miss()) {
      if (QFS_CO_TRY(co_await subtrees_.load_records(*subtree, *miss))) continue;
      break;
    }
    auto* page = answer ? std::get_if<DirectoryPage>(&*answer) : nullptr;
    if (page != nullptr && page->directory == subtree->root) {
      page->parent = subtree->store.get_root_parent();
    }
    co_return QueryResponse{subtree->txid, std::move(answer)};
  }
  co_return std::nullopt;
}

Task<Result<QueryResponse>> StagingClient::send_query(QueryRequest request) {
  if (request.view_txid == 0 && !subtrees_.is_empty()) {
    if (auto response = QFS_CO_TRY(co_await answer_locally(request)))
      co_return std::move(*response);
    const Location* location = find_local_location(request.query);
    const auto* list = std::get_if<query::ListDirectory>(&request.query);
    if (location == nullptr || !location->path.empty() || is_staged(location->base) ||
        (list != nullptr && list->includes_attributes)) {
      QFS_CO_TRY(co_await wait_for_commits());
    }
  }
  co_return co_await Client::send_query(std::move(request));
}

// Replaces the attributes that `look_up` has found in the cluster, if their inode is staged.
Task<Result<Attributes>> StagingClient::update_attributes(
    std::function<Task<Result<Attributes>>()> look_up) {
  while (true) {
    const uint64_t closed_count = subtrees_.get_closed_count();
    const Attributes file = QFS_CO_TRY(co_await look_up());
    if (is_staged(file.inode)) co_return co_await get_attributes({}, file.inode);
    if (subtrees_.get_closed_count() == closed_count) co_return file;
  }
}

Task<Result<Attributes>> StagingClient::lookup(Caller caller, InodeId parent, std::string name,
                                               Txid view_txid, CallBarrier* barrier) {
  if (view_txid != 0 || subtrees_.is_empty()) {
    return Client::lookup(std::move(caller), parent, std::move(name), view_txid, barrier);
  }
  if (is_staged(parent) || !is_plain_name(name)) {
    return query(std::move(caller), query::GetAttributes{{parent, std::move(name)}});
  }
  return update_attributes([=, this] { return Client::lookup(caller, parent, name, 0, barrier); });
}

Task<Result<Attributes>> StagingClient::look_up_current_name(Caller caller, Location location,
                                                             CallBarrier* barrier) {
  return lookup(std::move(caller), location.base, std::move(location.path), 0, barrier);
}

Task<Result<Attributes>> StagingClient::get_attributes(Caller caller, InodeId inode,
                                                       uint32_t access_mask, Txid view_txid,
                                                       CallBarrier* barrier) {
  if (view_txid == 0 && is_staged(inode)) {
    return query(std::move(caller), query::GetAttributes{{inode}, access_mask});
  }
  return Client::get_attributes(std::move(caller), inode, access_mask, view_txid, barrier);
}

Task<Status> StagingClient::check_access(Caller caller, InodeId inode, uint32_t access_mask,
                                         Txid view_txid) {
  if (view_txid != 0 || !is_staged(inode)) {
    co_return co_await Client::check_access(std::move(caller), inode, access_mask, view_txid);
  }
  QFS_CO_TRY(co_await get_attributes(std::move(caller), inode, access_mask));
  co_return {};
}

// A listing in a subtree has no retained view, so it continues on the newest state.
Task<Result<DirectoryPage>> StagingClient::read_directory(Caller caller,
                                                          query::ListDirectory page_query,
                                                          ListingView& view) {
  if (view.snapshot_txid == 0 && is_staged(page_query.location.base)) {
    view = {};
    co_return co_await query(std::move(caller), std::move(page_query));
  }
  if (view.snapshot_txid == 0 &&
      (page_query.includes_attributes || !page_query.location.path.empty())) {
    QFS_CO_TRY(co_await wait_for_commits());
  }
  co_return co_await Client::read_directory(std::move(caller), std::move(page_query), view);
}

std::optional<Attributes> StagingClient::find_attributes(Subtree& subtree, const Caller& caller,
                                                         InodeId inode, uint32_t access_mask) {
  if (!subtrees_.is_valid(subtree)) return std::nullopt;
  const Attributes file = subtree.store.read_attributes(inode);
  if (!quorumfs::is_access_certain(caller, file, access_mask, subtree.is_root_allowed)) {
    return std::nullopt;
  }
  return file;
}

std::optional<Result<Attributes>> StagingClient::find_cached_entry(const Caller& caller,
                                                                   InodeId parent,
                                                                   std::string_view name) {
  if (const SubtreeTable::Pointer subtree = subtrees_.find_subtree(parent)) {
    if (!is_plain_name(name) || !find_attributes(*subtree, caller, parent, X_OK))
      return std::nullopt;
    Result<QueryAnswer> answer =
        Predictor::run_query(subtree->store, get_effective_caller(*subtree, caller),
                             query::GetAttributes{{parent, std::string(name)}});
    if (subtree->store.take_miss()) return std::nullopt;
    return take_answer<Attributes>(QueryResponse{.answer = std::move(answer)});
  }
  std::optional<Result<Attributes>> entry = Client::find_cached_entry(caller, parent, name);
  if (!entry || !*entry || !is_staged((*entry)->inode)) return entry;
  return find_cached_attributes(caller, {(*entry)->inode}, F_OK, 0);
}

std::optional<Attributes> StagingClient::find_cached_attributes(const Caller& caller,
                                                                const Location& location,
                                                                uint32_t access_mask,
                                                                Txid view_txid) {
  const SubtreeTable::Pointer subtree =
      view_txid == 0 && location.path.empty() ? subtrees_.find_subtree(location.base) : nullptr;
  return subtree ? find_attributes(*subtree, caller, location.base, access_mask)
                 : Client::find_cached_attributes(caller, location, access_mask, view_txid);
}

bool StagingClient::is_access_certain(const Caller& caller, InodeId inode, uint32_t access_mask,
                                      Txid view_txid) {
  const SubtreeTable::Pointer subtree = view_txid == 0 ? subtrees_.find_subtree(inode) : nullptr;
  return subtree ? find_attributes(*subtree, caller, inode, access_mask).has_value()
                 : Client::is_access_certain(caller, inode, access_mask, view_txid);
}

std::optional<Attributes> StagingClient::find_only_permissions(InodeId inode) {
  return is_staged(inode) ? std::nullopt : Client::find_only_permissions(inode);
}

bool StagingClient::skip_lookup(const Caller& caller, InodeId directory) {
  return !is_staged(directory) && Client::skip_lookup(caller, directory);
}

}  // namespace quorumfs::client
